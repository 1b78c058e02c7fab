"""Checks docs/vectors/ against both the library and the transcription of docs/formats.md."""

import json
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, strategies

from fedlap.codec.floats import convert_to_float32, round_to_bits
from fedlap.codec.grid import Segment, round_to_revision
from fedlap.codec.patch import apply_patch, encode_patch
from fedlap.coordinator.commit.version_builder import RevisionWriter, SourceRange
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.errors import IntegrityError, InvalidInputError
from fedlap.protocol.manifest import ManifestChain
from fedlap.storage.blobs import BlobStore
from tests.support import codec_reference
from tests.support.codec_inputs import FUZZ_SETTINGS, mutate_bytes

VECTOR_DIRECTORY = Path(__file__).parents[2] / "docs" / "vectors"
PATCHES, MANIFESTS = (
    json.loads((VECTOR_DIRECTORY / f"{name}.json").read_text()) for name in ("patch", "manifest")
)
JSON_VALUES = strategies.recursive(
    strategies.none()
    | strategies.booleans()
    | strategies.integers()
    | strategies.floats()
    | strategies.text(),
    lambda values: strategies.lists(values, max_size=3) | strategies.dictionaries(strategies.text(), values),
    max_leaves=4,
)


def parametrize_vectors(vectors):
    return pytest.mark.parametrize("vector", vectors, ids=lambda vector: vector["name"])


def parse_bits(text):
    return np.frombuffer(bytes.fromhex(text), np.uint16)


def load_chain(manifest_count):
    chain = ManifestChain(MANIFESTS["descriptor"].encode())
    for manifest in MANIFESTS["manifests"][:manifest_count]:
        chain.append_manifest(manifest["text"].encode())
    return chain


def test_mean_vector_produces_version_1():
    vector, chain = MANIFESTS["version_1"], load_chain(2)
    old, mean = parse_bits(vector["old"]), np.frombuffer(bytes.fromhex(vector["mean"]), np.float32)
    master = convert_to_float32(old, vector["dtype"]) + np.float32(vector["server_learning_rate"]) * mean
    new = round_to_bits(master, vector["dtype"])
    for name, array in (("master", master), ("new", new)):
        assert array.tobytes().hex() == vector[name]
    manifest = chain.manifests[1]
    assert manifest.blocks[manifest.change.block] == compute_digest(new.tobytes())
    assert manifest.change.patch == compute_digest(encode_patch(old, new, vector["dtype"]))


def test_a_job_of_format_1_continues_with_the_same_bytes(tmp_path):
    vector, change = MANIFESTS["version_1"], load_chain(2).manifests[1].change
    mean = np.frombuffer(bytes.fromhex(vector["mean"]), np.float32)
    with RevisionWriter(BlobStore(tmp_path), load_chain(1)) as writer:
        writer.append_range(
            writer.build_range(SourceRange(0, mean.size, parse_bits(vector["old"]), None), mean)
        )
        assert (writer.patch.finish(), writer.master.finish()) == (change.patch, change.master)


@parametrize_vectors(PATCHES["patches"])
def test_patch_vector(vector):
    patch, count, dtype = bytes.fromhex(vector["patch"]), vector["parameter_count"], vector["dtype"]
    old = None if vector["old"] is None else np.resize(parse_bits(vector["old"]), count)
    new = apply_patch(old, patch, count, dtype)
    assert compute_digest(new.tobytes()) == vector["new_sha256"]
    assert new[:4].tolist() == vector["first_values"]
    assert (
        codec_reference.decode_patch(None if old is None else old.tolist(), patch, count, dtype)
        == new.tolist()
    )
    grid = tuple(Segment(*segment) for segment in vector.get("grid", ()))
    assert encode_patch(old, new, dtype, grid, vector.get("stripe_count", 256)) == patch
    if "master" in vector:
        master = np.frombuffer(bytes.fromhex(vector["master"]), np.float32)
        assert np.array_equal(round_to_revision(master, dtype, grid), new)


@parametrize_vectors(PATCHES["invalid_for_first_patch"])
def test_invalid_patch_vector(vector):
    old, patch = parse_bits(PATCHES["patches"][0]["old"]), bytes.fromhex(vector["patch"])
    with pytest.raises(InvalidInputError):
        apply_patch(old, patch, old.size, "bfloat16")
    with pytest.raises(ValueError, match="malformed"):
        codec_reference.decode_patch(old.tolist(), patch, old.size, "bfloat16")


def test_manifest_vectors():
    chain = load_chain(2)
    assert chain.descriptor_digest == MANIFESTS["descriptor_digest"]
    assert chain.digests == [manifest["digest"] for manifest in MANIFESTS["manifests"]]
    assert [compute_digest(encode_message(manifest)) for manifest in chain.manifests] == chain.digests


@parametrize_vectors(MANIFESTS["invalid_successors_of_version_0"])
def test_invalid_manifest_vector(vector):
    with pytest.raises((IntegrityError, InvalidInputError)):
        load_chain(1).append_manifest(vector["text"].encode())


@strategies.composite
def mutate_manifest(draw):
    """Replace one field of version 1's manifest by any JSON value."""
    manifest = json.loads(MANIFESTS["manifests"][1]["text"])
    parent = draw(strategies.sampled_from([manifest, manifest["change"], manifest["blocks"]]))
    key = draw(strategies.sampled_from(list(parent) if isinstance(parent, dict) else range(len(parent))))
    parent[key] = draw(JSON_VALUES | strategies.just(f"{parent[key]}\n"))
    return json.dumps(manifest).encode()


@FUZZ_SETTINGS
@given(mutate_manifest() | mutate_bytes(MANIFESTS["manifests"][1]["text"].encode()))
def test_fuzzed_manifest_is_refused_or_continues_the_chain(data):
    chain = load_chain(1)
    try:
        manifest = chain.append_manifest(data)
    except (IntegrityError, InvalidInputError):
        assert len(chain.manifests) == len(chain.digests) == 1
        return
    assert (manifest.version, manifest.parent) == (1, chain.digests[0])
    assert manifest.change.block == chain.descriptor.get_block(1)
    unchanged_block = 1 - manifest.change.block
    assert manifest.blocks[unchanged_block] == chain.manifests[0].blocks[unchanged_block]
    digests = (*manifest.blocks, manifest.change.patch, manifest.change.master, manifest.change.contributors)
    assert all(bytes.fromhex(digest).hex() == digest and len(digest) == 64 for digest in digests)


@pytest.mark.parametrize("opening", [b"[", b'{"unknown":'])
def test_deeply_nested_manifest_is_refused(opening):
    with pytest.raises(InvalidInputError):
        load_chain(1).append_manifest(b'{"unknown":' + opening * 1_000_000)
