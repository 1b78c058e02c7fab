"""The check after a round uses the engine's checksums, and finds the same corruption as a read."""

import shutil

import numpy as np
import pytest

from fedlap.client.compute.blocks import TrainerBlocks
from fedlap.client.store.disk_store import DiskStore
from fedlap.protocol.errors import IntegrityError
from fedlap.training.backend_choice import BackendOptions
from fedlap.training.trainer import ChatTrainer
from tests.engine.test_backend import import_job
from tests.support.checkpoints import write_chats


@pytest.mark.parametrize("is_reset", [False, True])
def test_check_finds_a_changed_block_and_reads_no_other(tmp_path, is_reset):
    job, read_blocks = import_job(tmp_path), []
    trainer = ChatTrainer(write_chats(tmp_path / "chats.jsonl"), backend_options=BackendOptions("engine"))
    shutil.copytree(job.store.directory, tmp_path / "client" / "blobs")
    with DiskStore(tmp_path / "client") as store:
        blocks, digests = TrainerBlocks(trainer, store), job.chain.manifests[0].blocks
        blocks.load_model(job.descriptor, digests)
        trainer.read_block = lambda block: read_blocks.append(block) or trainer.backend.read_block(block)
        assert blocks.start_check().check_all_blocks() == set()

        np.memmap(store.blobs.get_path(digests[1]), np.uint8, "r+")[2000] ^= 1
        if is_reset:  # The engine then records the checksums of the changed bytes.
            blocks.record_failed_call()
            with pytest.raises(IntegrityError, match="block 1 differs"):
                blocks.repair_tensors()

        assert blocks.start_check().check_all_blocks() == {1}
    assert read_blocks == [1] * is_reset
