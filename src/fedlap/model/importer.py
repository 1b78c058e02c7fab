"""Streaming import of a checkpoint as version 0: one blob per block, and one per asset."""

import logging
import math
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedlap.model.assets import CONFIG_FILE_NAME, TEMPLATE_FILE_NAME, read_asset_files
from fedlap.model.checkpoint import FROZEN_FILE_NAME, list_checkpoint_tensors, locate_checkpoint
from fedlap.model.gguf.checkpoint import BASE_FILE_NAME, read_gguf_checkpoint
from fedlap.model.gguf.values import open_tensor
from fedlap.model.partition import partition_tensors
from fedlap.model.provenance import read_origin
from fedlap.model.tensor_file import (
    Chunk,
    StoredTensor,
    read_file_chunks,
    read_stored_origin,
    serialise_tensors,
)
from fedlap.model.value_sources import FileValues
from fedlap.protocol.encoding import compute_chunks_digest, compute_digest, decode_message, encode_message
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.layout import (
    MAX_BLOCK_COUNT,
    MAX_BLOCK_PARAMETERS,
    Asset,
    BlockDtype,
    BlockLayout,
    ModelBase,
    ModelLayout,
    TensorLayout,
)
from fedlap.protocol.operator_messages import MAX_BLOB_SIZE_BYTES, MAX_SUBMISSION_SIZE_BYTES, ImportedModel
from fedlap.storage.blobs import get_fingerprint

logger = logging.getLogger(__name__)

WriteBlob = Callable[[Iterable[Chunk]], str]
"""Consumes the chunks of one blob and returns its digest."""

_NUMPY_DTYPES: dict[str, type] = {"BF16": ml_dtypes.bfloat16, "F16": np.float16, "F32": np.float32}


@dataclass(frozen=True)
class Inspection:
    """What a trainer needs of a checkpoint."""

    trainable_names: frozenset[str] | None
    assets: Mapping[str, bytes]
    rate_factors: Mapping[str, float] = field(default_factory=dict)
    noise_sensitivity: float | None = None


InspectModel = Callable[[Mapping[str, bytes], Sequence[StoredTensor]], Inspection]
"""Takes a checkpoint's assets and tensors. Raises InvalidInputError if the trainer cannot train it whole."""


class _BlockReader:
    """Converts tensors to block bytes, and accumulates the statistics of the matrices among them."""

    def __init__(self, dtype: BlockDtype) -> None:
        self._dtype = np.dtype(dtype)
        self._square_sum = 0.0
        self._element_count = 0

    def read_block(self, tensors: Iterable[StoredTensor]) -> Iterator[Chunk]:
        for tensor in tensors:
            for chunk in tensor.read_chunks():
                values: NDArray[Any] = np.frombuffer(chunk, _NUMPY_DTYPES[tensor.dtype])
                values = values.astype(self._dtype, copy=False)
                square_sum = float(np.square(values.astype(np.float32)).sum())
                if not math.isfinite(square_sum):
                    raise InvalidInputError(f"tensor {tensor.name} holds NaN, infinite or huge values")
                if len(tensor.shape) > 1:
                    self._square_sum += square_sum
                    self._element_count += values.size
                yield values.view(np.uint8).data

    def compute_weight_rms(self) -> float:
        return math.sqrt(self._square_sum / max(self._element_count, 1))


