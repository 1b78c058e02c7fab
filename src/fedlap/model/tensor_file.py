"""Streaming access to safetensors files.

The safetensors library validates files, but it reads and writes whole tensors and maps the file, so
its memory grows with the checkpoint. These functions move at most one chunk at a time.
"""

import json
import math
import struct
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import safetensors

from fedlap.model.value_sources import ValueSource
from fedlap.protocol.errors import InvalidInputError

Chunk = bytes | memoryview

CHUNK_SIZE_BYTES = 4 * 2**20
_ORIGIN_KEY = "fedlap.origin"
_HEADER_LENGTH = struct.Struct("<Q")


@dataclass(frozen=True)
class StoredTensor:
    name: str
    dtype: str
    """The safetensors code, such as BF16."""
    shape: tuple[int, ...]
    size_bytes: int
    read_chunks: Callable[[], Iterable[Chunk]]
    location: tuple[Path, int] | None = None
    """The file that holds the values, and their offset in it."""
    source: ValueSource | None = None
    """In place of `location`, for values that are decoded at each read."""

    @property
    def element_count(self) -> int:
        return math.prod(self.shape)


def read_file_chunks(path: Path, offset: int = 0, size_bytes: int | None = None) -> Iterator[bytes]:
    """Yield `size_bytes` of the file from `offset`; by default, the rest of the file."""
    remaining_bytes = path.stat().st_size - offset if size_bytes is None else size_bytes
    with path.open("rb") as file:
        file.seek(offset)
        while remaining_bytes:
            chunk = file.read(min(remaining_bytes, CHUNK_SIZE_BYTES))
            if not chunk:
                raise InvalidInputError(f"{path} was truncated while it was read")
            remaining_bytes -= len(chunk)
            yield chunk


def list_tensors(path: Path) -> list[StoredTensor]:
    """Validate the header of the safetensors file at `path` and return its tensors."""
    with path.open("rb") as file:
        try:
            safetensors.safe_open(path, framework="numpy")
        except safetensors.SafetensorError as error:
            raise InvalidInputError(f"{path} is not a valid safetensors file: {error}") from error
        (header_size_bytes,) = _HEADER_LENGTH.unpack(file.read(_HEADER_LENGTH.size))
        header = json.loads(file.read(header_size_bytes))
        data_offset = file.tell()
    header.pop("__metadata__", None)
    tensors = []
    for name, entry in header.items():
        start, stop = entry["data_offsets"]
        read_chunks = partial(read_file_chunks, path, data_offset + start, stop - start)
        shape, location = tuple(entry["shape"]), (path, data_offset + start)
        tensors.append(StoredTensor(name, entry["dtype"], shape, stop - start, read_chunks, location))
    return tensors


def read_stored_origin(path: Path) -> str | None:
    """Return the JOB@VERSION in the metadata of the valid safetensors file `path`, if it is an export."""
    with safetensors.safe_open(path, framework="numpy") as file:
        return (file.metadata() or {}).get(_ORIGIN_KEY)


def serialise_tensors(tensors: Iterable[StoredTensor], origin: str | None = None) -> Iterator[Chunk]:
    """Yield a safetensors file. The bytes do not depend on the order of `tensors`."""
    # Wider elements come first, which aligns every tensor to its element size.
    ordered_tensors = sorted(
        tensors, key=lambda tensor: (-(tensor.size_bytes // max(tensor.element_count, 1)), tensor.name)
    )
    header: dict[str, object] = {"__metadata__": {"format": "pt"} | ({_ORIGIN_KEY: origin} if origin else {})}
    offset = 0
    for tensor in ordered_tensors:
        data_offsets = [offset, offset + tensor.size_bytes]
        header[tensor.name] = {"dtype": tensor.dtype, "shape": tensor.shape, "data_offsets": data_offsets}
        offset += tensor.size_bytes
    header_bytes = json.dumps(header, separators=(",", ":")).encode()
    header_bytes += b" " * (-len(header_bytes) % 8)
    yield _HEADER_LENGTH.pack(len(header_bytes)) + header_bytes
    for tensor in ordered_tensors:
        yield from tensor.read_chunks()
