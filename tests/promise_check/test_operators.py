"""Operators cancel a job only after its status has reported spent budgets at one version for a minute."""

import time

from benchmarks.promise_check.events import BudgetExhausted, read_events
from benchmarks.promise_check.operators import Operator
from fedlap.coordinator.scheduling.scheduler import BUDGET_REMEDY
from fedlap.operations.cluster.changes import create_cluster


def test_only_a_lasting_budget_shortage_is_recorded_and_cancelled(tmp_path, monkeypatch):
    create_cluster(tmp_path / "cluster", "1", "1", 7400)
    operator, commands = Operator(tmp_path / "cluster", tmp_path), []
    monkeypatch.setattr(operator, "send_command", lambda url, *command: commands.append(command))
    for now, version in [(0.0, 3), (59.0, 4), (118.0, 4), (120.0, 4)]:
        assert commands == []
        monkeypatch.setattr(time, "time", lambda now=now: now)
        jobs = [
            {"job_id": "spent", "latest_version": version, "reason": f"round 5 waits; {BUDGET_REMEDY}"},
            {"job_id": "stuck", "latest_version": 4, "reason": "round 5 waits"},
        ]
        operator.cancel_exhausted_jobs("url", jobs)
    assert commands == [("cancel", "spent")]
    assert read_events(tmp_path) == [BudgetExhausted(120.0, "spent", 4)]
