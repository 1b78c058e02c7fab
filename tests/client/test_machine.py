"""The state machine's rounds, catch-up and resync."""

import errno
import math

import pytest

from fedlap.client import events
from fedlap.client.state import operations as ops
from fedlap.protocol.device_messages import UploadReply
from fedlap.protocol.errors import ForbiddenError, IntegrityError, UnavailableError
from tests.client.machine import AGGREGATORS, PARAMETER_COUNT, Driver, create_chain


def start_measured_client() -> Driver:
    """Return a client at version 4 with round 5 behind it. A step takes 1 s, and a 2-bit upload 5 s."""
    driver = Driver(create_chain(12), installed_version=3).start()
    driver.announce(3, {4: None})
    scheme = driver.machine.job.scheme
    min_size_bytes = scheme.compute_update_size(PARAMETER_COUNT, scheme.widths[-1])
    driver.feed(ops.TransferMeasured(True, min_size_bytes, 5.0))
    driver.train_round()
    driver.announce(4)
    driver.count_update(4)
    return driver


def list_downloads(driver: Driver) -> list[tuple[str, int]]:
    return [(item.download.kind, item.download.block) for item in driver.list_started(ops.FetchBlob)]


def test_skipped_round_is_trained_after_an_extension_without_lowering_the_installed_version() -> None:
    driver = start_measured_client()
    driver.announce(4, {5: 3.0, 6: 60.0})
    assert driver.train_round() == 6
    driver.announce(4, {5: 60.0, 6: 90.0})
    start = driver.list_actions(events.TrainingStarted)[-1]
    assert (start.round, start.block_checksums) == (5, driver.chain.manifests[3].blocks)
    assert driver.stored_job.installed_version == 4


def test_round_with_a_deadline_trains_while_the_previous_update_is_undelivered() -> None:
    driver = start_measured_client()
    driver.announce(4, {5: 30.0, 6: 55.0})
    assert [driver.train_round(), driver.get_running(ops.SendUpdate).update.round] == [5, 5]
    assert [driver.train_round(), driver.get_running(ops.SendUpdate).update.round] == [6, 5]
    assert [item.step_count for item in driver.list_actions(events.TrainingEnded)[-2:]] == [20, 20]


def test_provisional_block_serves_only_the_next_round() -> None:
    driver = start_measured_client()
    driver.announce(4, {5: None, 6: None})
    driver.train_round()
    checksums = driver.list_actions(events.TrainingStarted)[-1].block_checksums
    assert [block for block, item in enumerate(checksums) if item is None] == [
        driver.chain.descriptor.get_block(5)
    ]
    driver.train_round()
    driver.announce(7, {8: None})
    driver.count_update(5)
    assert driver.list_actions(events.TrainingStarted)[-1].block_checksums == driver.chain.manifests[6].blocks


def test_deadline_limits_the_steps_and_a_closed_round_stops_them() -> None:
    driver = start_measured_client()
    driver.announce(4, {5: 15.0, 6: None})
    driver.train_round()
    assert 5 <= driver.list_actions(events.TrainingEnded)[-1].step_count <= 9
    assert driver.list_actions(ops.LimitTraining)[-1].stop_at == math.inf
    driver.announce(4, {})
    assert driver.list_actions(ops.LimitTraining)[-1].stop_at == -math.inf


def test_the_task_end_limits_the_steps_and_prevents_a_round_without_time() -> None:
    driver = start_measured_client()
    driver.task_end_time = driver.now + 15.0
    driver.announce(4, {5: 60.0, 6: 120.0})
    driver.train_round()
    assert 5 <= driver.list_actions(events.TrainingEnded)[-1].step_count <= 9
    assert not driver.list_running(ops.TrainRound)


@pytest.mark.parametrize("is_same_round", [False, True])
def test_pessimistic_estimate_is_dropped_after_three_skips(is_same_round: bool) -> None:
    driver, is_training = start_measured_client(), []
    for index in range(4):
        driver.now += 3.0
        version = 4 if is_same_round else 4 + index
        driver.announce(version, {version + 1: 2.0})
        is_training.append(bool(driver.list_running(ops.TrainRound)))
    assert is_training == [False, False, False, True]


def test_assignment_that_contradicts_the_schedule_is_not_trained() -> None:
    driver = Driver(create_chain(4), installed_version=4).start()
    driver.chain = chain = create_chain(4)
    chain.descriptor = create_chain(0, overlap=False).descriptor
    driver.announce(4, {5: None})
    assert driver.machine.phase == "participating" and not driver.list_started(ops.TrainRound)


@pytest.mark.parametrize("unfinished_type", [ops.DeleteUpdate, ops.FetchBlob])
def test_resync_after_a_stale_update_survives_a_kill(unfinished_type: type) -> None:
    driver = start_measured_client()
    driver.announce(4, {5: None})
    driver.train_round()
    driver.manual_types, manual_types = (
        (*driver.manual_types, unfinished_type, ops.FetchBlob),
        driver.manual_types,
    )
    driver.end(ops.SendUpdate, UploadReply("stale", "i0"))
    driver.manual_types, driver.history = manual_types, []
    driver.start().announce(4, {6: None})
    block = driver.chain.descriptor.get_block(5)
    assert list_downloads(driver) == [("full", block)]
    resync, start = (
        item for item in driver.history if isinstance(item, events.ResyncFinished | events.TrainingStarted)
    )
    assert (resync.blocks, start.round) == ((block,), 6)
    assert not driver.record.stale_blocks


