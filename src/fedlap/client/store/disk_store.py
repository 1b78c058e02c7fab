"""The model store on disk.

    job.json   the current job and its installed version; see job_records.py
    record.json the order of replies, an unfinished resync and the privacy ledger
    record.json.unreadable-ledger  a record.json whose read failed, until its ledger is recovered
    blobs/     the base, assets, the descriptor, and revisions of a job that trains every value; by digest
    values/    the trained values of other revisions
    .fedlap/seed  a link to the GGUF file of `client seed`
    .fedlap/jobs/ the records of all jobs
    manifests/ the verified manifests, by digest
    download/  the unfinished download, and those of base models that it has interrupted
    updates/   updates whose round is open
    assets/    links to the assets, under their file names; .fedlap/assets/ if a user's files are there

One thread makes all changes to blobs and to job.json, in order, so cancellation never interleaves them.
"""

import asyncio
import contextlib
import errno
import logging
import os
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence, Set
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Literal, Self, TypeVar

import msgspec

from fedlap.client.interfaces import (
    UNKNOWN_COST,
    ChainHead,
    ClientRecord,
    Download,
    PendingUpdate,
    PrivacyLedger,
    StoredJob,
)
from fedlap.client.store.checked_files import encode_with_checksum, read_checked_file
from fedlap.client.store.disk_download import FileSink, SuspendedBodies
from fedlap.client.store.disk_updates import UpdateDirectory
from fedlap.client.store.foreign_files import clear_asset_directory, require_no_foreign_records
from fedlap.client.store.job_records import JobRecord, JobRecords
from fedlap.client.store.model_files import ModelFiles
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import (
    FedlapError,
    IntegrityError,
    NotFoundError,
)
from fedlap.protocol.layout import Asset
from fedlap.protocol.manifest import Manifest, ManifestChain
from fedlap.storage.blobs import BlobStore
from fedlap.storage.durable import sync_directory, write_file_durably
from fedlap.storage.locks import lock_directory

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

_KEPT_RECORD_NAME = "record.json.unreadable-ledger"
"""It exists only while no charge has been saved since it was record.json, so its ledger is current."""


class _RecordFile(msgspec.Struct, frozen=True):
    record: ClientRecord
    format_version: Literal[1, 2, 3]
    """2 adds PrivacyLedger.jobs, which a client of format 1 would drop. 3 requires the checksum."""


def _read_record_file(path: Path) -> ClientRecord:
    file, has_checksum = read_checked_file(path, _RecordFile)
    if has_checksum != (file.format_version == 3):
        raise IntegrityError(f"format_version is {file.format_version}, but {has_checksum=}")
    return file.record


