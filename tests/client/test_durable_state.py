"""A full or damaged disk costs a client neither its ledger, its highest version nor its verified history."""

import errno
import json
import shutil

import pytest

from fedlap.client import events
from fedlap.client.interfaces import ClientRecord, PrivacyLedger
from fedlap.client.state import operations as ops
from fedlap.client.store.checked_files import encode_with_checksum
from fedlap.protocol.errors import IntegrityError
from tests.client.disk_driver import DiskDriver
from tests.client.machine import Driver, create_chain

CHAIN, SECOND_CHAIN = create_chain(20), create_chain(20, job_id="second")
DISK_FULL = OSError(errno.ENOSPC, "No space left on device")
FILE_NAMES = {
    "job": "job.json",
    "inactive_job": f".fedlap/jobs/{CHAIN.descriptor_digest}",
    "manifest": f"manifests/{CHAIN.digests[2]}",
    "descriptor": f"blobs/{CHAIN.descriptor_digest}",
}


@pytest.fixture
def driver(tmp_path):
    """A client that has installed versions 0 and 8 of CHAIN."""
    with DiskDriver(CHAIN, tmp_path) as driver:
        driver.invite(CHAIN, 0)
        driver.invite(CHAIN, 8, {10: None})
        driver.invite(CHAIN, 8)
        driver.start().history.remove(driver.list_actions(events.TrainingStarted)[0])
        assert driver.list_installed_versions("job") == [0, 8]
        yield driver


def test_load_that_meets_a_full_disk_is_repeated_and_keeps_the_ledger():
    driver = Driver(create_chain(1))
    driver.record = ClientRecord(ledger=PrivacyLedger(2.5))
    driver.manual_types += (ops.LoadState,)
    driver.start().end(ops.LoadState, error=DISK_FULL)
    driver.manual_types = driver.manual_types[:-1]
    driver.wake()
    driver.announce(1)
    assert (driver.record.ledger.spent_cost, driver.stored_job.installed_version) == (2.5, 1)


def test_eviction_that_meets_a_full_disk_is_not_repeated_at_once():
    driver = Driver(create_chain(9), 8)
    driver.blobs |= set(driver.chain.manifests[2].blocks)
    driver.manual_types += (ops.SaveRecord, ops.DeleteBlobs)
    driver.start().announce(8)
    driver.end(ops.SaveRecord, error=DISK_FULL)
    driver.end(ops.DeleteBlobs, error=DISK_FULL)
    assert not driver.list_running(ops.DeleteBlobs)


def assert_job_continues(driver):
    driver.invite(CHAIN, 11, {13: None})
    versions = driver.list_installed_versions("job")
    assert versions == sorted(set(versions)) and versions[-2:] == [8, 11]
    assert driver.train_round() == 13


def test_full_disk_keeps_the_version_of_an_inactive_job(driver):
    driver.invite(SECOND_CHAIN, 0)
    driver.manual_types += (ops.SaveRecord,)
    driver.announce(0, position=(1, driver.sequence + 1), open_job_ids=("job", "second"))
    driver.manual_types = driver.manual_types[:-1]
    driver.running.remove(saving := driver.get_running(ops.SaveRecord))
    driver.feed(ops.Ended(saving, error=DISK_FULL))
    assert driver.blobs.isdisjoint(CHAIN.manifests[8].blocks) and driver.list_actions(events.DiskFull)
    assert_job_continues(driver)


def test_job_that_had_ended_continues_from_its_version_after_a_restore_is_undone(driver):
    driver.invite(SECOND_CHAIN, 3, open_job_ids=("second",))
    assert CHAIN.descriptor_digest not in driver.blobs
    assert_job_continues(driver)


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("file", FILE_NAMES)
def test_damaged_file_lowers_no_version(driver, file, is_deleted):
    if file == "inactive_job":
        driver.invite(SECOND_CHAIN, 0)
    path = driver.directory / FILE_NAMES[file]
    path.unlink() if is_deleted else path.write_bytes(bytes(100))
    assert_job_continues(driver.start())


def test_directory_of_release_0_5_0_keeps_its_version_without_a_manifest(driver):
    shutil.rmtree(driver.directory / ".fedlap/jobs", ignore_errors=True)
    record = json.loads((path := driver.directory / "job.json").read_bytes())
    keys = (
        "format_version",
        "descriptor_digest",
        "manifest_digest",
        "installed_version",
        "contributed_rounds",
    )
    path.write_bytes(encode_with_checksum({key: record[key] for key in keys}))
    (driver.directory / FILE_NAMES["manifest"]).unlink()
    assert_job_continues(driver.start())


def test_client_without_its_manifests_refuses_another_history_until_its_job_records_are_deleted(driver):
    (driver.directory / FILE_NAMES["manifest"]).unlink()
    other_chain = create_chain(20, patch_bits=2.0)
    with pytest.raises(IntegrityError, match="verified"):
        driver.start().invite(other_chain, 11)
    (driver.directory / "job.json").unlink()
    shutil.rmtree(driver.directory / ".fedlap/jobs")
    driver.start().invite(other_chain, 11, {13: None})
    assert driver.train_round() == 13


def test_client_without_its_manifests_ignores_a_lower_version(driver):
    (driver.directory / FILE_NAMES["manifest"]).unlink()
    driver.start().history.clear()
    driver.invite(CHAIN, 5, {7: None})
    assert not driver.list_actions(events.VersionInstalled | events.TrainingStarted)


@pytest.mark.parametrize("is_inactive", [False, True])
def test_lost_record_resyncs_every_block(driver, is_inactive):
    """It may have held a pending resync."""
    if is_inactive:
        driver.invite(SECOND_CHAIN, 0)
    (driver.directory / "record.json").write_bytes(bytes(100))
    driver.start().invite(CHAIN, 8, {10: None})
    resync, start = driver.list_actions(events.ResyncFinished | events.TrainingStarted)
    assert (resync.blocks, start.round) == ((0, 1, 2, 3), 10)
