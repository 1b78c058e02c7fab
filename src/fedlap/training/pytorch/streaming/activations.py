"""A budget for the activations that a pass keeps for its backward pass, enforced on their measured sizes."""

import contextlib
import weakref
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any

import torch
from torch.autograd.graph import saved_tensors_hooks
from torch.utils._pytree import tree_leaves

from fedlap.training.pytorch.loss import replace_forward
from fedlap.training.pytorch.streaming.heap import HeapTrimmer
from fedlap.training.pytorch.streaming.weights import LinearCache, StreamedWeight, WeightStream


def _list_tensors(tree: object) -> list[torch.Tensor]:
    return [item for item in tree_leaves(tree) if isinstance(item, torch.Tensor)]


def _measure_storages(tensors: Iterable[torch.Tensor]) -> dict[int, int]:
    """Return the bytes of each storage, by its address."""
    storages = (tensor.untyped_storage() for tensor in tensors if not isinstance(tensor, StreamedWeight))
    return {storage.data_ptr(): storage.nbytes() for storage in storages}


class _RecomputationComplete(Exception):
    """Ends a recomputation after the last tensor that the backward pass needs."""


@dataclass
class _SavedTensor:
    """Owned by the autograd graph, so it is freed as soon as the backward pass has used it."""

    call: "_LayerCall"
    tensor: torch.Tensor | None

    def unpack_tensor(self) -> torch.Tensor:
        if self.tensor is None:
            self.call.recompute_activations()
        self.call.discard_inputs()
        assert self.tensor is not None
        return self.tensor


class _LayerCall:
    """One call of a layer. Unlike torch.utils.checkpoint, it discards activations after measuring them.

    It keeps every activation; or only the outputs of its streamed matrix products, and repeats the cheap
    operations; or only its inputs.
    """

    def __init__(self, stream: WeightStream, run_forward: partial[Any]) -> None:
        self._stream, self._cache = stream, LinearCache()
        self._run_forward: partial[Any] | None = run_forward
        self._saved_tensors: list[weakref.ref[_SavedTensor]] = []
        self.sizes_bytes = [0]
        """What it would keep at each level that remains, ending with the current one."""

    def run_layer(self, layer: torch.nn.Module) -> Any:
        assert self._run_forward is not None
        inputs = _list_tensors((self._run_forward.args, self._run_forward.keywords))
        versions = [tensor._version for tensor in inputs]
        output = self._run_with_hook(self._pack_tensor)
        # Recomputation stops before the last product, whose output no backward operation needs.
        if self._cache.outputs:
            self._cache.outputs.pop()
        if saved := [item.tensor for item in self._list_saved_tensors() if item.tensor is not None]:
            products = [tensor for tensor, _ in self._cache.outputs]
            parameters = _measure_storages(layer.parameters())
            self.sizes_bytes = [
                sum(size for address, size in _measure_storages(tensors).items() if address not in parameters)
                for tensors in (inputs, inputs + products, inputs + products + saved)
            ]
        if versions != [tensor._version for tensor in inputs]:  # The layer has overwritten an input.
            del self.sizes_bytes[:-1]
        return output

    def discard_level(self) -> None:
        self.sizes_bytes.pop()
        for item in self._list_saved_tensors():
            item.tensor = None
        if len(self.sizes_bytes) == 1:
            self._cache.outputs.clear()

    def discard_inputs(self) -> None:
        self._run_forward = None
        self._cache.outputs.clear()

    def recompute_activations(self) -> None:
        references = self._saved_tensors[::-1]

        def restore_tensor(tensor: torch.Tensor) -> None:
            if item := references.pop()():
                item.tensor = tensor.detach()
            if not references:
                raise _RecomputationComplete

        self._cache.is_replaying = True
        with contextlib.suppress(_RecomputationComplete), torch.enable_grad():
            self._run_with_hook(restore_tensor)
            raise RuntimeError(
                f"a recomputed layer saved {len(references)} tensors fewer than its first call"
            )

    def _run_with_hook(self, pack_tensor: Callable[[torch.Tensor], Any]) -> Any:
        assert self._run_forward is not None
        self._stream.cache = self._cache
        try:
            with saved_tensors_hooks(pack_tensor, _SavedTensor.unpack_tensor):
                return self._run_forward()
        finally:
            self._stream.cache = None

    def _pack_tensor(self, tensor: torch.Tensor) -> _SavedTensor:
        item = _SavedTensor(self, tensor.detach())
        self._saved_tensors.append(weakref.ref(item))
        return item

    def _list_saved_tensors(self) -> list[_SavedTensor]:
        return [item for reference in self._saved_tensors if (item := reference())]


@contextlib.contextmanager
def limit_activations(
    layers: Iterable[torch.nn.Module], stream: WeightStream, budget_bytes: float, trimmer: HeapTrimmer
) -> Iterator[None]:
    """Keep the activations of `layers` in one pass, with room to recompute the largest, in `budget_bytes`.

    If even the layers' inputs exceed that, only they are kept. Reaching the budget enables `trimmer`.
    """
    calls: list[_LayerCall] = []
    largest_bytes = 0

    def run_layer(layer: torch.nn.Module, forward: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        nonlocal largest_bytes
        call = _LayerCall(stream, partial(forward, *args, **kwargs))
        output = call.run_layer(layer)
        if not call.sizes_bytes[-1]:  # The layer precedes the trained one.
            return output
        calls.append(call)
        largest_bytes = max(largest_bytes, call.sizes_bytes[-1])
        while sum(item.sizes_bytes[-1] for item in calls) + largest_bytes > budget_bytes:
            trimmer.is_enabled = True
            if len((fullest := max(calls, key=lambda item: len(item.sizes_bytes))).sizes_bytes) == 1:
                break
            fullest.discard_level()
        trimmer.trim_after_growth()
        if tensors := [tensor for tensor in _list_tensors(output) if tensor.requires_grad]:
            tensors[0].register_hook(trimmer.trim_after_growth)
        return output

    with contextlib.ExitStack() as stack:
        for layer in set(layers):
            stack.enter_context(replace_forward(layer, partial(run_layer, layer, layer.forward)))
        try:
            yield
        finally:
            while calls:
                calls.pop().discard_inputs()
