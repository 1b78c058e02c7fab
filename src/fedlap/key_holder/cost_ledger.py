"""What each client has spent of its privacy budgets: a log of entries, and sorted runs of their charges.

Both are replicated blobs, which one index blob names. A new leader loads only the entries, of which each
round has one. See journal/cost-ledger.md.
"""

import asyncio
import contextlib
from collections.abc import (
    AsyncIterable,
    AsyncIterator,
    Awaitable,
    Callable,
    Container,
    Iterable,
    Iterator,
    Mapping,
    Sequence,
)
from typing import BinaryIO, NamedTuple, Protocol, TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlap.key_holder import charge_runs
from fedlap.key_holder.charge_runs import (
    BucketIndex,
    Charges,
    Run,
    RunReader,
    count_prefix_bits,
    create_charges,
    join_charges,
)
from fedlap.key_holder.ledger_entries import EntrySet
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import IntegrityError, InvalidInputError, NotFoundError
from fedlap.protocol.ledger_messages import LedgerEntry
from fedlap.protocol.log import IndexBlob, Log, LogLoader, LogReference
from fedlap.replication.blobs import ReplicaBlobs
from fedlap.storage.blobs import convert_read_errors

PIN_SECONDS = 3600.0
"""Protects a run from garbage collection until the record names it, which a large merge delays."""

_MAX_OPEN_RUN_COUNT = 256
_ENTRIES_PER_SLICE = 4096

ResultT = TypeVar("ResultT")


class BlobReader(Protocol):
    async def read_blob(self, digest: str) -> bytes: ...

    async def ensure_blob(self, digest: str) -> None: ...

    def open_blob(self, digest: str) -> BinaryIO: ...


class EntryBatch(NamedTuple):
    entries: Sequence[LedgerEntry]
    iterate_charges: Callable[[], AsyncIterable[Charges]]
    """Their column `entry` is an index into `entries`."""


def create_batch(items: Sequence[tuple[LedgerEntry, Mapping[str, float]]]) -> EntryBatch:
    """Each entry comes with its costs by subject."""

    async def iterate_charges() -> AsyncIterator[Charges]:
        yield join_charges([create_charges(costs, index) for index, (_, costs) in enumerate(items)])

    return EntryBatch([entry for entry, _ in items], iterate_charges)


class _Root(msgspec.Struct, frozen=True):
    entries: LogReference[LedgerEntry]
    runs: tuple[Run, ...]


class LedgerReader:
    def __init__(self, blobs: BlobReader) -> None:
        self.entry_set = EntrySet()
        self.runs: tuple[Run, ...] = ()
        self._blob_reader = blobs
        self._digest: str | None = None
        self._log: Log[LedgerEntry] = Log()
        self._log_loader = LogLoader(blobs.read_blob)
        self._bucket_indexes: dict[Run, BucketIndex] = {}

    async def load_root(self, digest: str | None) -> None:
        """Advance to the ledger `digest`, which extends the loaded one. Calls must not overlap."""
        if digest is None or digest == self._digest:
            return
        root = decode_message(await self._blob_reader.read_blob(digest), IndexBlob[_Root]).content
        log = await self._log_loader.load_log(root.entries, LedgerEntry)
        for count, entry in enumerate(log[len(self._log) :], start=1):
            self.entry_set.add_entry(entry)
            if count % _ENTRIES_PER_SLICE == 0:
                await asyncio.sleep(0)
        self._digest, self._log, self.runs = digest, log, root.runs
        self._bucket_indexes = {
            run: self._bucket_indexes[run] for run in root.runs if run in self._bucket_indexes
        }

    async def read_subjects(self, subjects: Iterable[int]) -> Charges:
        hashes = np.fromiter(subjects, np.uint64)
        return await self._read_runs(lambda readers: [item.read_subjects(hashes) for item in readers])

    async def read_sample(self, selects_entry: Callable[[LedgerEntry], bool]) -> tuple[Charges, int]:
        """Return the selected entries' charges of the subjects with some leading zero bits, and that count.

        The count bounds the sample's size, and is 0 if those entries have few charges.
        """
        entries = self.entry_set.entries
        row_count = sum(item.charge_count for item in entries if selects_entry(item))
        sample_bits = count_prefix_bits(row_count)

        def read_parts(readers: Sequence[RunReader]) -> Iterator[Charges]:
            is_selected = np.array([selects_entry(item) for item in entries])
            for reader in readers if row_count else ():
                bit_count = max(count_prefix_bits(reader.run.row_count), sample_bits)
                for prefix in range(2 ** (bit_count - sample_bits)):
                    charges = reader.read_prefix(prefix, bit_count)
                    yield charges[is_selected[charges["entry"]]]

        return await self._read_runs(read_parts), sample_bits

    def export_entries(self) -> EntryBatch:
        bit_count = count_prefix_bits(sum(run.row_count for run in self.runs))

        async def read_prefix(prefix: int) -> Charges:
            return await self._read_runs(
                lambda items: [item.read_prefix(prefix, bit_count) for item in items]
            )

        async def iterate_charges() -> AsyncIterator[Charges]:
            for prefix in range(2**bit_count):
                yield await read_prefix(prefix)

        return EntryBatch(self.entry_set.entries, iterate_charges)

    async def _read_runs(self, read_parts: Callable[[Sequence[RunReader]], Iterable[Charges]]) -> Charges:
        def read_charges() -> Charges:
            with self._open_runs(self.runs) as readers:
                return join_charges(list(read_parts(readers)))

        return await self._retry_after_repair(lambda: asyncio.to_thread(read_charges), lambda: self.runs)

    async def _retry_after_repair(
        self, operation: Callable[[], Awaitable[ResultT]], list_runs: Callable[[], Sequence[Run]]
    ) -> ResultT:
        try:
            return await operation()
        except (IntegrityError, NotFoundError):
            for run in list_runs():
                await self._blob_reader.ensure_blob(run.digest)
        return await operation()

    @contextlib.contextmanager
    def _open_runs(self, runs: Sequence[Run]) -> Iterator[list[RunReader]]:
        """The open files outlast a compaction that deletes their blobs."""
        with contextlib.ExitStack() as stack:
            readers = []
            for run in runs:
                with convert_read_errors(run.digest):
                    file = stack.enter_context(self._blob_reader.open_blob(run.digest))
                readers.append(RunReader(run, file, self._bucket_indexes.get(run)))
                self._bucket_indexes[run] = readers[-1].index
            yield readers


