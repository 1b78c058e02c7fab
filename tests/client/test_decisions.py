"""The I/O-free decisions: pacing, catch-up and the choice of server."""

import math
import random

import numpy as np
import pytest

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.sizing.upload_margin import compute_planned_size
from fedlap.client.compute.tensor_check import ModelCheck, compute_fingerprint
from fedlap.client.state.catch_up import list_required_blobs, plan_catch_up
from fedlap.client.state.pacing import Pacer, RateEstimator, StepProgress
from fedlap.client.state.servers import ServerDirectory
from fedlap.protocol.device_messages import AggregatorAddress, CheckInReply, LinkRates, PaceReport
from fedlap.protocol.errors import IntegrityError
from tests.client.machine import BLOCK_COUNT, PARAMETER_COUNT, create_chain, create_job
from tests.support.masking import MaskedJob

SCHEME = MaskedScheme(create_job(), "")
WIDE, NARROW = SCHEME.widths[0], SCHEME.widths[-1]
WIDE_SIZE_BYTES = SCHEME.compute_update_size(PARAMETER_COUNT, WIDE)


def create_pacer(**settings: object) -> Pacer:
    return Pacer(create_job(**settings))


def run_steps(pacer: Pacer, step_times: list[float], stop_at: float = math.inf) -> StepProgress:
    """The round starts at time 0, and its first step at step_times[0]."""
    progress = StepProgress()
    pacer.record_round_start(0.0)
    for step_count, now in enumerate(step_times):
        pacer.record_steps(1, progress := progress.add_step(step_count, now, 20, stop_at))
    return progress


def measure_pacer(pacer: Pacer) -> Pacer:
    """One step takes 1 s, and the widest upload 10 s. Safety factors are 1.1 to about 1.4."""
    pacer.upload_rate.add_sample(WIDE_SIZE_BYTES, 10.0, is_whole_body=True)
    run_steps(pacer, [0.5, 1.5, 2.5])
    return pacer


def test_warm_up_step_is_not_projected_over_the_round() -> None:
    run_steps(pacer := create_pacer(), [0.0, 2.0, 2.2, 2.4])
    assert pacer.pace.train_seconds == pytest.approx(2.0 + 19 * 0.2)


@pytest.mark.parametrize("suspended_step", [0, 1, 2, 10, 20])
def test_suspension_enters_the_pace_only_if_the_next_round_is_as_slow(suspended_step) -> None:
    pacer, paces = create_pacer(), []
    for delay_seconds in (0.0, 600.0, 600.0):
        times = [index + delay_seconds * (index >= suspended_step) for index in range(21)]
        times = times[: max(suspended_step, 1) + 1] if delay_seconds else times
        pacer.record_round_end(1, run_steps(pacer, times, 30.0), times[-1])
        paces.append(pacer.pace.train_seconds)

    assert paces[0] == 20 and paces[1] <= 120 and paces[2] >= 620


@pytest.mark.parametrize("stop_at", [math.inf, 4.0])
def test_round_is_scaled_to_local_steps_also_if_it_exhausted_its_examples(stop_at) -> None:
    progress = run_steps(pacer := create_pacer(), [0.0, 1.0, 2.0, 3.0], stop_at)
    pacer.record_round_end(1, progress, 3.0)
    run_steps(pacer, [0.0, 1.0, 2.0])
    assert pacer.finished_pace.train_seconds == pacer.pace.train_seconds == 20.0


def test_rate_ignores_fragments_and_one_disturbed_transfer() -> None:
    rate = RateEstimator()
    rate.add_sample(3000, 1e-4, is_whole_body=False)
    assert rate.bytes_per_second is None
    for seconds in (1.0, 1.0, 30.0):
        rate.add_sample(10**6, seconds, is_whole_body=True)
        assert rate.bytes_per_second == 10**6
    for _ in range(2):
        rate.add_sample(10**5, 1.0, is_whole_body=False)
    assert rate.bytes_per_second == 10**5


def test_width_falls_only_when_the_largest_would_cost_steps() -> None:
    pacer = measure_pacer(create_pacer())
    assert pacer.pace.train_seconds == pytest.approx(20.5)
    widths = [pacer.choose_width(0, seconds, None) for seconds in (math.inf, 15.0, 10.9, -1.0)]
    assert WIDE == widths[0] == widths[1] > widths[2] > widths[3] == NARROW
    assert [pacer.can_fit_step(0, seconds) for seconds in (5.5, 3.5)] == [True, False]


