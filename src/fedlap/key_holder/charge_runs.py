"""Sorted runs of charges: the blobs in which the cost ledger is stored. Every call blocks.

A run holds its rows in buckets, by the leading bits of the subject's hash, and then an index of the buckets.
So a subject's rows take one read, which a checksum verifies. See journal/cost-ledger.md.
"""

import zlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import BinaryIO

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedlap.protocol.errors import IntegrityError, InvalidInputError
from fedlap.protocol.ledger_messages import hash_client_id
from fedlap.storage.blobs import convert_read_errors

CHARGE_DTYPE = np.dtype([("subject", "<u8"), ("entry", "<u4"), ("cost", "<f8")])
"""hash_client_id of the credential's subject, the index of a LedgerEntry, and the subject's cost in it."""
Charges = NDArray[np.void]
BucketIndex = NDArray[np.uint32]
"""For each bucket's start, and for the run's end: the number of rows before it, and their CRC-32."""

CHUNK_ROW_COUNT = 2**17
"""About this many rows are in memory at once. Sorting them holds the interpreter lock for milliseconds."""
_BUCKET_ROW_COUNT = 128
_CHECKSUM_SIZE_BYTES = 4
# A run is merged with the later ones once it has at most this many times their rows.
_SIZE_RATIO = 4


class Run(msgspec.Struct, frozen=True):
    digest: str
    row_count: int


def count_prefix_bits(row_count: int, max_row_count: int = CHUNK_ROW_COUNT) -> int:
    """Return the leading hash bits that divide `row_count` rows into parts of about `max_row_count`."""
    return (row_count // max_row_count).bit_length()


def _get_prefixes(subjects: NDArray[np.uint64], bit_count: int) -> NDArray[np.int64]:
    return (subjects >> np.uint64(64 - bit_count)).astype(np.int64)


def _decode_charges(parts: Sequence[bytes]) -> Charges:
    return np.frombuffer(b"".join(parts), CHARGE_DTYPE)


class RunReader:
    """Its calls raise IntegrityError if the file is corrupt."""

    def __init__(self, run: Run, file: BinaryIO, index: BucketIndex | None = None) -> None:
        """`index` is that of an earlier reader of `run`."""
        self.run = run
        self._file = file
        self._bucket_bits = count_prefix_bits(run.row_count, _BUCKET_ROW_COUNT)
        self.index = self._read_index() if index is None else index

    def read_subjects(self, subjects: NDArray[np.uint64]) -> Charges:
        buckets = np.unique(_get_prefixes(subjects, self._bucket_bits)).tolist()
        charges = _decode_charges([self._read_buckets(bucket, bucket + 1) for bucket in buckets])
        return charges[np.isin(charges["subject"], subjects)]

    def read_prefix(self, prefix: int, bit_count: int) -> Charges:
        """Return the rows of the subjects whose leading `bit_count` bits are `prefix`."""
        start, stop = ((value << self._bucket_bits) >> bit_count for value in (prefix, prefix + 1))
        charges = _decode_charges([self._read_buckets(start, max(stop, start + 1))])
        return charges.compress(_get_prefixes(charges["subject"], bit_count) == prefix)

    def _read_index(self) -> BucketIndex:
        size_bytes = 8 * (2**self._bucket_bits + 1)
        data = self._read_bytes(self.run.row_count, size_bytes + _CHECKSUM_SIZE_BYTES)
        if data[size_bytes:] != _encode_checksum(data[:size_bytes]):
            raise IntegrityError(f"the bucket index of blob {self.run.digest} is corrupt")
        return np.frombuffer(data[:size_bytes], "<u4").reshape(-1, 2)

    def _read_buckets(self, start: int, stop: int) -> bytes:
        start_row, start_checksum = self.index[start].tolist()
        stop_row, stop_checksum = self.index[stop].tolist()
        data = self._read_bytes(start_row, (stop_row - start_row) * CHARGE_DTYPE.itemsize)
        if zlib.crc32(data, start_checksum) != stop_checksum:
            raise IntegrityError(f"buckets {start} to {stop - 1} of blob {self.run.digest} are corrupt")
        return data

    def _read_bytes(self, start_row: int, size_bytes: int) -> bytes:
        with convert_read_errors(self.run.digest):
            self._file.seek(start_row * CHARGE_DTYPE.itemsize)
            return self._file.read(size_bytes)


def _encode_checksum(data: bytes) -> bytes:
    return zlib.crc32(data).to_bytes(_CHECKSUM_SIZE_BYTES, "little")


def create_charges(costs: Mapping[str, float], entry_index: int = 0) -> Charges:
    """`costs` is by subject."""
    charges = np.empty(len(costs), CHARGE_DTYPE)
    charges["subject"] = np.fromiter(map(hash_client_id, costs), np.uint64, len(costs))
    charges["entry"], charges["cost"] = entry_index, list(costs.values())
    return charges


def parse_charges(data: bytes, entry_count: int) -> Charges:
    """Raise InvalidInputError unless `data` has whole rows of valid costs, for `entry_count` entries."""
    if len(data) % CHARGE_DTYPE.itemsize == 0:
        charges = _decode_charges([data])
        if np.all((charges["entry"] < entry_count) & (charges["cost"] >= 0) & np.isfinite(charges["cost"])):
            return charges
    raise InvalidInputError(f"{len(data)} bytes are not the charges of {entry_count} ledger entries")


def join_charges(parts: Sequence[Charges]) -> Charges:
    return _decode_charges([part.tobytes() for part in parts])


def _encode_run(row_count: int, bit_count: int, read_prefix: Callable[[int], Charges]) -> Iterator[bytes]:
    """`read_prefix` returns the rows for each value of the subjects' leading `bit_count` bits."""
    bucket_bits = count_prefix_bits(row_count, _BUCKET_ROW_COUNT)
    bucket_count = 2 ** (bucket_bits - bit_count)
    index, checksum, written_count = np.zeros((2**bucket_bits + 1, 2), "<u4"), 0, 0
    for prefix in range(2**bit_count):
        charges = read_prefix(prefix)
        charges = charges.take(np.argsort(charges["subject"], kind="stable"))
        data, buckets = charges.tobytes(), np.arange(bucket_count) + prefix * bucket_count
        stops = np.searchsorted(_get_prefixes(charges["subject"], bucket_bits), buckets, "right")
        offsets = [0, *(stops * CHARGE_DTYPE.itemsize).tolist()]
        index[buckets + 1, 0] = written_count + stops
        index[buckets + 1, 1] = [
            checksum := zlib.crc32(data[offsets[number] : offsets[number + 1]], checksum)
            for number in range(bucket_count)
        ]
        written_count += len(charges)
        yield data
    yield index.tobytes() + _encode_checksum(index.tobytes())


def encode_run(charges: Charges) -> Iterator[bytes]:
    return _encode_run(len(charges), 0, lambda prefix: charges)


def encode_merged_run(readers: Sequence[RunReader]) -> Iterator[bytes]:
    row_count = sum(reader.run.row_count for reader in readers)
    bits = count_prefix_bits(row_count)
    return _encode_run(
        row_count, bits, lambda prefix: join_charges([item.read_prefix(prefix, bits) for item in readers])
    )


def select_runs_to_merge(runs: Sequence[Run]) -> Sequence[Run]:
    """Return none of `runs`, or the latest ones. Merging those keeps their number logarithmic in the rows."""
    later_count = sum(run.row_count for run in runs)
    for index, run in enumerate(runs[:-1]):
        later_count -= run.row_count
        if run.row_count <= _SIZE_RATIO * later_count:
            return runs[index:]
    return ()
