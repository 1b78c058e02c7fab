"""Describes stored values to the engine as ranges of their files, which it then reads by itself."""

import math
from collections.abc import Iterator
from dataclasses import replace
from functools import lru_cache

import numpy as np
from fedlap_engine import FileRange, Source, Tensor, TensorType
from numpy.typing import NDArray

from fedlap.codec.ggml import count_bytes
from fedlap.codec.stripes import RUN_PARAMETERS, TrainedValues
from fedlap.model.gguf.values import GgufValues
from fedlap.model.tensor_file import StoredTensor
from fedlap.model.value_sources import (
    ArrayValues,
    ConcatenatedValues,
    FileValues,
    MergedValues,
    ValueSource,
    iterate_values,
)
from fedlap.protocol.layout import BYTES_PER_PARAMETER, BlockLayout
from fedlap.training.backend import UnsupportedModelError


def _locate_values(source: ValueSource, start: int, stop: int) -> Source:
    """Return a range of a file, or else a copy of the values."""
    if isinstance(source, FileValues):
        offset = source.offset_bytes + start * BYTES_PER_PARAMETER
        return FileRange(source, offset, (stop - start) * BYTES_PER_PARAMETER)
    source.read_values(start, bits := np.empty(stop - start, np.uint16))
    return bits


def _create_tensor(shape: tuple[int, ...], tensor_type: TensorType, base: Source) -> Tensor:
    return Tensor(math.prod(shape[:-1]), math.prod(shape[-1:]), tensor_type, base)


def _describe_gguf_tensor(values: GgufValues) -> Tensor:
    tensor = values.tensor
    base = FileRange(values.file, tensor.offset, count_bytes(tensor.type, math.prod(tensor.shape)))
    return replace(
        _create_tensor(tensor.shape, TensorType[tensor.type], base), is_interleaved=tensor.head_size > 0
    )


def describe_frozen_tensor(tensor: StoredTensor) -> Tensor:
    if isinstance(tensor.source, GgufValues):
        return _describe_gguf_tensor(tensor.source)
    if tensor.location is None or tensor.dtype not in TensorType.__members__:
        raise UnsupportedModelError(f"tensor {tensor.name} has the dtype {tensor.dtype}")
    path, offset = tensor.location
    base = FileRange(FileValues(path), offset, tensor.size_bytes)
    return _create_tensor(tensor.shape, TensorType[tensor.dtype], base)


@lru_cache(64)  # Blocks of the same layout share the arrays.
def _list_runs(trained: TrainedValues, start: int, stop: int) -> NDArray[np.uint32]:
    first_run = start // RUN_PARAMETERS
    return (trained.get_runs(first_run, stop // RUN_PARAMETERS) - first_run).astype(np.uint32)


def _flatten_overlays(source: MergedValues) -> MergedValues:
    """A provisional block lies over the trained values of a revision, which may have more stripes."""
    base, trained = source.base, source.trained
    while isinstance(base, MergedValues):
        trained = max(trained, base.trained, key=lambda item: item.stripe_count)
        base = base.base
    if trained is source.trained:
        return replace(source, base=base)
    chunks = iterate_values(source, trained.parameter_count)
    return MergedValues(base, trained, ArrayValues(trained.gather_chunks(chunks)))


def describe_block(
    layout: BlockLayout, value_type: TensorType, trained: TrainedValues, source: ValueSource
) -> Iterator[Tensor]:
    """Yield the tensors of `layout`, whose values `source` has as `value_type`."""
    merged = _flatten_overlays(source) if isinstance(source, MergedValues) else None
    base, stop = merged.base if merged else source, 0
    for index, item in enumerate(layout.tensors):
        start, stop = stop, stop + math.prod(item.shape)
        if isinstance(base, ConcatenatedValues) and isinstance(part := base.parts[index][0], GgufValues):
            tensor = _describe_gguf_tensor(part)
        else:
            tensor = _create_tensor(item.shape, value_type, _locate_values(base, start, stop))
        if merged:
            overlay = _locate_values(merged.values, *map(merged.trained.count_before, (start, stop)))
            tensor = replace(tensor, overlay_runs=_list_runs(merged.trained, start, stop), overlay=overlay)
        yield replace(
            tensor,
            overlay_type=value_type,
            trained_runs=_list_runs(trained, start, stop),
            trained_offset=trained.count_before(start),
        )