def test_late_masked_update_drops_only_stripes_that_would_delay_it_noticeably() -> None:
    job, widths = MaskedJob(), []
    for upload_seconds in (0.01, 1.0, 100.0):
        pacer = Pacer(job.descriptor)
        size_bytes = compute_planned_size(job.scheme, job.parameter_count, job.scheme.widths[0])
        pacer.upload_rate.add_sample(size_bytes, upload_seconds, is_whole_body=True)
        run_steps(pacer, [0.0, 1.0, 2.0])
        widths.append(pacer.choose_width(0, -1.0, None))

    assert job.scheme.widths[0] == widths[0] > widths[1] > widths[2] == job.scheme.widths[-1]


def test_a_slow_processor_reserves_the_time_for_the_width_that_the_round_hides() -> None:
    pacer = measure_pacer(create_pacer())
    wide, narrow = (100.0 - pacer.compute_stop_time(0, 100.0, seconds) for seconds in (15.0, 4.0))
    wide += 0.6  # A step starts only if it ends this jitter allowance before the stop time.
    assert (pacer.choose_width(0, wide, 15.0), pacer.choose_width(0, narrow, 4.0)) == (WIDE, NARROW)


def test_the_delay_of_a_schedule_lowers_the_width_instead_of_costing_steps() -> None:
    pacer = measure_pacer(create_pacer())
    expected_stop_time = pacer.compute_stop_time(0, 100.0, 10.0)
    pacer.pace = PaceReport(1, 20.0, delay_seconds=5.0)
    assert pacer.compute_stop_time(0, 100.0, 15.0) == expected_stop_time


def test_a_slow_install_lowers_the_width_instead_of_costing_steps() -> None:
    pacer = measure_pacer(create_pacer())
    expected_stop_time = pacer.compute_stop_time(0, 100.0, 10.0)
    assert pacer.compute_stop_time(0, 100.0, 15.0) < expected_stop_time
    pacer.install_seconds = 5.0
    assert pacer.compute_stop_time(0, 100.0, 15.0) == expected_stop_time


def test_a_client_without_any_rate_reserves_a_quarter_of_the_transfer_time() -> None:
    run_steps(pacer := create_pacer(), [0.0, 1.0, 2.0])
    assert pacer.compute_stop_time(0, 100.0, 20.0) == 95.0


def test_one_measured_encoding_is_reserved_in_the_next_round() -> None:
    pacer = measure_pacer(create_pacer())
    stop_time = pacer.compute_stop_time(0, 100.0, None)
    pacer.record_encoding(2.0)
    assert pacer.compute_stop_time(0, 100.0, None) == pytest.approx(stop_time - 2.0)


def test_an_upload_ends_before_the_next_one_starts() -> None:
    pacer = measure_pacer(create_pacer())
    pacer.pace = PaceReport(1, 8.0)
    assert [pacer.choose_width(0, 100.0, seconds) for seconds in (15.0, 10.0)] == [WIDE, SCHEME.widths[3]]


def test_small_patches_add_up_to_a_download_rate() -> None:
    rate = create_pacer().download_rate
    rates = []
    for _ in range(3):
        rate.add_sample(10_000, 0.1, is_whole_body=False)
        rates.append(rate.bytes_per_second)
    assert rates == [None, None, pytest.approx(100_000)]


def test_unmeasured_uplink_is_half_of_the_downlink() -> None:
    pacer = create_pacer()
    assert pacer.choose_width(0, 0.01, None) == WIDE
    pacer.download_rate.add_sample(WIDE_SIZE_BYTES, 5.0, is_whole_body=True)
    assert [pacer.choose_width(0, seconds, None) for seconds in (15.0, 10.9)] == [WIDE, SCHEME.widths[2]]
    pacer.fleet_rates = LinkRates(1e6, 4e6)
    assert pacer.choose_width(0, 15.0, None) == SCHEME.widths[4]


