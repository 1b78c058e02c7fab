"""Reconstruction of any revision of a block from version 0 and the patches."""

from collections.abc import Callable, Iterable

import numpy as np
from numpy.typing import NDArray

from fedlap.codec.patch import apply_patch
from fedlap.protocol.encoding import compute_chunks_digest
from fedlap.protocol.errors import IntegrityError, NotFoundError
from fedlap.protocol.manifest import ManifestChain


def require_version(chain: ManifestChain, version: int) -> None:
    if not 0 <= version <= chain.latest_version:
        raise NotFoundError(
            f"job {chain.descriptor.job_id} has versions 0 to {chain.latest_version}, not {version}"
        )


def verify_chunks(chunks: Iterable[bytes | memoryview], expected_digest: str, description: str) -> None:
    if (digest := compute_chunks_digest(chunks)) != expected_digest:
        raise IntegrityError(f"{description} has digest {digest}, expected {expected_digest}")


def rebuild_revision(
    chain: ManifestChain, block: int, version: int, read_blob: Callable[[str], bytes]
) -> NDArray[np.uint16]:
    """Return the bits of `block` in `version`. Every revision on the way is checked against its manifest."""
    require_version(chain, version)
    layout = chain.descriptor.layout
    initial_digest = chain.manifests[0].blocks[block]
    initial_bytes = read_blob(initial_digest)
    verify_chunks([initial_bytes], initial_digest, f"block {block} of version 0")
    bits = np.frombuffer(initial_bytes, np.uint16)
    del initial_bytes
    for change_version, change in chain.list_changes(block, 0, version):
        patch = read_blob(change.patch)
        verify_chunks([patch], change.patch, f"the patch of version {change_version}")
        bits = apply_patch(bits, patch, layout.blocks[block].parameter_count, layout.dtype)
        expected_digest = chain.manifests[change_version].blocks[block]
        verify_chunks([bits.data], expected_digest, f"block {block} of version {change_version}")
    return bits


def list_history_blobs(chain: ManifestChain, version: int) -> list[str]:
    """Return the digests of the version-0 blocks and the patches from which `version` is rebuilt."""
    require_version(chain, version)
    patches = [manifest.change.patch for manifest in chain.manifests[: version + 1] if manifest.change]
    return list(dict.fromkeys([*chain.manifests[0].blocks, *patches]))
