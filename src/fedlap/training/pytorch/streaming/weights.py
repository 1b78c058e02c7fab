"""A tensor that a model uses like any other, but whose values stay in the file that stores them."""

import itertools
import math
from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Self

import numpy as np
import torch
from numpy.typing import NDArray
from torch.utils._pytree import tree_map_only

from fedlap.protocol.errors import InvalidInputError
from fedlap.training.pytorch.streaming.tiles import WORD_BYTES, Tile, TileReader
from fedlap.training.pytorch.working_copy import WorkingCopy

_TILE_BYTES = 16 * 2**20
_EXPERT_ROW_MULTIPLE = 32
# PyTorch for x86 gives float32 products to MKL, which on AMD processors has half of oneDNN's rate.
_PREFERS_ONEDNN = torch.backends.mkl.is_available() and torch.backends.mkldnn.is_available()
# Below this many tokens, the bfloat16 backward product is faster with the weight as its second operand.
_MIN_TRANSPOSED_TOKENS = 192


@dataclass
class LinearCache:
    """The outputs of one layer's matrix products, kept so that recomputing the layer need not repeat them."""

    is_replaying: bool = False
    outputs: deque[tuple[torch.Tensor, int]] = field(default_factory=deque)
    """Each with its version counter, which shows whether the model has since modified it in place."""


class WeightStream:
    """The state that the streamed weights of one model share. One thread uses it."""

    def __init__(self) -> None:
        self.reader = TileReader()
        self.cache: LinearCache | None = None
        self._buffer = torch.empty(0, dtype=torch.uint8)

    def copy_tile(self, values: torch.Tensor, dtype: torch.dtype) -> torch.Tensor:
        """Return a copy in `dtype`, valid until the next call. Reusing one buffer avoids page faults."""
        size_bytes = values.numel() * dtype.itemsize
        if self._buffer.numel() < size_bytes:
            self._buffer = torch.empty(size_bytes, dtype=torch.uint8)
        return self._buffer[:size_bytes].view(dtype).view_as(values).copy_(values)


def view_as_tensor(data: NDArray[np.generic], dtype: torch.dtype) -> torch.Tensor:
    """Return the bytes of `data` as a flat tensor. Only a read-only array is copied, as PyTorch requires."""
    data = np.require(data, requirements=["C", "W"]).reshape(-1).view(np.uint8)
    return torch.frombuffer(data, dtype=dtype) if data.size else torch.empty(0, dtype=dtype)


def supports_streaming(shape: tuple[int, ...], stored_dtype: torch.dtype) -> bool:
    return len(shape) > 1 and math.prod(shape) > 0 and shape[-1] * stored_dtype.itemsize % WORD_BYTES == 0


def create_tiles(
    name: str, shape: tuple[int, ...], stored_dtype: torch.dtype, parameter: torch.Tensor, first_row: int
) -> list[Tile]:
    """Divide the stored tensor that starts at `first_row` of `parameter`. A row is the last dimension.

    No tile of a three-dimensional tensor spans two experts.
    """
    row_count = math.prod(shape[:-1])
    matrix_rows = shape[1] if len(shape) == 3 else row_count
    tile_rows = math.ceil(matrix_rows / math.ceil(matrix_rows * shape[-1] * parameter.itemsize / _TILE_BYTES))
    tile_rows += -tile_rows % 64
    starts = [
        first + row for first in range(0, row_count, matrix_rows) for row in range(0, matrix_rows, tile_rows)
    ]
    return [
        Tile(name, stored_dtype, start * shape[-1], slice(first_row + start, first_row + stop), shape[-1])
        for start, stop in itertools.pairwise([*starts, row_count])
    ]


