"""The cheapest downloads that bring a store to a version, and the blobs that it must keep. No I/O."""

import math
from collections.abc import Set
from dataclasses import dataclass, field

from fedlap.client.interfaces import Download, DownloadKind
from fedlap.codec.patch import compute_max_patch_size
from fedlap.codec.stripes import get_block_values
from fedlap.protocol.manifest import ManifestChain

_FULL_BITS_PER_PARAMETER = 11.0
_FULL_GRID_BITS_PER_PARAMETER = 6.6
# While most values stay unchanged, a jump grows with this power of the number of its patches.
_SPARSE_JUMP_EXPONENT = 0.37


@dataclass(frozen=True, slots=True)
class BlockPlan:
    download: Download
    """The next download for the block. Successive patches take one plan each."""
    size_bytes: int
    """Estimated bytes of all downloads until the block is at the target version."""


@dataclass(slots=True)
class _History:
    """The revisions of one block after the newest one in the store, newest first."""

    versions: list[int] = field(default_factory=list)
    source_digest: str | None = None


def has_version(chain: ManifestChain, version: int, stored: Set[str]) -> bool:
    return all(digest in stored for digest in chain.manifests[version].blocks) and all(
        asset.digest in stored for asset in chain.descriptor.layout.assets
    )


def plan_catch_up(chain: ManifestChain, version: int, stored: Set[str], stale: Set[int]) -> list[BlockPlan]:
    """Plan the missing assets, then the missing blocks of `version`, furthest next change first.

    The blocks in `stale` are downloaded in full, whatever the store holds.
    """
    job = chain.descriptor
    plans = [
        BlockPlan(
            Download(kind="blob", digest=asset.digest, max_size_bytes=asset.size_bytes), asset.size_bytes
        )
        for asset in job.layout.assets
        if asset.digest not in stored
    ]
    histories = _trace_histories(chain, version, stored, stale)
    # A schedule visits every block within two passes.
    upcoming = job.schedule[version : version + 2 * len(job.layout.blocks)]
    for block in sorted(histories, key=lambda b: -upcoming.index(b) if b in upcoming else -len(upcoming)):
        plans.append(_plan_block(chain, block, histories[block]))
    return plans


def list_required_blobs(chain: ManifestChain, installed_version: int, stored: Set[str]) -> set[str]:
    """Return the blobs to keep: the installed version, its parent, and the newest revision of each block."""
    required = {chain.descriptor_digest, *(asset.digest for asset in chain.descriptor.layout.assets)}
    for manifest in chain.manifests[max(installed_version - 1, 0) : installed_version + 1]:
        required.update(manifest.blocks)
    # The base of an assignment may be one below the latest version.
    for version in range(max(chain.latest_version - 1, 0), chain.latest_version + 1):
        required.update(chain.manifests[version].blocks)
        histories = _trace_histories(chain, version, stored, frozenset())
        required.update(history.source_digest for history in histories.values() if history.source_digest)
    return required


def _trace_histories(
    chain: ManifestChain, version: int, stored: Set[str], stale: Set[int]
) -> dict[int, _History]:
    """Walk back from `version` until every missing block reaches a stored revision or version 0."""
    digests = chain.manifests[version].blocks
    histories = {b: _History() for b, digest in enumerate(digests) if digest not in stored or b in stale}
    unresolved = set(histories)
    while unresolved and version > 0:
        block = chain.descriptor.get_block(version)
        if block in unresolved:
            histories[block].versions.append(version)
            previous_digest = chain.manifests[version - 1].blocks[block]
            if block in stale:
                unresolved.remove(block)
            elif previous_digest in stored:
                histories[block].source_digest = previous_digest
                unresolved.remove(block)
        version -= 1
    return histories


def _plan_block(chain: ManifestChain, block: int, history: _History) -> BlockPlan:
    job = chain.descriptor
    layout = job.layout.blocks[block]
    newest_version = history.versions[0] if history.versions else 0

    def create_plan(kind: DownloadKind, size_bytes: float, version: int = newest_version) -> BlockPlan:
        change = chain.manifests[version].change
        download = Download(
            kind=kind,
            digest=chain.manifests[version].blocks[block],
            max_size_bytes=compute_max_patch_size(layout.parameter_count),
            source_digest=history.source_digest if kind in ("patch", "jump") else None,
            patch_digest=change.patch if change and kind == "patch" else None,
            block=block,
            version=version,
            parameter_count=layout.parameter_count,
            dtype=job.layout.dtype,
        )
        return BlockPlan(download, math.ceil(size_bytes))

    if job.spec.download == "raw":
        return create_plan("raw", layout.size_bytes)
    trained = get_block_values(job, block)
    is_on_grid = job.quanta and newest_version and trained.is_whole_block
    full_bits = _FULL_GRID_BITS_PER_PARAMETER if is_on_grid else _FULL_BITS_PER_PARAMETER
    full_size_bytes = layout.parameter_count * full_bits / 8
    if history.source_digest is None:
        return create_plan("full", full_size_bytes)
    changes = (chain.manifests[version].change for version in history.versions)
    patch_sizes = [change.patch_size_bytes for change in changes if change]
    # The variances of independent changes add, and each doubling costs at most half a bit per trained value.
    jump_size_bytes = min(
        max(patch_sizes) + trained.count * math.log2(len(patch_sizes)) / 16,
        max(patch_sizes) * len(patch_sizes) ** _SPARSE_JUMP_EXPONENT,
    )
    if sum(patch_sizes) <= min(jump_size_bytes, full_size_bytes) or len(patch_sizes) == 1:
        return create_plan("patch", sum(patch_sizes), history.versions[-1])
    if jump_size_bytes < full_size_bytes:
        return create_plan("jump", jump_size_bytes)
    return create_plan("full", full_size_bytes)
