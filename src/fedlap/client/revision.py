"""A revision of a block as a base plus trained values, which is read in ranges and never held whole."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from fedlap.codec.kernels import Bits
from fedlap.model.value_sources import CHUNK_PARAMETERS, ArrayValues, FileValues, ValueSource, iterate_values


@dataclass(frozen=True)
class Revision:
    """The values of one block. Reads are not verified against `digest`."""

    digest: str | None
    """None for a provisional block."""
    parameter_count: int
    source: ValueSource

    def iterate_chunks(self, chunk_parameters: int = CHUNK_PARAMETERS) -> Iterator[Bits]:
        return iterate_values(self.source, self.parameter_count, chunk_parameters)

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
