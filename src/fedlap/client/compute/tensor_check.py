"""Detects a change of the trainer's tensors at memory speed, mostly beside the compute path.

SHA-256 verifies a block once, when it is written. A fingerprint taken in the same pass then stands for it.
"""

import hashlib
import threading
from collections.abc import Callable, Iterable, Sequence

import numpy as np

from fedlap.client.trainer import BlockBits
from fedlap.protocol.errors import IntegrityError

# A prime, so that exchanged or repeated memory pages land in different columns.
_COLUMN_COUNT = 509
_ROW_PARAMETERS = 4 * _COLUMN_COUNT


class Fingerprint:
    """Hashes the column sums of each tensor, read as rows of 64-bit words. It detects faults, not forgery."""

    def __init__(self) -> None:
        self._hash = hashlib.sha256()

    def add_tensor(self, bits: BlockBits) -> None:
        bits = np.ascontiguousarray(bits).reshape(-1)
        tail_start = bits.size - bits.size % _ROW_PARAMETERS
        rows = bits[:tail_start].view(np.uint64).reshape(-1, _COLUMN_COUNT)
        self._hash.update(rows.sum(axis=0).data)
        self._hash.update(bits[tail_start:].data)

    def get_value(self) -> bytes:
        return self._hash.digest()


def compute_fingerprint(tensors: Iterable[BlockBits]) -> bytes:
    fingerprint = Fingerprint()
    for bits in tensors:
        fingerprint.add_tensor(bits)
    return fingerprint.get_value()


def compute_checksums(tensors: Iterable[BlockBits]) -> tuple[str, bytes]:
    """Return the SHA-256 and the fingerprint of the same bytes."""
    checksum, fingerprint = hashlib.sha256(), Fingerprint()
    for bits in tensors:
        checksum.update(np.ascontiguousarray(bits).data)
        fingerprint.add_tensor(bits)
    return checksum.hexdigest(), fingerprint.get_value()


class ModelCheck:
    """Compares every block, once, with its fingerprint from the end of a round.

    A second thread runs check_all_blocks. The trainer's thread calls check_block before it changes or
    trains a block, so no corruption is overwritten unseen and no block is read while it changes.
    """

    def __init__(
        self,
        read_block: Callable[[int], Iterable[BlockBits]],
        fingerprints: Sequence[bytes | None],
        confirm_block: Callable[[int], bool] = lambda _: False,
    ) -> None:
        """If `confirm_block` returns True, the block still has its fingerprint and is not read.

        A block without a fingerprint is corrupt.
        """
        self._read_block, self._confirm_block = read_block, confirm_block
        self._unchecked_fingerprints = dict(enumerate(fingerprints))
        self._locks = [threading.Lock() for _ in fingerprints]
        self._corrupt_blocks: set[int] = set()
        self._error: BaseException | None = None

    @property
    def has_passed(self) -> bool:
        return not (self._unchecked_fingerprints or self._corrupt_blocks) and self._error is None

    def check_block(self, block: int) -> None:
        """An error of the trainer fails the whole check, whichever thread gets it."""
        with self._locks[block]:
            if block not in self._unchecked_fingerprints:
                return
            try:
                if not self._has_fingerprint(block, self._unchecked_fingerprints[block]):
                    self._corrupt_blocks.add(block)
            except BaseException as error:
                self._error = error
            del self._unchecked_fingerprints[block]

    def _has_fingerprint(self, block: int, expected: bytes | None) -> bool:
        if expected is None:
            return False
        try:
            return self._confirm_block(block) or compute_fingerprint(self._read_block(block)) == expected
        except IntegrityError:
            return False

    def check_all_blocks(self) -> set[int]:
        """Return the corrupt blocks. Raise the trainer's error if a block could not be read."""
        for block in range(len(self._locks)):
            self.check_block(block)
        if self._error is not None:
            raise self._error
        return self._corrupt_blocks
