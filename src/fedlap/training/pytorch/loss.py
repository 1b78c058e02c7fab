"""Cross-entropy of the targets of padded batches, and its gradient."""

import contextlib
import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import numpy as np
import torch

from fedlap.training.backend import MAX_PASS_TOKENS
from fedlap.training.encoding.examples import Example

# A pass costs about this many tokens on top of its own, because it reads every weight.
_PASS_OVERHEAD_TOKENS = 48
# The output layer is read once per chunk of logits, so a chunk has a minimum size too.
MAX_LOGIT_BYTES = 2**26
MIN_LOGIT_ROWS = 8
_SOFTMAX_ELEMENTS = 2**21
_SORTED_EXAMPLE_COUNT = 256


def group_examples(examples: Sequence[Example]) -> Iterator[list[int]]:
    """Yield the example indexes of each pass. An example joins one if its padding costs less than a pass."""
    lengths = [len(example.token_ids) - 1 for example in examples]
    group: list[int] = []
    for index in sorted(range(len(examples)), key=lengths.__getitem__, reverse=True):
        width = lengths[group[0] if group else index]
        if group and (
            width * (len(group) + 1) > MAX_PASS_TOKENS or width - lengths[index] > _PASS_OVERHEAD_TOKENS
        ):
            yield group
            group = []
        group.append(index)
    if group:
        yield group


@contextlib.contextmanager
def _reuse_decoder_output(model: Any) -> Iterator[None]:
    """Make further calls of `model` repeat only the output layer and what follows, such as soft-capping."""
    outputs: list[Any] = []
    output_layer = model.get_output_embeddings()
    decoder = model.get_decoder()
    while output_layer in decoder.modules():
        decoder = max(decoder.children(), key=lambda child: len(list(child.modules())))
    forward = decoder.forward

    def run_once(*args: Any, **kwargs: Any) -> Any:
        if not outputs:
            outputs.append(forward(*args, **kwargs))
        return outputs[0]

    with replace_forward(decoder, run_once):
        yield


@contextlib.contextmanager
def replace_forward(module: torch.nn.Module, forward: Callable[..., Any]) -> Iterator[None]:
    module.forward = forward
    try:
        yield
    finally:
        del module.forward


def iterate_target_logits(model: Any, examples: Sequence[Example], chunk_rows: int) -> Iterator[torch.Tensor]:
    """Yield the (1, target, token) logits of `chunk_rows` targets at a time, from one pass over the layers.

    The caller backpropagates each chunk that requires a gradient. The layers' backward pass follows the last.
    """
    # Padding follows an example's last token, so causal attention needs no mask.
    input_ids = torch.nn.utils.rnn.pad_sequence(
        [torch.as_tensor(item.token_ids[:-1]) for item in examples], True
    )
    rows = np.concatenate([np.full_like(item.target_positions, row) for row, item in enumerate(examples)])
    columns = np.concatenate([example.target_positions for example in examples]) - 1
    states: list[torch.Tensor] = []
    chunks: list[torch.Tensor] = []

    def select_positions(_: torch.nn.Module, inputs: tuple[torch.Tensor, ...]) -> torch.Tensor:
        positions = slice(len(chunks) * chunk_rows, (len(chunks) + 1) * chunk_rows)
        states.append(inputs[0][rows[positions], columns[positions]][None])
        chunks.append(states[-1].detach().requires_grad_(states[-1].requires_grad))
        return chunks[-1]

    with (
        model.get_output_embeddings().register_forward_pre_hook(select_positions),
        _reuse_decoder_output(model),
    ):
        for _ in range(0, len(rows), chunk_rows):
            yield model(input_ids=input_ids, use_cache=False).logits
    if states[0].requires_grad:
        torch.cat(states, 1).backward(
            torch.cat([chunk.grad for chunk in chunks if chunk.grad is not None], 1)
        )


def compute_target_logits(model: Any, examples: Sequence[Example]) -> torch.Tensor:
    """Return the (1, target, token) logits of a frozen model."""
    target_count = sum(len(example.target_positions) for example in examples)
    return torch.cat(list(iterate_target_logits(model, examples, target_count)))


def compute_loss_sums(
    model: Any, examples: Sequence[Example], max_logit_bytes: float = MAX_LOGIT_BYTES
) -> list[float]:
    """Return each example's summed cross-entropy, from one pass, and backpropagate their total.

    Only parameters that require a gradient get one. The backward pass ends at the first of them.
    """
    labels = torch.from_numpy(np.concatenate([item.token_ids[item.target_positions] for item in examples]))
    weight = model.get_output_embeddings().weight
    chunk_rows = max(int(max_logit_bytes / len(weight) / weight.itemsize), MIN_LOGIT_ROWS)
    label_chunks, losses = iter(labels.split(chunk_rows)), []
    for logits in iterate_target_logits(model, examples, chunk_rows):
        losses += _backpropagate_cross_entropy(logits, next(label_chunks))
        del logits
    target_counts = [len(example.target_positions) for example in examples]
    return [part.sum().item() for part in torch.cat(losses).split(target_counts)]


def _backpropagate_cross_entropy(logits: torch.Tensor, labels: torch.Tensor) -> list[torch.Tensor]:
    """The gradient overwrites `logits`. Autograd's cross-entropy would hold three float32 copies."""
    row_count, losses = max(_SOFTMAX_ELEMENTS // logits.shape[-1], 1), []
    for part, part_labels in zip(logits.detach()[0].split(row_count), labels.split(row_count), strict=True):
        log_probabilities = part.log_softmax(1, dtype=torch.float32)
        label_indexes = (torch.arange(len(part_labels)), part_labels)
        losses.append(-log_probabilities[label_indexes])
        if logits.requires_grad:
            gradient = log_probabilities.exp_()
            gradient[label_indexes] -= 1
            part.copy_(gradient)
    if logits.requires_grad:
        logits.backward(logits.detach())
    return losses


def compute_losses(model: Any, examples: Sequence[Example]) -> list[float]:
    """Return each example's summed cross-entropy, from passes over examples of similar length."""
    losses: dict[int, float] = {}
    for indexes in group_examples(examples):
        losses |= zip(indexes, compute_loss_sums(model, [examples[index] for index in indexes]), strict=True)
    return [losses[index] for index in range(len(examples))]


def compute_total_loss(model: Any, examples: Iterable[Example]) -> tuple[float, int]:
    """Return the summed cross-entropy of all targets, and their number."""
    loss_sum, target_count, iterator = 0.0, 0, iter(examples)
    while batch := list(itertools.islice(iterator, _SORTED_EXAMPLE_COUNT)):
        loss_sum += sum(compute_losses(model, batch))
        target_count += sum(len(example.target_positions) for example in batch)
    return loss_sum, target_count
