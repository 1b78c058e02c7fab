"""Reads the tensors of a GGUF file in place, from their declared offsets. It parses no header."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from fedlap.codec.ggml import count_bytes, dequantise_to_bfloat16, dequantise_to_floats, get_group_sizes
from fedlap.codec.kernels import Bits, Bytes, Floats
from fedlap.model.tensor_file import Chunk, StoredTensor
from fedlap.model.value_sources import ConcatenatedValues, FileValues, ValueSource, iterate_values
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.layout import BYTES_PER_PARAMETER, BlockLayout, GgufTensor, ModelBase

_ScalarT = TypeVar("_ScalarT", bound=np.generic)


def interleave_rows(rows: NDArray[_ScalarT], head_size: int) -> NDArray[_ScalarT]:
    """Return whole heads in the file's order. See GgufTensor.head_size."""
    if not head_size:
        return rows
    return rows.reshape(-1, 2, head_size // 2, rows.shape[1]).swapaxes(1, 2).reshape(rows.shape)


def _deinterleave_rows(rows: Bytes, head_size: int) -> Bytes:
    if not head_size:
        return rows
    return rows.reshape(-1, head_size // 2, 2, rows.shape[1]).swapaxes(1, 2).reshape(rows.shape)


@dataclass(frozen=True)
class GgufValues:
    """One tensor in the order of Transformers. As a ValueSource it is rounded to bfloat16."""

    file: FileValues
    tensor: GgufTensor

    @property
    def row_length(self) -> int:
        """A row of a vector is one value."""
        return math.prod(self.tensor.shape[1:])

    def read_values(self, start: int, output: Bits) -> None:
        tensor = self.tensor
        unit = tensor.head_size * self.row_length or get_group_sizes(tensor.type)[0]
        first, stop = start - start % unit, start + output.size + -(start + output.size) % unit
        bits = output if stop - first == output.size else np.empty(stop - first, np.uint16)
        dequantise_to_bfloat16(self._read_range(first, stop), tensor.type, bits)
        if bits is not output:
            output[:] = bits[start - first :][: output.size]

    def read_floats(self) -> Floats:
        """Return the exact values."""
        data = self._read_range(0, math.prod(self.tensor.shape))
        return dequantise_to_floats(data, self.tensor.type).reshape(self.tensor.shape)

    def _read_range(self, start: int, stop: int) -> Bytes:
        tensor = self.tensor
        data = np.empty(count_bytes(tensor.type, stop - start), np.uint8)
        self.file.read_bytes(tensor.offset + count_bytes(tensor.type, start), data)
        if not tensor.head_size:
            return data
        if self.row_length % get_group_sizes(tensor.type)[0]:
            raise IntegrityError(
                f"a row of tensor {tensor.name} is not a whole number of {tensor.type} groups"
            )
        rows = data.reshape(-1, count_bytes(tensor.type, self.row_length))
        return _deinterleave_rows(rows, tensor.head_size).reshape(-1)


def open_tensor(file: FileValues, tensor: GgufTensor) -> StoredTensor:
    source, count = GgufValues(file, tensor), math.prod(tensor.shape)

    def read_chunks() -> Iterator[Chunk]:
        return (bits.view(np.uint8).data for bits in iterate_values(source, count))

    return StoredTensor(
        tensor.name, "BF16", tensor.shape, count * BYTES_PER_PARAMETER, read_chunks, source=source
    )


def open_block(path: Path, base: ModelBase, block: BlockLayout) -> ValueSource:
    """Return the values of `block` in the GGUF file `path`."""
    file, tensors = FileValues(path), {(tensor.name, tensor.shape): tensor for tensor in base.tensors}
    try:
        sources = [GgufValues(file, tensors[tensor.name, tensor.shape]) for tensor in block.tensors]
    except KeyError as error:
        raise IntegrityError(f"the job's base file lacks tensor {error}") from None
    return ConcatenatedValues([(source, math.prod(source.tensor.shape)) for source in sources])
