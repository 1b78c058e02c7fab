"""Writes a version of a job as its base's GGUF file, with the job's change added to the trained tensors."""

import math
import struct
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import astuple, dataclass, replace
from pathlib import Path

import gguf
import numpy as np

from fedlap.codec.floats import convert_to_float32
from fedlap.codec.ggml import count_bytes, dequantise_to_bfloat16, dequantise_to_floats, get_group_sizes
from fedlap.codec.grid import list_tensor_ranges
from fedlap.codec.kernels import Bits, Bytes, Floats
from fedlap.codec.requantiser import add_change
from fedlap.model.assets import TEMPLATE_FILE_NAME
from fedlap.model.gguf.header import ORIGIN_KEY, GgufHeader
from fedlap.model.gguf.tokenizer import TEMPLATE_KEY
from fedlap.model.gguf.values import interleave_rows, open_block
from fedlap.model.history import list_version_blobs, rebuild_revision, verify_chunks
from fedlap.model.tensor_file import read_file_chunks
from fedlap.model.value_sources import iterate_values
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.layout import RATE_FACTOR_EXPONENT, Asset, GgufTensor, GgufType, ModelBase, TensorLayout
from fedlap.protocol.manifest import ManifestChain

# The temporary arrays of this many values stay in the processor's cache.
_CHUNK_VALUES = 2**18
# Each thread holds about three times the size of a block.
_THREAD_COUNT = 4


@dataclass
class RoundingError:
    """Compares the change that a file's matrices hold with the job's, weighted by Fisher information."""

    change_squares: float = 0.0
    products: float = 0.0
    error_squares: float = 0.0

    def add_values(
        self, tensor: TensorLayout, change: Floats, stored_change: Floats, old_error: Floats | None = None
    ) -> None:
        """Add values of a matrix. The arrays may omit unchanged ones.

        With `old_error`, the rounding error before the change, only the increase of its squares counts.
        """
        information = math.pow(tensor.rate_factor, 1 / RATE_FACTOR_EXPONENT)
        self.change_squares += information * float(np.square(change).sum())
        self.products += information * float((change * stored_change).sum())
        error = stored_change - change
        squares = np.square(error) if old_error is None else error * (error + 2 * old_error)
        self.error_squares += information * float(squares.sum())

    @property
    def held_share(self) -> float:
        """The projection of the stored change on the job's, at most 1."""
        return min(self.products / self.change_squares, 1.0) if self.change_squares else 1.0

    @property
    def relative_error(self) -> float:
        """The norm of the error over that of the job's change."""
        return math.sqrt(self.error_squares / self.change_squares) if self.change_squares else 0.0


def get_base(chain: ManifestChain) -> tuple[ModelBase, Asset]:
    job = chain.descriptor
    if job.layout.base is None or job.layout.base.file is None:
        raise InvalidInputError(
            f"the model of job {job.job_id} is not a GGUF file; export it as safetensors, "
            "and convert that with llama.cpp's convert_hf_to_gguf.py"
        )
    return job.layout.base, job.layout.base.file


def _get_template_digest(chain: ManifestChain) -> str:
    for asset in chain.descriptor.layout.assets:
        if asset.file_name == TEMPLATE_FILE_NAME:
            return asset.digest
    raise InvalidInputError(f"job {chain.descriptor.job_id} lacks the asset {TEMPLATE_FILE_NAME}")


def list_gguf_blobs(chain: ManifestChain, version: int) -> list[str]:
    """Return the digests that GgufExporter reads."""
    base, file = get_base(chain)
    return [
        file.digest,
        _get_template_digest(chain),
        *(digest for digest in list_version_blobs(chain, version) if digest not in base.blocks),
    ]


def list_estimate_blobs(chain: ManifestChain, version: int) -> list[str]:
    """Return the digests that GgufExporter reads, including those for measure_continuation_error."""
    return list(dict.fromkeys([*list_gguf_blobs(chain, version), *list_gguf_blobs(chain, 0)]))


