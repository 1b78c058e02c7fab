import io
import mmap
import struct

import numpy as np
import pytest
from hypothesis import given, strategies
from hypothesis.extra.numpy import arrays

from fedlap.codec.patch import (
    PATCH_CHUNK_PARAMETERS,
    PatchEncoder,
    apply_patch,
    compute_max_patch_size,
    encode_patch,
    iterate_patch,
)
from fedlap.protocol.errors import InvalidInputError
from tests.support.codec_inputs import (
    DTYPES,
    FUZZ_SETTINGS,
    PROPERTY_SETTINGS,
    create_revisions,
    mutate_bytes,
)
from tests.support.codec_reference import decode_patch

ALL_PATTERNS = np.arange(1 << 16, dtype=np.uint16)
dtypes = strategies.sampled_from(DTYPES)


def assert_round_trip(old, new, dtype):
    patch = encode_patch(old, new, dtype)
    assert len(patch) <= compute_max_patch_size(new.size)
    assert np.array_equal(apply_patch(old, patch, new.size, dtype), new)
    return patch


def frame_body(body, count, dtype="bfloat16", has_source=True):
    return PatchEncoder(count, dtype).encode_header(has_source) + struct.pack("<I", len(body)) + body


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("pattern", [0, 1, 0x3C00, 0x7F80, 0x7FFF, 0x8000, 0x8001, 0xBC00, 0xFC00, 0xFFFF])
def test_every_bit_pattern_round_trips_through_the_entropy_coder(dtype, pattern):
    constant = np.full(2 * ALL_PATTERNS.size, pattern, np.uint16)
    varied = np.concatenate((ALL_PATTERNS, constant[: ALL_PATTERNS.size]))
    for old, new in ((constant, varied), (varied, constant), (None, varied), (varied, varied + 1)):
        patch = assert_round_trip(old, new, dtype)
        assert old is None or len(patch) < compute_max_patch_size(new.size)


@PROPERTY_SETTINGS
@given(strategies.data(), strategies.integers(1, 600), dtypes, strategies.booleans())
def test_any_block_round_trips_and_matches_the_documented_format(data, count, dtype, has_source):
    old, change = data.draw(arrays(np.uint16, (2, count)))
    new, source = old + change, old if has_source else None
    patch = assert_round_trip(source, new, dtype)
    assert decode_patch(old.tolist(), patch, count, dtype) == new.tolist()


@pytest.mark.parametrize("excess", [-1, 0, 1, 2, 3, 1000])
def test_ranges_and_streaming_agree_at_chunk_boundaries(excess):
    old, new = create_revisions(2 * PATCH_CHUNK_PARAMETERS + excess)
    patch = assert_round_trip(old, new, "bfloat16")
    encoder, ranges = (
        PatchEncoder(new.size, "bfloat16"),
        ((0, PATCH_CHUNK_PARAMETERS), (PATCH_CHUNK_PARAMETERS, new.size)),
    )
    parts = [encoder.encode_range(start, stop, old[start:stop], new[start:stop]) for start, stop in ranges]
    assert patch == encoder.encode_header(has_source=True) + b"".join(parts)
    chunks = list(iterate_patch(old, io.BytesIO(patch), new.size, "bfloat16"))
    assert np.array_equal(np.concatenate(chunks), new)


def test_sizes_are_near_the_entropy():
    old, new = create_revisions(4 * PATCH_CHUNK_PARAMETERS)
    for source, limit_bits in ((old, 3.17), (None, 10.55), (new, 0.002)):
        assert 8 * len(assert_round_trip(source, new, "bfloat16")) / new.size < limit_bits


def test_incompressible_chunk_is_raw():
    old, new = np.random.default_rng(0).integers(0, 1 << 16, (2, 5000), np.uint16)
    assert assert_round_trip(old, new, "float16") == frame_body(new.tobytes(), new.size, "float16")


def test_patch_of_another_block_is_refused():
    old, new = create_revisions(1000)
    patch = encode_patch(old, new, "bfloat16")
    for source, count, dtype in (
        (old, 1000, "float16"),
        (old[:999], 999, "bfloat16"),
        (None, 1000, "bfloat16"),
    ):
        with pytest.raises(InvalidInputError):
            apply_patch(source, patch, count, dtype)


def test_every_truncation_is_refused():
    old, new = create_revisions(500)
    patch = encode_patch(old, new, "bfloat16")
    for size in range(len(patch)):
        for truncated in (patch[:size], frame_body(patch[16:size], new.size)):
            with pytest.raises(InvalidInputError):
                apply_patch(old, truncated, new.size, "bfloat16")


class EndlessFile(io.BytesIO):
    """Continues with zeros after its content, and counts the bytes that it returns."""

    read_size_bytes = 0

    def read(self, size):
        self.read_size_bytes += size
        return super().read(size).ljust(size, b"\0")


def test_patch_that_expands_past_the_block_is_refused_after_a_bounded_read():
    count = PATCH_CHUNK_PARAMETERS
    zeros = np.zeros(count, np.uint16)
    frame = PatchEncoder(count, "bfloat16").encode_range(0, count, None, zeros)
    header = PatchEncoder(count, "bfloat16").encode_header(has_source=False)
    for patch in (
        header + frame * 10_000,
        PatchEncoder(2**31 - 1, "bfloat16").encode_header(has_source=False) + frame * 10_000,
        header + struct.pack("<I", 2**32 - 1),
        header + struct.pack("<I", 2 * count + 1),
    ):
        file = EndlessFile(patch)
        with pytest.raises(InvalidInputError):
            next(iterate_patch(None, file, count, "bfloat16"))
        assert file.read_size_bytes <= len(header + frame) + 1


def test_mmap_closes_after_a_refusal():
    old, new = create_revisions(500)
    patch = encode_patch(old, new, "bfloat16") + b"\0"
    with pytest.raises(InvalidInputError, match="continues past"), mmap.mmap(-1, len(patch)) as mapping:
        mapping.write(patch)
        apply_patch(old, mapping, new.size, "bfloat16")


@FUZZ_SETTINGS
@given(strategies.data(), dtypes, strategies.booleans())
def test_fuzzed_patch_is_accepted_or_refused_as_the_format_documents(data, dtype, has_source):
    old, new = create_revisions(403, dtype)
    original = encode_patch(old if has_source else None, new, dtype)
    bodies = mutate_bytes(original[16:]) | strategies.binary(max_size=900)
    patch = data.draw(
        mutate_bytes(original) | bodies.map(lambda body: frame_body(body, 403, dtype, has_source))
    )
    try:
        expected = decode_patch(old.tolist(), patch, new.size, dtype)
    except ValueError:
        with pytest.raises(InvalidInputError):
            apply_patch(old, patch, new.size, dtype)
    else:
        assert apply_patch(old, patch, new.size, dtype).tolist() == expected
