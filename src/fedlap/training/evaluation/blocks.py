"""Loss and drift of a job's blocks in memory, for one of several single-threaded processes."""

from collections.abc import Sequence
from pathlib import Path

import torch

from fedlap.client.trainer import BlockBits
from fedlap.protocol.job import JobDescriptor
from fedlap.training.chats.formats import Chat
from fedlap.training.evaluation.drift import compute_divergences, record_baseline
from fedlap.training.evaluation.general_prompts import GENERAL_PROMPTS
from fedlap.training.pytorch.backend import PyTorchBackend
from fedlap.training.pytorch.causal_model import load_encoder
from fedlap.training.pytorch.loss import compute_total_loss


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
        """`share` selects this process's part of `chats`, and of the prompts for drift."""
        torch.set_num_threads(1)
        self._backend = PyTorchBackend(job, asset_directory, initial_blocks.__getitem__)
        self.encoder = encoder = load_encoder(asset_directory, job.spec.max_length)
        self._examples = list(encoder.encode_chats(chats[share]))
        self._baseline = record_baseline(self._backend.model.module, encoder, GENERAL_PROMPTS[share])

    def sum_losses(self, blocks: Sequence[BlockBits]) -> tuple[float, int]:
        """Return the summed cross-entropy, and the number of targets."""
        self._write_blocks(blocks)
        return compute_total_loss(self._backend.model.module, self._examples)

    def sum_divergences(self, blocks: Sequence[BlockBits]) -> tuple[float, int]:
        """Return the summed KL divergence from the initial blocks, and the number of tokens."""
        self._write_blocks(blocks)
        divergences = compute_divergences(self._backend.model.module, self._baseline)
        return sum(item.sum().item() for item in divergences), sum(map(len, divergences))

    def _write_blocks(self, blocks: Sequence[BlockBits]) -> None:
        for block, bits in enumerate(blocks):
            self._backend.write_block(block, bits)
