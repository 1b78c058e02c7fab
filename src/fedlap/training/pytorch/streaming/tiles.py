"""Tiles of a stored tensor, which are checked at every read and resident only while they are used."""

import contextlib
import math
import mmap
from collections.abc import Hashable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait

import numpy as np
import torch
from numpy.typing import NDArray

from fedlap.model.value_sources import ValueSource
from fedlap.protocol.errors import IntegrityError

# A page fault also maps the cached pages around it, up to the size of a huge page.
_FAULT_AROUND_BYTES = 2**21
WORD_BYTES = 8

Words = NDArray[np.uint64]


def _find_mapping(data: NDArray[np.generic]) -> mmap.mmap | None:
    """Return the mapping of the file that `data` is a view of, if it is one."""
    base: object = data
    while isinstance(base, np.ndarray):
        if isinstance(base, np.memmap) and isinstance(base.base, mmap.mmap):
            return base.base
        base = base.base
    return None


def release_pages(data: NDArray[np.generic]) -> None:
    """Remove the pages of `data` from the resident set, if it maps a file. The page cache may keep them."""
    if (mapping := _find_mapping(data)) is not None and data.size:
        offset = data.ctypes.data - np.frombuffer(mapping, np.uint8).ctypes.data
        start = max(offset - _FAULT_AROUND_BYTES, 0) // mmap.PAGESIZE * mmap.PAGESIZE
        mapping.madvise(mmap.MADV_DONTNEED, start, offset + data.nbytes + _FAULT_AROUND_BYTES - start)


class Tile:
    """Consecutive rows of a stored tensor, with the checksum of each row from its first read."""

    def __init__(
        self, tensor_name: str, dtype: torch.dtype, offset: int, rows: slice, row_length: int
    ) -> None:
        """`offset` is its first element in the stored tensor, and `rows` its range in the parameter."""
        self.tensor_name, self.dtype, self.offset, self.rows = tensor_name, dtype, offset, rows
        self.row_length = row_length
        self.shape = (rows.stop - rows.start, row_length * dtype.itemsize // WORD_BYTES)
        self._data: Words | ValueSource
        self._checksums: Words | None = None

    def assign_tensor(self, data: NDArray[np.generic] | ValueSource) -> None:
        """Use the tile's rows of a flat tensor. They are copied only from an array that maps no file."""
        if isinstance(data, np.ndarray):
            words = data.view(np.uint64).reshape(-1, self.shape[1])[self.offset // self.row_length :][
                : self.shape[0]
            ]
            self._data, self._checksums = words if _find_mapping(words) else words.copy(), words.sum(axis=1)
            release_pages(words)
        else:
            self._data, self._checksums = data, None

    def read_unverified_words(self, buffer: Words | None = None) -> Words:
        """Return all rows, possibly in the flat `buffer`."""
        if isinstance(self._data, np.ndarray):
            return self._data
        words = np.ndarray(self.shape, np.uint64, buffer)
        self._read_source_rows(self._data, 0, words)
        if self._checksums is None:  # The caller of the first read verifies it against the manifest.
            self._checksums = words.sum(axis=1)
        return words

    def read_words(self, buffer: Words | None = None) -> Words:
        return self._verify_rows(self.read_unverified_words(buffer), slice(None))

    def read_rows(self, indexes: NDArray[np.int64]) -> Words:
        if isinstance(self._data, np.ndarray) or self._checksums is None:
            return self._verify_rows(self.read_unverified_words()[indexes], indexes)
        words = np.empty((indexes.size, self.shape[1]), np.uint64)
        for index, row in zip(indexes.tolist(), words, strict=True):
            self._read_source_rows(self._data, index, row)
        return self._verify_rows(words, indexes)

    def release_pages(self) -> None:
        if isinstance(self._data, np.ndarray):
            release_pages(self._data)

    def _read_source_rows(self, source: ValueSource, first_row: int, output: Words) -> None:
        offset_bytes = (self.offset + first_row * self.row_length) * self.dtype.itemsize
        bits = output.reshape(-1).view(np.uint16)
        source.read_values(offset_bytes // bits.itemsize, bits)

    def _verify_rows(self, words: Words, indexes: NDArray[np.int64] | slice) -> Words:
        """The checksums detect faults, not forgery."""
        if self._checksums is None or not np.array_equal(words.sum(axis=1), self._checksums[indexes]):
            raise IntegrityError(f"tensor {self.tensor_name} has changed since it was verified")
        return words


class TileReader:
    """Reads the next tile on a second thread, in the previous pass's order, so that I/O overlaps compute.

    More than two buffers would not stay in the processor's cache. See journal/client-store.md.
    """

    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(1, "fedlap-weights")
        self._successors: dict[tuple[Tile, Hashable], tuple[Tile, Hashable]] = {}
        self._previous_access: tuple[Tile, Hashable] | None = None
        self._prefetch: tuple[Tile, Future[Words]] | None = None
        self._buffers = [np.empty(0, np.uint64)] * 2

    @contextlib.contextmanager
    def open_tile(self, tile: Tile, phase: Hashable) -> Iterator[Words]:
        """Yield the verified words of `tile`, which are valid until the next call.

        `phase` distinguishes the accesses to it within one pass.
        """
        access = (tile, phase)
        if self._previous_access is not None:
            self._successors[self._previous_access] = access
        self._previous_access = access
        future = self._take_prefetch(tile)
        try:
            words = future.result() if future else tile.read_words(self._get_free_buffer(tile))
            self._buffers.reverse()
            if (next_tile := self._successors.get(access, access)[0]) is not tile:
                buffer = self._get_free_buffer(next_tile)
                self._prefetch = next_tile, self._executor.submit(next_tile.read_words, buffer)
            yield words
        finally:
            tile.release_pages()

    def finish_pass(self) -> None:
        """Drop an unused prefetch, whose verification would be outdated by the next pass."""
        self._previous_access = None
        self._take_prefetch(None)

    def _take_prefetch(self, tile: Tile | None) -> Future[Words] | None:
        """Return the prefetch if it is that of `tile`. Otherwise wait until its buffer is free."""
        prefetch, self._prefetch = self._prefetch, None
        if prefetch is None:
            return None
        if prefetch[0] is tile:
            return prefetch[1]
        wait([prefetch[1]])
        prefetch[0].release_pages()
        return None

    def _get_free_buffer(self, tile: Tile) -> Words:
        """A mapped tile never touches the buffer's pages."""
        if self._buffers[0].size < (word_count := math.prod(tile.shape)):
            self._buffers[0] = np.empty(word_count, np.uint64)
        return self._buffers[0]