class CostLedger(LedgerReader):
    """A write returns the digest of a new root, and takes effect when that is loaded."""

    def __init__(self, blobs: ReplicaBlobs) -> None:
        super().__init__(blobs)
        self._blobs = blobs

    async def write_union(self, batch: EntryBatch, skipped_ids: Container[str] = ()) -> str | None:
        """Add those entries of `batch` that are neither in the ledger nor in `skipped_ids`."""
        known_indexes, new_indexes, entries = self.entry_set.indexes, dict[str, int](), list[LedgerEntry]()
        targets = np.full(len(batch.entries), -1)
        for position, entry in enumerate(batch.entries):
            if (
                (previous := entry.previous_id)
                and previous not in known_indexes
                and previous not in new_indexes
            ):
                raise InvalidInputError(f"ledger entry {entry.id} follows the unknown entry {previous}")
            if not any(entry.id in ids for ids in (known_indexes, new_indexes, skipped_ids)):
                targets[position] = new_indexes[entry.id] = len(entries)
                entries.append(entry)
        if not entries:
            return self._digest
        runs, counts = list[Run](), np.zeros(len(entries), np.int64)
        async for all_charges in batch.iterate_charges():
            if len(charges := all_charges[targets[all_charges["entry"]] >= 0]):
                counts += np.bincount(targets[charges["entry"]], minlength=len(entries))
                charges["entry"] = targets[charges["entry"]] + len(self._log)
                digest = await self._blobs.write_chunks(charge_runs.encode_run(charges), PIN_SECONDS)
                runs.append(Run(digest, len(charges)))
                if len(runs) == _MAX_OPEN_RUN_COUNT:
                    runs = [await self.write_merged_run(runs)]
        if len(runs) > 1:
            runs = [await self.write_merged_run(runs)]
        counted = (
            replace(item, charge_count=int(count)) for item, count in zip(entries, counts, strict=True)
        )
        return await self._write_root(self._log.append(*counted), (*self.runs, *runs))

    async def write_merged_run(self, runs: Sequence[Run]) -> Run:
        """This call may overlap any other."""

        def iterate_chunks() -> Iterator[bytes]:
            with self._open_runs(runs) as readers:
                yield from charge_runs.encode_merged_run(readers)

        digest = await self._retry_after_repair(
            lambda: self._blobs.write_chunks(iterate_chunks(), PIN_SECONDS), lambda: runs
        )
        return Run(digest, sum(run.row_count for run in runs))

    async def write_replacement(self, runs: Sequence[Run], merged_run: Run) -> str:
        start = self.runs.index(runs[0])
        return await self._write_root(
            self._log, (*self.runs[:start], merged_run, *self.runs[start + len(runs) :])
        )

    async def _write_root(self, log: Log[LedgerEntry], runs: tuple[Run, ...]) -> str:
        stored_head, reference = self._log.reference.head, log.reference
        for segment in log.encode_new_segments(lambda digest: digest == stored_head):
            await self._blobs.write_blob(segment)
        root = IndexBlob(
            indexes=(reference.head,) if reference.head else (),
            blobs=tuple(run.digest for run in runs),
            content=_Root(reference, runs),
        )
        return await self._blobs.write_blob(encode_message(root))
