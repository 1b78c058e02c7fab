"""Tiles of a stored tensor, which are checked at every read and resident only while they are used."""

import contextlib
import mmap
from collections.abc import Hashable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np
import torch
from numpy.typing import NDArray

from fedlap.protocol.errors import IntegrityError

# A page fault also maps the cached pages around it, up to the size of a huge page.
_FAULT_AROUND_BYTES = 2**21
_PREFETCH_TILE_COUNT = 4


def _find_mapping(data: NDArray[np.generic]) -> mmap.mmap | None:
    """Return the mapping of the file that `data` is a view of, if it is one."""
    base: object = data
    while isinstance(base, np.ndarray):
        if isinstance(base, np.memmap) and isinstance(base.base, mmap.mmap):
            return base.base
        base = base.base
    return None


def is_file_mapping(data: NDArray[np.generic]) -> bool:
    return _find_mapping(data) is not None


def release_pages(data: NDArray[np.generic]) -> None:
    """Remove the pages of `data` from the resident set, if it maps a file. The page cache may keep them."""
    if (mapping := _find_mapping(data)) is not None and data.size:
        offset = data.ctypes.data - np.frombuffer(mapping, np.uint8).ctypes.data
        start = max(offset - _FAULT_AROUND_BYTES, 0) // mmap.PAGESIZE * mmap.PAGESIZE
        mapping.madvise(mmap.MADV_DONTNEED, start, offset + data.nbytes + _FAULT_AROUND_BYTES - start)


class Tile:
    """Consecutive rows of a stored tensor, with the checksum of each row from when they were assigned."""

    def __init__(self, tensor_name: str, dtype: torch.dtype, offset: int, rows: slice) -> None:
        """`offset` is its first element in the stored tensor, and `rows` its range in the parameter."""
        self.tensor_name, self.dtype, self.offset, self.rows = tensor_name, dtype, offset, rows
        self.words: NDArray[np.uint64] = np.empty((0, 0), np.uint64)
        self._changes: tuple[NDArray[np.intp], NDArray[np.uint64]] | None = None
        """The flat indexes and the values of the words that differ from the mapped file's."""
        self._checksums: NDArray[np.uint64]

    def assign_words(self, words: NDArray[np.uint64]) -> None:
        """Keep `words` if it maps a file. Otherwise copy it, or only its differences from the last mapping.

        A provisional block differs from its revision only in the trained values.
        """
        self._checksums, self._changes = words.sum(axis=1), None
        if is_file_mapping(words):
            self.words = words
        elif is_file_mapping(self.words):
            indexes = np.flatnonzero(words != self.words)
            if 2 * indexes.nbytes < words.nbytes:
                self._changes = indexes, words.take(indexes)
            else:
                release_pages(self.words)
                self.words = words.copy()
        else:
            self.words = words.copy()
        release_pages(self.words)

    def read_unverified_words(self) -> NDArray[np.uint64]:
        if self._changes is None:
            return self.words
        words = self.words.copy()
        words.put(*self._changes)
        return words

    def read_rows(self, indexes: NDArray[np.int64] | slice = slice(None)) -> NDArray[np.uint64]:
        """Return the verified rows at `indexes`. The checksums detect faults, not forgery."""
        words = self.read_unverified_words()[indexes]
        if not np.array_equal(words.sum(axis=1), self._checksums[indexes]):
            raise IntegrityError(f"tensor {self.tensor_name} has changed since it was verified")
        return words


class TileReader:
    """Prefetches tiles on a second thread, in the previous pass's order, so that I/O overlaps compute."""

    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(1, "fedlap-weights")
        self._successors: dict[tuple[Tile, Hashable], tuple[Tile, Hashable]] = {}
        self._previous_access: tuple[Tile, Hashable] | None = None
        self._prefetches: dict[Tile, Future[NDArray[np.uint64]]] = {}

    @contextlib.contextmanager
    def open_tile(self, tile: Tile, phase: Hashable) -> Iterator[NDArray[np.uint64]]:
        """Yield the verified words of `tile`. `phase` distinguishes the accesses to it within one pass."""
        access = (tile, phase)
        if self._previous_access is not None:
            self._successors[self._previous_access] = access
        self._previous_access = access
        future = self._prefetches.pop(tile, None)
        next_tiles: list[Tile] = []
        while len(next_tiles) < _PREFETCH_TILE_COUNT and access in self._successors:
            access = self._successors[access]
            next_tiles.append(access[0])
        self._cancel_prefetches(next_tiles)
        for next_tile in next_tiles:
            if next_tile is not tile and next_tile not in self._prefetches:
                self._prefetches[next_tile] = self._executor.submit(next_tile.read_rows)
        try:
            yield future.result() if future else tile.read_rows()
        finally:
            release_pages(tile.words)

    def finish_pass(self) -> None:
        """Drop the unused prefetches, whose verification would be outdated by the next pass."""
        self._previous_access = None
        self._cancel_prefetches([])

    def _cancel_prefetches(self, retained_tiles: list[Tile]) -> None:
        for tile in self._prefetches.keys() - retained_tiles:
            if not self._prefetches.pop(tile).cancel():
                self._executor.submit(release_pages, tile.words)
