"""A job on an imported checkpoint whose versions a test appends without a cluster."""

from pathlib import Path

import numpy as np

from fedlap.codec.floats import convert_to_float32, round_to_bits
from fedlap.codec.patch import encode_patch
from fedlap.model.exporter import export_version
from fedlap.model.importer import import_checkpoint
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.manifest import Change, Manifest, ManifestChain
from fedlap.storage.blobs import BlobStore


class ImportedJob:
    def __init__(self, checkpoint: Path, directory: Path, **settings) -> None:
        self.store = BlobStore(directory / "blobs", is_durable=False)
        model = import_checkpoint(checkpoint, self.store.write_chunks)
        spec = JobSpec(**{"rounds": 30, "clients_per_round": 2, "max_length": 64} | settings)
        self.descriptor = create_descriptor("job", spec, model.layout)
        self.chain = ManifestChain(encode_message(self.descriptor))
        self.blocks = [
            np.frombuffer(self.store.read_blob(digest), np.uint16) for digest in model.block_digests
        ]
        self._append_manifest(None)
        self.asset_directory = directory / "assets"
        self.asset_directory.mkdir()
        for asset in model.layout.assets:
            (self.asset_directory / asset.file_name).symlink_to(self.store.get_path(asset.digest))

    def get_next_block(self) -> int:
        return self.descriptor.get_block(self.chain.latest_version + 1)

    def append_version(self, delta: np.ndarray | float) -> None:
        block, dtype = self.get_next_block(), self.descriptor.layout.dtype
        old_bits = self.blocks[block]
        self.blocks[block] = round_to_bits(convert_to_float32(old_bits, dtype) + delta, dtype)
        patch = encode_patch(old_bits, self.blocks[block], dtype)
        self._append_manifest(
            Change(
                block=block,
                patch=self.store.write_blob(patch),
                patch_size_bytes=len(patch),
                master="0" * 64,
                contributors="0" * 64,
            )
        )

    def export_version(self, version: int, output_directory: Path, **options) -> Path:
        export_version(self.chain, version, self.store.get_path, output_directory, **options)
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
