"""The delta that turns a base GGUF file into an exported one. See ../README.md."""

import gzip
import hashlib
import io
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np

from fedlap.model.tensor_file import CHUNK_SIZE_BYTES, read_file_chunks
from fedlap.protocol.encoding import Count, Digest, Message, encode_message
from fedlap.protocol.errors import IntegrityError


class DeltaHeader(Message, frozen=True, kw_only=True):
    base_header_bytes: Count
    header_bytes: Count
    """This and the next two describe the exported model."""
    size_bytes: Count
    digest: Digest
    signature: str | None = None
    """For the provenance file of the exported model."""


def _iterate_xor(source: io.BufferedIOBase, base_path: Path, header: DeltaHeader) -> Iterator[bytes]:
    """Yield `source` XOR the base, with the headers aligned and the tensors aligned."""
    ranges = ((0, header.header_bytes), (header.base_header_bytes, header.size_bytes - header.header_bytes))
    with base_path.open("rb") as base:
        for base_offset, size_bytes in ranges:
            base.seek(base_offset)
            while size_bytes > 0 and (chunk := source.read(min(size_bytes, CHUNK_SIZE_BYTES))):
                mask = base.read(len(chunk)).ljust(len(chunk), b"\0")
                yield (np.frombuffer(chunk, np.uint8) ^ np.frombuffer(mask, np.uint8)).tobytes()
                size_bytes -= len(chunk)


class _ChunkReader(io.RawIOBase):
    def __init__(self, chunks: Iterable[bytes]) -> None:
        self._chunks, self._remainder = filter(None, chunks), memoryview(b"")

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        data = self._remainder or memoryview(next(self._chunks, b""))
        size_bytes = min(len(buffer), len(data))
        buffer[:size_bytes], self._remainder = data[:size_bytes], data[size_bytes:]
        return size_bytes


def iterate_delta_content(
    base_path: Path, model_chunks: Iterable[bytes], header: DeltaHeader
) -> Iterator[bytes]:
    """Yield the part of a delta that follows its provenance. It does not depend on the chunks' sizes."""
    yield encode_message(header) + b"\n"
    # The input has runs of zeros, but no other repetition.
    compressor = zlib.compressobj(wbits=16 + zlib.MAX_WBITS, strategy=zlib.Z_RLE)
    model = io.BufferedReader(_ChunkReader(model_chunks))
    yield from map(compressor.compress, _iterate_xor(model, base_path, header))
    yield compressor.flush()


def write_delta_content(base_path: Path, model_path: Path, header: DeltaHeader, output_path: Path) -> None:
    with output_path.open("wb") as output:
        output.writelines(iterate_delta_content(base_path, read_file_chunks(model_path), header))


def apply_delta_body(base_path: Path, body: BinaryIO, header: DeltaHeader, output_path: Path) -> None:
    checksum = hashlib.sha256()
    try:
        with gzip.GzipFile(fileobj=body) as source, output_path.open("wb") as output:
            for chunk in _iterate_xor(source, base_path, header):
                output.write(chunk)
                checksum.update(chunk)
    except (gzip.BadGzipFile, EOFError, zlib.error) as error:
        raise IntegrityError(f"the delta cannot be decompressed: {error}") from error
    if checksum.hexdigest() != header.digest:
        raise IntegrityError(f"the delta gives digest {checksum.hexdigest()}, expected {header.digest}")