@pytest.mark.parametrize(
    ("version", "patch_bits", "expected_kind"),
    [(4, 4.0, "patch"), (8, 4.0, "jump"), (8, 0.2, "jump"), (8, 0.0, "patch"), (40, 10.0, "full")],
)
def test_catch_up_takes_the_cheapest_download(version: int, patch_bits: float, expected_kind: str) -> None:
    chain = create_chain(version, patch_bits)
    plans = plan_catch_up(chain, version, set(chain.manifests[0].blocks), set())
    assert [plan.download.kind for plan in plans] == [expected_kind] * BLOCK_COUNT
    assert [plan.download.block for plan in plans] == list(chain.descriptor.schedule[version:][:4])[::-1]


def test_stale_block_is_downloaded_in_full() -> None:
    chain = create_chain(6)
    (plan,) = plan_catch_up(chain, 6, set(chain.manifests[6].blocks), {2})
    assert (plan.download.kind, plan.download.digest) == ("full", chain.manifests[6].blocks[2])


@pytest.mark.parametrize("seed", range(20))
def test_catch_up_with_collection_reaches_any_version_and_keeps_the_installed_one(seed: int) -> None:
    generator = random.Random(seed)
    chain = create_chain(generator.randrange(2, 40), generator.choice([0.2, 4.0]))
    installed_version = generator.randrange(chain.latest_version - 1)
    target_version = chain.latest_version - generator.randrange(2)
    stored = set(chain.manifests[installed_version].blocks)
    while plans := plan_catch_up(chain, target_version, stored, set()):
        assert plans[0].download.source_digest in stored
        stored.add(plans[0].download.digest)
        stored &= list_required_blobs(chain, installed_version, stored)
        assert stored >= set(chain.manifests[installed_version].blocks)
        assert len(stored) <= 2 * BLOCK_COUNT + 1
    assert stored >= set(chain.manifests[target_version].blocks)


def test_clients_spread_over_aggregators_and_avoid_failed_and_draining_ones() -> None:
    aggregators = tuple(
        AggregatorAddress(f"a{i}", f"https://a{i}", "1", is_draining=i == 3) for i in range(4)
    )
    first_urls = set()
    for index in range(50):
        servers = ServerDirectory(f"phone-{index}")
        servers.apply_reply(CheckInReply(True, aggregators=aggregators, download_urls=("https://cache",)))
        assert servers.choose_download_url(0.0) == "https://cache"
        first_urls.add(url := servers.choose_aggregator(0.0).url)
        servers.record_failure(url, 0.0, OSError(), 1)
        assert servers.choose_aggregator(1.0).url not in (url, "https://a3")
        assert servers.choose_aggregator(1000.0).url == url
    assert first_urls == {"https://a0", "https://a1", "https://a2"}


def test_fingerprint_detects_every_bit_flip_and_exchanged_pages() -> None:
    bits = np.random.default_rng(0).integers(0, 2**16, 9001, np.uint16)[1:]
    expected = compute_fingerprint([bits])
    for index in range(bits.size):
        bits[index] ^= 1 << index % 16
        assert compute_fingerprint([bits]) != expected
        bits[index] ^= 1 << index % 16
    assert compute_fingerprint([np.concatenate([bits[2048:4096], bits[:2048], bits[4096:]])]) != expected


def test_model_check_sees_corruption_that_a_correction_overwrites() -> None:
    blocks = [np.zeros(10, np.uint16) for _ in range(3)]
    check = ModelCheck(lambda block: [blocks[block]], [compute_fingerprint([bits]) for bits in blocks])
    blocks[0][0] = 1
    for block in (0, 1):
        check.check_block(block)
        blocks[block][:] = 7
    assert check.check_all_blocks() == {0}


def test_model_check_reports_a_block_whose_read_finds_corruption() -> None:
    def read_block(block):
        raise IntegrityError("a tensor has changed")

    assert ModelCheck(read_block, [b"fingerprint"]).check_all_blocks() == {0}


def test_slow_processor_keeps_no_jitter_allowance_before_a_width_that_can_shrink() -> None:
    job = MaskedJob()
    pacer, widths = Pacer(job.descriptor), job.scheme.widths
    pacer.upload_rate.add_sample(job.scheme.compute_update_size(70_000, widths[0]), 10.0, True)
    stop_times = [pacer.compute_stop_time(0, 100.0, seconds) for seconds in (20.0, None)]
    pacer.record_round_end(1, StepProgress(20, 0.0, 1.0, 20.0), 20.0)
    assert pacer.compute_stop_time(0, 100.0, 20.0) == pytest.approx(stop_times[0] + 0.6)
    assert pacer.compute_stop_time(0, 100.0, None) == stop_times[1]
