"""Checks of the final history: the chain, what each version counts, and its recomputed bytes."""

import math
from collections import Counter
from collections.abc import Iterator

import numpy as np

from benchmarks.promise_check import formats
from benchmarks.promise_check.evidence import Evidence

# The patch decoder is plain Python. Above this many values, it takes evenly spaced versions.
_MAX_DECODED_VALUES = 5_000_000


def check_chain(evidence: Evidence) -> Iterator[str]:
    for version, manifest in enumerate(evidence.manifests):
        if manifest["version"] != version or (
            version and manifest["parent"] != evidence.digests[version - 1]
        ):
            yield f"P1: manifest {version} does not continue the chain"
    for kind in ("announcement", "manifest", "installed"):
        for record in evidence.by_kind[kind]:
            if record["digest"] != evidence.get_digest(record["version"]):
                yield f"P1: version {record['version']}, seen by {record['source']}, is lost or altered"


def check_contributors(evidence: Evidence) -> Iterator[str]:
    for digest, count in Counter(key[2] for key in evidence.counted_keys).items():
        if count > 1:
            yield f"P2: update {digest} counts {count} times"
    for round_number, contributors in evidence.contributor_lists.items():
        client_ids = [entry["client_id"] for entry in contributors["contributions"]]
        if len(set(client_ids)) < len(client_ids):
            yield f"P2: version {round_number} counts a client twice"
        if len(client_ids) < evidence.descriptor["min_updates"]:
            yield f"privacy: version {round_number} has fewer than min_updates updates"
    for key in sorted(evidence.counted_keys - evidence.valid_keys):
        if key not in evidence.payloads:
            yield f"P2: version {key[1]} counts an update that {key[0]} did not create for that round"
        elif formats.is_within_limits(formats.parse_update(evidence.payloads[key]), evidence.descriptor):
            yield f"P4: version {key[1]} counts an update of {key[0]} with another base"
        else:
            yield f"P2: version {key[1]} counts an invalid update of {key[0]}"


def check_arithmetic(evidence: Evidence) -> Iterator[str]:
    """Recompute every version from version 0 and the payloads. Stop at the first difference."""
    blocks = [np.frombuffer(evidence.blobs[digest], np.uint16) for digest in evidence.manifests[0]["blocks"]]
    masters = [formats.widen_to_float32(block) for block in blocks]
    patch_stride = math.ceil(len(evidence.manifests) * blocks[0].size / _MAX_DECODED_VALUES)
    for version, manifest in enumerate(evidence.manifests[1:], start=1):
        entries = evidence.contributor_lists[version]["contributions"]
        keys = [(entry["client_id"], version, entry["digest"]) for entry in entries]
        if not evidence.valid_keys.issuperset(keys):
            return
        block = evidence.get_block(version)
        updates = [formats.parse_update(evidence.payloads[key]) for key in keys]
        masters[block] = formats.fold_updates(masters[block], updates, evidence.descriptor)
        old_bits, blocks[block] = blocks[block], formats.round_to_bfloat16(masters[block])
        digests = [formats.hash_bytes(values) for values in (*blocks, masters[block])]
        if digests != [*manifest["blocks"], manifest["change"]["master"]]:
            yield f"P2: version {version} is not the weighted mean of its contributor list"
            return
        patch = evidence.blobs.get(manifest["change"]["patch"])
        if patch is None or (
            version % patch_stride == 0 and (formats.apply_patch(old_bits, patch) != blocks[block]).any()
        ):
            yield f"P1: version {version} cannot be rebuilt from its patch"
