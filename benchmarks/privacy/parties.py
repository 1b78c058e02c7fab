"""One job's clients, aggregator and key holders without I/O, on the shipped planner and arithmetic."""

import dataclasses

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from fedlap.aggregation.evaluation.evaluation_sets import list_set_digests
from fedlap.aggregation.masking.envelope import (
    certify_envelope_key,
    load_private_key,
    open_envelope,
    seal_envelope,
)
from fedlap.aggregation.masking.keystream import generate_words
from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.masking.masked_format import (
    BLINDING_WORD_COUNT,
    HEADER_SIZE_BYTES,
    PREFIX_SIZE_BYTES,
    TAG_TABLE_SIZE_BYTES,
    MaskedHeader,
)
from fedlap.aggregation.masking.range_candidates import compute_candidate_sums, compute_tag_table
from fedlap.aggregation.masking.range_check import RangeSampler, sample_mask
from fedlap.aggregation.privacy.noise import generate_noise
from fedlap.aggregation.schemes.scheme import UpdateMetadata, UpdateTerms
from fedlap.aggregation.schemes.update_hash import hash_update
from fedlap.aggregation.sizing.planning import add_masking
from fedlap.codec.ring import get_word_dtype, pack_words
from fedlap.key_holder.mask_sums import Mask, add_masks
from fedlap.protocol.privacy import DEMO_POLICY, FULL_NORM_FACTOR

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


def encode_unchecked_words(header, content, words, public_key, descriptor_digest=_DIGEST, set_index=0):
    """Return a well-formed update whose unmasked words are `words`, as a harmful client can."""
    seed, dtype = bytes.fromhex(content.mask_seed), get_word_dtype(header.ring_bits)
    masks = generate_words(seed, 0, BLINDING_WORD_COUNT + header.sum_count, dtype)
    masked_words = masks + words.astype(dtype)
    packed, tag_table = pack_words(masked_words, header.ring_bits), b""
    set_digest = list_set_digests(masked_words[BLINDING_WORD_COUNT:], header.ring_bits)[set_index]
    content = replace(content, set_digest=set_digest)
    if header.commitment:
        commitment = hash_update(bytes(PREFIX_SIZE_BYTES) + packed + bytes(TAG_TABLE_SIZE_BYTES)).commitment
        header = dataclasses.replace(header, commitment=commitment)
        tag_table = compute_tag_table(seed, compute_candidate_sums(header, packed, masks)[0])
    envelope = seal_envelope(content, public_key, descriptor_digest, header.encode())
    return header.encode() + envelope + packed + tag_table


def run_range_check(payload, generator):
    """Return the aggregator's query, and the key holders' sample of the mask."""
    sampler = RangeSampler(generator.bytes(32))
    sampler.feed(payload)
    query = sampler.create_query(_DIGEST)
    return query, sample_mask(MaskedHeader.parse(payload), query.seed, open_content(payload), 0)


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

    def validate_update(self, round_number, payload):
        """Return the contribution, or raise InvalidUpdateError. This omits the range check."""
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
