import numpy as np
import pytest

from fedlap.aggregation.fleet.eligible_clients import (
    count_eligible_clients,
    estimate_count_range,
    require_eligible_clients,
)
from fedlap.aggregation.fleet.fleet_sample import FleetSample
from fedlap.protocol.device_messages import CheckIn
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobSpec
from tests.aggregation.test_fleet_sample import record_clients


def create_sample(client_count):
    sample = record_clients(
        FleetSample(), range(client_count), CheckIn(attributes={"locale": "en", "ram": "8"})
    )
    return record_clients(
        sample, range(client_count // 4), CheckIn(attributes={"locale": "de", "ram": "6"}), 1
    )


@pytest.mark.parametrize("eligible_count", [100, 300, 1000, 3000, 10_000, 200_000])
def test_the_lower_bound_rarely_exceeds_the_count_of_a_rare_attribute(eligible_count):
    draws = np.random.default_rng(0).hypergeometric(eligible_count, 10**6 - eligible_count, 1953, 4000)
    ranges = np.array([estimate_count_range(count, 1953, 10**6) for count in draws.tolist()])
    assert np.mean(ranges[:, 0] > eligible_count) < 0.03
    assert np.mean((ranges[:, 0] > eligible_count) | (ranges[:, 1] < eligible_count)) < 0.06


def test_the_count_is_exact_once_all_enrolled_clients_of_a_small_fleet_have_checked_in():
    exact, partial = (
        count_eligible_clients(create_sample(400), {"locale": "de"}, count) for count in (400, 4000)
    )
    assert (exact.min_count, exact.count, exact.max_count) == (100, 100, 100)
    assert 800 < partial.min_count < partial.count == 1000 < partial.max_count < 1200


@pytest.mark.parametrize(
    ("client_count", "eligibility", "message", "accepts_fleet_size"),
    [
        (8, {"lcoale": "de"}, r"no client .* reports the attribute lcoale \(reported: locale, ram\)", False),
        (8, {"locale": "fr"}, r'meets locale = "fr" \(reported values: en, de\)', True),
        (8, {"locale": "de", "ram": 8}, "meets all conditions of eligibility together", True),
        (20_000, {"canary": True}, r"sampled clients reports the attribute canary .* miss up to \d\d$", True),
    ],
)
def test_a_job_without_an_eligible_client_is_refused_with_the_cause(
    client_count, eligibility, message, accepts_fleet_size
):
    def require_clients(fleet_size):
        spec = JobSpec(rounds=2, clients_per_round=2, eligibility=eligibility, fleet_size=fleet_size)
        require_eligible_clients(spec, count_eligible_clients(create_sample(client_count), eligibility))

    for fleet_size in (None,) if accepts_fleet_size else (None, 2):
        with pytest.raises(InvalidInputError, match=message):
            require_clients(fleet_size)
    if accepts_fleet_size:
        require_clients(2)
