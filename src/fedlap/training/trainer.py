"""The Trainer for Transformers causal language models and chat files."""

import math
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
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
from fedlap.training.chats import Chat, read_chats
from fedlap.training.examples import create_examples
from fedlap.training.sampler import EpochSampler

_HELD_OUT_INTERVAL = 10
_MIN_CHATS_FOR_HELD_OUT = 8
_MAX_HELD_OUT_CHATS = 8
# An evaluated token costs about half of a trained one, so evaluation adds about 1% to the training time.
_TRAINED_TOKENS_PER_EVALUATED_TOKEN = 40


def split_chats(chats: list[Chat]) -> tuple[list[Chat], list[Chat]]:
    """Return (training, held-out) chats. Appending to the file moves no chat between the two."""
    held_out_indexes = range(_MIN_CHATS_FOR_HELD_OUT - 1, len(chats), _HELD_OUT_INTERVAL)[
        :_MAX_HELD_OUT_CHATS
    ]
    training_chats = [chat for index, chat in enumerate(chats) if index not in held_out_indexes]
    return training_chats, [chats[index] for index in held_out_indexes]


@dataclass
class _Round:
    block: int
    working_copy: torch.Tensor
    """Flat float32 values. Adam on 16-bit weights would round most steps away."""
    optimiser: torch.optim.Adam
    example_count: int = 0
    target_count: int = 0
    loss_sum: float = 0.0


class TransformersTrainer:
    """Trains one decoder layer at a time with Adam, on the assistant tokens of a chat file.

    Only the working copy needs gradients, so the backward pass ends at the trained layer.
    """

    full_rate_epochs: float = math.inf
    """Beyond this many passes over an example, the step size falls in inverse proportion."""

    def __init__(self, chat_path: Path, client_id: str | None = None) -> None:
        """Use the chats of `client_id` in `chat_path`, or all of them. A broken line raises here."""
        self._training_chats, self._held_out_chats = split_chats(read_chats(Path(chat_path), client_id))
        self._generator = random.Random()
        self._tokens_until_evaluation = 0.0

    def load_model(
        self, job: JobDescriptor, asset_directory: Path, read_block: Callable[[int], BlockBits]
    ) -> int:
        self._job = job
        self._block_dtype: torch.dtype = getattr(torch, job.layout.dtype)
        self._compute_dtype = choose_compute_dtype(job.layout.dtype)
        self._model = None  # Frees the previous job's model before the next one is allocated.
        self._parameters: list[dict[str, torch.Tensor]] = []
        tensors = safetensors.torch.load_file(asset_directory / FROZEN_FILE_NAME)
        for index, block in enumerate(job.layout.blocks):
            values = self._convert_bits(read_block(index)).to(self._compute_dtype)
            parts = values.split([math.prod(tensor.shape) for tensor in block.tensors])
            tensors |= {
                item.name: part.view(item.shape) for item, part in zip(block.tensors, parts, strict=True)
            }
        model = self._model = load_causal_model(asset_directory, self._compute_dtype, tensors)
        for block in job.layout.blocks:
            self._parameters.append(dict(_find_parameter(model, tensor.name) for tensor in block.tensors))

        tokenizer, max_length = load_tokenizer(asset_directory), limit_max_length(model, job.spec.max_length)
        self._examples = create_examples(tokenizer, self._training_chats, max_length)
        self._held_out_examples = create_examples(tokenizer, self._held_out_chats, max_length)
        self._sampler = EpochSampler(len(self._examples))
        return len(self._examples)

    def write_block(self, block: int, bits: BlockBits) -> None:
        for name, values in self._split_block(block, self._convert_bits(bits)).items():
            self._parameters[block][name].copy_(values)

    def read_block(self, block: int) -> Iterator[BlockBits]:
        for parameter in self._parameters[block].values():
            yield parameter.to(self._block_dtype).view(torch.uint16).flatten().numpy()

    def start_round(self, block: int, seed: int) -> None:
        working_copy = self._flatten_block(block).requires_grad_()
        self._round = _Round(block, working_copy, torch.optim.Adam([working_copy], fused=True))
        self._sampler.start_round(seed)

    def train_step(self) -> bool:
        batch = self._sampler.draw_batch(self._job.spec.batch_size)
        if not batch:
            return False
        current = self._round
        # One example at a time needs no padding, and a CPU gains little from wider matrices. The loss
        # is a sum, so every token weighs the same; Adam is invariant to its scale.
        for example in (self._examples[index] for index in batch):
            substitutes = self._split_block(current.block, current.working_copy.to(self._compute_dtype))
            loss_sum = compute_loss_sum(self._model, example, substitutes)
            loss_sum.backward()
            current.loss_sum += loss_sum.item()
            current.target_count += len(example.target_positions)
            self._tokens_until_evaluation -= len(example.token_ids)
        current.example_count += len(batch)
        repetition_factor = min(1.0, self.full_rate_epochs / self._sampler.get_epoch(batch))
        current.optimiser.param_groups[0]["lr"] = self._job.learning_rate * repetition_factor
        current.optimiser.step()
        current.optimiser.zero_grad()
        return True

    def finish_round(self) -> RoundResult:
        current = self._round
        del self._round
        delta = current.working_copy.detach()
        for name, values in self._split_block(current.block, delta).items():
            values -= self._parameters[current.block][name]
        train_loss = current.loss_sum / current.target_count if current.target_count else None
        return RoundResult(delta.numpy(), current.example_count, train_loss)

    def evaluate_held_out(self) -> float | None:
        """Return the loss on one held-out example, or None until training has paid for the previous one."""
        if not self._held_out_examples or self._tokens_until_evaluation > 0:
            return None
        example = self._generator.choice(self._held_out_examples)
        # The jitter spreads the evaluations of a cohort over the rounds.
        interval_factor = _TRAINED_TOKENS_PER_EVALUATED_TOKEN * self._generator.uniform(0.5, 1.5)
        self._tokens_until_evaluation = interval_factor * len(example.token_ids)
        return compute_mean_loss(self._model, [example])

    def _convert_bits(self, bits: BlockBits) -> torch.Tensor:
        return torch.from_numpy(np.array(bits)).view(self._block_dtype)

    def _flatten_block(self, block: int) -> torch.Tensor:
        return torch.cat([parameter.flatten() for parameter in self._parameters[block].values()]).float()

    def _split_block(self, block: int, values: torch.Tensor) -> dict[str, torch.Tensor]:
        """Return views of the flat `values`, by parameter name."""
        parameters = self._parameters[block]
        parts = values.split([parameter.numel() for parameter in parameters.values()])
        return {name: part.view_as(parameters[name]) for name, part in zip(parameters, parts, strict=True)}


def _find_parameter(model: torch.nn.Module, tensor_name: str) -> tuple[str, torch.Tensor]:
    """Return the model's name and parameter for a stored tensor. GPT-2 files omit the base model's prefix."""
    for name in (tensor_name, f"{model.base_model_prefix}.{tensor_name}"):
        try:
            return name, model.get_parameter(name)
        except AttributeError:
            continue
    raise InvalidInputError(f"{type(model).__name__} has no parameter for the stored tensor {tensor_name}")
