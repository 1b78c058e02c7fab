"""The exact sums of one round's listed updates.

A synthetic update is generated again, and the audit rounds it itself. A real one is read from its payload.
"""

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from fedlap.simulation.audit import masking
from fedlap.simulation.audit.arithmetic import CHUNK_PARAMETERS
from fedlap.simulation.audit.documents import JobDocument
from fedlap.simulation.audit.ledger import MISSING_EVIDENCE, Violation
from fedlap.simulation.audit.sampling import UploadOrder, get_upload_order
from fedlap.simulation.fleet import updates as synthetic
from fedlap.simulation.history import UpdateCreated, get_sample_path

# The squares of a chunk are summed in float32.
_NORM_TOLERANCE = 1e-4


@dataclass(frozen=True)
class RoundInput:
    job: JobDocument
    descriptor_text: str
    updates: Sequence[UpdateCreated]
    parameter_count: int
    is_sampled: bool
    """Only some chunks are recomputed. Arrays then hold those chunks in order."""
    payload_directory: Path

    @property
    def order(self) -> UploadOrder:
        return get_upload_order(self.parameter_count, self.job.masking.max_stripes)

    @property
    def chunks(self) -> Sequence[int]:
        return self.order.sampled_chunks if self.is_sampled else self.order.all_chunks


@dataclass
class RoundSums:
    sums: NDArray[np.int64]
    """Of the levels."""
    mask_sums: NDArray[np.uint32]
    """Of the leading sums, and then of those of `sums`."""
    exact_mean: NDArray[np.float64]
    """Of the updates before their encoding: the values of the error chunks.

    Under a guarantee each has its stated norm over all stripes, and their sum has the job's divisor."""
    mean_square: float = 0.0
    """Of the values of one update, there, on the scale of exact_mean."""
    findings: list[Violation] = field(default_factory=list)


class _RoundAdder:
    def __init__(self, source: RoundInput) -> None:
        self._source, self._order = source, source.order
        indices = self._order.find_indices(self._order.list_words(source.chunks))
        self._padding = np.flatnonzero(indices >= source.parameter_count)
        error_words = self._order.list_words(self._order.error_chunks)
        self._is_error_value = self._order.find_indices(error_words) < source.parameter_count
        self.result = RoundSums(
            np.zeros(indices.size, np.int64),
            np.zeros(masking.FIRST_VALUE_SUM + indices.size, np.uint32),
            np.zeros(self._is_error_value.sum()),
        )

    def add_updates(self) -> None:
        source, result = self._source, self.result
        for update in source.updates:
            payload = None
            if update.seed is not None:
                chunks = self._generate_chunks(update)
                values = np.concatenate([chunks[chunk] for chunk in self._order.error_chunks])
                values = values[self._is_error_value]
            elif (payload := _read_payload(source, update)) is not None:
                chunks = {}
                values = np.fromfile(get_sample_path(source.payload_directory / update.digest), np.float32)
            else:
                result.findings.append(
                    Violation(MISSING_EVIDENCE, f"{_describe_payload(update)} was not kept")
                )
                return
            mean_square = float(np.einsum("i,i", values, values)) / values.size
            if (parameters := source.job.masking).guarantee:
                rms = masking.get_norm_share(update) * parameters.clip_level * parameters.scale
                rms /= masking.get_divisor(source.job)
                factor = rms / math.sqrt(mean_square or 1)
                result.mean_square = (math.sqrt(result.mean_square) + rms) ** 2
            else:
                factor = 1 / len(source.updates)
                result.mean_square += mean_square / len(source.updates)
            result.exact_mean += values * np.float32(factor)
            self._add_update(update, chunks, payload)

    def _generate_chunks(self, update: UpdateCreated) -> dict[int, NDArray[np.float32]]:
        recipe = synthetic.restore_recipe(update, self._order.word_count, self._source.job.spec.local_steps)
        chunks = {chunk: recipe.generate_chunk(chunk) for chunk in self._source.chunks}
        if self._padding.size:
            index, offset = divmod(self._padding[0], CHUNK_PARAMETERS)
            chunks[self._source.chunks[index]][offset:][: self._padding.size] = 0
        return chunks

    def _add_update(
        self, update: UpdateCreated, chunks: dict[int, NDArray[np.float32]], payload: bytes | None
    ) -> None:
        parameters, result = self._source.job.masking, self.result
        reader, word_count = (
            masking.LevelReader(update, parameters),
            self._order.stripe_stops[update.width - 1],
        )
        leading_masks, value_masks = np.split(result.mask_sums, [masking.FIRST_VALUE_SUM])
        leading_masks += reader.generate_masks(-leading_masks.size, leading_masks.size)
        square_sum = 0.0
        for index, chunk in enumerate(self._source.chunks):
            start = chunk * CHUNK_PARAMETERS
            if (count := int(min(word_count - start, CHUNK_PARAMETERS))) > 0:
                masks = reader.generate_masks(start, count)
                if payload is None:
                    levels = reader.round_values(start, chunks[chunk][:count])
                else:
                    levels = reader.unmask_payload(start, masks, payload)
                part = slice(index * CHUNK_PARAMETERS, index * CHUNK_PARAMETERS + count)
                result.sums[part] += levels.astype(np.int32)
                value_masks[part] += masks
                square_sum += float(np.einsum("i,i", levels, levels))
        max_rms = masking.get_norm_share(update) * parameters.clip_level
        if square_sum > max_rms**2 * self._order.value_count * (1 + _NORM_TOLERANCE):
            result.findings.append(Violation("P6", f"{_describe_payload(update)} exceeds the clipping norm"))


def sum_round(source: RoundInput) -> RoundSums:
    adder = _RoundAdder(source)
    adder.add_updates()
    return adder.result


def _describe_payload(update: UpdateCreated) -> str:
    return f"the payload of {update.client_id} in round {update.round}"


def _read_payload(source: RoundInput, update: UpdateCreated) -> bytes | None:
    path = source.payload_directory / update.digest
    payload = path.read_bytes() if path.exists() else b""
    return payload if _compute_update_digest(payload) == update.digest else None


def _compute_update_digest(payload: bytes | bytearray) -> str:
    """Return the tree hash of docs/formats.md."""
    view, size = memoryview(payload), len(payload)
    offsets = {masking.PREFIX_SIZE_BYTES, size - masking.PROOF_SIZE_BYTES, size, *range(0, size, 2**17)}
    ranges = itertools.pairwise(sorted(offset for offset in offsets if 0 <= offset <= size))
    return blake3(b"".join(blake3(view[start:stop]).digest() for start, stop in ranges)).hexdigest()
