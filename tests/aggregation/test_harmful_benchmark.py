"""benchmarks/privacy/harmful_updates.py follows the update formats."""

import pytest

from benchmarks.privacy import harmful_updates


@pytest.mark.parametrize("scheme", harmful_updates.SCHEMES)
def test_a_short_job_refuses_every_update_of_random_bytes(scheme, monkeypatch):
    monkeypatch.setattr(harmful_updates, "ROUND_COUNT", 2)
    loss, refused_share = harmful_updates.run_job(scheme, "random bytes", 1, 1.0, 1)
    assert 0 < loss < 10 and refused_share == 1
