"""A job on an imported checkpoint whose versions a test appends without a cluster."""

from pathlib import Path

import numpy as np

from fedlap.aggregation.sizing.planning import BLANK_KEY, add_masking
from fedlap.codec.grid import add_grid
from fedlap.codec.stripes import get_block_values
from fedlap.coordinator.commit.version_builder import RevisionWriter, SourceRange
from fedlap.model.exporter import stage_export, write_export
from fedlap.model.importer import import_checkpoint
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.manifest import Change, Manifest, ManifestChain
from fedlap.storage.blobs import BlobStore
from fedlap.training.inspection import inspect_model
from tests.support.trainer import create_noiseless_job


class ImportedJob:
    def __init__(self, checkpoint: Path, directory: Path, policy=None, **settings) -> None:
        """Without a `policy` the job has no noise, and trains every value at a server rate of 1."""
        self.store = BlobStore(directory / "blobs", is_durable=False)
        model = import_checkpoint(checkpoint, self.store.write_chunks, inspect_model)
        defaults = {"rounds": 30, "clients_per_round": 2, "max_length": 64, "revision_precision": "full"}
        settings = defaults | settings | {"server_learning_rate": 1}
        self.blocks = [
            np.frombuffer(self.store.read_blob(digest), np.uint16) for digest in model.block_digests
        ]
        self._initial_blocks, self._masters = list(self.blocks), {}
        if policy is None:
            job = create_noiseless_job(model.layout, **settings)
        else:
            job = add_masking(create_descriptor("job", JobSpec(**settings), model.layout), policy, BLANK_KEY)
        self.descriptor = add_grid(job, self.blocks.__getitem__)
        self.chain = ManifestChain(encode_message(self.descriptor))
        self._append_manifest(None)
        self.asset_directory = directory / "assets"
        self.asset_directory.mkdir()
        for asset in model.layout.assets:
            (self.asset_directory / asset.file_name).symlink_to(self.store.get_path(asset.digest))

    def get_next_block(self) -> int:
        return self.descriptor.get_block(self.chain.latest_version + 1)

    def append_version(self, delta: np.ndarray | float) -> None:
        block = self.get_next_block()
        trained, initial_bits = get_block_values(self.descriptor, block), self._initial_blocks[block].copy()
        source = SourceRange(0, initial_bits.size, initial_bits, self._masters.get(block))
        mean = trained.gather(np.full(initial_bits.size, delta, np.float32))
        with RevisionWriter(self.store, self.chain) as writer:
            built = writer.build_range(source, mean)
            writer.append_range(built)
            writer.hash_range(built)
            change = Change(
                block=block,
                patch=writer.patch.finish(),
                patch_size_bytes=writer.patch.size_bytes,
                master="0" * 64,
                contributors="0" * 64,
                snapshot=writer.snapshot and writer.snapshot.finish(),
            )
        self.blocks[block], self._masters[block] = built.bits, built.master
        self._append_manifest(change)

    def export_version(self, version: int, output_directory: Path, **options) -> Path:
        with stage_export(output_directory) as directory:
            write_export(self.chain, version, self.store.get_path, directory, **options)
        return output_directory

    def load_trainer(self, trainer) -> int:
        return trainer.load_model(self.descriptor, self.asset_directory, self.blocks.__getitem__)

    def _append_manifest(self, change: Change | None) -> None:
        manifest = Manifest(
            job_id="job",
            version=self.chain.latest_version + 1,
            parent=self.chain.head_digest,
            blocks=tuple(compute_digest(bits.data) for bits in self.blocks),
            change=change,
        )
        self.chain.append_manifest(encode_message(manifest))
