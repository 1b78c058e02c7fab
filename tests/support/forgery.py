"""Updates of a client that skips the clipping."""

import dataclasses
import secrets
from unittest import mock

import numpy as np
from msgspec.structs import replace

from fedlap.aggregation.evaluation.evaluation_sets import list_set_digests
from fedlap.aggregation.masking.envelope import seal_envelope
from fedlap.aggregation.masking.keystream import generate_words
from fedlap.aggregation.masking.masked_format import PREFIX_SIZE_BYTES
from fedlap.aggregation.masking.norm_check import Prover
from fedlap.aggregation.masking.update_hash import hash_update
from fedlap.aggregation.proof import norm_proof
from fedlap.codec.ring import get_word_dtype, pack_words

_encode_slack = norm_proof._encode_slack


def encode_unchecked_slack(slack):
    """A negative slack becomes a first element that is not a bit, so that both norm equations hold."""
    try:
        return _encode_slack(slack)
    except norm_proof.NormLimitError:
        return np.array([slack] + [0] * 47, np.uint64)


def mask_words(header, content, words, set_index=0):
    """Return the header and the envelope's content for the unmasked `words`, and the packed masked words."""
    masked_words = generate_words(
        bytes.fromhex(content.mask_seed), 0, header.sum_count, get_word_dtype(header.ring_bits)
    )
    masked_words += words.astype(masked_words.dtype)
    packed = pack_words(masked_words, header.ring_bits)
    commitment = hash_update(
        bytes(PREFIX_SIZE_BYTES) + packed + bytes(norm_proof.PROOF_SIZE_BYTES)
    ).commitment
    set_digest = list_set_digests(masked_words, header.ring_bits)[set_index]
    return dataclasses.replace(header, commitment=commitment), replace(content, set_digest=set_digest), packed


def encode_unchecked_words(masking, descriptor_digest, header, content, words, set_index=0):
    """Return a well-formed update whose unmasked words are `words`. Within the limits, its proof is valid."""
    header, content, packed = mask_words(header, content, words, set_index)
    envelope = seal_envelope(content, masking.envelope_key.public_key, descriptor_digest, header.encode())
    prover = Prover(masking, prefix := header.encode() + envelope, bytes.fromhex(content.mask_seed))
    prover.feed(packed)
    with mock.patch.object(norm_proof, "_encode_slack", encode_unchecked_slack):
        return prefix + packed + prover.create_proof(secrets.token_bytes(16))