def test_resync_after_a_stale_update_survives_a_full_disk_and_a_kill() -> None:
    driver = start_measured_client()
    driver.announce(4, {5: None})
    driver.train_round()
    driver.manual_types, manual_types = (
        (*driver.manual_types, ops.SaveRecord, ops.FetchBlob),
        driver.manual_types,
    )
    driver.end(ops.SendUpdate, UploadReply("stale", "i0"))
    driver.end(ops.SaveRecord, error=OSError(errno.ENOSPC, "full"))
    driver.manual_types, driver.history = manual_types, []
    driver.start().announce(7, {8: None})
    driver.end(ops.SendUpdate, UploadReply("stale", "i0"))  # The query for the outcome.
    block = driver.chain.descriptor.get_block(5)
    assert ("full", block) in list_downloads(driver)
    resync, start = driver.list_actions(events.ResyncFinished | events.TrainingStarted)
    assert (resync.blocks, start.round) == ((block,), 8)


def test_blobs_that_a_load_is_reading_outlive_later_versions() -> None:
    driver = Driver(create_chain(29), 4).start()
    driver.manual_types += (ops.LoadModel,)
    driver.announce(4)
    driver.announce(29)
    load = driver.get_running(ops.LoadModel)
    assert driver.stored_job.installed_version == 29 and driver.blobs >= set(load.block_digests)
    driver.complete(load)
    assert driver.blobs.isdisjoint(load.block_digests)


def test_corruption_found_in_a_step_reloads_the_model_and_repeats_the_round() -> None:
    driver = Driver(create_chain(0)).start()
    driver.announce(0, {1: None})
    driver.end(ops.TrainRound, error=IntegrityError("a tensor changed on disk"))
    driver.end(ops.Sleep)
    assert driver.list_started(ops.DeleteCorruptBlobs) and len(driver.list_started(ops.LoadModel)) == 2
    assert driver.train_round() == 1


def test_block_that_the_next_version_replaces_is_downloaded_once() -> None:
    driver = Driver(create_chain(12)).start()
    driver.announce(0)
    driver.announce(9)
    next_block = driver.chain.descriptor.get_block(10)
    assert next_block not in [block for _, block in list_downloads(driver)]
    assert driver.get_running(ops.SendCheckIn).request.pending_bytes == 0
    driver.announce(10, {12: None})
    versions = sorted(item.download.version for item in driver.list_started(ops.FetchBlob))
    assert versions == [1, 2, 3, 7, 8, 9, 10]  # Version 3 is the next reference.
    assert driver.train_round() == 12


@pytest.mark.parametrize("ending", [{"deadlines": {11: None}}, {"is_finished": True}])
def test_deferred_block_is_downloaded_when_no_next_version_comes_first(ending: dict) -> None:
    driver = Driver(create_chain(9)).start()
    driver.announce(0)
    driver.announce(9)
    driver.announce(9, **ending)
    assert driver.stored_job.installed_version == 9


@pytest.mark.parametrize(("is_finite", "expected_loss"), [(True, 2.0), (False, float("inf"))])
def test_a_round_reports_its_loss_or_divergence_in_its_update(is_finite, expected_loss) -> None:
    driver = start_measured_client()
    driver.announce(4, {5: None, 6: None})
    driver.train_round(is_finite=is_finite)
    encoding = driver.list_started(ops.EncodeUpdate)[-1]
    assert (encoding.metadata.statistics.train_loss, encoding.zero_count == 0) == (expected_loss, is_finite)


@pytest.mark.parametrize("deadline_seconds", [60.0, None])
def test_round_without_an_update_is_trained_again_if_it_stays_open(deadline_seconds) -> None:
    driver = start_measured_client()
    driver.announce(4, {5: deadline_seconds})
    driver.train_round(weight=0)
    assert not driver.list_running(ops.TrainRound)
    driver.now += 45.0
    driver.announce(4, {5: deadline_seconds})
    assert driver.train_round() == 5
    assert driver.get_running(ops.SendUpdate).update.round == 5
    driver.now += 100.0
    driver.announce(4, {5: deadline_seconds})
    assert not driver.list_running(ops.TrainRound)


def test_slow_upload_moves_once_and_then_sends_only_the_missing_ranges() -> None:
    driver = start_measured_client()
    driver.announce(4, {5: None})
    driver.train_round()
    first = driver.get_running(ops.SendUpdate)
    driver.end(ops.SendUpdate, error=UnavailableError("far below the usual rate"))
    driver.end(ops.SendUpdate, UploadReply("partial", "i", offset=10, held_ranges=((20, 30), (40, 10**7))))
    second = driver.get_running(ops.SendUpdate)
    assert first.usual_rate == driver.machine.job.pacer.upload_rate.bytes_per_second > 0
    assert second.usual_rate is None
    assert second.aggregator != first.aggregator and second.ranges == ((10, 20), (30, 40))


@pytest.mark.parametrize("error", [ForbiddenError("a ticket of release 0.1.0"), OSError("unreadable file")])
def test_round_is_trained_again_when_its_stored_update_cannot_be_sent(error: Exception) -> None:
    driver = Driver(create_chain(0)).start()
    driver.announce(0, {1: None})
    driver.train_round()
    driver.start().announce(0, {1: None})
    for _ in range(len(AGGREGATORS) if isinstance(error, ForbiddenError) else 1):
        driver.end(ops.SendUpdate, error=error)
    assert driver.train_round() == 1
    assert driver.get_running(ops.SendUpdate).update is driver.updates[1]


def test_update_goes_to_the_next_aggregator_after_a_403() -> None:
    driver = Driver(create_chain(0)).start()
    driver.announce(0, {1: None})
    driver.train_round()
    first = driver.get_running(ops.SendUpdate)
    driver.end(ops.SendUpdate, error=ForbiddenError("client is not in the cohort of round 1"))
    assert driver.updates and driver.get_running(ops.SendUpdate).aggregator != first.aggregator
