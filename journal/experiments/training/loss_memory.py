"""Time and page faults of a step on a worker thread, with PyTorch's cross-entropy and with the chunked one.

OMP_NUM_THREADS=1 PYTHONPATH=benchmarks python loss_memory.py TRAIN.jsonl whole|chunked

It patches the trainer of release 0.1.0, so run it in a checkout of that release.
"""

import resource
import sys
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import torch
from contention import load_trainer

from fedlap.training import trainer as trainer_module
from fedlap.training.encoding.examples import Example

ROUND_COUNT, STEP_COUNT = 10, 8
_CHUNK_LOGIT_COUNT = 2**17


class ChunkedCrossEntropy(torch.autograd.Function):
    """Summed cross-entropy of `logits` (targets x vocabulary), in float32, a few rows at a time."""

    @staticmethod
    def forward(context: Any, logits: torch.Tensor, labels: torch.Tensor) -> torch.Tensor:
        context.save_for_backward(logits, labels)
        losses = [
            torch.nn.functional.cross_entropy(logits[rows].float(), labels[rows], reduction="sum")
            for rows in _split_rows(logits)
        ]
        return torch.stack(losses).sum()

    @staticmethod
    def backward(context: Any, loss_gradient: torch.Tensor) -> tuple[torch.Tensor, None]:
        logits, labels = context.saved_tensors
        gradient = torch.empty_like(logits)
        for rows in _split_rows(logits):
            chunk = logits[rows].softmax(dim=1, dtype=torch.float32)
            chunk[torch.arange(len(chunk)), labels[rows]] -= 1
            gradient[rows] = chunk.mul_(loss_gradient)
        return gradient, None


def _split_rows(logits: torch.Tensor) -> list[slice]:
    row_count = max(_CHUNK_LOGIT_COUNT // logits.shape[1], 1)
    return [slice(start, start + row_count) for start in range(0, len(logits), row_count)]


def compute_loss_sum(
    model: Any, example: Example, substitutes: Mapping[str, torch.Tensor] | None = None
) -> torch.Tensor:
    """Return the summed cross-entropy of the example's targets, with `substitutes` in place of parameters.

    Only the positions that predict a target pass through the output layer.
    """
    arguments = {
        "input_ids": example.token_ids[None, :-1],
        "logits_to_keep": example.target_positions - 1,
        "use_cache": False,
    }
    output = torch.func.functional_call(model, dict(substitutes or {}), kwargs=arguments, tie_weights=False)
    labels = example.token_ids[example.target_positions]
    # The backward pass of squeeze is a view. That of an index would copy the gradient.
    loss_sum: torch.Tensor = ChunkedCrossEntropy.apply(output.logits.squeeze(0), labels)
    return loss_sum


def measure_steps():
    trainer, usages = load_trainer(), []
    for seed in range(ROUND_COUNT):
        usages.append(resource.getrusage(resource.RUSAGE_THREAD))
        trainer.start_round(7 * seed % 30, seed)
        for _ in range(STEP_COUNT):
            trainer.train_step()
        trainer.finish_round()
    first, last = usages[0], resource.getrusage(resource.RUSAGE_THREAD)
    for name in ("ru_utime", "ru_stime", "ru_minflt"):
        print(
            name, round((getattr(last, name) - getattr(first, name)) / ROUND_COUNT / STEP_COUNT, 4), end=" "
        )
    print("ru_maxrss", last.ru_maxrss, sys.argv[2])


if sys.argv[2] == "chunked":
    trainer_module.compute_loss_sum = compute_loss_sum
ThreadPoolExecutor(1).submit(measure_steps).result()
