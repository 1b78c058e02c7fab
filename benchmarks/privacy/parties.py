"""One job's clients, aggregator and key holders without I/O, on the shipped planner and arithmetic."""

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from fedlap.aggregation.masking.envelope import (
    certify_envelope_key,
    load_private_key,
    open_envelope,
)
from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.masking.masked_format import (
    HEADER_SIZE_BYTES,
    PREFIX_SIZE_BYTES,
    MaskedHeader,
)
from fedlap.aggregation.masking.metadata import UpdateMetadata, UpdateTerms
from fedlap.aggregation.masking.norm_check import MaskSketcher, UpdateSketcher
from fedlap.aggregation.masking.update_hash import hash_update
from fedlap.aggregation.privacy.noise import generate_noise
from fedlap.aggregation.sizing.planning import add_masking
from fedlap.key_holder.mask_sums import Mask, add_masks
from fedlap.protocol.privacy import DEMO_POLICY, FULL_NORM_FACTOR
from tests.support.forgery import encode_unchecked_words

_DIGEST = "0" * 64
_PRIVATE_KEY = "42" * 32


def plan_masking(job):
    key = certify_envelope_key(Ed25519PrivateKey.generate(), job.job_id, _PRIVATE_KEY)
    return add_masking(job, DEMO_POLICY, key)


def open_content(payload):
    header, envelope = bytes(payload[:HEADER_SIZE_BYTES]), bytes(payload[HEADER_SIZE_BYTES:PREFIX_SIZE_BYTES])
    return open_envelope(envelope, load_private_key(_PRIVATE_KEY), _DIGEST, header)


def open_mask_seed(payload):
    return bytes.fromhex(open_content(payload).mask_seed)


class Parties:
    def __init__(self, job):
        self.job, self.scheme = job, MaskedScheme(job, _DIGEST)

    def encode_update(self, round_number, delta, generator, norm_factor=None):
        """The default `norm_factor` is the planned mean."""
        mean_norm = self.job.guarantee.mean_norm if self.job.guarantee else 1
        metadata = UpdateMetadata(
            terms=UpdateTerms(round=round_number, base_digest=_DIGEST),
            width=self.scheme.widths[0],
            step_count=self.job.spec.local_steps,
            weight=1,
            norm_factor=round(FULL_NORM_FACTOR * mean_norm) if norm_factor is None else norm_factor,
        )
        encoder = self.scheme.create_encoder(metadata, generator.bytes(32))
        return encoder.encode_update(np.asarray(delta, np.float32))

    def replace_words(self, payload, words):
        """Return an update like `payload` whose unmasked words are `words`, as a harmful client can."""
        header, content = MaskedHeader.parse(payload), open_content(payload)
        return encode_unchecked_words(self.job.masking, _DIGEST, header, content, words)

    def has_valid_proof(self, payload, generator):
        (sketcher := UpdateSketcher(self.job.masking, generator.bytes(32))).feed(payload)
        verifier = MaskSketcher(self.job.masking, sketcher.hint, open_content(payload), 0).create_verifier()
        return verifier.is_valid(sketcher.create_query(_DIGEST))

    def validate_update(self, round_number, payload):
        """Return the contribution, or raise InvalidUpdateError. This omits the norm check."""
        terms = UpdateTerms(round=round_number, base_digest=_DIGEST)
        validator = self.scheme.create_validator(terms, len(payload))
        validator.feed(payload)
        return validator.create_contribution("client", hash_update(payload))

    def release_mean(self, round_number, payloads, client_count):
        """Return the mean of the trained values of `client_count` clients, which share `payloads` evenly."""
        job, scheme = self.job, self.scheme
        sum_count = scheme.count_sums(job.count_parameters(round_number))
        sums, mask_sums = np.zeros((2, sum_count), scheme.sum_dtype)
        contributions = []
        for index, payload in enumerate(payloads):
            copy_count = len(range(index, client_count, len(payloads)))
            contributions += [self.validate_update(round_number, payload)] * copy_count
            words, mask_words = np.zeros((2, sum_count), scheme.sum_dtype)
            scheme.fold_updates(words, 0, [payload])
            sums += copy_count * words
            add_masks(mask_words, 0, [Mask(open_mask_seed(payload), sum_count, _DIGEST)])
            mask_sums += copy_count * mask_words
        noise = generate_noise(job, job.spec.seed.to_bytes(32), round_number, 0, sum_count)
        mask_sums -= noise.astype(scheme.sum_dtype)
        return scheme.unmask_round(round_number, contributions, sums, mask_sums).mean
