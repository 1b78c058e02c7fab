"""A GGUF file as the assets and tensors of a Transformers checkpoint."""

import json
import math
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fedlap.model.assets import CONFIG_FILE_NAME
from fedlap.model.checkpoint import WEIGHTS_FILE_NAME
from fedlap.model.gguf.architecture import create_config, list_gguf_tensors
from fedlap.model.gguf.header import ORIGIN_KEY, GgufHeader
from fedlap.model.gguf.settings import require_supported_settings
from fedlap.model.gguf.tokenizer import create_tokenizer_files, read_token_ids
from fedlap.model.gguf.values import GgufValues, open_tensor
from fedlap.model.provenance import PROVENANCE_FILE_NAME, get_sidecar_path
from fedlap.model.tensor_file import Chunk, StoredTensor, list_tensors, serialise_tensors
from fedlap.model.value_sources import FileValues
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.layout import FROZEN_FILE_NAME, GgufTensor, ModelLayout

BASE_FILE_NAME = "base.gguf"
"""The asset that holds the file itself."""


class GgufCheckpoint(NamedTuple):
    assets: dict[str, bytes]
    tensors: tuple[GgufTensor, ...]
    origin: str | None
    """See ModelLayout."""


def read_gguf_checkpoint(path: Path, *, checks_settings: bool = True) -> GgufCheckpoint:
    """Without `checks_settings`, the assets may define another model than llama.cpp runs."""
    try:
        header = GgufHeader(path)
        config = create_config(header) | read_token_ids(header)
        tensors = list_gguf_tensors(header, config)
        assets = {CONFIG_FILE_NAME: json.dumps(config, indent=2).encode(), **create_tokenizer_files(header)}
        if checks_settings:
            require_supported_settings(header, config)
        return GgufCheckpoint(assets, tensors, header.get_value(ORIGIN_KEY, str, "") or None)
    except InvalidInputError as error:
        raise InvalidInputError(f"cannot use the model {path}: {error}") from error


def list_frozen_tensors(layout: ModelLayout, asset_directory: Path) -> list[StoredTensor]:
    """Return the tensors outside the blocks, from whichever of layout.client_assets has them."""
    if layout.base is None or layout.base.file is None:
        return list_tensors(asset_directory / FROZEN_FILE_NAME)
    file = FileValues(asset_directory / layout.base.file.file_name)
    block_names = {tensor.name for block in layout.blocks for tensor in block.tensors}
    return [open_tensor(file, tensor) for tensor in layout.base.tensors if tensor.name not in block_names]


def convert_to_directory(path: Path, directory: Path) -> Path:
    """Write a checkpoint for an evaluation. float16 holds a quantised value more closely than bfloat16."""
    checkpoint, file = read_gguf_checkpoint(path), FileValues(path)

    def read_chunks(tensor: GgufTensor, dtype: np.dtype[np.generic]) -> list[Chunk]:
        return [GgufValues(file, tensor).read_floats().astype(dtype).data]

    tensors = []
    for tensor in checkpoint.tensors:
        dtype = np.dtype(np.float32 if tensor.type in ("F32", "BF16") else np.float16)
        size_bytes, read = math.prod(tensor.shape) * dtype.itemsize, partial(read_chunks, tensor, dtype)
        tensors.append(StoredTensor(tensor.name, f"F{8 * dtype.itemsize}", tensor.shape, size_bytes, read))
    directory.mkdir()
    for file_name, content in checkpoint.assets.items():
        (directory / file_name).write_bytes(content)
    with (directory / WEIGHTS_FILE_NAME).open("wb") as weights_file:
        weights_file.writelines(serialise_tensors(tensors))
    if get_sidecar_path(path).is_file():
        (directory / PROVENANCE_FILE_NAME).write_bytes(get_sidecar_path(path).read_bytes())
    return directory
