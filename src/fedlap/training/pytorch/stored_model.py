"""A Transformers model over stored tensors: small ones are copied, large ones streamed from their files."""

import contextlib
import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cache, partial
from pathlib import Path
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from fedlap.client.revision import Revision
from fedlap.codec.grid import list_tensor_ranges
from fedlap.model.tensor_file import StoredTensor
from fedlap.model.value_sources import OffsetValues, ValueSource
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.layout import BlockLayout
from fedlap.training.backend import MAX_PASS_TOKENS
from fedlap.training.encoding.examples import Example
from fedlap.training.pytorch.causal_model import load_causal_model
from fedlap.training.pytorch.loss import (
    MAX_LOGIT_BYTES,
    compute_loss_sums,
    compute_losses,
    group_examples,
)
from fedlap.training.pytorch.streaming.activations import limit_activations
from fedlap.training.pytorch.streaming.heap import HeapTrimmer
from fedlap.training.pytorch.streaming.selective_scan import replace_selective_scan
from fedlap.training.pytorch.streaming.tiles import Tile, release_pages
from fedlap.training.pytorch.streaming.weights import (
    StreamedWeight,
    WeightStream,
    create_tiles,
    supports_streaming,
    view_as_tensor,
)
from fedlap.training.pytorch.tensor_names import resolve_tensor_names
from fedlap.training.pytorch.working_copy import WorkingCopy

# A model of at most this size in the compute dtype is copied whole.
MAX_RESIDENT_MODEL_BYTES = 0.6e9
# Of a larger model, the smallest parameters are copied up to this total. The fixed cost of streaming is a
# noticeable part of their matrix products.
MAX_RESIDENT_PARAMETER_BYTES = 20e6
# For the activations of a pass of up to MAX_PASS_TOKENS; longer passes get proportionally more. See
# journal/trained-values-memory.md.
ACTIVATION_BUDGET_BYTES = 0.8e9

_DTYPES = {
    "BOOL": torch.bool,
    "U8": torch.uint8,
    "I8": torch.int8,
    "I16": torch.int16,
    "I32": torch.int32,
    "I64": torch.int64,
    "BF16": torch.bfloat16,
    "F16": torch.float16,
    "F32": torch.float32,
    "F64": torch.float64,
}


@dataclass(frozen=True)
class TensorData:
    data: NDArray[np.generic] | ValueSource
    """Flat, with any element type."""
    dtype: torch.dtype
    shape: tuple[int, ...]

    def copy_values(self) -> torch.Tensor:
        if not isinstance(self.data, np.ndarray):
            bits = np.empty(math.prod(self.shape) * self.dtype.itemsize, np.uint8).view(np.uint16)
            self.data.read_values(0, bits)
            return view_as_tensor(bits, self.dtype).view(self.shape)
        values = view_as_tensor(self.data.copy(), self.dtype).view(self.shape)
        release_pages(self.data)
        return values


def split_block(
    layout: BlockLayout, dtype: torch.dtype, bits: NDArray[np.uint16] | Revision
) -> dict[str, TensorData]:
    """Return the tensors of a block by name, without reading them."""
    return {
        tensor.name: TensorData(
            OffsetValues(bits.source, start) if isinstance(bits, Revision) else bits[start:stop],
            dtype,
            tensor.shape,
        )
        for tensor, (start, stop) in zip(layout.tensors, list_tensor_ranges(layout), strict=True)
    }


def map_tensors(tensors: Iterable[StoredTensor]) -> dict[str, TensorData]:
    """Map tensors of safetensors or GGUF files, without reading them."""
    map_file = cache(lambda path: np.asarray(np.memmap(path, np.uint8, mode="c")))
    mapped = {}
    for tensor in tensors:
        if tensor.source is not None:
            mapped[tensor.name] = TensorData(tensor.source, _DTYPES[tensor.dtype], tensor.shape)
            continue
        assert tensor.location is not None
        if tensor.dtype not in _DTYPES:
            raise InvalidInputError(f"tensor {tensor.name} is quantised to {tensor.dtype}")
        path, offset = tensor.location
        data = map_file(path)[offset : offset + tensor.size_bytes]
        mapped[tensor.name] = TensorData(data, _DTYPES[tensor.dtype], tensor.shape)
    return mapped


def _choose_streamed_names(sizes: Mapping[str, int]) -> list[str]:
    """Return the parameters that stay in their files, given the bytes of each in the compute dtype."""
    if sum(sizes.values()) <= MAX_RESIDENT_MODEL_BYTES:
        return []
    names = sorted(sizes, key=sizes.__getitem__)
    totals = itertools.accumulate(sizes[name] for name in names)
    return [name for name, total in zip(names, totals, strict=True) if total > MAX_RESIDENT_PARAMETER_BYTES]


