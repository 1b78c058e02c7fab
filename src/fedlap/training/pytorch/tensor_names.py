"""The mapping from a checkpoint's tensors to a model's parameters, which Transformers renames and merges."""

import math
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import torch
from transformers.conversion_mapping import get_model_conversion_mapping
from transformers.core_model_loading import (
    Concatenate,
    MergeModulelist,
    WeightConverter,
    WeightRenaming,
    dot_natural_key,
    rename_source_key,
)

from fedlap.protocol.errors import InvalidInputError, describe_error
from fedlap.training.pytorch.causal_model import get_model_class, load_config, loading_lock

# The conversions that keep every stored tensor contiguous in the parameter, as (operation, dimension).
_CONTIGUOUS_CONVERSIONS = (
    [(Concatenate, 0)],
    [(MergeModulelist, 0)],
    [(MergeModulelist, 0), (Concatenate, 1)],
)


@dataclass(frozen=True)
class TensorNames:
    parts: dict[str, list[str]]
    """By parameter name, the stored tensors whose flat values it concatenates: one, or its experts'."""
    shapes: dict[str, tuple[int, ...]]
    """By parameter name, the shape of that concatenation."""
    converted: dict[str, str]
    """The parameter name of each stored tensor that Transformers splits, permutes or transposes."""
    layer_stack: str
    """The name of the list of decoder layers."""

    def find_layer(self, model_name: str) -> int | None:
        prefix, stack, rest = model_name.partition(f"{self.layer_stack}.")
        return int(rest.partition(".")[0]) if stack and not prefix else None


def _build_meta_model(directory: Path) -> torch.nn.Module:
    config = load_config(directory)
    model_class = get_model_class(config)
    try:
        with loading_lock, torch.device("meta"):
            model: torch.nn.Module = model_class(config)
    except Exception as error:  # Model classes raise errors of many unrelated types.
        raise InvalidInputError(f"cannot build {model_class.__name__}: {describe_error(error)}") from error
    return model


def _find_layer_stack(model: Any) -> str:
    stacks = [module for module in model.get_decoder().modules() if isinstance(module, torch.nn.ModuleList)]
    if not stacks or model.get_output_embeddings() is None:
        raise InvalidInputError(f"{type(model).__name__} has no list of decoder layers or no output layer")
    layers = max(stacks, key=lambda stack: sum(parameter.numel() for parameter in stack.parameters()))
    return str(next(name for name, module in model.named_modules() if module is layers))


def _order_parts(
    converter: WeightConverter,
    names_by_pattern: Mapping[str, list[str]],
    stored_shapes: Mapping[str, tuple[int, ...]],
    shape: torch.Size,
) -> list[str] | None:
    """Return the stored tensors in order, if `converter` only concatenates them to `shape`."""
    operations = [(type(operation), getattr(operation, "dim", None)) for operation in converter.operations]
    if operations not in _CONTIGUOUS_CONVERSIONS:
        return None
    groups = [
        sorted(names_by_pattern.get(item, ()), key=dot_natural_key) for item in converter.source_patterns
    ]
    is_stacked = operations[0][0] is MergeModulelist
    if is_stacked and any(len(group) != shape[0] for group in groups):
        return None
    names = [name for group in (zip(*groups, strict=True) if is_stacked else groups) for name in group]
    shapes = [stored_shapes[name] for name in names]
    has_same_rows = all(item[1:] == shape[1 + is_stacked :] for item in shapes)
    return names if has_same_rows and sum(map(math.prod, shapes)) == shape.numel() else None


def resolve_tensor_names(directory: Path, stored_shapes: Mapping[str, tuple[int, ...]]) -> TensorNames:
    """`directory` holds config.json."""
    model: Any = _build_meta_model(directory)
    transforms = get_model_conversion_mapping(model)
    renamings = [item for item in transforms if isinstance(item, WeightRenaming)]
    converters = [item for item in transforms if isinstance(item, WeightConverter)]
    state, parameters = model.state_dict(), dict(model.named_parameters(remove_duplicate=False))
    names = TensorNames({}, {}, {}, _find_layer_stack(model))
    sources: dict[str, dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
    for stored_name, shape in stored_shapes.items():
        name, pattern = rename_source_key(stored_name, renamings, converters, model.base_model_prefix, state)
        if name not in state and stored_name in state:
            name, pattern = stored_name, None
        if pattern is not None:
            sources[name][pattern].append(stored_name)
        elif name in parameters:
            names.parts[name], names.shapes[name] = [stored_name], shape
    for name, names_by_pattern in sources.items():
        converter = next(item for item in converters if names_by_pattern.keys() <= set(item.source_patterns))
        if name in parameters and (
            parts := _order_parts(converter, names_by_pattern, stored_shapes, parameters[name].shape)
        ):
            names.parts[name], names.shapes[name] = parts, tuple(parameters[name].shape)
        else:
            names.converted.update({item: name for group in names_by_pattern.values() for item in group})
    return names
