"""A job's model as the coordinators hold it, and the dialogues that its clients draw from."""

import gzip
import json

import numpy as np

from benchmarks.quality.parties import plan_masking
from fedlap.codec.grid import add_grid, get_block_grid, get_trained_grid, round_to_revision
from fedlap.codec.master import advance_master, create_first_master
from fedlap.codec.patch import encode_patch
from fedlap.codec.stripes import get_block_values
from fedlap.model.importer import import_checkpoint
from fedlap.protocol.job import create_descriptor
from fedlap.storage.blobs import BlobStore
from fedlap.training.inspection import inspect_model

DEFAULT_MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
_HELD_OUT_CHATS_PER_SERVICE = 5


def write_chats(path, chats):
    path.write_text("".join(json.dumps({"messages": messages}) + "\n" for messages in chats))
    return path


class Dialogues:
    """Reads gzipped JSON that maps each service's name to its chats, which are lists of messages."""

    def __init__(self, path):
        self._services = list(json.loads(gzip.decompress(path.read_bytes())).values())
        self.held_out_chats = [
            chats.pop() for chats in self._services for _ in range(_HELD_OUT_CHATS_PER_SERVICE)
        ]

    def draw_chats(self, generator, chat_count):
        """Return chats of one service."""
        sizes = np.array([len(chats) for chats in self._services])
        chats = self._services[generator.choice(sizes.size, p=sizes / sizes.sum())]
        return [chats[index] for index in generator.integers(len(chats), size=chat_count)]


class Server:
    def __init__(self, model_name, spec, directory, planned_parameters=None):
        """`directory` gets the model's assets."""
        store = BlobStore(directory / "blobs", is_durable=False)
        model = import_checkpoint(model_name, store.write_chunks, inspect_model)
        for asset in model.layout.client_assets:
            (directory / asset.file_name).symlink_to(store.get_path(asset.digest))
        self.initial_blocks = [np.fromfile(store.get_path(item), np.uint16) for item in model.block_digests]
        self.blocks = list(self.initial_blocks)
        job = add_grid(create_descriptor("benchmark", spec, model.layout), self.blocks.__getitem__)
        self.job = job = plan_masking(job, planned_parameters)
        self._masters = [
            create_first_master(job, block, digest, 0, get_block_values(job, block).gather(bits))
            for block, (digest, bits) in enumerate(zip(model.block_digests, self.blocks, strict=True))
        ]

    def apply_mean(self, block, mean):
        job = self.job
        self._masters[block] = advance_master(job, block, 0, self._masters[block], mean)
        self.blocks[block] = self.blocks[block].copy()
        bits = round_to_revision(self._masters[block], job.layout.dtype, get_trained_grid(job, block))
        get_block_values(job, block).scatter(bits, self.blocks[block])

    def measure_patch(self, block, old_bits):
        """Return the bits per parameter of the patch from `old_bits` to the block's latest revision."""
        job, new_bits = self.job, self.blocks[block]
        patch = encode_patch(
            old_bits, new_bits, job.layout.dtype, get_block_grid(job, block), job.stripe_count
        )
        return 8 * len(patch) / old_bits.size