class StoredModel:
    """All tensor names in its interface are those of the stored files."""

    def __init__(
        self,
        directory: Path,
        compute_dtype: torch.dtype,
        tensors: Mapping[str, TensorData],
        *,
        must_use_all: bool = False,
        activation_factor: float = 1.0,
    ) -> None:
        """`directory` holds config.json. Mapped files must not change while the model uses them.

        `activation_factor` scales ACTIVATION_BUDGET_BYTES.
        """
        self._activation_factor = activation_factor
        names = resolve_tensor_names(directory, {name: tensor.shape for name, tensor in tensors.items()})
        self.names, self._stream = names, WeightStream()
        self._ranges: dict[str, slice] = {}
        """The elements that each stored tensor has in its flat parameter."""
        for parts in names.parts.values():
            offsets = itertools.accumulate((math.prod(tensors[part].shape) for part in parts), initial=0)
            self._ranges |= zip(parts, itertools.starmap(slice, itertools.pairwise(offsets)), strict=True)
        sizes = {name: math.prod(shape) * compute_dtype.itemsize for name, shape in names.shapes.items()}
        streamed_names = {
            name
            for name in _choose_streamed_names(sizes)
            if all(supports_streaming(tensors[part].shape, tensors[part].dtype) for part in names.parts[name])
        }
        streamed_parts = {part for name in streamed_names for part in names.parts[name]}
        state = {name: tensor.copy_values() for name, tensor in tensors.items() if name not in streamed_parts}
        for name in streamed_names:
            is_merged = names.shapes[name] != tensors[part := names.parts[name][0]].shape
            state[name if is_merged else part] = torch.zeros((), dtype=compute_dtype).expand(
                names.shapes[name]
            )
        self.module: Any = load_causal_model(directory, compute_dtype, state, must_use_all=must_use_all)
        self._parameter_names = {part: name for name, parts in names.parts.items() for part in parts}
        self.tied_names: dict[str, set[str]] = {}
        """By parameter name, all of its names in the model, which shares or ties it."""
        names_by_id = defaultdict[int, set[str]](set)
        for name, parameter in self.module.named_parameters(remove_duplicate=False):
            self.tied_names[name] = names_by_id[id(parameter)]
            self.tied_names[name].add(name)
        self._parameters = {name: self.module.get_parameter(name) for name in names.parts}
        self._tiles: dict[str, list[Tile]] = {}
        self._nan_tensors: dict[str, torch.Tensor | None] = {}
        """Each written resident tensor that has a NaN, whose bits a conversion of the dtype loses."""
        for name in sorted(streamed_names):
            self._stream_parameter(name, {part: tensors[part] for part in names.parts[name]})

    def _stream_parameter(self, name: str, parts: Mapping[str, TensorData]) -> None:
        geometry = torch.empty(self.names.shapes[name], dtype=self._parameters[name].dtype, device="meta")
        for part, tensor in parts.items():
            first_row = self._ranges[part].start // tensor.shape[-1]
            self._tiles[part] = create_tiles(part, tensor.shape, tensor.dtype, geometry, first_row)
            self.write_tensor(part, tensor)
        tiles = [tile for part in parts for tile in self._tiles[part]]
        self._parameters[name] = StreamedWeight(geometry, tiles, self._stream)
        self._install_parameter(name, self._parameters[name])

    def _install_parameter(self, name: str, parameter: torch.Tensor) -> None:
        """Transformers also ties two stored tensors if they are equal, as any two placeholders are."""
        for alias in {name} | (self.tied_names[name] - self._parameters.keys()):
            module_name, _, attribute = alias.rpartition(".")
            self.module.get_submodule(module_name)._parameters[attribute] = parameter

    def get_parameter(self, name: str) -> torch.Tensor:
        """Return the parameter that holds the stored tensor `name`."""
        if name not in self._parameter_names:
            raise InvalidInputError(f"{type(self.module).__name__} has no parameter for tensor {name}")
        parameter: torch.Tensor = self._parameters[self._parameter_names[name]]
        return parameter

    def _view_resident_values(self, name: str) -> torch.Tensor:
        return self.get_parameter(name).detach().view(-1)[self._ranges[name]]

    def write_tensor(self, name: str, tensor: TensorData) -> None:
        """Use the values of `tensor`. The caller may afterwards change an array that maps no file."""
        if name not in self._tiles:
            self._view_resident_values(name).copy_(values := tensor.copy_values().view(-1))
            self._nan_tensors[name] = values if values.sum().isnan() else None
            return
        for tile in self._tiles[name]:
            tile.assign_tensor(tensor.data)

    def iterate_bits(self, name: str, dtype: torch.dtype) -> Iterator[NDArray[np.uint16]]:
        """Yield what training reads of a tensor, unverified, as `dtype`. Any thread may call it."""
        if name not in self._tiles:
            values = self._view_resident_values(name).to(dtype)
            if (written := self._nan_tensors.get(name)) is not None:
                is_nan = values.isnan() & written.isnan()
                values = torch.where(is_nan, written.view(torch.int16), values.view(torch.int16))
            yield values.view(torch.uint16).numpy()
        for tile in self._tiles.get(name, ()):
            yield tile.read_unverified_words().reshape(-1).view(np.uint16)
            tile.release_pages()

    def add_stored_values(self, working_copy: WorkingCopy) -> None:
        """Add the verified stored values to `working_copy`."""
        add_values = partial(working_copy.add_trained_values, working_copy.values)
        for name in working_copy.tensor_starts:
            if name not in self._tiles:
                add_values(name, 0, self._view_resident_values(name))
            for tile in self._tiles.get(name, ()):
                add_values(name, tile.offset, view_as_tensor(tile.read_words(), tile.dtype))
                tile.release_pages()

    def compute_losses(self, examples: Sequence[Example]) -> list[float]:
        with self._run_pass():
            return compute_losses(self.module, examples)

    def accumulate_gradients(
        self, batch: Sequence[Example], working_copy: WorkingCopy, memory_factor: float = 1
    ) -> list[float]:
        """Add the gradient of the summed loss at `working_copy` to its own. Return each example's loss.

        `memory_factor` scales the budgets of the activations and the logits.
        """
        losses = [0.0] * len(batch)
        layers = self.module.get_submodule(self.names.layer_stack)
        with self._substitute_parameters(working_copy):
            for indexes in group_examples(batch):
                examples = [batch[index] for index in indexes]
                length_factor = max((len(examples[0].token_ids) - 1) / MAX_PASS_TOKENS, 1)
                budget_bytes = (
                    self._activation_factor * memory_factor * length_factor * ACTIVATION_BUDGET_BYTES
                )
                with (
                    self._run_pass() as trimmer,
                    limit_activations(layers, self._stream, budget_bytes, trimmer),
                ):
                    loss_sums = compute_loss_sums(self.module, examples, memory_factor * MAX_LOGIT_BYTES)
                for index, loss in zip(indexes, loss_sums, strict=True):
                    losses[index] = loss
        return losses

    @contextlib.contextmanager
    def collect_gradients(
        self, working_copy: WorkingCopy, parameters: Mapping[str, torch.Tensor]
    ) -> Iterator[None]:
        """Move the trained part of each parameter's gradient to `working_copy` as soon as it is complete."""

        def move_gradient(name: str, parameter: torch.Tensor) -> None:
            assert parameter.grad is not None
            gradient, parameter.grad = parameter.grad.reshape(-1), None
            for part in self.names.parts[name]:
                working_copy.add_trained_values(working_copy.gradient, part, 0, gradient[self._ranges[part]])

        with contextlib.ExitStack() as stack:
            for name, parameter in parameters.items():
                hook = partial(move_gradient, name)
                stack.enter_context(parameter.requires_grad_().register_post_accumulate_grad_hook(hook))
                stack.callback(parameter.requires_grad_, False)
            yield

    @contextlib.contextmanager
    def _substitute_parameters(self, working_copy: WorkingCopy) -> Iterator[None]:
        """Give every use of the trained parameters the working copy's values, in recomputations too."""
        substitutes: dict[str, torch.Tensor] = {}
        for name in {self._parameter_names[part] for part in working_copy.tensor_starts}:
            if isinstance(weight := self._parameters[name], StreamedWeight):
                substitutes[name] = StreamedWeight(weight.geometry, weight.tiles, self._stream, working_copy)
                continue
            substitutes[name] = weight.detach().clone()
            for part in self.names.parts[name]:
                working_copy.scatter_values(part, 0, substitutes[name].view(-1)[self._ranges[part]])
        with self.collect_gradients(working_copy, substitutes), contextlib.ExitStack() as stack:
            for name, substitute in substitutes.items():
                stack.callback(self._install_parameter, name, self._parameters[name])
                self._install_parameter(name, substitute)
            yield

    @contextlib.contextmanager
    def _run_pass(self) -> Iterator[HeapTrimmer]:
        """A streamed model trims in every pass: one within the activation budget also fragments the heap."""
        trimmer = HeapTrimmer()
        trimmer.is_enabled = bool(self._tiles)
        try:
            with replace_selective_scan(self.module):
                yield trimmer
        finally:
            self._stream.reader.finish_pass()
            trimmer.trim_heap()
