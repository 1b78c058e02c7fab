"""Manifests, their hash chain, and contributor lists."""

import copy
import zlib
from typing import Literal, Self

import msgspec

from fedlap.protocol.encoding import Count, Digest, Identifier, compute_digest, decode_message, encode_message
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import FULL_NORM_FACTOR


class Change(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What a round changed."""

    block: Count
    patch: Digest
    patch_size_bytes: Count
    master: Digest
    """The float32 master copy of the block's trained values. Only coordinators can read it."""
    contributors: Digest
    """The round's ContributorList. Clients cannot read it."""
    snapshot: Digest | None = None
    """Every few revisions have this patch from model.history.get_snapshot_source, which bounds a rebuild."""

    def list_permanent_blobs(self) -> list[str]:
        """Return the digests that are kept as long as the job. A master is kept until the next one."""
        return [self.patch, self.contributors, *filter(None, [self.snapshot])]


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    """One version of the model. Its digest is that of its bytes as served."""

    format_version: Literal[1] = 1
    job_id: Identifier
    version: Count
    parent: Digest
    """Digest of the previous manifest, or of the job descriptor for version 0."""
    blocks: tuple[Digest, ...]
    """SHA-256 of each block's little-endian 16-bit values."""
    change: Change | None = None
    contributors: Digest | msgspec.UnsetType = msgspec.UNSET
    """In place of `change`, after the round of an evaluation job."""

    @property
    def contributors_digest(self) -> str | None:
        return self.change.contributors if self.change else self.contributors or None


class Contribution(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """One complete and valid update."""

    client_id: Identifier
    digest: Digest
    weight: int
    step_count: int
    """For a masked update: the steps that the deadline allowed, whether or not the client had examples."""
    bits: int
    """Of each value that was sent."""
    envelope_digest: Digest | None = None
    """For a masked update: the digest of its header and envelope. A version's list omits it."""
    stripe_count: int = 0
    """For a masked update: the leading stripes that it holds."""
    norm_factor: int = FULL_NORM_FACTOR


class ContributorList(msgspec.Struct, frozen=True, kw_only=True):
    """The only record of which updates a version counts. Sorted by client_id."""

    format_version: Literal[1] = 1
    job_id: Identifier
    round: int
    base: Digest
    contributions: tuple[Contribution, ...]


def decode_contributors(data: bytes) -> ContributorList:
    """A version's list is compressed with zlib, except in the jobs of releases before 0.5.0."""
    return decode_message(data if data.startswith(b"{") else zlib.decompress(data), ContributorList)


class ManifestChain:
    """The verified manifests of one job, from version 0 without gaps."""

    def __init__(self, descriptor_bytes: bytes) -> None:
        self.descriptor_bytes = descriptor_bytes
        self.descriptor_digest = compute_digest(descriptor_bytes)
        self.descriptor = decode_message(descriptor_bytes, JobDescriptor)
        self.manifests: list[Manifest] = []
        self.digests: list[str] = []
        self._other_encodings: dict[str, bytes] = {}
        """By digest: the manifests whose bytes are not those that encode_message gives."""

    @property
    def latest_version(self) -> int:
        """The highest version in the chain, or -1 before version 0 is appended."""
        return len(self.manifests) - 1

    @property
    def head_digest(self) -> str:
        """The digest that the next manifest must name as its parent."""
        return self.digests[-1] if self.digests else self.descriptor_digest

    def append_manifest(self, manifest_bytes: bytes) -> Manifest:
        """Append the next manifest. Raise IntegrityError unless it continues the chain."""
        manifest = decode_message(manifest_bytes, Manifest)
        version = self.latest_version + 1
        if (manifest.job_id, manifest.version) != (self.descriptor.job_id, version):
            raise IntegrityError(
                f"expected manifest {self.descriptor.job_id}@{version}, "
                f"got {manifest.job_id}@{manifest.version}"
            )
        if manifest.parent != self.head_digest:
            raise IntegrityError(f"manifest {version} has parent {manifest.parent}, not {self.head_digest}")
        self._verify_blocks(manifest)
        if manifest.change is not None:
            # Sharing the unchanged digests leaves a version one pointer per block.
            blocks, block = list(self.manifests[-1].blocks), manifest.change.block
            blocks[block] = manifest.blocks[block]
            manifest = msgspec.structs.replace(manifest, blocks=tuple(blocks))
        self.manifests.append(manifest)
        self.digests.append(compute_digest(manifest_bytes))
        if encode_message(manifest) != manifest_bytes:
            self._other_encodings[self.digests[-1]] = manifest_bytes
        return manifest

    def get_manifest_bytes(self, version: int) -> bytes:
        """Return the bytes that were appended."""
        return self._other_encodings.get(self.digests[version]) or encode_message(self.manifests[version])

    def copy_prefix(self, manifest_count: int) -> Self:
        """Return an independent chain of the first `manifest_count` manifests."""
        chain = copy.copy(self)
        chain.manifests = self.manifests[:manifest_count]
        chain.digests = self.digests[:manifest_count]
        return chain

    def list_changes(self, block: int, after_version: int, through_version: int) -> list[tuple[int, Change]]:
        """Return (version, change) for each version in (after_version, through_version] of `block`."""
        return [
            (manifest.version, manifest.change)
            for manifest in self.manifests[after_version + 1 : through_version + 1]
            if manifest.change is not None and manifest.change.block == block
        ]

    def _verify_blocks(self, manifest: Manifest) -> None:
        version = manifest.version
        if len(manifest.blocks) != len(self.descriptor.layout.blocks):
            raise IntegrityError(f"manifest {version} lists {len(manifest.blocks)} blocks, unlike its job")
        if version > self.descriptor.spec.rounds:
            raise IntegrityError(f"manifest {version} is past the job's last round")
        scheduled_block = (
            self.descriptor.get_block(version) if version and not self.descriptor.comparison else None
        )
        if (manifest.change.block if manifest.change else None) != scheduled_block:
            raise IntegrityError(f"manifest {version} must change block {scheduled_block}")
        if version:
            digest_pairs = zip(self.manifests[-1].blocks, manifest.blocks, strict=True)
            if any(old != new and index != scheduled_block for index, (old, new) in enumerate(digest_pairs)):
                raise IntegrityError(f"manifest {version} changes a block other than {scheduled_block}")
