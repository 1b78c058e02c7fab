"""A blob that cannot be verified may be the last intact copy. It is kept, and used once it is readable."""

import errno
import os
from pathlib import Path
from unittest.mock import Mock

import pytest

from fedlap.replication.storage import garbage, scrub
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
        service._disk.quarantine.recheck_files(())
        return os.listdir(blob_path.parent) == [blob_path.name]

    await wait_until(recheck_files)
    await wait_until(lambda: not service.get_status().missing_blob_count)
    assert service.blobs.read_blob(blob_path.name) == CONTENT


@pytest.mark.parametrize("error_number", [errno.EACCES, errno.EIO])
async def test_unreadable_blob_is_kept_if_its_rename_fails(
    service, blob_path, read_errors, monkeypatch, error_number
):
    read_errors[blob_path.stat().st_ino] = error_number
    monkeypatch.setattr(Path, "rename", create_failing_mock(errno.ENOSPC))

    with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
        await service._replica.verify_blob(blob_path.name)

    read_errors.clear()
    assert service.blobs.read_blob(blob_path.name) == CONTENT


async def test_blob_with_another_digest_is_deleted_if_its_rename_fails(service, blob_path, monkeypatch):
    blob_path.write_bytes(b"corrupt")
    monkeypatch.setattr(Path, "rename", create_failing_mock(errno.ENOSPC))

    await service._replica.verify_blob(blob_path.name)

    assert (os.listdir(blob_path.parent), service.get_status().missing_blob_count) == ([], 1)


@pytest.mark.parametrize("error_number", [errno.EACCES, errno.EIO])
async def test_quarantined_blob_is_restored_once_it_is_readable(
    service, blob_path, read_errors, error_number
):
    read_errors[blob_path.stat().st_ino] = error_number
    await service._replica.verify_blob(blob_path.name)
    await service._scrubber.scrub_files()
    assert service.get_status().missing_blob_count == 1

    read_errors.clear()
    await wait_for_restoration(service, blob_path)


@pytest.mark.parametrize("is_replacement_readable", [False, True])
@pytest.mark.parametrize("is_rechecked_first", [False, True])
async def test_unreadable_blob_outlives_truncated_replacements(
    service, blob_path, read_errors, is_rechecked_first, is_replacement_readable
):
    read_errors[blob_path.stat().st_ino] = errno.EACCES
    await service._replica.verify_blob(blob_path.name)
    for _ in range(2):
        blob_path.write_bytes(CONTENT[:3])
        if not is_replacement_readable:
            read_errors[blob_path.stat().st_ino] = errno.EACCES
        if is_rechecked_first:
            service._disk.quarantine.recheck_files(())
        await service._scrubber.scrub_files()

    read_errors.clear()
    await wait_for_restoration(service, blob_path)


@pytest.mark.parametrize("failing_call", ["unlink", "stat", "repair_state"])
async def test_scrub_continues_after_an_error_of_another_file(service, blob_path, monkeypatch, failing_call):
    def call_or_fail(path, *arguments, **options):
        if path.name == failing_names[failing_call]:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return call(path, *arguments, **options)

    other_digest = service.blobs.write_blob(b"other")
    await (await service.acquire_leadership()).write(b"state", [blob_path.name, other_digest])
    service.blobs.get_path(other_digest).write_bytes(b"corrupt")
    await service._replica.verify_blob(other_digest)
    await service._replica.recheck_blobs([service.blobs.write_blob(b"other")])
    blob_path.write_bytes(b"truncated")
    failing_names = {"unlink": f".corrupt-{other_digest}", "stat": other_digest}

    with monkeypatch.context() as patch:
        if failing_call == "repair_state":
            patch.setattr(service._disk, "repair_state", create_failing_mock(errno.EACCES))
        else:
            call = getattr(Path, failing_call)
            patch.setattr(Path, failing_call, call_or_fail)
        await service._scrubber.scrub_files()
    assert service._replica.missing_blobs == {blob_path.name}

    await service._scrubber.scrub_files()
    assert set(os.listdir(blob_path.parent)) == {other_digest, f".corrupt-{blob_path.name}"}


async def test_restored_blob_that_no_record_references_is_deleted(service, read_errors, monkeypatch):
    blob_path = service.blobs.get_path(service.blobs.write_blob(CONTENT))
    read_errors[blob_path.stat().st_ino] = errno.EIO
    service._disk.quarantine.add_blob(blob_path.name)
    read_errors.clear()
    service._disk.quarantine.recheck_files(())
    assert blob_path.exists()

    monkeypatch.setattr(garbage, "GRACE_SECONDS", 0.0)
    await service._garbage.collect_garbage()
    assert not blob_path.exists()
