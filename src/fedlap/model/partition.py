"""Division of a checkpoint's tensors into one block per layer and a frozen remainder."""

import re
from collections import Counter, defaultdict
from collections.abc import Collection, Sequence
from dataclasses import dataclass

from fedlap.model.tensor_file import StoredTensor
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.layout import BlockDtype

BLOCK_DTYPES: dict[str, BlockDtype] = {"BF16": "bfloat16", "F16": "float16", "F32": "bfloat16"}
"""Block dtype by stored dtype. float32 becomes bfloat16, whose range it shares."""

_LAYER_NAME = re.compile(r"(?P<stack>(?:[^.]+\.)*?)(?P<index>[0-9]+)\.")
# Such as `in_proj_weight` of attention, or `weight_ih_l0` of a recurrent layer.
_PARAMETER_NAME = re.compile(r"(?:^|_)(?:weight|bias)(?:_|$)")
# Masks, the factors of quantisation, and the vector of spectral normalisation.
_BUFFER_NAME = re.compile(r"mask|scale|zero_point|^weight_u$")


@dataclass(frozen=True)
class Partition:
    dtype: BlockDtype
    blocks: dict[str, list[StoredTensor]]
    """Tensors by layer name, in the numeric order of the layers."""
    frozen_tensors: list[StoredTensor]


def _is_trainable(tensor: StoredTensor) -> bool:
    """Tell parameters from buffers, such as GPT-2's 4-dimensional mask `attn.bias` or `inv_freq`."""
    kind = tensor.name.rpartition(".")[2]
    has_parameter_shape = len(tensor.shape) == 1 if kind == "bias" else len(tensor.shape) > 0
    is_parameter = _PARAMETER_NAME.search(kind) and not _BUFFER_NAME.search(kind) and has_parameter_shape
    return bool(is_parameter) and tensor.element_count > 0


def partition_tensors(tensors: Sequence[StoredTensor], trainable_names: Collection[str] | None) -> Partition:
    """Make a block of each layer of the largest numbered stack, in the prevalent dtype.

    Without `trainable_names`, a block has the layer's tensors of that dtype with `weight` or `bias` in
    their names.
    """
    if trainable_names is None:
        # `weight_v` is a parameter under weight normalisation, but a buffer beside `weight_u`.
        buffer_names = {f"{tensor.name[:-1]}v" for tensor in tensors if tensor.name.endswith(".weight_u")}
        candidate_names: Collection[str] = {x.name for x in tensors if _is_trainable(x)} - buffer_names
    else:
        candidate_names = trainable_names
    matches = [
        (tensor, match)
        for tensor in sorted(tensors, key=lambda tensor: tensor.name)
        if tensor.name in candidate_names and (match := _LAYER_NAME.match(tensor.name))
    ]
    if not matches:
        raise InvalidInputError("the checkpoint has no numbered layers, such as model.layers.0 or h.0")
    element_counts = Counter[tuple[str, str]]()
    for tensor, match in matches:
        element_counts[match["stack"], tensor.dtype] += tensor.element_count
    (stack, stored_dtype), _ = element_counts.most_common(1)[0]
    if stored_dtype not in BLOCK_DTYPES:
        raise InvalidInputError(
            f"the layers are stored as {stored_dtype}; supported dtypes are {', '.join(BLOCK_DTYPES)}"
        )
    layers = defaultdict(list)
    for tensor, match in matches:
        is_convertible = trainable_names is not None and tensor.dtype in BLOCK_DTYPES
        if match["stack"] == stack and (tensor.dtype == stored_dtype or is_convertible):
            layers[int(match["index"])].append(tensor)
    block_tensor_names = {tensor.name for layer in layers.values() for tensor in layer}
    if omitted_names := set(trainable_names or ()) - block_tensor_names:
        raise InvalidInputError(
            f"parameter {min(omitted_names)} is not a {', '.join(BLOCK_DTYPES)} tensor of the layers {stack}N"
        )
    return Partition(
        dtype=BLOCK_DTYPES[stored_dtype],
        blocks={f"{stack}{index}": layers[index] for index in sorted(layers)},
        frozen_tensors=[tensor for tensor in tensors if tensor.name not in block_tensor_names],
    )
