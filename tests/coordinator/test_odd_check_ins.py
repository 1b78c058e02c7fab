"""Check-ins with extreme but well-formed values neither crash the leader nor stall a round."""

import math
import random

import pytest

from fedlap.coordinator.state.service_state import TimingHints
from fedlap.protocol.device_messages import CheckIn, PaceReport
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import InvalidInputError
from tests.coordinator.scheduled_fleet import TRAIN_SECONDS, ScheduledFleet


class OddFleet(ScheduledFleet):
    def __init__(self, seed, odd_count, population, **settings):
        self._generator = random.Random(seed)
        self._odd_ids = {f"client-{index}" for index in range(odd_count)}
        super().__init__(population, **settings)

    def create_check_in(self, client_id):
        if client_id not in self._odd_ids or not self.job.cohorts:
            return super().create_check_in(client_id)
        choose, round_number = self._generator.choice, self.job.cohorts[0].round
        return CheckIn(
            "job",
            choose((self.job.latest_version, self.job.latest_version, -1, 2**53)),
            choose((0, 0, 0, 2**53)),
            contributed_rounds=choose((0, 2**53)),
            pace=PaceReport(choose((round_number, 0, 2**53)), choose((5e-324, 1e-300, 1e-9, 4.0, 1e7))),
            upload_bytes_per_second=choose((1.0, 1e12)),
            download_bytes_per_second=choose((1.0, 1e12)),
        )


def test_manifest_version_beyond_any_job_is_refused():
    with pytest.raises(InvalidInputError, match="manifest_version"):
        decode_message(f'{{"manifest_version": {10**400}}}', CheckIn)


@pytest.mark.parametrize("seed", range(5))
def test_extreme_reports_of_all_clients_leave_the_state_finite_and_decodable(seed):
    fleet = OddFleet(seed, 3, 3, clients_per_round=3, rounds=200, block_count=20)
    for _ in range(100):
        fleet.commit_round()
        assert all(math.isfinite(item.deadline or 0.0) for item in fleet.scheduler.open_rounds)
        decode_message(encode_message(fleet.job.timing), TimingHints)


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("client_count", [7, 11])
def test_one_client_does_not_set_the_deadline(seed, client_count):
    fleet = OddFleet(seed, 1, client_count, clients_per_round=client_count - 1)
    for _ in range(12):
        fleet.advance_time(0)
        plan = fleet.scheduler.open_rounds[0].plan
        assert plan.period_seconds == pytest.approx(TRAIN_SECONDS, rel=0.1)
        assert plan.window_seconds < 2 * TRAIN_SECONDS
        fleet.commit_round()
