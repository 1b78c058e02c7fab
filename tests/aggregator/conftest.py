import pytest

from tests.support.aggregators import run_aggregators


@pytest.fixture
async def leader(tmp_path):
    """Two aggregators with a job whose rounds 1 and 2 are open."""
    async with run_aggregators(tmp_path, aggregator_count=2) as leader:
        await leader.start_job()
        yield leader
