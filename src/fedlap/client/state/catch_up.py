"""The cheapest downloads that bring a store to a version, and the blobs that it must keep. No I/O."""

import math
from collections.abc import Collection, Set
from dataclasses import dataclass, field

from msgspec.structs import replace

from fedlap.client.interfaces import Download, DownloadKind
from fedlap.codec.patch import compute_max_patch_size
from fedlap.codec.stripes import get_block_values
from fedlap.protocol.manifest import ManifestChain
from fedlap.protocol.privacy import STRIPE_COUNT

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

    @property
    def newest_version(self) -> int:
        return self.versions[0] if self.versions else 0


def list_baseline_blocks(chain: ManifestChain) -> dict[int, str]:
    """Return the digests in which an unfinished evaluation's baseline differs from version 0, by block."""
    if (comparison := chain.descriptor.comparison) is None or chain.latest_version != 0:
        return {}
    pairs = zip(comparison.baseline_blocks, chain.manifests[0].blocks, strict=False)
    return {block: old for block, (old, new) in enumerate(pairs) if old != new}


def has_version(chain: ManifestChain, version: int, stored: Set[str]) -> bool:
    digests = (*chain.manifests[version].blocks, *list_baseline_blocks(chain).values())
    return all(digest in stored for digest in digests) and all(
        asset.digest in stored for asset in chain.descriptor.layout.client_assets
    )


def plan_catch_up(
    chain: ManifestChain, version: int, stored: Set[str], stale: Set[int], mismatched: Set[int] = frozenset()
) -> list[BlockPlan]:
    """Plan the missing assets and bases, then the missing blocks of `version`, furthest next change first.

    Whatever the store holds, the blocks in `stale` get every trained value, and those that are also in
    `mismatched` all other values too.
    """
    job = chain.descriptor
    plans = [
        BlockPlan(
            Download(kind="blob", digest=asset.digest, max_size_bytes=asset.size_bytes), asset.size_bytes
        )
        for asset in job.layout.client_assets
        if asset.digest not in stored
    ]
    if (base := job.layout.base) and base.file and base.file.digest not in stored:
        stored = {*stored, *base.blocks}  # The store reads these from that asset.
    histories = _trace_histories(chain, version, stored, stale)
    for block in _sort_blocks(chain, version, histories):
        if block in mismatched:
            plans.append(_plan_full_block(chain, block, histories[block].newest_version))
        else:
            plans.append(_plan_block(chain, block, histories[block], stored))
    for block, digest in list_baseline_blocks(chain).items():
        if digest not in stored:
            plans.append(_plan_baseline_block(chain, block, digest, block in mismatched))
    return sorted(plans, key=lambda plan: plan.download.version > 0)


def plan_reference(chain: ManifestChain, version: int, stored: Set[str]) -> BlockPlan | None:
    """Plan one missing block of `version`, which precedes the stored ones.

    That block's next change is the latest, so each download moves the oldest complete version back.
    """
    histories = _trace_histories(chain, version, stored, frozenset())
    if not histories:
        return None
    block = _sort_blocks(chain, version, histories)[0]
    # The revisions between successive patches would not be kept.
    plans = [_plan_block(chain, block, histories[block], stored, max_patch_count=1)]
    if histories[block].versions:
        patch_sizes = []
        for later_version, change in chain.list_changes(block, version, chain.latest_version):
            patch_sizes.append(change.patch_size_bytes)
            if (source_digest := chain.manifests[later_version].blocks[block]) in stored:
                size_bytes = _estimate_jump_bytes(chain, block, patch_sizes)
                plans.append(
                    _create_plan(
                        chain, block, histories[block].newest_version, "jump", size_bytes, source_digest
                    )
                )
                break
    return min(plans, key=lambda plan: plan.size_bytes)


def list_bases(chain: ManifestChain) -> list[tuple[str, ...]]:
    """Return the block digests of a GGUF file, and of the models that supply values which no job trains."""
    job, base = chain.descriptor, chain.descriptor.layout.base
    bases = [base.blocks] if base is not None and (base.file or base.stripe_count < STRIPE_COUNT) else []
    has_own_base = job.stripe_count < STRIPE_COUNT and job.spec.download != "raw"
    return bases + [manifest.blocks for manifest in chain.manifests[:1] if has_own_base]


