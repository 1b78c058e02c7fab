"""The plain scheme: quantised updates that aggregators can read, and a weighted mean."""

from collections.abc import Sequence

import numpy as np

from fedlap.aggregation.scheme import Sums, UpdateEncoder, UpdateMetadata, UpdateTerms
from fedlap.aggregation.update_hash import UpdateHash
from fedlap.codec import fold, update
from fedlap.codec.kernels import Floats, Sliceable
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.manifest import Contribution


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
        return self._parameter_count - self._remaining_parameters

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
    sum_dtype = np.dtype(np.int64)

    def __init__(self, job: JobDescriptor) -> None:
        self._job = job
        self._fraction_bits = fold.get_fraction_bits(job)
        self.widths = job.spec.bit_choices

    def get_bits(self, width: int) -> float:
        return width

    def compute_update_size(self, parameter_count: int, width: int) -> int:
        return update.compute_update_size(parameter_count, width)

    def count_sums(self, parameter_count: int) -> int:
        return parameter_count

    def create_encoder(self, metadata: UpdateMetadata, secret: bytes) -> UpdateEncoder:
        header = update.UpdateHeader(
            metadata.width,
            self._job.count_parameters(metadata.terms.round),
            metadata.terms.base_digest,
            metadata.weight,
            metadata.step_count,
            metadata.terms.round,
        )
        return _PlainEncoder(header, secret)

    def create_validator(self, terms: UpdateTerms, size_bytes: int) -> _PlainValidator:
        parameter_count = self._job.count_parameters(terms.round)
        return _PlainValidator(self._job, parameter_count, terms.base_digest, size_bytes, terms.round)

    def fold_updates(self, sums: Sums, start: int, payloads: Sequence[Sliceable], sign: int = 1) -> None:
        fold.fold_updates(sums, start, payloads, self._fraction_bits, sign)

    def finalise_mean(self, sums: Sums, total_weight: int) -> Floats:
        return fold.compute_mean(sums, total_weight, self._fraction_bits)
