"""No aggregator gets all but one update of a plain round, from whose version it could compute the last."""

from collections import Counter

import pytest

from fedlap.coordinator.aggregators.routing import choose_weights
from fedlap.coordinator.commit import sealer
from fedlap.protocol.job import JobSpec
from fedlap.protocol.rendezvous import compute_rank
from tests.coordinator.fleet import run_clients, run_servers, wait_for_phase
from tests.support.cluster import wait_until
from tests.support.trainer import TinyTrainer, submit_tiny_job

FIRST_INDEX = 12
"""Of the 3 or 5 clients from this one on, all but one prefer the same aggregator."""


@pytest.mark.parametrize("client_count", [3, 5])
async def test_a_cohort_that_hashes_one_client_apart_is_routed_otherwise(tmp_path, monkeypatch, client_count):
    part_sizes, assign_contributions = [], sealer.assign_contributions

    def record_parts(selection, replies):
        parts = assign_contributions(selection, replies)
        part_sizes.append([len(part) for part in parts.values()])
        return parts

    monkeypatch.setattr(sealer, "assign_contributions", record_parts)
    spec = JobSpec(
        rounds=3, clients_per_round=client_count, min_updates=client_count, secure_aggregation=False
    )
    async with run_servers(tmp_path) as operator:

        async def are_aggregators_live():
            (status,) = (await operator.get_node_statuses()).values()
            return sum(health.is_live for health in getattr(status, "aggregators", ())) == 2

        await wait_until(are_aggregators_live)
        await submit_tiny_job(operator, tmp_path / "model", spec, "job")
        async with run_clients(tmp_path, [TinyTrainer() for _ in range(client_count)], FIRST_INDEX):
            await wait_for_phase(operator, "job", "finished")
    # On a loaded machine, a stalled upload can move to the other aggregator.
    assert any(1 not in sizes for sizes in part_sizes)


@pytest.mark.parametrize("aggregator_count", [2, 3])
@pytest.mark.parametrize("client_count", [2, 3, 4, 8])
def test_the_weights_leave_no_client_alone(aggregator_count, client_count):
    base_weights = tuple((f"aggregator-{index}", 1.0) for index in range(aggregator_count))
    for first_index in range(100):
        cohort = tuple(f"client-{first_index + index}" for index in range(client_count))
        weights = choose_weights(base_weights, (cohort,))
        counts = Counter(
            min((compute_rank(client_id, key) / weight, key) for key, weight in weights.items())[1]
            for client_id in cohort
        )
        assert client_count - 1 not in counts.values()
