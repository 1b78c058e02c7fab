"""Reconstruction of any revision of a block from its latest snapshot, or version 0, and the later patches."""

import collections
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedlap.codec.kernels import Bits
from fedlap.codec.patch import apply_patch
from fedlap.protocol.encoding import compute_chunks_digest
from fedlap.protocol.errors import IntegrityError, InvalidInputError, NotFoundError
from fedlap.protocol.job import Comparison
from fedlap.protocol.layout import TABLE_FILE_NAME, ModelBase, ModelLayout
from fedlap.protocol.manifest import ManifestChain
from fedlap.protocol.operator_messages import ImportedModel
from fedlap.protocol.privacy import STRIPE_COUNT

SNAPSHOT_INTERVAL = 8
"""Revisions of a block per snapshot. Seven patches on a grid are about as large as one snapshot."""


class PatchReference(NamedTuple):
    version: int
    digest: str


class DeltaChain(NamedTuple):
    """The blobs from which a revision is rebuilt."""

    base_digest: str | None
    """A raw revision. None if the first patch needs no source."""
    patches: tuple[PatchReference, ...]

    def list_digests(self) -> list[str]:
        return [*filter(None, [self.base_digest]), *(patch.digest for patch in self.patches)]


def require_version(chain: ManifestChain, version: int) -> None:
    if not 0 <= version <= chain.latest_version:
        raise NotFoundError(
            f"job {chain.descriptor.job_id} has versions 0 to {chain.latest_version}, not {version}"
        )


def create_continued_model(chain: ManifestChain, version: int) -> ImportedModel:
    """Return `version` as the model of another job, with the base that the clients of this job hold."""
    require_version(chain, version)
    if (job := chain.descriptor).comparison:
        raise InvalidInputError(
            f"job {job.job_id} is an evaluation, and has no model: name {job.comparison.candidate}"
        )
    base = job.layout.base or ModelBase(chain.manifests[0].blocks, 0)
    base = replace(base, stripe_count=max(base.stripe_count, job.stripe_count if version else 0))
    return ImportedModel(replace(job.layout, base=base), chain.manifests[version].blocks)


def create_comparison(
    baseline: ManifestChain, baseline_version: int, candidate: ManifestChain, candidate_version: int
) -> Comparison:
    """Raise InvalidInputError unless the two versions differ only in the values of their blocks."""
    old, new = (
        create_continued_model(baseline, baseline_version),
        create_continued_model(candidate, candidate_version),
    )
    names = (
        f"{baseline.descriptor.job_id}@{baseline_version}",
        f"{candidate.descriptor.job_id}@{candidate_version}",
    )

    def describe_layout(layout: ModelLayout) -> object:
        tensors = [[(item.name, item.shape) for item in block.tensors] for block in layout.blocks]
        # The table follows from the other assets, and a continuation may have added it.
        digests = {asset.digest for asset in layout.client_assets if asset.file_name != TABLE_FILE_NAME}
        return layout.dtype, tensors, digests

    if describe_layout(old.layout) != describe_layout(new.layout):
        raise InvalidInputError(
            f"clients cannot compare {names[0]} and {names[1]}: they differ in their architecture, "
            "tokenizer or frozen tensors. Compare descendants of one model, or use `fedlap eval --data`"
        )
    old_base, new_base, stripe_count = old.layout.base, new.layout.base, STRIPE_COUNT
    if old_base and new_base and old_base.blocks == new_base.blocks:
        stripe_count = max(old_base.stripe_count, new_base.stripe_count, 1)
    return Comparison(
        baseline=names[0], candidate=names[1], baseline_blocks=old.block_digests, stripe_count=stripe_count
    )


def verify_chunks(chunks: Iterable[bytes | memoryview], expected_digest: str, description: str) -> None:
    if (digest := compute_chunks_digest(chunks)) != expected_digest:
        raise IntegrityError(f"{description} has digest {digest}, expected {expected_digest}")