def list_required_blobs(
    chain: ManifestChain, installed_version: int, stored: Set[str], reference_versions: Collection[int] = ()
) -> set[str]:
    """Return the blobs to keep: the bases, the installed version, its parent, and each newest revision.

    A reference is kept too, and unless it is version 0, so are the versions after it: later references.
    """
    required = {chain.descriptor_digest, *(asset.digest for asset in chain.descriptor.layout.client_assets)}
    required.update(*list_bases(chain), list_baseline_blocks(chain).values())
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
    stripe_count: int | None = None,
) -> BlockPlan:
    layout, change = chain.descriptor.layout, chain.manifests[version].change
    parameter_count = layout.blocks[block].parameter_count
    download = Download(
        kind=kind,
        digest=chain.manifests[version].blocks[block],
        max_size_bytes=compute_max_patch_size(parameter_count),
        source_digest=source_digest,
        stripe_count=stripe_count or chain.descriptor.stripe_count,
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


def _plan_full_block(chain: ManifestChain, block: int, version: int) -> BlockPlan:
    job = chain.descriptor
    is_on_grid = job.quanta and version and job.stripe_count == STRIPE_COUNT
    bits = _FULL_GRID_BITS_PER_PARAMETER if is_on_grid else _FULL_BITS_PER_PARAMETER
    return _create_plan(chain, block, version, "full", job.layout.blocks[block].parameter_count * bits / 8)


def _plan_baseline_block(chain: ManifestChain, block: int, digest: str, is_mismatched: bool) -> BlockPlan:
    plan, comparison = _plan_full_block(chain, block, 0), chain.descriptor.comparison
    if comparison and comparison.stripe_count < STRIPE_COUNT and not is_mismatched:
        size_bytes, source_digest = (
            plan.size_bytes * comparison.stripe_count / STRIPE_COUNT,
            plan.download.digest,
        )
        plan = _create_plan(chain, block, 0, "stripes", size_bytes, source_digest, comparison.stripe_count)
    return BlockPlan(replace(plan.download, digest=digest), plan.size_bytes)


def _plan_trained_values(chain: ManifestChain, block: int, version: int, stored: Set[str]) -> BlockPlan:
    """Plan a revision without a patch. A missing base comes first: references and later jobs need it."""
    job, base = chain.descriptor, chain.descriptor.layout.base
    stripe_count = job.stripe_count
    source_digest = next(
        (item.blocks[block] for item in chain.manifests if item.blocks[block] in stored), None
    )
    if source_digest is None and base is not None and base.blocks[block] in stored:
        source_digest, stripe_count = (
            base.blocks[block],
            max(base.stripe_count, stripe_count if version else 1),
        )
    if stripe_count == STRIPE_COUNT:
        return _plan_full_block(chain, block, version)
    bits = _FULL_GRID_BITS_PER_PARAMETER if job.quanta else _FULL_BITS_PER_PARAMETER
    size_bytes = job.layout.blocks[block].parameter_count * stripe_count / STRIPE_COUNT * bits / 8
    if source_digest is not None:
        return _create_plan(chain, block, version, "stripes", size_bytes, source_digest, stripe_count)
    base_plan = _plan_full_block(chain, block, 0)
    return BlockPlan(base_plan.download, base_plan.size_bytes + (math.ceil(size_bytes) if version else 0))


def _plan_block(
    chain: ManifestChain, block: int, history: _History, stored: Set[str], max_patch_count: float = math.inf
) -> BlockPlan:
    job, version = chain.descriptor, history.newest_version
    if job.spec.download == "raw":
        return _create_plan(chain, block, version, "raw", job.layout.blocks[block].size_bytes)
    if history.source_digest is not None and len(history.versions) == 1:
        change = chain.manifests[version].change
        assert change is not None
        return _create_plan(chain, block, version, "patch", change.patch_size_bytes, history.source_digest)
    full_plan = _plan_trained_values(chain, block, version, stored)
    if history.source_digest is None:
        return full_plan
    changes = (chain.manifests[item].change for item in history.versions)
    patch_sizes = [change.patch_size_bytes for change in changes if change]
    jump_size_bytes = _estimate_jump_bytes(chain, block, patch_sizes)
    are_patches_smallest = sum(patch_sizes) <= min(jump_size_bytes, full_plan.size_bytes)
    if are_patches_smallest and len(patch_sizes) <= max_patch_count:
        return _create_plan(
            chain, block, history.versions[-1], "patch", sum(patch_sizes), history.source_digest
        )
    if jump_size_bytes < full_plan.size_bytes:
        return _create_plan(chain, block, version, "jump", jump_size_bytes, history.source_digest)
    return full_plan
