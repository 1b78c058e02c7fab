"""The header of a GGUF file, with a refusal that names the cause for every malformed one."""

import struct
from pathlib import Path
from typing import Any, TypeVar, get_args

import gguf
import msgspec
import numpy as np
from numpy.typing import DTypeLike, NDArray

from fedlap.protocol.errors import InvalidInputError, describe_error
from fedlap.protocol.layout import GgufType
from fedlap.protocol.operator_messages import MAX_BLOB_SIZE_BYTES

ValueT = TypeVar("ValueT")

GGUF_MAGIC = b"GGUF"
ORIGIN_KEY = "fedlap.origin"
"""The JOB@VERSION of an export."""
# The library keeps an array for each number of the header, and two for each string.
_MAX_HEADER_VALUES = 4_000_000


class _Reader(gguf.GGUFReader):
    """The library's reader returns short arrays at the end of a file, and has no limit on a header."""

    _value_count = 0

    def _get(self, offset: int, dtype: DTypeLike, count: int = 1, override_order: Any = None) -> NDArray[Any]:
        self._value_count += 1
        if self._value_count > _MAX_HEADER_VALUES:
            raise InvalidInputError(f"its header has more than {_MAX_HEADER_VALUES:,} values")
        if (stop := int(offset) + np.dtype(dtype).itemsize * int(count)) > self.data.size:
            raise InvalidInputError(
                f"it is truncated: it has {self.data.size:,} bytes, but needs at least {stop:,}"
            )
        return np.ndarray(int(count), dtype, self.data, int(offset))


class GgufHeader:
    def __init__(self, path: Path) -> None:
        """Changes to the arrays of `reader` affect only its `data`, never the file."""
        if (size_bytes := path.stat().st_size) > MAX_BLOB_SIZE_BYTES:
            raise InvalidInputError(f"it has {size_bytes:,} bytes; the limit is {MAX_BLOB_SIZE_BYTES:,}")
        with path.open("rb") as file:
            magic, version = struct.unpack("<4sI", file.read(8).ljust(8, b"\0"))
        if magic != GGUF_MAGIC:
            raise InvalidInputError(f"it is not a GGUF file: it starts with {magic!r}, not {GGUF_MAGIC!r}")
        if version and not version & 0xFFFF:
            raise InvalidInputError("it is big-endian; convert it with gguf-convert-endian")
        try:
            self.reader = _Reader(path, "c")
        except (IndexError, KeyError, OverflowError, RecursionError, ValueError) as error:
            raise InvalidInputError(f"its header is invalid: {describe_error(error)}") from error
        if (part_count := self.get_value("split.count", int, 1)) > 1:
            raise InvalidInputError(
                f"it is one of {part_count} parts; join them with llama-gguf-split --merge"
            )
        for tensor in self.reader.tensors:
            if tensor.tensor_type.name not in get_args(GgufType):
                raise InvalidInputError(
                    f"tensor {tensor.name!r} has type {tensor.tensor_type.name}; "
                    f"the supported types are {', '.join(get_args(GgufType))}"
                )

    def get_value(self, key: str, value_type: type[ValueT], default: ValueT | None = None) -> ValueT:
        """Without a `default` the key is required."""
        if (field := self.reader.get_field(key)) is None:
            if default is None:
                raise InvalidInputError(f"it lacks the key {key}")
            return default
        try:
            return msgspec.convert(field.contents(), value_type)
        except (msgspec.ValidationError, UnicodeDecodeError) as error:
            raise InvalidInputError(f"its key {key} is invalid: {error}") from error