class DiskStore:
    """Implements ModelStore. As a context manager it locks the directory."""

    def __init__(self, directory: Path) -> None:
        directory = directory.absolute()  # The application may call os.chdir later.
        self._files = files = ModelFiles(directory)
        self.blobs, self.add_blob, self.open_revision = files.blobs, files.add_blob, files.open_revision
        self._directory = directory
        self._manifests = BlobStore(directory / "manifests")
        self._updates = UpdateDirectory(directory / "updates")
        self._jobs = JobRecords(directory)
        self._saved_manifest_digests: set[str] = set()
        self._sink: FileSink | None = None
        self._suspended_bodies = SuspendedBodies(directory / "download/body")
        self._inactive_digests: Set[str] = frozenset()
        """InactiveJob.blob_digests of all jobs in the record."""
        self._executor = ThreadPoolExecutor(1, "fedlap-store")

    def __enter__(self) -> Self:
        directory = self._directory
        require_no_foreign_records(directory)
        self._lock_file = lock_directory(directory, f"another client is using the directory {directory}")
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._executor.shutdown()
        # Bytes that cannot be written are downloaded again.
        with self._lock_file, contextlib.suppress(OSError):
            if self._sink is not None:
                self._sink.append_to_file(self._sink.take_buffer())

    async def run_in_order(self, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
        """Run `function` on the store's thread. It runs to its end even if the caller is cancelled."""
        future = asyncio.wrap_future(self._executor.submit(function, *arguments))
        with self._free_space_if_full():
            return await asyncio.shield(future)

    @contextlib.contextmanager
    def _free_space_if_full(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            if error.errno in (errno.ENOSPC, errno.EDQUOT):
                self._executor.submit(self._suspended_bodies.retain_bodies, ())
            raise

    def _set_inactive_digests(self, record: ClientRecord) -> None:
        self._inactive_digests = {digest for job in record.inactive_jobs for digest in job.blob_digests}

    async def load_job(self) -> StoredJob | None:
        return await self.run_in_order(self._read_job)

    async def load_inactive_job(self, descriptor_digest: str) -> StoredJob | None:
        return await self.run_in_order(lambda: self._open_job(self._jobs.find_record(descriptor_digest)))

    async def save_job(self, job: StoredJob) -> None:
        await self.run_in_order(self._write_job, job, list(job.chain.digests))

    async def load_record(self) -> ClientRecord:
        self._set_inactive_digests(record := await self.run_in_order(self._read_record))
        return record

    async def save_record(self, record: ClientRecord) -> None:
        self._set_inactive_digests(record)
        data = encode_with_checksum(_RecordFile(record, 3))
        await self.run_in_order(self._write_record, data, record.ledger.spent_cost < UNKNOWN_COST)

    async def create_chain(self, descriptor_digest: str) -> ManifestChain:
        return await self.run_in_order(self._open_chain, descriptor_digest)

    def get_blob_digests(self) -> Set[str]:
        return self._files.digests

    async def verify_blob(self, digest: str) -> bool:
        return await self.run_in_order(self._files.verify_blob, digest)

    async def delete_blobs(self, digests: Collection[str]) -> None:
        if digests:
            await self.run_in_order(self._files.delete_blobs, frozenset(digests))

    async def open_download(self, download: Download) -> FileSink:
        # Also waits for a `finish` whose caller was cancelled.
        return await self.run_in_order(self._open_sink, download)

    def get_unfinished_download(self) -> Download | None:
        sink = self._sink
        return sink.download if sink is not None and sink.size_bytes else None

    async def save_update(self, update: PendingUpdate) -> PendingUpdate:
        with self._free_space_if_full():
            return await self._updates.save_update(update)

    async def load_updates(self) -> Sequence[PendingUpdate]:
        return await asyncio.to_thread(self._updates.load_updates)

    async def delete_update(self, update: PendingUpdate) -> None:
        await asyncio.to_thread(self._updates.delete_update, update.payload.digest)

    def verify_assets(self, assets: Iterable[Asset]) -> None:
        """Raise IntegrityError unless the blob of each asset is intact. Blocks."""
        for asset in assets:
            if not self.blobs.verify_blob(asset.digest):
                raise IntegrityError(f"asset {asset.file_name} does not match its digest")

    def link_assets(self, assets: Collection[Asset]) -> Path:
        """Verify `assets` and return a directory that holds them under their file names. Blocks."""
        self.verify_assets(assets)
        directory = clear_asset_directory(self._directory, self.blobs)
        directory.mkdir(parents=True, exist_ok=True)
        blob_directory = Path(os.path.relpath(self.blobs.directory.resolve(), directory.resolve()))
        for asset in assets:
            (directory / asset.file_name).symlink_to(blob_directory / asset.digest)
        return directory

    def _open_sink(self, download: Download) -> FileSink:
        if self._sink is None or self._sink.download != download:
            previous, self._sink, directory = self._sink, None, self._directory / "download"
            directory.mkdir(exist_ok=True)
            if previous is not None and previous.size_bytes:
                previous.append_to_file(previous.take_buffer())
            (directory / "download.json").unlink(missing_ok=True)
            self._suspended_bodies.replace_body(previous.download if previous else None, download)
            (directory / "download.json").write_bytes(encode_with_checksum(download))
            self._sink = FileSink(self._files, self.run_in_order, download, directory / "body")
        return self._sink

    def _read_record(self) -> ClientRecord:
        path, kept_path = self._directory / "record.json", self._directory / _KEPT_RECORD_NAME
        try:
            record = _read_record_file(path)
        except NotFoundError:
            return ClientRecord()
        except IntegrityError as error:
            logger.error("%s is unreadable, so every privacy budget counts as spent: %s", path, error)
            record = ClientRecord(ledger=PrivacyLedger(spent_cost=UNKNOWN_COST))
            if isinstance(error.__cause__, OSError):
                # A read error can be transient. An existing link has the ledger of an earlier failure.
                try:
                    with contextlib.suppress(FileExistsError):
                        kept_path.hardlink_to(path)
                except OSError as link_error:
                    raise IntegrityError(
                        f"{path} can be neither read nor linked ({link_error.strerror}). "
                        "Start the client again once it is readable, or delete it if it is lost"
                    ) from error
        if record.ledger.spent_cost < UNKNOWN_COST:
            with contextlib.suppress(OSError):  # A crash may have interrupted _write_record.
                kept_path.unlink()
        else:
            with contextlib.suppress(NotFoundError, IntegrityError, OSError):
                record = msgspec.structs.replace(record, ledger=_read_record_file(kept_path).ledger)
                logger.warning("the privacy ledger is recovered from %s", kept_path)
        return record

    def _write_record(self, data: bytes, is_ledger_known: bool) -> None:
        write_file_durably(self._directory / "record.json", data)
        if is_ledger_known:
            with contextlib.suppress(FileNotFoundError):
                (self._directory / _KEPT_RECORD_NAME).unlink()
                sync_directory(self._directory)

    def _read_job(self) -> StoredJob | None:
        self._files.load_index()
        for record in self._jobs.iterate_records(self._files.digests):
            with contextlib.suppress(FedlapError):
                chain = ManifestChain(self.blobs.read_blob(record.descriptor_digest))
                self._files.add_layout(chain.descriptor.layout)
        with contextlib.suppress(NotFoundError, IntegrityError):
            download, _ = read_checked_file(self._directory / "download/download.json", Download)
            self._sink = FileSink(self._files, self.run_in_order, download, self._directory / "download/body")
        job = self._open_job(self._jobs.load_current())
        self._saved_manifest_digests = set(job.chain.digests if job else ())
        if job is not None:
            self._mark_superseded_revisions(job)
        return job

    def _open_job(self, record: JobRecord | None) -> StoredJob | None:
        """Return None without an intact descriptor. The job is opened again after that download."""
        if record is None:
            return None
        try:
            chain = self._open_chain(record.descriptor_digest)
        except FedlapError:
            return None
        lost_head = None
        try:
            for _, encoded_manifest in reversed(list(self._iterate_manifests(record))):
                chain.append_manifest(encoded_manifest)
        except FedlapError as error:
            logger.info("the manifests of job %s are fetched again: %s", chain.descriptor.job_id, error)
            lost_head = ChainHead(
                max(record.manifest_version, record.installed_version), record.manifest_digest
            )
        return StoredJob(chain, record.installed_version, record.contributed_rounds, lost_head)

    def _mark_superseded_revisions(self, job: StoredJob) -> None:
        """The installed version's parent can still be the base version of a round."""
        descriptor, manifests = job.chain.descriptor, job.chain.manifests
        installed_version = min(job.installed_version, job.chain.latest_version)
        self._files.superseded_revisions = {
            manifests[version].blocks[block]: descriptor.layout.blocks[block]
            for version, block in enumerate(descriptor.schedule[: max(installed_version - 1, 0)])
            if manifests[version].blocks[block] != manifests[installed_version].blocks[block]
        }

    def _open_chain(self, descriptor_digest: str) -> ManifestChain:
        chain = ManifestChain(self.blobs.read_blob(descriptor_digest))
        self._files.select_layout(chain.descriptor.layout)
        return chain

    def _iterate_manifests(self, record: JobRecord) -> Iterator[tuple[str, bytes]]:
        """Yield each digest and manifest, the newest first."""
        digest = record.manifest_digest
        while digest != record.descriptor_digest:
            yield digest, (data := self._manifests.read_blob(digest))
            digest = decode_message(data, Manifest).parent

    def _delete_unused_manifests(self) -> None:
        """The manifests of a job stay as long as its descriptor."""
        digests = self._manifests.list_digests() - self._saved_manifest_digests
        for record in self._jobs.iterate_records(self._files.digests):
            with contextlib.suppress(FedlapError):
                digests -= {digest for digest, _ in self._iterate_manifests(record)}
        for digest in digests:
            self._manifests.delete_blob(digest)

    def _write_job(self, job: StoredJob, manifest_digests: list[str]) -> None:
        for version, digest in enumerate(manifest_digests):
            if digest not in self._saved_manifest_digests:
                self._manifests.write_blob(job.chain.get_manifest_bytes(version))
        head = job.lost_head or ChainHead(len(manifest_digests) - 1, manifest_digests[-1])
        previous, installed_version = self._jobs.current, job.installed_version
        if previous is not None and previous.manifest_digest in manifest_digests:
            # The caller of an install may have been cancelled, and has then not learned of it.
            installed_version = max(installed_version, previous.installed_version)
        record = JobRecord(
            descriptor_digest=job.chain.descriptor_digest,
            manifest_digest=head.digest,
            manifest_version=head.version,
            installed_version=installed_version,
            contributed_rounds=job.contributed_rounds,
        )
        self._jobs.save_record(record)
        is_new_job = self._saved_manifest_digests.isdisjoint(manifest_digests)
        self._saved_manifest_digests = set(manifest_digests)
        self._mark_superseded_revisions(job)
        if is_new_job:
            self._delete_unused_manifests()
        digests = {asset.digest for asset in job.chain.descriptor.layout.client_assets}
        digests.update(self._inactive_digests, *(manifest.blocks for manifest in job.chain.manifests[:1]))
        self._suspended_bodies.retain_bodies(digests - self._files.digests)
