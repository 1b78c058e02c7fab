"""A blob that cannot be verified may be the last intact copy. It is kept, and used once it is readable."""

import errno
import os
from pathlib import Path
from unittest.mock import Mock

import pytest

from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import IntegrityError
from fedlap.replication.storage import garbage, scrub
from fedlap.replication.storage.damaged_blobs import ReplicaBlobStore
from tests.replication.test_service import find_leader, run_services
from tests.support.cluster import wait_until

CONTENT = b"version"


@pytest.fixture
async def service(tmp_path, monkeypatch):
    monkeypatch.setattr(scrub, "INTERVAL_SECONDS", 3600.0)
    async with run_services(tmp_path, 1) as services:
        yield (await find_leader(services))[0]


@pytest.fixture
async def blob_path(service):
    digest = service.blobs.write_blob(CONTENT)
    await (await service.acquire_leadership()).write(b"state", [digest])
    return service.blobs.get_path(digest)


@pytest.fixture
def read_errors(monkeypatch):
    """By inode, the errno with which opening the file fails. Permissions do not apply to root."""

    def open_file(path, *arguments, **options):
        if path.exists() and (error_number := error_numbers.get(path.stat().st_ino)):
            raise OSError(error_number, os.strerror(error_number))
        return open_path(path, *arguments, **options)

    error_numbers, open_path = {}, Path.open
    monkeypatch.setattr(Path, "open", open_file)
    return error_numbers


def create_failing_mock(error_number):
    return Mock(side_effect=OSError(error_number, os.strerror(error_number)))


async def wait_for_restoration(service, blob_path):
    def recheck_files():
        service.blobs.recheck_damaged_blobs()
        return service.blobs.has_blob(blob_path.name)

    await wait_until(recheck_files)
    await wait_until(lambda: not service.get_status().missing_blob_count)
    assert service.blobs.read_blob(blob_path.name) == CONTENT


@pytest.mark.parametrize("prefix", [".corrupt-", ".corrupt-2-"])
@pytest.mark.parametrize("replacement", [None, CONTENT[:3], CONTENT])
def test_file_that_an_earlier_release_renamed_is_used(tmp_path, prefix, replacement):
    (directory := tmp_path / "blobs").mkdir()
    (directory / (prefix + (digest := compute_digest(CONTENT)))).write_bytes(CONTENT)
    if replacement is not None:
        (directory / digest).write_bytes(replacement)
    assert ReplicaBlobStore(directory).read_blob(digest) == CONTENT
    assert os.listdir(directory) == [digest]


async def test_corrupt_blob_counts_as_missing(service, blob_path):
    blob_path.write_bytes(b"corrupt")
    await service._replica.verify_blob(blob_path.name)
    assert (service.blobs.list_digests(), service.get_status().missing_blob_count) == (set(), 1)


@pytest.mark.parametrize("error_number", [errno.EACCES, errno.EIO])
async def test_unreadable_blob_is_restored_once_it_is_readable(service, blob_path, read_errors, error_number):
    read_errors[blob_path.stat().st_ino] = error_number
    await service._replica.verify_blob(blob_path.name)
    await service._scrubber.scrub_files()
    assert service.get_status().missing_blob_count == 1

    read_errors.clear()
    await wait_for_restoration(service, blob_path)


async def test_unreadable_blob_outlives_truncated_downloads(service, blob_path, read_errors):
    read_errors[blob_path.stat().st_ino] = errno.EACCES
    await service._replica.verify_blob(blob_path.name)
    for _ in range(2):
        with pytest.raises(IntegrityError):
            service.blobs.write_chunks([CONTENT[:3]], blob_path.name)
        await service._scrubber.scrub_files()

    read_errors.clear()
    await wait_for_restoration(service, blob_path)


@pytest.mark.parametrize("failing_call", ["open", "stat", "repair_state"])
async def test_scrub_continues_after_an_error_of_another_file(service, blob_path, monkeypatch, failing_call):
    def call_or_fail(path, *arguments, **options):
        if path.name == other_digest:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return call(path, *arguments, **options)

    other_digest = service.blobs.write_blob(b"other")
    await (await service.acquire_leadership()).write(b"state", [blob_path.name, other_digest])
    service.blobs.get_path(other_digest).write_bytes(b"corrupt")
    await service._replica.verify_blob(other_digest)
    await service._replica.recheck_blobs([service.blobs.write_blob(b"other")])
    blob_path.write_bytes(b"truncated")

    with monkeypatch.context() as patch:
        if failing_call == "repair_state":
            patch.setattr(service._disk, "repair_state", create_failing_mock(errno.EACCES))
        else:
            call = getattr(Path, failing_call)
            patch.setattr(Path, failing_call, call_or_fail)
        await service._scrubber.scrub_files()
    assert service._replica.missing_blobs - {other_digest} == {blob_path.name}

    await wait_until(lambda: service.blobs.recheck_damaged_blobs() or service.blobs.has_blob(other_digest))
    assert service.blobs.list_digests() == {other_digest} and blob_path.exists()


async def test_restored_blob_that_no_record_references_is_deleted(service, read_errors, monkeypatch):
    blob_path = service.blobs.get_path(service.blobs.write_blob(CONTENT))
    read_errors[blob_path.stat().st_ino] = errno.EIO
    assert not service.blobs.verify_blob(blob_path.name)
    read_errors.clear()
    await wait_until(lambda: service.blobs.recheck_damaged_blobs() or service.blobs.has_blob(blob_path.name))
    assert blob_path.exists()

    monkeypatch.setattr(garbage, "GRACE_SECONDS", 0.0)
    await service._garbage.collect_garbage()
    assert not blob_path.exists()


@pytest.mark.parametrize("is_copy_complete", [False, True])
async def test_unreadable_blob_outlives_a_truncated_copy_and_yields_to_a_complete_one(
    service, blob_path, read_errors, is_copy_complete
):
    read_errors[inode := blob_path.stat().st_ino] = errno.EACCES
    await service._replica.verify_blob(blob_path.name)
    for content in (CONTENT[:3], CONTENT if is_copy_complete else CONTENT[:4]):
        blob_path.write_bytes(content)
        await service._scrubber.scrub_files()

    if not is_copy_complete:
        del read_errors[inode]
    await wait_for_restoration(service, blob_path)
    assert os.listdir(blob_path.parent) == [blob_path.name]
