"""The plain scheme: quantised updates that aggregators can read, and a weighted mean."""

from collections.abc import Sequence

import numpy as np

from fedlap.aggregation.evaluation.statistics import (
    SET_WORD_COUNT,
    decode_fields,
    encode_statistics,
    is_single_client,
)
from fedlap.aggregation.schemes.scheme import Sums, UpdateEncoder, UpdateMetadata, UpdateTerms
from fedlap.aggregation.schemes.update_hash import UpdateHash
from fedlap.codec import fold, update
from fedlap.codec.kernels import Floats, Sliceable
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.manifest import Contribution


def _read_statistics_words(header: update.UpdateHeader) -> Sums:
    return np.frombuffer(header.statistics, np.int8, SET_WORD_COUNT).astype(np.int64)


class _PlainEncoder(UpdateEncoder):
    def __init__(self, header: update.UpdateHeader, secret: bytes) -> None:
        self.prefix = update.encode_header(header)
        self.size_bytes = update.compute_update_size(header.parameter_count, header.bits)
        self._bits = header.bits
        self._seed = int.from_bytes(secret)

    def get_chunk_offset(self, index: int) -> int:
        return update.compute_update_size(index * update.UPDATE_CHUNK_PARAMETERS, self._bits)

    def encode_chunk(self, index: int, values: Floats) -> bytes:
        return update.encode_update_chunk(values, self._bits, self._seed + index)


class _PlainValidator(update.UpdateValidator):
    @property
    def validated_sum_count(self) -> int:
        if not self._remaining_parameters:
            return self._parameter_count + SET_WORD_COUNT
        return self._parameter_count - self._remaining_parameters

    def _check_header(self, header: update.UpdateHeader) -> update.UpdateHeader:
        super()._check_header(header)
        fields = decode_fields(self._job, _read_statistics_words(header))
        if any(header.statistics[SET_WORD_COUNT:]) or not is_single_client(fields):
            raise update.InvalidUpdateError("values", "the statistics are not those of one client")
        return header

    def create_contribution(self, client_id: str, update_hash: UpdateHash) -> Contribution:
        header = self.finish()
        return Contribution(
            client_id=client_id,
            digest=update_hash.digest,
            weight=header.weight,
            step_count=header.step_count,
            bits=header.bits,
        )


class PlainScheme:
    """The sums of the statistics words follow those of the parameters."""

    sum_dtype = np.dtype(np.int64)
    fold_batch_size = 8

    def __init__(self, job: JobDescriptor) -> None:
        self._job = job
        self._fraction_bits = fold.get_fraction_bits(job)
        self.widths = job.spec.bit_choices

    def get_bits(self, width: int) -> float:
        return width

    def compute_update_size(self, parameter_count: int, width: int) -> int:
        return update.compute_update_size(parameter_count, width)

    def count_sums(self, parameter_count: int) -> int:
        return parameter_count + SET_WORD_COUNT

    def create_encoder(self, metadata: UpdateMetadata, secret: bytes) -> UpdateEncoder:
        words = encode_statistics(self._job, metadata.terms.round, metadata.statistics)
        header = update.UpdateHeader(
            metadata.width,
            self._job.count_parameters(metadata.terms.round),
            metadata.terms.base_digest,
            metadata.weight,
            metadata.step_count,
            metadata.terms.round,
            words.astype(np.int8).tobytes(),
        )
        return _PlainEncoder(header, secret)

    def create_validator(self, terms: UpdateTerms, size_bytes: int) -> _PlainValidator:
        parameter_count = self._job.count_parameters(terms.round)
        if size_bytes > (max_size_bytes := self.compute_update_size(parameter_count, self.widths[0])):
            raise update.InvalidUpdateError(
                "size", f"update has {size_bytes} bytes, but upload_bits permits at most {max_size_bytes}"
            )
        return _PlainValidator(self._job, parameter_count, terms.base_digest, size_bytes, terms.round)

    def fold_updates(self, sums: Sums, start: int, payloads: Sequence[Sliceable], sign: int = 1) -> None:
        headers = [update.parse_header(payload[: update.HEADER_SIZE_BYTES]) for payload in payloads]
        value_count = headers[0].parameter_count - start if headers else sums.size
        if value_count > 0:
            fold.fold_updates(sums[:value_count], start, payloads, self._fraction_bits, sign)
        word_sums = sums[max(value_count, 0) :]
        for header in headers if word_sums.size else ():
            word_sums += sign * _read_statistics_words(header)[max(-value_count, 0) :][: word_sums.size]

    def finalise_mean(self, sums: Sums, total_weight: int) -> Floats:
        return fold.compute_mean(sums, total_weight, self._fraction_bits)
