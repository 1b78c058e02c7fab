"""Sequences of 16-bit values that are read in ranges, and never held whole."""

import os
import weakref
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

import numpy as np

from fedlap.codec.kernels import Bits, Bytes
from fedlap.codec.stripes import TrainedValues
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.layout import BYTES_PER_PARAMETER
from fedlap.storage.blobs import convert_read_errors

CHUNK_PARAMETERS = 2**18


class ValueSource(Protocol):
    """A sequence of 16-bit values. Any thread may read it."""

    def read_values(self, start: int, output: Bits) -> None:
        """Fill the contiguous `output` with the values from `start` on, or raise IntegrityError."""


class FileValues:
    """The values from `offset_bytes` on of a file, which stays readable after its deletion."""

    def __init__(self, path: Path, offset_bytes: int = 0) -> None:
        self._name, self.offset_bytes = path.name, offset_bytes
        self._is_link = os.path.islink(path)
        with convert_read_errors(path.name):
            self.file = path.open("rb", buffering=0)
        weakref.finalize(self, self.file.close)

    def fileno(self) -> int:
        return self.file.fileno()

    def read_values(self, start: int, output: Bits) -> None:
        self.read_bytes(self.offset_bytes + start * BYTES_PER_PARAMETER, output.view(np.uint8))

    def read_bytes(self, offset: int, output: Bytes) -> None:
        """A bad sector or a truncation fails a read, but would end the process through a mapping."""
        buffer = output.data
        with convert_read_errors(self._name, self._is_link):
            while buffer:
                if not (size_bytes := os.preadv(self.file.fileno(), [buffer], offset)):
                    raise IntegrityError(f"blob {self._name} ends at offset {offset}")
                buffer, offset = buffer[size_bytes:], offset + size_bytes


@dataclass(frozen=True)
class ArrayValues:
    bits: Bits

    def read_values(self, start: int, output: Bits) -> None:
        output[:] = self.bits[start : start + output.size]


@dataclass(frozen=True)
class OffsetValues:
    """The values of `source` from `offset` on."""

    source: ValueSource
    offset: int

    def read_values(self, start: int, output: Bits) -> None:
        self.source.read_values(self.offset + start, output)


@dataclass(frozen=True)
class MergedValues:
    """A block that has the values of `base`, except for the `trained` ones."""

    base: ValueSource
    trained: TrainedValues
    values: ValueSource
    """The trained values, in block order."""

    def read_values(self, start: int, output: Bits) -> None:
        self.base.read_values(start, output)
        first, stop = map(self.trained.count_before, (start, start + output.size))
        self.values.read_values(first, values := np.empty(stop - first, np.uint16))
        self.trained.scatter(values, output, start)


@dataclass(frozen=True)
class ConcatenatedValues:
    parts: Sequence[tuple[ValueSource, int]]
    """Each source, and the number of its values."""

    def read_values(self, start: int, output: Bits) -> None:
        for source, count in self.parts:
            if start < count and output.size:
                source.read_values(start, output[: count - start])
                output = output[count - start :]
            start = max(start - count, 0)
        if output.size:
            raise IntegrityError(f"a read exceeds its source by {output.size} values")


def iterate_values(
    source: ValueSource, count: int, chunk_parameters: int = CHUNK_PARAMETERS
) -> Iterator[Bits]:
    """Yield the first `count` values, each chunk in a new array."""
    for start in range(0, count, chunk_parameters):
        source.read_values(start, chunk := np.empty(min(chunk_parameters, count - start), np.uint16))
        yield chunk