class StreamedWeight(torch.Tensor):
    """Has the compute dtype and no storage, nor have its views, so autograd retains none of its values.

    Linear layers, embeddings and grouped products of experts read it in parts. Any other operation gets a
    temporary copy.
    """

    geometry: torch.Tensor
    """A meta tensor: the contiguous parameter, or a view of it."""
    tiles: list[Tile]
    stream: WeightStream
    working_copy: WorkingCopy | None
    """Its values replace the stored ones."""

    def __new__(
        cls,
        geometry: torch.Tensor,
        tiles: list[Tile],
        stream: WeightStream,
        working_copy: WorkingCopy | None = None,
    ) -> Self:
        weight: Self = torch.Tensor._make_wrapper_subclass(
            cls, geometry.shape, geometry.stride(), geometry.storage_offset(), dtype=geometry.dtype
        )
        weight.geometry, weight.tiles, weight.stream = geometry, tiles, stream
        weight.working_copy = working_copy
        return weight

    @property
    def row_length(self) -> int:
        return self.tiles[0].row_length

    def is_whole_matrix(self) -> bool:
        shape = (self.tiles[-1].rows.stop, self.row_length)
        return self.geometry.shape == shape and self.geometry.is_contiguous()

    def iterate_tiles(
        self, phase: str, tiles: Iterable[Tile] | None = None
    ) -> Iterator[tuple[Tile, torch.Tensor]]:
        """Yield each tile and its verified values as a matrix, which is valid until the next one."""
        for tile in self.tiles if tiles is None else tiles:
            with self.stream.reader.open_tile(tile, phase) as words:
                values = view_as_tensor(words, tile.dtype).view(len(words), -1)
                if self.working_copy or tile.dtype != self.dtype:
                    values = self.stream.copy_tile(values, self.dtype)
                if self.working_copy:
                    self.working_copy.scatter_values(tile.tensor_name, tile.offset, values.view(-1))
                yield tile, values

    def gather_rows(self, indexes: torch.Tensor) -> torch.Tensor:
        flat_indexes = indexes.reshape(-1).numpy()
        if flat_indexes.size and not 0 <= flat_indexes.min() <= flat_indexes.max() < len(self):
            raise IndexError(f"an index exceeds the {len(self)} rows of {self.tiles[0].tensor_name}")
        output = torch.empty(flat_indexes.size, self.row_length, dtype=self.dtype)
        for tile in self.tiles:
            if (is_inside := (flat_indexes >= tile.rows.start) & (flat_indexes < tile.rows.stop)).any():
                words = tile.read_rows(flat_indexes[is_inside] - tile.rows.start)
                output[is_inside] = view_as_tensor(words, tile.dtype).view(len(words), -1).to(self.dtype)
                tile.release_pages()
        return output.view(*indexes.shape, self.row_length)

    def copy_values(self) -> torch.Tensor:
        """Read only the tiles that the view spans."""
        shape, strides, start = self.shape, self.stride(), int(self.storage_offset())
        last = start + sum((size - 1) * stride for size, stride in zip(shape, strides, strict=True))
        first_row, last_row = start // self.row_length, last // self.row_length
        tiles = [tile for tile in self.tiles if first_row < tile.rows.stop and tile.rows.start <= last_row]
        if not self.numel():
            return torch.empty(shape, dtype=self.dtype)
        first_row = tiles[0].rows.start
        output = torch.empty(tiles[-1].rows.stop - first_row, self.row_length, dtype=self.dtype)
        for tile, values in self.iterate_tiles("copy", tiles):
            output[tile.rows.start - first_row : tile.rows.stop - first_row] = values
        return output.as_strided(shape, strides, start - first_row * self.row_length)

    def __repr__(self) -> str:  # type: ignore[override]
        return f"StreamedWeight({self.tiles[0].tensor_name})"

    @classmethod
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        with torch._C.DisableTorchFunctionSubclass():
            is_linear = func is torch.nn.functional.linear and len(args) > 1
            if is_linear and isinstance(args[1], cls) and args[1].is_whole_matrix():
                bias = args[2] if len(args) > 2 else (kwargs or {}).get("bias")
                output = _StreamedLinear.apply(args[0], args[1])  # type: ignore[no-untyped-call]
                return output if bias is None else output + bias
            return func(*args, **kwargs or {})

    @classmethod
    def __torch_dispatch__(  # type: ignore[override]
        cls, func: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        aten, kwargs, weight = torch.ops.aten, kwargs or {}, args[0]
        if func is aten._grouped_mm.default and len(args) == 3 and (weight.ndim, args[1].ndim) == (2, 3):
            return _multiply_groups(*args)
        if isinstance(weight, cls):
            if func is aten.embedding.default and weight.is_whole_matrix() and not weight.working_copy:
                return weight.gather_rows(args[1])
            if func.is_view and func is not aten.view.dtype:
                create_view = partial(
                    cls, tiles=weight.tiles, stream=weight.stream, working_copy=weight.working_copy
                )
                return tree_map_only(torch.Tensor, create_view, func(weight.geometry, *args[1:], **kwargs))
            if func._schema.is_mutable:
                raise InvalidInputError(f"the model changes its own tensor {weight.tiles[0].tensor_name}")
        args, kwargs = tree_map_only(cls, cls.copy_values, (args, kwargs))
        return func(*args, **kwargs)


def _multiply_groups(inputs: torch.Tensor, weights: Any, row_stops: torch.Tensor) -> torch.Tensor:
    """Multiply consecutive ranges of `inputs` by one matrix each. Experts without rows are not read."""
    output = inputs.new_zeros(len(inputs), weights.shape[2])
    for index, (start, stop) in enumerate(itertools.pairwise([0, *row_stops.tolist()])):
        if start < stop:
            # Each new shape compiles a kernel.
            rows = torch.nn.functional.pad(
                inputs[start:stop], (0, 0, 0, (start - stop) % _EXPERT_ROW_MULTIPLE)
            )
            output[start:stop] = apply_weight(rows, weights[index].copy_values().T)[: stop - start]
    return output


def apply_weight(inputs: torch.Tensor, weight: torch.Tensor) -> torch.Tensor:
    """Return inputs @ weight.T, by the fastest call. See journal/training-memory.md."""
    if weight.dtype == torch.bfloat16 and (weight.is_contiguous() or len(inputs) >= _MIN_TRANSPOSED_TOKENS):
        return (weight @ inputs.T).T  # oneDNN repacks the second operand at every call.
    if weight.dtype == torch.float32 and _PREFERS_ONEDNN:
        product: torch.Tensor = torch.ops.mkldnn._linear_pointwise(inputs, weight, None, "none", [], "")
        return product
    return inputs @ weight.T


class _StreamedLinear(torch.autograd.Function):
    """inputs @ weight.T. The backward pass reads the weight again, and needs `inputs` only to train it."""

    @staticmethod
    def forward(context: Any, inputs: torch.Tensor, weight: StreamedWeight) -> torch.Tensor:
        context.weight, cache = weight, weight.stream.cache
        flat_inputs = inputs.reshape(-1, inputs.shape[-1])
        if weight.requires_grad:
            context.save_for_backward(inputs)
        if cache and cache.is_replaying and cache.outputs:
            output, version = cache.outputs.popleft()
            if output._version == version:
                return output
        output = inputs.new_empty(*inputs.shape[:-1], len(weight))
        for tile, values in weight.iterate_tiles("replay" if cache and cache.is_replaying else "forward"):
            output.view(-1, len(weight))[:, tile.rows] = apply_weight(flat_inputs, values)
        if cache and not cache.is_replaying:
            cache.outputs.append((output.detach(), output._version))
        return output

    @staticmethod
    def backward(context: Any, output_gradient: torch.Tensor) -> tuple[torch.Tensor | None, ...]:
        weight, total, weight_gradient = context.weight, None, None
        gradient = output_gradient.reshape(-1, len(weight))
        for tile, values in weight.iterate_tiles("backward") if context.needs_input_grad[0] else ():
            product = apply_weight(gradient[:, tile.rows].contiguous(), values.T)
            total = product.float() if total is None else total.add_(product)
        if total is not None:
            total = total.to(gradient.dtype).contiguous().view(*output_gradient.shape[:-1], weight.shape[1])
        if context.needs_input_grad[1]:
            weight_gradient = gradient.T @ context.saved_tensors[0].reshape(-1, weight.shape[1])
        return total, weight_gradient
