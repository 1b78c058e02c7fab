"""The Trainer for Transformers causal language models and chat files."""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import safetensors.torch
import torch

from fedlap.client.trainer import BlockBits, RoundResult
from fedlap.model.checkpoint import FROZEN_FILE_NAME
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobDescriptor
from fedlap.training.causal_model import (
    choose_compute_dtype,
    compute_loss_sum,
    compute_mean_loss,
    limit_max_length,
    load_causal_model,
    load_tokenizer,
)
from fedlap.training.chats import read_chats
from fedlap.training.dataset import ClientDataset
from fedlap.training.examples import Example

# On a CPU the fused attention kernel is slower on short sequences; on long ones it saves memory.
_MAX_EAGER_ATTENTION_LENGTH = 256
_MIN_DIVERGENCE_NATS = 2.0


@dataclass
class _Round:
    block: int
    working_copy: torch.Tensor
    """Flat float32 values. Adam on 16-bit weights would round most steps away."""
    optimiser: torch.optim.Adam
    loss_sums: dict[Example, float] = field(default_factory=dict)
    """In training order, each from before its own step."""


class TransformersTrainer:
    """Trains one decoder layer at a time with Adam, on the assistant tokens of a chat file.

    Only the working copy needs gradients, so the backward pass ends at the trained layer.
    """

    model: Any
    dataset: ClientDataset

    def __init__(self, chat_path: Path, client_id: str | None = None) -> None:
        """Use the chats of `client_id` in `chat_path`, or all of them. A broken line raises here."""
        self._chats = read_chats(Path(chat_path), client_id)
        self._round: _Round | None = None

    @property
    def chat_count(self) -> int:
        return len(self._chats)

    def load_model(
        self, job: JobDescriptor, asset_directory: Path, read_block: Callable[[int], BlockBits]
    ) -> int:
        self._job = job
        self._block_dtype: torch.dtype = getattr(torch, job.layout.dtype)
        self._compute_dtype = choose_compute_dtype(job.layout.dtype)
        # Free the previous job's model before the next one is allocated.
        self.model = self._round = None
        self._parameters: list[dict[str, torch.Tensor]] = []

        tensors = safetensors.torch.load_file(asset_directory / FROZEN_FILE_NAME)
        for index, block in enumerate(job.layout.blocks):
            values = self._convert_bits(read_block(index)).to(self._compute_dtype)
            parts = values.split([math.prod(tensor.shape) for tensor in block.tensors])
            for tensor, part in zip(block.tensors, parts, strict=True):
                tensors[tensor.name] = part.view(tensor.shape)
        self.model = load_causal_model(asset_directory, self._compute_dtype, tensors)
        if job.spec.max_length <= _MAX_EAGER_ATTENTION_LENGTH:
            self.model.set_attn_implementation("eager")
        for block in job.layout.blocks:
            self._parameters.append(dict(self._find_parameter(tensor.name) for tensor in block.tensors))

        max_length = limit_max_length(self.model, job.spec.max_length)
        self.dataset = ClientDataset(load_tokenizer(asset_directory), self._chats, max_length)
        self.evaluate_held_out()  # The guard's first reference.
        return len(self.dataset.examples)

    def write_block(self, block: int, bits: BlockBits) -> None:
        for name, values in self._split_block(block, self._convert_bits(bits)).items():
            self._parameters[block][name].copy_(values)

    def read_block(self, block: int) -> Iterator[BlockBits]:
        for parameter in self._parameters[block].values():
            yield parameter.to(self._block_dtype).view(torch.uint16).flatten().numpy()

    def start_round(self, block: int, seed: int) -> None:
        parts = [parameter.flatten() for parameter in self._parameters[block].values()]
        working_copy = torch.cat(parts).float().requires_grad_()
        self._round = _Round(block, working_copy, torch.optim.Adam([working_copy], fused=True))
        self.dataset.start_round(seed)

    def train_step(self) -> bool:
        current = self._round
        assert current is not None
        if not (batch := self.dataset.draw_batch(self._job.spec.batch_size)):
            return False
        # One example at a time needs no padding and bounds the memory. The loss is a sum, so every
        # token weighs the same; Adam is invariant to its scale.
        losses = {}
        for example in batch:
            substitutes = self._split_block(current.block, current.working_copy.to(self._compute_dtype))
            loss_sum = compute_loss_sum(self.model, example, substitutes)
            loss_sum.backward()
            losses[example] = loss_sum.item()
        current.loss_sums |= losses
        step_factor = self.dataset.guard.compute_step_factor(losses)
        current.optimiser.param_groups[0]["lr"] = self._job.learning_rate * step_factor
        current.optimiser.step()
        current.optimiser.zero_grad()
        return True

    def finish_round(self) -> RoundResult:
        current, self._round = self._round, None
        assert current is not None
        delta = current.working_copy.detach()
        for name, values in self._split_block(current.block, delta).items():
            values -= self._parameters[current.block][name]
        train_loss = self._compute_train_loss(current.loss_sums) if current.loss_sums else None
        return RoundResult(delta.numpy(), len(current.loss_sums), train_loss)

    def evaluate_held_out(self) -> float | None:
        if self.dataset.held_out_example is None:
            return None
        loss = compute_mean_loss(self.model, [self.dataset.held_out_example])
        self.dataset.guard.record_held_out_loss(loss)
        return loss

    def _compute_train_loss(self, loss_sums: dict[Example, float]) -> float:
        """Return the mean loss per token, or infinity if the round's own steps made the loss explode.

        A step size that is far too large raises the loss within round 1, so the service sees no rise.
        """
        examples = list(loss_sums)
        first_loss, last_loss = (
            loss_sums[example] / len(example.target_positions) for example in (examples[0], examples[-1])
        )
        min_initial_loss = (last_loss - _MIN_DIVERGENCE_NATS) / self._job.spec.divergence_factor
        # The first comparison is free, but between two examples. The second confirms it on one.
        if first_loss < min_initial_loss and compute_mean_loss(self.model, examples[-1:]) < min_initial_loss:
            return math.inf
        return sum(loss_sums.values()) / sum(len(example.target_positions) for example in examples)

    def _convert_bits(self, bits: BlockBits) -> torch.Tensor:
        # The copy is needed because PyTorch does not support read-only arrays.
        return torch.tensor(bits).view(self._block_dtype)

    def _split_block(self, block: int, values: torch.Tensor) -> dict[str, torch.Tensor]:
        """Return views of the flat `values`, by parameter name."""
        parameters = self._parameters[block]
        parts = values.split([parameter.numel() for parameter in parameters.values()])
        return {name: part.view_as(parameters[name]) for name, part in zip(parameters, parts, strict=True)}

    def _find_parameter(self, tensor_name: str) -> tuple[str, torch.Tensor]:
        """Return the model's name and parameter for a stored tensor. GPT-2's files omit the prefix."""
        for name in (tensor_name, f"{self.model.base_model_prefix}.{tensor_name}"):
            try:
                return name, self.model.get_parameter(name)
            except AttributeError:
                continue
        raise InvalidInputError(f"{type(self.model).__name__} has no parameter for tensor {tensor_name}")
