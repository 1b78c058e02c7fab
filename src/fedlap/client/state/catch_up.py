"""The cheapest downloads that bring a store to a version, and the blobs that it must keep. No I/O."""

import math
from collections.abc import Collection, Set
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
    for block in _sort_blocks(chain, version, histories):
        plans.append(_plan_block(chain, block, histories[block]))
    return plans


def plan_reference(chain: ManifestChain, version: int, stored: Set[str]) -> BlockPlan | None:
    """Plan one missing block of `version`, which precedes the stored ones.

    That block's next change is the latest, so each download moves the oldest complete version back.
    """
    histories = _trace_histories(chain, version, stored, frozenset())
    if not histories:
        return None
    block = _sort_blocks(chain, version, histories)[0]
    # The revisions between successive patches would not be kept.
    plans = [_plan_block(chain, block, histories[block], max_patch_count=1)]
    if histories[block].versions:
        patch_sizes = []
        for later_version, change in chain.list_changes(block, version, chain.latest_version):
            patch_sizes.append(change.patch_size_bytes)
            if (source_digest := chain.manifests[later_version].blocks[block]) in stored:
                size_bytes = _estimate_jump_bytes(chain, block, patch_sizes)
                plans.append(
                    _create_plan(
                        chain, block, histories[block].versions[0], "jump", size_bytes, source_digest
                    )
                )
                break
    return min(plans, key=lambda plan: plan.size_bytes)


def list_required_blobs(
    chain: ManifestChain, installed_version: int, stored: Set[str], reference_versions: Collection[int] = ()
) -> set[str]:
    """Return the blobs to keep: the installed version, its parent, and the newest revision of each block.

    A reference is kept too, and unless it is version 0, so are the versions after it: later references.
    """
    required = {chain.descriptor_digest, *(asset.digest for asset in chain.descriptor.layout.assets)}
    first_version = min((max(installed_version - 1, 0), *filter(None, reference_versions)))
    for manifest in chain.manifests[first_version : installed_version + 1]:
        required.update(manifest.blocks)
    for version in reference_versions:
        required.update(chain.manifests[version].blocks)
    # The base of an assignment may be one below the latest version.
    for version in range(max(chain.latest_version - 1, 0), chain.latest_version + 1):
        required.update(chain.manifests[version].blocks)
        histories = _trace_histories(chain, version, stored, frozenset())
        required.update(history.source_digest for history in histories.values() if history.source_digest)
    return required


def _sort_blocks(chain: ManifestChain, version: int, blocks: Collection[int]) -> list[int]:
    """Return `blocks`, those whose next change after `version` is furthest first."""
    job = chain.descriptor
    # A schedule visits every block within two passes.
    upcoming = job.schedule[version : version + 2 * len(job.layout.blocks)]
    return sorted(blocks, key=lambda b: -upcoming.index(b) if b in upcoming else -len(upcoming))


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


def _create_plan(
    chain: ManifestChain,
    block: int,
    version: int,
    kind: DownloadKind,
    size_bytes: float,
    source_digest: str | None = None,
) -> BlockPlan:
    layout, change = chain.descriptor.layout, chain.manifests[version].change
    parameter_count = layout.blocks[block].parameter_count
    download = Download(
        kind=kind,
        digest=chain.manifests[version].blocks[block],
        max_size_bytes=compute_max_patch_size(parameter_count),
        source_digest=source_digest,
        patch_digest=change.patch if change and kind == "patch" else None,
        block=block,
        version=version,
        parameter_count=parameter_count,
        dtype=layout.dtype,
    )
    return BlockPlan(download, math.ceil(size_bytes))


def _estimate_jump_bytes(chain: ManifestChain, block: int, patch_sizes: Collection[int]) -> float:
    # The variances of independent changes add, and each doubling costs at most half a bit per trained value.
    return min(
        max(patch_sizes) + get_block_values(chain.descriptor, block).count * math.log2(len(patch_sizes)) / 16,
        max(patch_sizes) * math.pow(len(patch_sizes), _SPARSE_JUMP_EXPONENT),
    )


def _plan_block(
    chain: ManifestChain, block: int, history: _History, max_patch_count: float = math.inf
) -> BlockPlan:
    job = chain.descriptor
    layout = job.layout.blocks[block]
    version = history.versions[0] if history.versions else 0
    if job.spec.download == "raw":
        return _create_plan(chain, block, version, "raw", layout.size_bytes)
    trained = get_block_values(job, block)
    is_on_grid = job.quanta and version and trained.is_whole_block
    full_bits = _FULL_GRID_BITS_PER_PARAMETER if is_on_grid else _FULL_BITS_PER_PARAMETER
    full_plan = _create_plan(chain, block, version, "full", layout.parameter_count * full_bits / 8)
    if history.source_digest is None:
        return full_plan
    changes = (chain.manifests[item].change for item in history.versions)
    patch_sizes = [change.patch_size_bytes for change in changes if change]
    jump_size_bytes = _estimate_jump_bytes(chain, block, patch_sizes)
    are_patches_smallest = sum(patch_sizes) <= min(jump_size_bytes, full_plan.size_bytes)
    if len(patch_sizes) == 1 or (are_patches_smallest and len(patch_sizes) <= max_patch_count):
        return _create_plan(
            chain, block, history.versions[-1], "patch", sum(patch_sizes), history.source_digest
        )
    if jump_size_bytes < full_plan.size_bytes:
        return _create_plan(chain, block, version, "jump", jump_size_bytes, history.source_digest)
    return full_plan