def _check_limits(layout: ModelLayout) -> None:
    """Refuse what the service would refuse, before any tensor is converted or uploaded."""
    encoded_layout = encode_message(layout)
    limits = [
        ("the model", len(layout.blocks), "layers", MAX_BLOCK_COUNT),
        *(
            (f"layer {item.name}", item.parameter_count, "parameters", MAX_BLOCK_PARAMETERS)
            for item in layout.blocks
        ),
        *((item.file_name, item.size_bytes, "bytes", MAX_BLOB_SIZE_BYTES) for item in layout.assets),
        # A job's descriptor has the same limit, and adds two numbers to each tensor.
        ("the list of tensors", len(encoded_layout), "bytes", MAX_SUBMISSION_SIZE_BYTES // 4),
    ]
    for subject, count, unit, limit in limits:
        if count > limit:
            raise InvalidInputError(f"{subject} has {count:,} {unit}; the limit is {limit:,}")
    decode_message(encoded_layout, ModelLayout)


def compute_model_digests(name_or_directory: str, layout: ModelLayout) -> tuple[tuple[str, ...], str | None]:
    """Return a model's digests of the blocks of `layout`, and that of its chat template."""
    if (path := Path(name_or_directory)).is_file():
        file, checkpoint = FileValues(path), read_gguf_checkpoint(path, checks_settings=False)
        tensors, assets = [open_tensor(file, tensor) for tensor in checkpoint.tensors], checkpoint.assets
    else:
        path = locate_checkpoint(name_or_directory).directory
        tensors, assets = list_checkpoint_tensors(path), read_asset_files(path)
    tensors_by_name = {tensor.name: tensor for tensor in tensors if tensor.dtype in _NUMPY_DTYPES}
    reader, template = _BlockReader(layout.dtype), assets.get(TEMPLATE_FILE_NAME)
    blocks = (
        filter(None, (tensors_by_name.get(item.name) for item in block.tensors)) for block in layout.blocks
    )
    block_digests = tuple(compute_chunks_digest(reader.read_block(block)) for block in blocks)
    return block_digests, None if template is None else compute_digest(template)


def import_checkpoint(
    name_or_directory: str | Path, write_blob: WriteBlob, inspect_model: InspectModel | None = None
) -> ImportedModel:
    """Pass every blob of a checkpoint or a GGUF file to `write_blob`. Equal models give equal digests.

    Without `inspect_model`, or without config.json, the model is for a custom Trainer.
    """
    base = None
    if (path := Path(name_or_directory)).is_file():
        file, fingerprint = FileValues(path), get_fingerprint(path.stat())
        checkpoint, source = read_gguf_checkpoint(path), path.name
        tensors = [open_tensor(file, tensor) for tensor in checkpoint.tensors]
        inspection, origin = Inspection(None, checkpoint.assets), checkpoint.origin
        base = ModelBase((), 0, Asset(BASE_FILE_NAME, "0" * 64, path.stat().st_size), checkpoint.tensors)
    else:
        path, source = locate_checkpoint(name_or_directory)
        tensors = list_checkpoint_tensors(path)
        weight_paths = sorted({tensor.location[0] for tensor in tensors if tensor.location})
        origin = read_origin(path) or next(filter(None, map(read_stored_origin, weight_paths)), None)
        inspection = Inspection(None, read_asset_files(path))
    if inspect_model is not None and CONFIG_FILE_NAME in inspection.assets:
        inspection = inspect_model(inspection.assets, tensors)
    partition = partition_tensors(tensors, inspection.trainable_names)
    if inspection.trainable_names is None and partition.frozen_tensors:
        logger.warning(
            "no round trains these tensors, which a Trainer must load from the asset %s: %s",
            BASE_FILE_NAME if base else FROZEN_FILE_NAME,
            ", ".join(sorted(ascii(tensor.name)[1:-1] for tensor in partition.frozen_tensors)),
        )
    blocks = tuple(
        BlockLayout(
            name=name,
            parameter_count=sum(tensor.element_count for tensor in tensors),
            tensors=tuple(
                TensorLayout(tensor.name, tensor.shape, inspection.rate_factors.get(tensor.name, 1.0))
                for tensor in tensors
            ),
        )
        for name, tensors in partition.blocks.items()
    )
    frozen_header = next(serialise_tensors(partition.frozen_tensors))
    asset_sizes = {name: len(data) for name, data in sorted(inspection.assets.items())}
    asset_sizes[FROZEN_FILE_NAME] = len(frozen_header) + sum(
        item.size_bytes for item in partition.frozen_tensors
    )
    assets = tuple(Asset(name, "0" * 64, size_bytes) for name, size_bytes in asset_sizes.items())
    _check_limits(layout := ModelLayout(source, partition.dtype, 0.0, blocks, assets, origin))

    layout = replace(layout, noise_sensitivity=inspection.noise_sensitivity)
    reader = _BlockReader(partition.dtype)
    block_digests = tuple(write_blob(reader.read_block(tensors)) for tensors in partition.blocks.values())
    contents: dict[str, Iterable[Chunk]] = {name: [data] for name, data in inspection.assets.items()}
    contents[FROZEN_FILE_NAME] = serialise_tensors(partition.frozen_tensors)
    assets = tuple(replace(asset, digest=write_blob(contents[asset.file_name])) for asset in assets)
    if base is not None and base.file is not None:
        asset = replace(base.file, digest=write_blob(read_file_chunks(path)))
        if get_fingerprint(path.stat()) != fingerprint:
            raise InvalidInputError(f"{path} changed while it was read")
        base = replace(base, blocks=block_digests, file=asset)
    return ImportedModel(
        replace(layout, weight_rms=reader.compute_weight_rms(), assets=assets, base=base), block_digests
    )
