"""Loss and drift of a job's blocks in memory, for one of several single-threaded processes."""

from collections.abc import Sequence
from pathlib import Path
from typing import TypeVar

import torch

from fedlap.client.trainer import BlockBits
from fedlap.protocol.job import JobDescriptor
from fedlap.training.chats.formats import Chat
from fedlap.training.evaluation.drift import compute_divergences, record_baseline
from fedlap.training.evaluation.general_prompts import GENERAL_PROMPTS
from fedlap.training.pytorch.backend import PyTorchBackend
from fedlap.training.pytorch.causal_model import load_encoder
from fedlap.training.pytorch.loss import compute_total_loss

ItemT = TypeVar("ItemT")

# Rounding depends on a batch's other rows, so the batches are the same for any number of processes.
_CHATS_PER_BATCH, _PROMPTS_PER_BATCH = 8, 6


def _split_batches(items: Sequence[ItemT], batch_size: int) -> list[Sequence[ItemT]]:
    return [items[start : start + batch_size] for start in range(0, len(items), batch_size)]


class BlockEvaluator:
    """It always uses PyTorch, so results do not depend on the back end that trains."""

    def __init__(
        self,
        job: JobDescriptor,
        asset_directory: Path,
        initial_blocks: Sequence[BlockBits],
        chats: Sequence[Chat],
        share: slice,
    ) -> None:
        """`share` selects this process's batches of `chats`, and of the prompts for drift."""
        torch.set_num_threads(1)
        self._backend = PyTorchBackend(job, asset_directory, initial_blocks.__getitem__)
        self.encoder = encoder = load_encoder(asset_directory, job.spec.max_length)
        self._batches = [
            list(encoder.encode_chats(batch)) for batch in _split_batches(chats, _CHATS_PER_BATCH)[share]
        ]
        self._baselines = [
            record_baseline(self._backend.model.module, encoder, batch)
            for batch in _split_batches(GENERAL_PROMPTS, _PROMPTS_PER_BATCH)[share]
        ]

    def sum_losses(self, blocks: Sequence[BlockBits]) -> list[tuple[float, int]]:
        """Return each batch's summed cross-entropy, and its number of targets."""
        self._write_blocks(blocks)
        return [compute_total_loss(self._backend.model.module, batch) for batch in self._batches]

    def sum_divergences(self, blocks: Sequence[BlockBits]) -> list[tuple[float, int]]:
        """Return each reply's summed KL divergence from the initial blocks, and its number of tokens."""
        self._write_blocks(blocks)
        return [
            (item.sum().item(), len(item))
            for baseline in self._baselines
            for item in compute_divergences(self._backend.model.module, baseline)
        ]

    def _write_blocks(self, blocks: Sequence[BlockBits]) -> None:
        for block, bits in enumerate(blocks):
            self._backend.write_block(block, bits)
