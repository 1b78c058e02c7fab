"""The update payload: a header and independent chunks of quantised values. See README.md."""

import hashlib
import math
import struct
from dataclasses import dataclass
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from fedlap.codec.floats import round_to_bits
from fedlap.codec.groups import GROUP_PARAMETERS
from fedlap.codec.kernels import Buffer, Bytes, Floats, compile_kernel, view_bytes, view_read_only
from fedlap.codec.quantiser import SCALE_SIZE_BYTES, measure_chunk, quantise_chunk
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobDescriptor

UPDATE_CHUNK_PARAMETERS = 65_536
SUPPORTED_BITS = (2, 4, 8, 16)

_MAGIC = b"FLUP"
_FORMAT_VERSION = 1
STATISTICS_SIZE_BYTES = 36
_HEADER = struct.Struct(f"<4sBB2sIIq32sI{STATISTICS_SIZE_BYTES}s")
HEADER_SIZE_BYTES = _HEADER.size

InvalidUpdateReason = Literal[
    "base", "size", "digest", "weight", "values", "format", "envelope", "repeated", "budget"
]


class InvalidUpdateError(InvalidInputError):
    """An update breaks the format or a limit of its job. The message holds no parameter value."""

    def __init__(self, reason: InvalidUpdateReason, message: str) -> None:
        super().__init__(message)
        self.reason = reason


@dataclass(frozen=True)
class UpdateHeader:
    bits: int
    parameter_count: int
    base_digest: str
    """Digest of the base version's manifest."""
    weight: int
    step_count: int
    round: int = 1
    """Distinguishes rounds 1 and 2, which may share a base."""
    statistics: bytes = bytes(STATISTICS_SIZE_BYTES)
    """The words of aggregation/evaluation/statistics.py as int8, then zeros."""


