"""Evaluation of model directories on a local chat file."""

import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from statistics import fmean
from typing import Any, NamedTuple

import torch

from fedlap.model.gguf.checkpoint import convert_to_directory
from fedlap.model.provenance import PROVENANCE_FILE_NAME, get_sidecar_path, read_provenance
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.periods import Periods
from fedlap.storage.scratch import open_scratch_directory
from fedlap.training.chats.files import read_chats
from fedlap.training.chats.formats import Chat
from fedlap.training.chats.held_out import select_held_out_chats, select_period_chats
from fedlap.training.dataset import encode_held_out_windows
from fedlap.training.encoding.chat_encoder import SEGMENT_REPLY_COUNT, ChatEncoder
from fedlap.training.encoding.replies import UnsupportedReplyError
from fedlap.training.evaluation.drift import Baseline, compute_divergences, record_baseline
from fedlap.training.evaluation.generation import decode_reply, generate_replies
from fedlap.training.pytorch.causal_model import load_causal_model, load_encoder
from fedlap.training.pytorch.loss import compute_total_loss
from fedlap.training.pytorch.streaming.weights import apply_weight
from fedlap.training.pytorch.threads import limit_threads_to_idle_cores

_DEFAULT_MAX_LENGTH = 512


@dataclass(frozen=True)
class SampleReply:
    prompt: str
    """The last message before the reply."""
    reference: str
    reply: str


@dataclass(frozen=True)
class Evaluation:
    loss: float
    """Mean cross-entropy per assistant token, in nats."""
    token_count: int
    samples: list[SampleReply]
    drift: float | None
    """Mean KL divergence per token from the baseline, in nats. None without one of the same vocabulary."""
    drift_samples: list[SampleReply]
    """The prompts with the largest drift, if any. Their `reference` is the baseline's reply."""


class _SamplePrompt(NamedTuple):
    text: str
    prompt_ids: list[int]
    reference_ids: list[int]


def _iterate_chat_prompts(encoder: ChatEncoder, chats: Iterable[Chat]) -> Iterator[_SamplePrompt]:
    """Yield the prompt of each chat's first reply, if the template supports it."""
    for chat in (chat for chat in chats if chat.reply_indexes):
        messages = chat.messages[: chat.reply_indexes[0] + 1]
        try:
            token_ids = encoder.encode_last_reply(messages, chat.template_arguments)
        except UnsupportedReplyError:
            continue
        yield _SamplePrompt(messages[-2]["content"], *token_ids)


def _measure_drift(model: Any, baseline: Baseline) -> tuple[float, list[_SamplePrompt]]:
    """Return the drift, and the prompts that have any, starting with the largest."""
    divergences, prompts = compute_divergences(model, baseline), []
    for values, reply in sorted(zip(divergences, baseline.replies, strict=True), key=lambda x: -x[0].mean()):
        token_ids, start = reply.example.token_ids.tolist(), int(reply.example.target_positions[0])
        if values.mean() > 0:
            prompts.append(_SamplePrompt(reply.prompt, token_ids[:start], token_ids[start:]))
    return torch.cat(divergences).mean().item(), prompts


def _generate_samples(
    model: Any, encoder: ChatEncoder, prompts: Sequence[_SamplePrompt]
) -> list[SampleReply]:
    examples = generate_replies(model, encoder, [prompt.prompt_ids for prompt in prompts])
    return [
        SampleReply(
            prompt.text,
            decode_reply(encoder, prompt.reference_ids),
            decode_reply(encoder, example.token_ids[example.target_positions].tolist()),
        )
        for prompt, example in zip(prompts, examples, strict=True)
    ]


def _apply_linear(weight: torch.Tensor, bias: torch.Tensor | None, inputs: torch.Tensor) -> torch.Tensor:
    """Replace a frozen Linear's forward pass, which takes twice as long on some processors."""
    outputs = apply_weight(inputs, weight)
    return outputs if bias is None else outputs + bias


def _load_model(model_directory: Path, max_length: int) -> tuple[ChatEncoder, Any]:
    """Load in float32, so that results do not depend on the CPU's 16-bit support."""
    limit_threads_to_idle_cores()
    encoder = load_encoder(model_directory, max_length)
    model = load_causal_model(model_directory, torch.float32)
    for module in model.modules():
        if type(module) is torch.nn.Linear:
            module.__dict__["forward"] = partial(_apply_linear, module.weight, module.bias)
    return encoder, model


def create_baseline(model_directory: Path, prompts: Sequence[str]) -> Baseline:
    encoder, model = _load_model(model_directory, _DEFAULT_MAX_LENGTH)
    return record_baseline(model, encoder, prompts)


