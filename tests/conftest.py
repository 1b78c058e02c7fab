"""Process-wide settings of every test run."""

import gc
import os

import hypothesis
import pytest

from tests.support.cluster import release_new_ports
from tests.support.hash_seed import restart_with_fixed_hash_seed

# By default, a pause of 0.2 s in an example, or of 1 s in the generation of the first ones, fails a test.
hypothesis.settings.register_profile(
    "untimed", deadline=None, suppress_health_check=[hypothesis.HealthCheck.too_slow]
)
hypothesis.settings.load_profile("untimed")


def pytest_configure(config):
    with config.pluginmanager.getplugin("capturemanager").global_and_fixture_disabled():
        restart_with_fixed_hash_seed()


def pytest_collection_finish():
    """A full garbage collection of the imported modules would stop all threads of a worker for a second."""
    gc.freeze()


def pytest_xdist_auto_num_workers():
    """Many tests start several server processes, so a worker needs more than one core."""
    return max(len(os.sched_getaffinity(0)) * 5 // 8, 2)


@pytest.fixture(autouse=True, scope="session")
def randomise_child_hash_seeds():
    """Nodes and clients that tests start have different hash seeds, as in production."""
    del os.environ["PYTHONHASHSEED"]


@pytest.fixture(autouse=True)
def release_ports():
    with release_new_ports():
        yield