def get_snapshot_source(chain: ManifestChain, block: int) -> str | None:
    """Return the revision to which a snapshot applies: version 0's, unless all values are trained."""
    return chain.manifests[0].blocks[block] if chain.descriptor.stripe_count < STRIPE_COUNT else None


def find_delta_chain(
    chain: ManifestChain, block: int, version: int, has_revision: Callable[[str], bool] = lambda _: False
) -> DeltaChain:
    """Walk back from `version` to a snapshot, to version 0, or to a digest for which `has_revision` holds."""
    require_version(chain, version)
    patches: list[PatchReference] = []
    for earlier_version in range(version, 0, -1):
        manifest = chain.manifests[earlier_version]
        if manifest.change is None or manifest.change.block != block:
            continue
        if has_revision(manifest.blocks[block]):
            return DeltaChain(manifest.blocks[block], tuple(reversed(patches)))
        patches.append(PatchReference(earlier_version, manifest.change.snapshot or manifest.change.patch))
        if manifest.change.snapshot:
            return DeltaChain(get_snapshot_source(chain, block), tuple(reversed(patches)))
    return DeltaChain(chain.manifests[0].blocks[block], tuple(reversed(patches)))


def is_snapshot_due(chain: ManifestChain, block: int) -> bool:
    """Return whether the next revision of `block` is also stored as a snapshot."""
    delta_chain = find_delta_chain(chain, block, chain.latest_version)
    return len(delta_chain.list_digests()) >= SNAPSHOT_INTERVAL


def _iterate_revisions(
    chain: ManifestChain, block: int, delta_chain: DeltaChain, read_blob: Callable[[str], bytes]
) -> Iterator[Bits]:
    """Yield the base and the result of each patch, each checked against its manifest."""
    layout = chain.descriptor.layout
    bits: Bits | None = None
    if delta_chain.base_digest is not None:
        data = read_blob(delta_chain.base_digest)
        verify_chunks([data], delta_chain.base_digest, f"block {block} of version 0")
        bits = np.frombuffer(data, np.uint16)
        del data
        yield bits
    for version, digest in delta_chain.patches:
        patch = read_blob(digest)
        verify_chunks([patch], digest, f"the patch of version {version}")
        bits = apply_patch(bits, patch, layout.blocks[block].parameter_count, layout.dtype)
        verify_chunks(
            [bits.data], chain.manifests[version].blocks[block], f"block {block} of version {version}"
        )
        yield bits


def rebuild_revision(
    chain: ManifestChain, block: int, version: int, read_blob: Callable[[str], bytes]
) -> Bits:
    """Return the verified bits of `block` in `version`."""
    revisions = _iterate_revisions(chain, block, find_delta_chain(chain, block, version), read_blob)
    return collections.deque(revisions, maxlen=1).pop()


def verify_history(chain: ManifestChain, version: int, read_blob: Callable[[str], bytes]) -> None:
    """Replay every patch from version 0 to `version`, and check every revision against its manifest."""
    for block, digest in enumerate(chain.manifests[0].blocks):
        changes = chain.list_changes(block, 0, version)
        patches = tuple(PatchReference(number, change.patch) for number, change in changes)
        collections.deque(_iterate_revisions(chain, block, DeltaChain(digest, patches), read_blob), maxlen=0)


def list_version_blobs(chain: ManifestChain, version: int) -> list[str]:
    """Return the digests that rebuild_revision reads for the blocks of `version`."""
    blocks = range(len(chain.descriptor.layout.blocks))
    delta_chains = (find_delta_chain(chain, block, version) for block in blocks)
    return list(dict.fromkeys(digest for item in delta_chains for digest in item.list_digests()))


def list_history_blobs(chain: ManifestChain, version: int) -> list[str]:
    """Return the digests that verify_history reads: version 0's blocks and the patches."""
    require_version(chain, version)
    patches = [manifest.change.patch for manifest in chain.manifests[: version + 1] if manifest.change]
    return list(dict.fromkeys([*chain.manifests[0].blocks, *patches]))