def _compute_held_out_loss(model: Any, encoder: ChatEncoder, chats: Sequence[Chat]) -> tuple[float, int]:
    """Return the clients' mean of what ClientDataset.draw_held_out_examples estimates, and the targets."""
    terms, token_count = defaultdict[str | None, list[tuple[float, float]]](list), 0
    for chat in chats:
        encoder.skipped_replies.record_chat(chat)
        for segment, start in enumerate(range(0, len(chat.reply_indexes), SEGMENT_REPLY_COUNT)):
            loss_sum, count = compute_total_loss(model, encode_held_out_windows(encoder, chat, segment))
            if count:
                weight = min(len(chat.reply_indexes) - start, SEGMENT_REPLY_COUNT) / len(chat.reply_indexes)
                terms[chat.client_id].append((loss_sum / count, weight))
                token_count += count
    losses = [fmean(*zip(*pairs, strict=True)) for pairs in terms.values()]
    return fmean(losses or [0.0]), token_count


def evaluate_model(
    model_directory: Path,
    chats: Sequence[Chat],
    max_length: int,
    sample_count: int = 0,
    baseline: Baseline | None = None,
    is_held_out: bool = False,
) -> Evaluation:
    """With `is_held_out`, the loss is that of a job's gain: each client_id counts equally, and its chats."""
    encoder, model = _load_model(model_directory, max_length)
    if is_held_out:
        loss, token_count = _compute_held_out_loss(model, encoder, chats)
    else:
        loss_sum, token_count = compute_total_loss(model, encoder.encode_chats(chats))
        loss = loss_sum / max(token_count, 1)
    if not token_count:
        causes = "; ".join(encoder.skipped_replies.list_causes()) or "the file has no chat"
        raise InvalidInputError(f"the chat file has no reply to evaluate: {causes}")
    encoder.skipped_replies.log_causes()
    spread_chats = chats[:: max(len(chats) // max(sample_count, 1), 1)]
    chat_prompts = list(itertools.islice(_iterate_chat_prompts(encoder, spread_chats), sample_count))
    drift, drift_prompts = None, list[_SamplePrompt]()
    if baseline is not None and baseline.vocabulary == encoder.template.tokenizer.get_vocab():
        drift, drift_prompts = _measure_drift(model, baseline)
    samples, drift_samples = (
        _generate_samples(model, encoder, prompts) for prompts in (chat_prompts, drift_prompts[:sample_count])
    )
    return Evaluation(loss, token_count, samples, drift, drift_samples)


def compute_held_out_loss(model_directory: Path, chat_path: Path, max_length: int) -> float:
    """Return the mean cross-entropy per assistant token of all chats in `chat_path`."""
    return evaluate_model(model_directory, read_chats(chat_path), max_length).loss


def compute_gguf_loss(chats: Sequence[Chat], model_path: Path, max_length: int) -> float:
    """Return the loss that `eval --data` computes for the GGUF file at `model_path`."""
    with open_scratch_directory() as directory:
        return evaluate_model(convert_to_directory(model_path, directory / "model"), chats, max_length).loss


def list_job_specs(model_paths: Iterable[Path]) -> list[JobSpec]:
    """Return the settings of the job of each exported directory or GGUF file among `model_paths`."""
    return [
        read_provenance(path).descriptor.spec
        for path in model_paths
        if (get_sidecar_path(path) if path.is_file() else path / PROVENANCE_FILE_NAME).is_file()
    ]


def select_evaluated_chats(chats: Sequence[Chat], periods: Periods, specs: Iterable[JobSpec]) -> list[Chat]:
    """Return the held-out chats of `periods`, without the replies that a job of `specs` has trained.

    An opening can be frequent in a job's periods and rare in `periods`, so the chats of both classify it.
    """
    days = {chat.creation_day for chat in select_period_chats(chats, periods)}
    if all(period_sets := [periods, *(spec.periods for spec in specs)]):
        chats = select_period_chats(chats, sum(period_sets, ()))
    if not (selected := [chat for chat in select_held_out_chats(chats) if chat.creation_day in days]):
        raise InvalidInputError(f"the chat file has no held-out chat in the periods {', '.join(periods)}")
    return selected


def choose_max_length(model_paths: Iterable[Path]) -> int:
    """Return the `max_length` of the first export's job. Losses are comparable only at one length."""
    return next((spec.max_length for spec in list_job_specs(model_paths)), _DEFAULT_MAX_LENGTH)


def is_trained_export(model_directory: Path) -> bool:
    """Return whether the directory is the export of a version after version 0."""
    is_export = (model_directory / PROVENANCE_FILE_NAME).is_file()
    return is_export and read_provenance(model_directory).latest_version > 0
