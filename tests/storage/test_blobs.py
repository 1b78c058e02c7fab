import os
import subprocess
import sys

import pytest

from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import IntegrityError, InvalidInputError, NotFoundError
from fedlap.storage import blobs
from fedlap.storage.blobs import BlobStore
from fedlap.storage.durable import write_file_durably
from fedlap.storage.writeback import start_writeback


@pytest.fixture
def system_calls(monkeypatch):
    """Record each fsync, by the name of its file, and each rename."""
    calls = []
    fsync, replace = os.fsync, os.replace

    def record_fsync(descriptor):
        calls.append("sync_directory" if os.path.isdir(descriptor) else "sync_file")
        fsync(descriptor)

    def record_replace(source, target):
        calls.append("rename")
        replace(source, target)

    monkeypatch.setattr(os, "fsync", record_fsync)
    monkeypatch.setattr(os, "replace", record_replace)
    return calls


@pytest.mark.parametrize("data", [b"", b"content"])
def test_blob_round_trips_and_is_deleted(tmp_path, data):
    store = BlobStore(tmp_path / "a" / "b")
    digest = store.write_blob(data)
    assert digest == compute_digest(data)
    assert (store.read_blob(digest), store.list_digests()) == (data, {digest})
    store.delete_blob(digest)
    assert not store.has_blob(digest) and not store.verify_blob(digest)
    with pytest.raises(NotFoundError):
        store.read_blob(digest)


def test_corruption_is_detected_and_repaired_by_writing_again(tmp_path):
    store = BlobStore(tmp_path)
    digest = store.write_blob(b"content")
    store.get_path(digest).write_bytes(b"cOntent")
    assert not store.verify_blob(digest)
    with pytest.raises(IntegrityError):
        store.read_blob(digest)
    store.write_blob(b"content")
    assert store.verify_blob(digest)


def test_mismatched_or_unfinished_writer_leaves_no_file(tmp_path):
    store = BlobStore(tmp_path)
    with pytest.raises(IntegrityError), store.open_writer() as writer:
        writer.write(b"content")
        writer.finish(compute_digest(b"other"))
    with store.open_writer() as writer:
        writer.write(b"content")
        assert store.list_digests() == set()
    assert list(tmp_path.iterdir()) == []


def test_opening_a_store_deletes_crash_leftovers_but_not_live_writers(tmp_path):
    with BlobStore(tmp_path).open_writer() as writer:
        program = (
            "import os, pathlib, sys; from fedlap.storage.blobs import BlobStore; "
            "writer = BlobStore(pathlib.Path(sys.argv[1])).open_writer(); os._exit(0)"
        )
        subprocess.run([sys.executable, "-c", program, tmp_path], check=True)
        assert len(os.listdir(tmp_path)) == 2
        BlobStore(tmp_path)
        digest = writer.finish()
    assert os.listdir(tmp_path) == [digest]


@pytest.mark.parametrize("digest", ["../record.json", "", "A" * 64, "a" * 64 + "\n"])
def test_malformed_digest_never_becomes_a_path(tmp_path, digest):
    with pytest.raises(InvalidInputError):
        BlobStore(tmp_path).get_path(digest)


def test_content_is_synced_before_the_rename_and_the_directory_after(tmp_path, system_calls):
    BlobStore(tmp_path).write_blob(b"content")
    write_file_durably(tmp_path / "file", b"content")
    assert system_calls == ["sync_file", "rename", "sync_directory"] * 2


def test_failed_write_keeps_the_previous_content(tmp_path, monkeypatch):
    def fail_fsync(descriptor):
        raise OSError("disk full")

    write_file_durably(tmp_path / "file", b"old")
    monkeypatch.setattr(os, "fsync", fail_fsync)
    with pytest.raises(OSError, match="disk full"):
        write_file_durably(tmp_path / "file", b"new")
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [b"old"]


@pytest.mark.parametrize("is_durable", [True, False])
def test_only_a_durable_blob_starts_writeback_before_its_fsync(
    tmp_path, monkeypatch, system_calls, is_durable
):
    def record_writeback(descriptor, start, stop):
        assert os.fstat(descriptor).st_size >= stop
        system_calls.append((start, stop))
        start_writeback(descriptor, start, stop)

    monkeypatch.setattr(blobs, "_WRITEBACK_BYTES", 4096)
    monkeypatch.setattr(blobs, "start_writeback", record_writeback)
    store = BlobStore(tmp_path, is_durable=is_durable)
    chunks = [os.urandom(size) for size in (3000, 3000, 100, 10_000)]

    assert store.read_blob(store.write_chunks(chunks)) == b"".join(chunks)
    durable_calls = [(0, 4096), (4096, 12_288), "sync_file", "rename", "sync_directory"]
    assert system_calls == (durable_calls if is_durable else ["rename"])
