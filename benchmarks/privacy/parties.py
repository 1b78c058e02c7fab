"""One job's clients, aggregator and key holders in one process, on the shipped arithmetic."""

import secrets

import numpy as np
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from fedlap.aggregation.stripes import get_first_stripe
from msgspec.structs import replace

from fedlap.aggregation import create_scheme
from fedlap.aggregation.envelope import open_envelope
from fedlap.aggregation.masked_format import HEADER_SIZE_BYTES, PREFIX_SIZE_BYTES, MaskedHeader
from fedlap.aggregation.planning import add_masking
from fedlap.aggregation.range_check import create_range_query, is_in_range
from fedlap.aggregation.scheme import UpdateMetadata, UpdateTerms
from fedlap.codec.update import InvalidUpdateError
from fedlap.key_holder.mask_sums import Mask, create_segments
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.manifest import Contribution
from fedlap.protocol.privacy import DEMO_MIN_SUM_SIZE, EnvelopeKey, PrivacyPolicy

_DIGEST = "0" * 64


class Parties:
    def __init__(self, job: JobDescriptor, min_noise: float = 0.0) -> None:
        if job.spec.secure_aggregation:
            key = X25519PrivateKey.generate()
            self._private_key = key.private_bytes_raw().hex()
            policy = PrivacyPolicy(min_sum_size=DEMO_MIN_SUM_SIZE, min_noise=min_noise)
            job = add_masking(job, policy, EnvelopeKey(key.public_key().public_bytes_raw().hex(), "0" * 128))
        self.job, self.scheme = job, create_scheme(job, _DIGEST)

    def get_terms(self, round_number: int, index: int) -> UpdateTerms:
        first_stripe = get_first_stripe(self.job, round_number, index)
        return UpdateTerms(round=round_number, base_digest=_DIGEST, first_stripe=first_stripe)

    def encode_update(self, terms: UpdateTerms, delta: np.ndarray, **masking_changes: float) -> bytearray:
        """`masking_changes` make a client that does not keep to the job's limits."""
        job = (
            replace(self.job, masking=replace(self.job.masking, **masking_changes))
            if masking_changes
            else self.job
        )
        metadata = UpdateMetadata(
            terms=terms,
            width=self.scheme.widths[0],
            step_count=job.spec.local_steps,
            weight=job.max_update_weight,
        )
        encoder = create_scheme(job, _DIGEST).create_encoder(metadata, secrets.token_bytes(32))
        return encoder.encode_update(delta.astype(np.float32))

    def open_mask_seed(self, payload: bytearray) -> bytes:
        header, envelope = (
            bytes(payload[:HEADER_SIZE_BYTES]),
            bytes(payload[HEADER_SIZE_BYTES:PREFIX_SIZE_BYTES]),
        )
        return bytes.fromhex(open_envelope(envelope, self._private_key, _DIGEST, header).mask_seed)

    def check_update(self, terms: UpdateTerms, payload: bytearray) -> Contribution | None:
        """Return None if the servers refuse `payload`."""
        validator = self.scheme.create_validator(terms, len(payload))
        try:
            validator.feed(payload)
        except InvalidUpdateError:
            return None
        if self.job.masking is not None:
            query, header = create_range_query(payload, _DIGEST), MaskedHeader.parse(payload)
            if not is_in_range(query, header, self.open_mask_seed(payload), self.job.masking.clip_level):
                return None
        return validator.create_contribution("client", _DIGEST)

    def release_mean(self, round_number: int, updates: list[tuple[bytearray, Contribution]]) -> np.ndarray:
        scheme, parameter_count = self.scheme, self.job.count_parameters(round_number)
        sums = np.zeros(scheme.count_sums(parameter_count), scheme.sum_dtype)
        scheme.fold_updates(sums, 0, [payload for payload, _ in updates])
        divisors = scheme.compute_divisors([item for _, item in updates])
        if self.job.masking is not None:
            masks = frozenset(
                Mask(self.open_mask_seed(payload), item.first_stripe, item.stripe_count, "")
                for payload, item in updates
            )
            segments = create_segments(self.job, round_number, secrets.token_bytes(16))
            sums -= np.concatenate([segment.read_sums(masks, divisors) for segment in segments])
        return scheme.finalise_mean(sums, divisors)[:parameter_count]
