"""Turns a round's mean update into the blobs of the next version, one range at a time. Calls block."""

import contextlib
import functools
import hashlib
from dataclasses import dataclass
from typing import Self

from fedlap.codec.grid import get_block_grid, get_trained_grid, round_to_revision, slice_grid
from fedlap.codec.kernels import Bits, Floats
from fedlap.codec.master import advance_master, create_first_master
from fedlap.codec.patch import PatchEncoder
from fedlap.model.history import get_snapshot_source, is_snapshot_due
from fedlap.protocol.manifest import ManifestChain
from fedlap.storage.blobs import BlobStore, BlobWriter


@dataclass(frozen=True)
class SourceRange:
    """The block's [start, stop) before the round."""

    start: int
    stop: int
    initial_bits: Bits | None
    """Version 0's, writable. None if `master` holds all values."""
    master: Floats | None
    """Of the trained values. None before the block's first round."""


@dataclass(frozen=True)
class BuiltRange:
    master: Floats
    bits: Bits
    patch: bytes
    snapshot: bytes


class RevisionWriter:
    """Writes the master copy, the patch and any snapshot of the version after `chain.latest_version`.

    Only the block's checksum takes values that are not trained. Leaving the context before the blobs are
    finished discards them.
    """

    def __init__(self, blobs: BlobStore, chain: ManifestChain) -> None:
        job, round_number = chain.descriptor, chain.latest_version + 1
        block, parameter_count = job.get_block(round_number), job.count_parameters(round_number)
        self._dtype = job.layout.dtype
        self._grid = get_trained_grid(job, block)
        self._encoder = PatchEncoder(
            parameter_count, self._dtype, get_block_grid(job, block), job.stripe_count
        )
        self._has_snapshot_source = get_snapshot_source(chain, block) is not None
        self._create_first_master = functools.partial(
            create_first_master, job, block, chain.manifests[0].blocks[block]
        )
        self._advance_master = functools.partial(advance_master, job, block)
        self._block_hash = hashlib.sha256()
        with contextlib.ExitStack() as stack:

            def open_patch(has_source: bool) -> BlobWriter:
                writer = stack.enter_context(blobs.open_writer())
                writer.write(self._encoder.encode_header(has_source))
                return writer

            self.master = stack.enter_context(blobs.open_writer())
            self.patch = open_patch(has_source=True)
            self.snapshot = open_patch(self._has_snapshot_source) if is_snapshot_due(chain, block) else None
            self._stack = stack.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._stack.close()

    @property
    def block_digest(self) -> str:
        return self._block_hash.hexdigest()

    def build_range(self, source: SourceRange, mean: Floats) -> BuiltRange:
        """Apply the `mean` of the range's trained values. Calls may run concurrently."""
        trained, bits, dtype = self._encoder.trained, source.initial_bits, self._dtype
        position = trained.count_before(source.start)
        grid = slice_grid(self._grid, position, position + mean.size)
        initial = None if bits is None else trained.gather(bits, source.start)
        if source.master is None:
            assert initial is not None
            old, old_master = initial, self._create_first_master(position, initial)
        else:
            old, old_master = round_to_revision(source.master, dtype, grid), source.master
        master = self._advance_master(position, old_master, mean)
        new = round_to_revision(master, dtype, grid)
        encode_range = functools.partial(self._encoder.encode_range, source.start, source.stop)
        patch = encode_range(old, new)
        snapshot = encode_range(initial if self._has_snapshot_source else None, new) if self.snapshot else b""
        if bits is None or trained.is_whole_block:
            return BuiltRange(master, new, patch, snapshot)
        trained.scatter(new, bits, source.start)
        return BuiltRange(master, bits, patch, snapshot)

    def append_range(self, built: BuiltRange) -> None:
        """Write the next range."""
        self.master.write(built.master.view("u1").data)
        self.patch.write(built.patch)
        if self.snapshot:
            self.snapshot.write(built.snapshot)

    def hash_range(self, built: BuiltRange) -> None:
        """Add the next range to `block_digest`. This call may overlap `append_range`."""
        self._block_hash.update(built.bits.data)