def compute_chunk_size(parameter_count: int, bits: int) -> int:
    """Return the bytes that `parameter_count` values take, without the header."""
    if bits not in SUPPORTED_BITS:
        raise InvalidUpdateError("format", f"bits is {bits}, expected one of {SUPPORTED_BITS}")
    if bits == 16:
        return 2 * parameter_count
    return -(-parameter_count // GROUP_PARAMETERS) * (SCALE_SIZE_BYTES + GROUP_PARAMETERS * bits // 8)


def compute_update_size(parameter_count: int, bits: int) -> int:
    return HEADER_SIZE_BYTES + compute_chunk_size(parameter_count, bits)


def encode_header(header: UpdateHeader) -> bytes:
    return _HEADER.pack(
        _MAGIC,
        _FORMAT_VERSION,
        header.bits,
        b"",
        header.parameter_count,
        header.step_count,
        header.weight,
        bytes.fromhex(header.base_digest),
        header.round,
        header.statistics,
    )


def parse_header(payload: Buffer) -> UpdateHeader:
    """Parse the first HEADER_SIZE_BYTES of `payload`."""
    if len(payload) < HEADER_SIZE_BYTES:
        raise InvalidUpdateError("size", f"update has {len(payload)} bytes, fewer than its header")
    fields = _HEADER.unpack(bytes(payload[:HEADER_SIZE_BYTES]))
    magic, version, bits, padding, parameter_count, step_count, weight, base, round_number, words = fields
    if (magic, version) != (_MAGIC, _FORMAT_VERSION) or bits not in SUPPORTED_BITS or any(padding):
        raise InvalidUpdateError("format", f"header is not that of update format {_FORMAT_VERSION}")
    return UpdateHeader(bits, parameter_count, base.hex(), weight, step_count, round_number, words)


def _write_chunk(values: Floats, bits: int, seed: int, output: Bytes) -> None:
    if bits == 16:
        plain_bits = round_to_bits(values, "bfloat16")
        plain_bits[np.isinf(values)] = 0x7FC0  # Saturation must not hide an infinity from the validator.
        output[:] = plain_bits.view(np.uint8)
        return
    if padding_count := -values.size % GROUP_PARAMETERS:
        values = np.concatenate((values, np.zeros(padding_count, np.float32)))
    key = int.from_bytes(hashlib.sha256(b"%d" % seed).digest()[:4], "little")
    quantise_chunk(view_read_only(values, np.float32), bits, key, output)


def encode_update_chunk(delta_chunk: Floats, bits: int, seed: int) -> bytes:
    """Encode at most UPDATE_CHUNK_PARAMETERS values. Only a payload's last chunk may have fewer."""
    if delta_chunk.size > UPDATE_CHUNK_PARAMETERS:
        raise ValueError(f"delta_chunk has {delta_chunk.size} values, above {UPDATE_CHUNK_PARAMETERS}")
    output = np.empty(compute_chunk_size(delta_chunk.size, bits), np.uint8)
    _write_chunk(view_read_only(delta_chunk, np.float32), bits, seed, output)
    return output.tobytes()


def encode_update(delta: Floats, header: UpdateHeader, seed: int) -> bytearray:
    """Encode a whole payload. Chunk i equals encode_update_chunk with the seed `seed + i`."""
    if delta.size != header.parameter_count:
        raise ValueError(f"delta has {delta.size} values, but parameter_count is {header.parameter_count}")
    delta = view_read_only(delta, np.float32)
    payload = bytearray(compute_update_size(delta.size, header.bits))
    output = np.frombuffer(payload, np.uint8)
    output[:HEADER_SIZE_BYTES] = view_bytes(encode_header(header))
    for index, start in enumerate(range(0, delta.size, UPDATE_CHUNK_PARAMETERS)):
        values = delta[start : start + UPDATE_CHUNK_PARAMETERS]
        offset = compute_update_size(start, header.bits)
        chunk = output[offset : offset + compute_chunk_size(values.size, header.bits)]
        _write_chunk(values, header.bits, seed + index, chunk)
    return payload


@compile_kernel
def measure_chunks(
    chunks: Bytes, chunk_size_bytes: int, bits: int, parameter_count: int
) -> NDArray[np.float64]:
    """Return one row of measure_chunk's results per chunk. Each chunk has `parameter_count` values."""
    measures = np.empty((chunks.size // chunk_size_bytes, 2))
    for index in range(len(measures)):
        measures[index, 0], measures[index, 1] = measure_chunk(
            chunks[index * chunk_size_bytes :], bits, parameter_count
        )
    return measures


class UpdateValidator:
    """Checks a payload of `size_bytes` as it arrives, holding at most one chunk.

    The verdict does not depend on how the payload is split. After an error, every call raises it again.
    """

    def __init__(
        self,
        job: JobDescriptor,
        parameter_count: int,
        base_digest: str,
        size_bytes: int,
        round_number: int = 1,
    ) -> None:
        if all(size_bytes != compute_update_size(parameter_count, bits) for bits in SUPPORTED_BITS):
            raise InvalidUpdateError("size", f"no update of {parameter_count} values has {size_bytes} bytes")
        self._job = job
        self._parameter_count = parameter_count
        self._base_digest = base_digest
        self._round_number = round_number
        self._size_bytes = size_bytes
        self._header: UpdateHeader | None = None
        self._remaining_parameters = parameter_count
        self._part_size_bytes = HEADER_SIZE_BYTES
        self._pending = bytearray()
        self._square_sum = 0.0
        self._failure: tuple[InvalidUpdateReason, str] | None = None

    def feed(self, data: Buffer) -> None:
        """Check the next bytes of the payload."""
        if self._failure:
            raise InvalidUpdateError(*self._failure)
        try:
            self._split_parts(memoryview(data).cast("B"))  # type: ignore[arg-type]
        except InvalidUpdateError as error:
            self._failure = (error.reason, str(error))
            raise

    def finish(self) -> UpdateHeader:
        """Return the header if the payload is complete and valid."""
        if self._failure:
            raise InvalidUpdateError(*self._failure)
        if self._header is None or self._remaining_parameters:
            raise InvalidUpdateError("size", f"update ends before its declared {self._size_bytes} bytes")
        return self._header

    def _split_parts(self, data: memoryview) -> None:
        while data:
            if not self._part_size_bytes:
                raise InvalidUpdateError("size", f"update exceeds its declared {self._size_bytes} bytes")
            if not self._pending and len(data) >= self._part_size_bytes:
                # All whole chunks take one kernel call, because each call hands over the interpreter lock.
                chunk_count = self._remaining_parameters // UPDATE_CHUNK_PARAMETERS if self._header else 1
                size = self._part_size_bytes * max(min(len(data) // self._part_size_bytes, chunk_count), 1)
                self._check_part(data[:size])
                data = data[size:]
                continue
            missing_size = self._part_size_bytes - len(self._pending)
            piece, data = data[:missing_size], data[missing_size:]
            self._pending += piece
            if len(piece) == missing_size:
                part, self._pending = self._pending, bytearray()
                self._check_part(part)

    def _check_part(self, part: Buffer) -> None:
        if self._header is None:
            self._header = self._check_header(parse_header(part))
        else:
            self._check_chunks(part, self._header.bits)
        next_count = min(self._remaining_parameters, UPDATE_CHUNK_PARAMETERS)
        self._part_size_bytes = compute_chunk_size(next_count, self._header.bits)

    def _check_header(self, header: UpdateHeader) -> UpdateHeader:
        if header.base_digest != self._base_digest:
            raise InvalidUpdateError("base", f"base is {header.base_digest}, expected {self._base_digest}")
        if header.round != self._round_number:
            raise InvalidUpdateError("base", f"round is {header.round}, expected {self._round_number}")
        expected_size = compute_update_size(self._parameter_count, header.bits)
        if (header.parameter_count, self._size_bytes) != (self._parameter_count, expected_size):
            raise InvalidUpdateError(
                "size",
                f"update has {header.parameter_count} values in {self._size_bytes} bytes, "
                f"expected {self._parameter_count} in {expected_size}",
            )
        for name, value, limit in (
            ("weight", header.weight, self._job.max_update_weight),
            ("step_count", header.step_count, self._job.spec.local_steps),
        ):
            if not 1 <= value <= limit:
                raise InvalidUpdateError("weight", f"{name} is {value}, expected 1 to {limit}")
        return header

    def _check_chunks(self, chunks: Buffer, bits: int) -> None:
        parameter_count = min(self._remaining_parameters, UPDATE_CHUNK_PARAMETERS)
        measures = measure_chunks(view_bytes(chunks), self._part_size_bytes, bits, parameter_count)
        for magnitude, square_sum in measures.tolist():
            self._check_values(magnitude, square_sum)
            self._remaining_parameters -= parameter_count

    def _check_values(self, magnitude: float, square_sum: float) -> None:
        if not math.isfinite(magnitude):
            raise InvalidUpdateError("values", "update holds NaN, infinity or a negative scale")
        if magnitude > self._job.max_update_magnitude:
            limit = self._job.max_update_magnitude
            raise InvalidUpdateError("values", f"a value exceeds max_update_magnitude ({limit:.3g})")
        self._square_sum += square_sum
        if math.sqrt(self._square_sum / self._parameter_count) > self._job.max_update_rms:
            raise InvalidUpdateError("values", f"RMS exceeds max_update_rms ({self._job.max_update_rms:.3g})")