class GgufExporter:
    def __init__(self, chain: ManifestChain, version: int, get_blob_path: Callable[[str], Path]) -> None:
        self._chain, self._version, self._get_blob_path = chain, version, get_blob_path
        self._base, file = get_base(chain)
        self.base_path, self.max_length = get_blob_path(file.digest), chain.descriptor.spec.max_length
        verify_chunks(read_file_chunks(self.base_path), file.digest, file.file_name)
        self._reader = GgufHeader(self.base_path).reader
        self.base_header_bytes = int(self._reader.data_offset)
        self._tensors = {tensor.name: tensor for tensor in self._base.tensors}
        self._sources = {
            tensor.data_offset: tensor.data.reshape(-1).view(np.uint8) for tensor in self._reader.tensors
        }

    def write_file(self, path: Path, matrix_type: GgufType | None) -> tuple[int, RoundingError]:
        """Return the size of the header, and the error. Trained matrices get at least `matrix_type`."""
        sources, types = self._sources, self._choose_types(matrix_type)
        header_bytes, offsets = self._write_unchanged_tensors(path, types)

        def write_block(block: int) -> RoundingError:
            error = RoundingError()
            with path.open("r+b") as file:
                for item, bits in self._iterate_trained_tensors(block, self._version):
                    tensor = self._tensors[item.name]
                    file.seek(offsets[tensor.offset])
                    source, output_type = sources[tensor.offset], types[tensor.offset]
                    file.writelines(_change_tensor(item, tensor, source, bits, output_type, error))
            return error

        return header_bytes, self._sum_block_errors(write_block)

    def write_base_file(self, path: Path) -> None:
        """Write the base's tensors with an export's metadata, which includes the job's chat template."""
        self._write_unchanged_tensors(path, {})

    def _write_unchanged_tensors(self, path: Path, types: dict[int, GgufType]) -> tuple[int, dict[int, int]]:
        """Write the header and the tensors outside `types`. Return the header's size and the new offsets."""
        header, offsets, size_bytes = self._create_header(types)
        with path.open("wb") as file:
            file.write(header)
            file.truncate(size_bytes)
            for offset in sorted(self._sources.keys() - types.keys()):
                file.seek(offsets[offset])
                file.writelines(read_file_chunks(self.base_path, offset, self._sources[offset].size))
        return len(header), offsets

    def stream_file(self, matrix_type: GgufType | None) -> tuple[int, int, Iterator[bytes]]:
        """Return the header's size, the size and the bytes of write_file's file. Hold one block at a time."""
        header, offsets, size_bytes = self._create_header(types := self._choose_types(matrix_type))
        blocks = {
            self._tensors[item.name].offset: index
            for index, block in enumerate(self._chain.descriptor.layout.blocks)
            for item in block.tensors
        }
        loaded: dict[int, tuple[TensorLayout, Bits]] = {}

        def iterate_tensor(offset: int) -> Iterator[bytes]:
            source = self._sources[offset]
            if offset not in types:
                yield from read_file_chunks(self.base_path, offset, source.size)
                return
            if offset not in loaded:
                loaded.clear()
                for item in self._iterate_trained_tensors(blocks[offset], self._version):
                    loaded[self._tensors[item[0].name].offset] = item
            layout, bits = loaded[offset]
            # Unlike the mapping of the base, this copy leaves the resident set again.
            source = np.fromfile(self.base_path, np.uint8, source.size, offset=offset)
            tensor, error = self._tensors[layout.name], RoundingError()
            yield from map(bytes, _change_tensor(layout, tensor, source, bits, types[offset], error))

        def iterate_file() -> Iterator[bytes]:
            yield header
            for offset in offsets:
                tensor_bytes = 0
                for chunk in iterate_tensor(offset):
                    tensor_bytes += len(chunk)
                    yield chunk
                yield bytes(-tensor_bytes % int(self._reader.alignment))

        return len(header), size_bytes, iterate_file()

    def _choose_types(self, matrix_type: GgufType | None) -> dict[int, GgufType]:
        """Return the type of each trained tensor, by its offset in the base."""
        blocks = self._chain.descriptor.layout.blocks
        trained = [self._tensors[item.name] for block in blocks for item in block.tensors]
        return {tensor.offset: _choose_type(tensor, matrix_type) for tensor in trained}

    def _has_trained_origin(self) -> bool:
        return self._version > 0 and tuple(self._chain.manifests[0].blocks) != tuple(self._base.blocks)

    def create_origin_exporter(self) -> "GgufExporter | None":
        """Return the exporter of version 0, or None if that is the base or this version."""
        return GgufExporter(self._chain, 0, self._get_blob_path) if self._has_trained_origin() else None

    def measure_continuation_error(self, matrix_type: GgufType | None) -> RoundingError | None:
        """Return the error of the change from the export of create_origin_exporter, or None without one.

        The error of write_file is that of the change from the base, which earlier jobs can dominate.
        """
        if not self._has_trained_origin():
            return None

        def measure_block(block: int) -> RoundingError:
            error = RoundingError()
            versions = (self._iterate_trained_tensors(block, version) for version in (0, self._version))
            for (item, old_bits), (_, new_bits) in zip(*versions, strict=True):
                if len((tensor := self._tensors[item.name]).shape) > 1:
                    source, output_type = self._sources[tensor.offset], _choose_type(tensor, matrix_type)
                    old, new = (
                        _compute_values(item, tensor, source, bits, output_type)
                        for bits in (old_bits, new_bits)
                    )
                    error.add_values(item, new[0] - old[0], new[1] - old[1], old[1] - old[0])
            return error

        total = self._sum_block_errors(measure_block)
        return replace(total, error_squares=max(total.error_squares, 0.0))

    def _sum_block_errors(self, measure_block: Callable[[int], RoundingError]) -> RoundingError:
        layout = self._chain.descriptor.layout
        with ThreadPoolExecutor(_THREAD_COUNT) as pool:
            errors = [astuple(item) for item in pool.map(measure_block, range(len(layout.blocks)))]
        return RoundingError(*np.sum(errors, axis=0).tolist())

    def _iterate_trained_tensors(self, block: int, version: int) -> Iterator[tuple[TensorLayout, Bits]]:
        layout = self._chain.descriptor.layout.blocks[block]
        bits = rebuild_revision(self._chain, block, version, self._read_blob)
        for tensor, (start, stop) in zip(layout.tensors, list_tensor_ranges(layout), strict=True):
            yield tensor, bits[start:stop]

    def _read_blob(self, digest: str) -> bytes:
        if digest not in self._base.blocks:
            return self._get_blob_path(digest).read_bytes()
        block = self._chain.descriptor.layout.blocks[self._base.blocks.index(digest)]
        source = open_block(self.base_path, self._base, block)
        return b"".join(bits.data for bits in iterate_values(source, block.parameter_count))

    def _create_header(self, types: dict[int, GgufType]) -> tuple[bytes, dict[int, int], int]:
        """Return the header, each tensor's offset by the one in the base, and the file's size.

        The library's writer would decode and encode all keys. Here they keep their bytes.
        """
        reader, alignment = self._reader, int(self._reader.alignment)
        entries = [
            b"".join(part.data for part in field.parts)
            for name, field in reader.fields.items()
            if not name.startswith("GGUF.") and name != ORIGIN_KEY
        ]
        if TEMPLATE_KEY not in reader.fields:  # llama.cpp must prompt as the job trained.
            template = self._get_blob_path(digest := _get_template_digest(self._chain)).read_bytes()
            verify_chunks([template], digest, TEMPLATE_FILE_NAME)
            entries.append(_encode_string_entry(TEMPLATE_KEY.encode(), template))
        origin = f"{self._chain.descriptor.job_id}@{self._version}"
        entries.append(_encode_string_entry(ORIGIN_KEY.encode(), origin.encode()))
        header = bytes(reader.data[:8]) + struct.pack("<QQ", len(reader.tensors), len(entries))
        offsets, offset = {}, 0
        for tensor in reader.tensors:
            tensor_type, size_bytes = tensor.tensor_type, tensor.n_bytes
            if name := types.get(tensor.data_offset):
                tensor_type, size_bytes = (
                    gguf.GGMLQuantizationType[name],
                    count_bytes(name, tensor.n_elements),
                )
            entries += [
                *(part.tobytes() for part in tensor.field.parts[:-2]),
                struct.pack("<IQ", tensor_type, offset),
            ]
            offsets[tensor.data_offset] = offset
            offset += size_bytes + -size_bytes % alignment
        header += b"".join(entries)
        header += bytes(-len(header) % alignment)
        return header, {old: len(header) + new for old, new in offsets.items()}, len(header) + offset


