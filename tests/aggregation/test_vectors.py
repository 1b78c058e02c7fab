"""docs/vectors/masked.json, which the JavaScript client reproduces, opens with the code of the servers."""

import json
from pathlib import Path

import msgspec
import numpy as np
import pytest
from fedlap.aggregation.stripes import list_stripes

from fedlap.aggregation.envelope import is_envelope_key_certified, open_envelope
from fedlap.aggregation.keystream import generate_words
from fedlap.aggregation.masked_format import HEADER_SIZE_BYTES, PREFIX_SIZE_BYTES, MaskedHeader
from fedlap.codec.ring import centre_words, gather_words, get_word_dtype
from fedlap.protocol.privacy import EnvelopeKey

VECTORS = json.loads((Path(__file__).parents[2] / "docs" / "vectors" / "masked.json").read_text())


def test_envelope_key_is_certified() -> None:
    key = EnvelopeKey(**VECTORS["envelope_key"])
    assert is_envelope_key_certified(key, VECTORS["job_id"], [VECTORS["identity_key"]])


@pytest.mark.parametrize("vector", VECTORS["updates"], ids=lambda vector: vector["name"])
def test_payload_holds_the_stated_content_and_words(vector: dict) -> None:
    payload = bytes.fromhex(vector["payload"])
    header = MaskedHeader.parse(payload)
    assert (header, header.size_bytes) == (MaskedHeader(**vector["header"]), len(payload))
    envelope, private_key = payload[HEADER_SIZE_BYTES:PREFIX_SIZE_BYTES], VECTORS["envelope_private_key"]
    content = open_envelope(envelope, private_key, VECTORS["descriptor_digest"], header.encode())
    assert msgspec.to_builtins(content) == vector["content"]

    levels = np.pad(
        7 * np.arange(header.parameter_count) % 11 - 5, (0, -header.parameter_count % 1024 + 1024)
    )
    stripes = levels.reshape(-1, 16, 64)[:, list_stripes(header.first_stripe, header.stripe_count)]
    expected = np.concatenate([30 * np.arange(32) - 1000, stripes.reshape(-1)])
    words = gather_words(payload[PREFIX_SIZE_BYTES:], np.arange(expected.size), header.ring_bits)
    mask = generate_words(
        bytes.fromhex(content.mask_seed), 0, expected.size, get_word_dtype(header.ring_bits)
    )
    assert np.array_equal(centre_words(words - mask, header.ring_bits), expected)
