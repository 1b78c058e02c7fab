"""A revision of a block as a base plus trained values, which is read in ranges and never held whole."""

import os
import weakref
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

import numpy as np

from fedlap.codec.kernels import Bits
from fedlap.codec.stripes import TrainedValues
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.layout import BYTES_PER_PARAMETER
from fedlap.storage.blobs import convert_read_errors

_CHUNK_PARAMETERS = 2**18


class ValueSource(Protocol):
    """A sequence of 16-bit values. Any thread may read it."""

    def read_values(self, start: int, output: Bits) -> None:
        """Fill the contiguous `output` with the values from `start` on, or raise IntegrityError."""


class FileValues:
    """The values from `offset_bytes` on of a file, which stays readable after its deletion."""

    def __init__(self, path: Path, offset_bytes: int = 0) -> None:
        self._name, self._offset_bytes = path.name, offset_bytes
        with convert_read_errors(path.name):
            self.file = path.open("rb", buffering=0)
        weakref.finalize(self, self.file.close)

    def read_values(self, start: int, output: Bits) -> None:
        """A bad sector fails a read with EIO, but would end the process through a mapping."""
        buffer, offset = output.view(np.uint8).data, self._offset_bytes + start * BYTES_PER_PARAMETER
        with convert_read_errors(self._name):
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
class Revision:
    """The values of one block. Reads are not verified against `digest`."""

    digest: str | None
    """None for a provisional block."""
    parameter_count: int
    source: ValueSource

    def iterate_chunks(self, chunk_parameters: int = _CHUNK_PARAMETERS) -> Iterator[Bits]:
        """Yield all values, each chunk in a new array."""
        for start in range(0, self.parameter_count, chunk_parameters):
            chunk = np.empty(min(chunk_parameters, self.parameter_count - start), np.uint16)
            self.source.read_values(start, chunk)
            yield chunk

    def create_array(self) -> Bits:
        """Return all values. Those of a single file are mapped."""
        if isinstance(self.source, ArrayValues):
            return self.source.bits
        if isinstance(self.source, FileValues):
            for _ in self.iterate_chunks():  # This finds a bad sector before the mapping does.
                pass
            return np.asarray(np.memmap(self.source.file, np.uint16, "c", shape=self.parameter_count))
        self.source.read_values(0, bits := np.empty(self.parameter_count, np.uint16))
        return bits
