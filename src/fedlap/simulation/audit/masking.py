"""The arithmetic of masked updates in docs/formats.md, in plain NumPy and without fedlap.aggregation."""

import math
from collections.abc import Iterable
from typing import Any

import numpy as np
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from numpy.typing import NDArray

from fedlap.simulation.audit.arithmetic import CHUNK_PARAMETERS
from fedlap.simulation.audit.documents import JobDocument, MaskingDocument
from fedlap.simulation.audit.sampling import UploadOrder
from fedlap.simulation.history import UpdateCreated

PREFIX_SIZE_BYTES, PROOF_SIZE_BYTES = 856, 6912
CHECK_SUM_COUNT, FIRST_STATISTICS_SUM, FIRST_VALUE_SUM = 14, 38, 128
"""The sums between the first two are the salts."""
_CLAMPED_NOISE_DEVIATIONS = 3
_ZEROS = memoryview(bytes(4 * CHUNK_PARAMETERS))


def get_word_dtype(masking: MaskingDocument) -> str:
    return "<u2" if masking.ring_bits <= 16 else "<u4"


def list_sum_ranges(order: UploadOrder, chunks: Iterable[int]) -> list[tuple[int, int]]:
    """Return the ranges of the leading sums, and of those of each chunk."""
    ranges = map(order.get_chunk_range, chunks)
    return [
        (0, FIRST_VALUE_SUM),
        *((FIRST_VALUE_SUM + start, FIRST_VALUE_SUM + stop) for start, stop in ranges),
    ]


def centre_residues(values: NDArray[Any], ring_bits: int) -> NDArray[np.int64]:
    half_ring: int = 2 ** (ring_bits - 1)
    return ((values.astype(np.int64) + half_ring) & (2 * half_ring - 1)) - half_ring


def _generate_words(seed: bytes, start: int, count: int, dtype: str) -> NDArray[Any]:
    """Return words of the AES-CTR keystream. The first one must start a cipher block."""
    words = np.empty(count, dtype)
    cipher = Cipher(algorithms.AES(seed), modes.CTR((2 + start * words.itemsize // 16).to_bytes(16)))
    cipher.encryptor().update_into(_ZEROS[: words.nbytes], words.view(np.uint8).data)
    return words


class LevelReader:
    """Gives the masks and the levels of one update. `start` counts value words."""

    def __init__(self, update: UpdateCreated, masking: MaskingDocument) -> None:
        self._masking = masking
        self._levels_per_unit = np.float32(update.masking.levels_per_unit)
        self._mask_seed, self._rounding_seed = (
            HKDF(hashes.SHA256(), 16, salt=None, info=info).derive(update.secret)
            for info in (b"mask", b"rounding")
        )

    def generate_masks(self, start: int, count: int) -> NDArray[Any]:
        return _generate_words(self._mask_seed, FIRST_VALUE_SUM + start, count, get_word_dtype(self._masking))

    def generate_field_uniforms(self) -> NDArray[np.float64]:
        """Return the draws that round the statistics fields."""
        return np.asarray(_generate_words(self._rounding_seed, 0, 16, "<u2") / 2**16)

    def round_values(self, start: int, values: NDArray[np.float32]) -> NDArray[np.float32]:
        """Round the update's own values, as its phone must have done."""
        levels = _generate_words(self._rounding_seed, FIRST_VALUE_SUM + start, values.size, "<u2").astype(
            np.float32
        )
        levels += np.float32(0.5)
        levels *= np.float32(2**-16)
        levels += values * self._levels_per_unit
        limit = np.float32(self._masking.max_level)
        return np.floor(levels, out=levels).clip(-limit, limit, out=levels)

    def unmask_payload(self, start: int, masks: NDArray[Any], payload: bytes) -> NDArray[np.float32]:
        ring_bits = self._masking.ring_bits
        offset = PREFIX_SIZE_BYTES + (FIRST_VALUE_SUM + start) * ring_bits // 8
        packed = np.frombuffer(payload, np.uint8, masks.size * ring_bits // 8, offset)
        words = np.unpackbits(packed, bitorder="little").reshape(-1, ring_bits) @ (1 << np.arange(ring_bits))
        return centre_residues(words - masks, ring_bits).astype(np.float32)


def compute_deviations(masking: MaskingDocument, order: UploadOrder) -> tuple[float, float]:
    """Return the noise that the guarantee needs without correlation: on a value's sum, and a statistic's."""
    if masking.guarantee is None:
        return 0.0, 0.0
    share = masking.guarantee.statistics_share
    value_norm = masking.clip_level * math.sqrt(order.value_count)
    statistics_norm = masking.max_level // 8 * math.sqrt(112)
    return (
        masking.noise_multiplier * value_norm / math.sqrt(1 - share),
        masking.noise_multiplier * statistics_norm / math.sqrt(share),
    )


def get_divisor(job: JobDocument) -> float:
    assert job.guarantee is not None
    return job.spec.clients_per_round * job.guarantee.mean_norm


def get_norm_share(update: UpdateCreated) -> float:
    """Return the stated norm of `update`, over the job's largest one."""
    return update.masking.norm_factor / 2**16


def compute_mean(
    job: JobDocument, order: UploadOrder, sums: NDArray[np.int64], update_counts: NDArray[np.int64]
) -> NDArray[np.float32]:
    """Return the mean of the unmasked `sums`, to each of which `update_counts` updates have sent a word."""
    masking = job.masking
    value_deviation, statistics_deviation = compute_deviations(masking, order)
    square = masking.guarantee.noise_correlation**2 if masking.guarantee else 0.0
    deviation = max(value_deviation * math.sqrt((1 + square) / (1 - square)), statistics_deviation)
    noise_limit = math.ceil(_CLAMPED_NOISE_DEVIATIONS * deviation)
    limits = np.float32(np.sqrt((update_counts * masking.max_level) ** 2 + noise_limit**2))
    divisors = get_divisor(job) if masking.guarantee else np.maximum(update_counts, 1)
    levels = centre_residues(sums, masking.ring_bits).astype(np.float32).clip(-limits, limits)
    return np.asarray(levels * np.float32(masking.scale / divisors), np.float32)
