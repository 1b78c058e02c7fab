"""A cluster of one coordinator, whose confirmations of the leadership take no time."""

from tests.deterministic.cluster import Settings, run_simulation


def test_a_single_coordinator_renews_its_own_lease():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.finish_job()
        assert (await cluster.get_status()).latest_version == 3

    settings = Settings(coordinator_count=1, rounds=3)
    assert run_simulation(run_schedule, settings=settings).checker.violations == []