def _encode_string_entry(key: bytes, value: bytes) -> bytes:
    string_type = gguf.GGUFValueType.STRING
    return struct.pack(f"<Q{len(key)}sIQ{len(value)}s", len(key), key, string_type, len(value), value)


def _change_tensor(
    layout: TensorLayout,
    tensor: GgufTensor,
    source: Bytes,
    bits: Bits,
    output_type: GgufType,
    error: RoundingError,
) -> Iterator[memoryview]:
    """Yield the bytes of `source` after its change to `bits`, and add a matrix's rounding to `error`."""
    bits = interleave_rows(bits.reshape(tensor.shape[0], -1), tensor.head_size).reshape(-1)
    # In the tensor's own type, the rounding of one group depends on the others.
    chunk_values = bits.size if output_type == tensor.type else _CHUNK_VALUES
    for start in range(0, bits.size, chunk_values):
        chunk = source[count_bytes(tensor.type, start) : count_bytes(tensor.type, start + chunk_values)]
        chunk_bits = bits[start : start + chunk_values]
        data, *changes = _change_groups(chunk, tensor.type, chunk_bits, output_type)
        if len(tensor.shape) > 1:
            error.add_values(layout, *changes)
        yield data.data


def _compute_values(
    layout: TensorLayout, tensor: GgufTensor, source: Bytes, bits: Bits, output_type: GgufType
) -> tuple[Floats, Floats]:
    """Return the values of `bits` and those that an export stores for them, both in the file's order."""
    data = b"".join(_change_tensor(layout, tensor, source, bits, output_type, RoundingError()))
    bits = interleave_rows(bits.reshape(tensor.shape[0], -1), tensor.head_size).reshape(-1)
    stored_values = dequantise_to_floats(np.frombuffer(data, np.uint8).copy(), output_type)
    return convert_to_float32(bits, "bfloat16"), stored_values


