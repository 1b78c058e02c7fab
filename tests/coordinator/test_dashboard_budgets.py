"""The dashboard's budgets are those of `budget show`, or state their age."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

from fedlap.coordinator.dashboard import budgets
from fedlap.coordinator.state.service_state import ServiceState
from tests.coordinator.jobs import create_job


async def test_budgets_after_a_slow_refresh_show_their_age_and_follow_a_submission(monkeypatch):
    async def fetch_budgets(leader):
        clock.now += 8
        return Mock(describe_limits=lambda: "Limit.", create_table=lambda: [[len(leader.store.state.jobs)]])

    async def get_view():
        cache.get_view(leader)
        await asyncio.sleep(0)
        return cache.get_view(leader)

    clock, cache = SimpleNamespace(now=0.0), budgets.BudgetCache()
    leader = SimpleNamespace(store=SimpleNamespace(state=ServiceState()))
    monkeypatch.setattr(budgets, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(budgets, "fetch_budgets", fetch_budgets)
    await get_view()
    # One slow refresh may be due to an outage of the key holders, so the next is not delayed.
    clock.now += 5
    await get_view()
    assert clock.now == 21
    clock.now += 32
    assert await get_view() == budgets.BudgetView("Limit. These figures are 40 s old.", [[0]])

    leader.store.state = ServiceState(jobs=(create_job()[1],))

    assert (await get_view()).rows == [[1]]


async def test_an_outage_that_prolongs_several_refreshes_does_not_delay_the_next(monkeypatch):
    async def fetch_budgets(leader):
        clock.now += durations.pop(0)
        return Mock(describe_limits=lambda: "Limit.", create_table=list)

    clock, cache, durations = SimpleNamespace(now=0.0), budgets.BudgetCache(), [0.01, 6, 6, 6, 0.01]
    leader = SimpleNamespace(store=SimpleNamespace(state=ServiceState()))
    monkeypatch.setattr(budgets, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(budgets, "fetch_budgets", fetch_budgets)
    for _ in range(5):
        cache.get_view(leader)
        await asyncio.sleep(0)
        clock.now += 5.5
    assert not durations