def _change_groups(
    source: Bytes, tensor_type: GgufType, bits: Bits, output_type: GgufType
) -> tuple[Bytes, Floats, Floats]:
    """Return the bytes that hold `bits`, and the job's and the stored change of the groups that differ.

    A private job changes few groups, so only those become floats.
    """
    group_values, group_bytes = get_group_sizes(tensor_type)
    groups, bits = np.array(source).reshape(-1, group_bytes), bits.reshape(-1, group_values)
    # The rounding of the base to 16 bits is no part of the job's change.
    dequantise_to_bfloat16(source, tensor_type, (old_bits := np.empty_like(bits)).reshape(-1))
    rows = np.flatnonzero((bits != old_bits).any(axis=1) | (output_type != tensor_type))
    if not rows.size:
        return source, np.empty(0, np.float32), np.empty(0, np.float32)
    change, old_values = (convert_to_float32(item[rows].reshape(-1), "bfloat16") for item in (bits, old_bits))
    change -= old_values
    data = add_change(old_data := groups[rows].reshape(-1), tensor_type, change, output_type)
    stored_change = dequantise_to_floats(data, output_type) - dequantise_to_floats(old_data, tensor_type)
    if output_type != tensor_type:
        return data, change, stored_change
    groups[rows] = data.reshape(-1, group_bytes)
    return groups, change, stored_change


def _choose_type(tensor: GgufTensor, matrix_type: GgufType | None) -> GgufType:
    if matrix_type is None or len(tensor.shape) == 1:
        return tensor.type
    return max(tensor.type, matrix_type, key=lambda item: count_bytes(item, tensor.shape[-1]))
