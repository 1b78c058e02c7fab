"""Evaluation of model directories on a local chat file."""

import itertools
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import torch

from fedlap.model.provenance import PROVENANCE_FILE_NAME, read_provenance
from fedlap.protocol.errors import InvalidInputError
from fedlap.training.causal_model import (
    compute_mean_loss,
    limit_max_length,
    load_causal_model,
    load_tokenizer,
)
from fedlap.training.chats import Chat, read_chats
from fedlap.training.examples import create_examples, list_reply_indexes, render_messages

_MAX_REPLY_TOKENS = 48
_DEFAULT_MAX_LENGTH = 512
# One chat is too small for more threads, and on a busy machine they all wait for the slowest.
_MAX_THREAD_COUNT = 8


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


def _generate_reply(model: Any, tokenizer: Any, chat: Chat, max_length: int) -> SampleReply:
    """Decode the chat's first reply greedily, so that equal models give equal text."""
    index = list_reply_indexes(chat)[0]
    prompt = render_messages(tokenizer, chat.messages[:index], is_prompt=True)
    context_length = limit_max_length(model, max_length + _MAX_REPLY_TOKENS)
    reply_length = min(_MAX_REPLY_TOKENS, context_length // 2)
    encoding = tokenizer(prompt, add_special_tokens=False, return_tensors="pt", verbose=False)
    token_ids = encoding["input_ids"][:, reply_length - context_length :]
    output_ids = model.generate(
        token_ids,
        attention_mask=torch.ones_like(token_ids),
        max_new_tokens=reply_length,
        do_sample=False,
        pad_token_id=tokenizer.eos_token_id,
    )
    reply = tokenizer.decode(output_ids[0, token_ids.shape[1] :], skip_special_tokens=True)
    return SampleReply(chat.messages[index - 1]["content"], chat.messages[index]["content"], reply.strip())


def evaluate_model(
    model_directory: Path, chat_path: Path, max_length: int, sample_count: int = 0
) -> Evaluation:
    """Evaluate in float32, so that the result does not depend on the CPU's 16-bit support."""
    torch.set_num_threads(min(torch.get_num_threads(), _MAX_THREAD_COUNT))
    chats = read_chats(chat_path)
    model, tokenizer = load_causal_model(model_directory, torch.float32), load_tokenizer(model_directory)
    examples = create_examples(tokenizer, chats, limit_max_length(model, max_length))
    if not examples:
        raise InvalidInputError(f"{chat_path} has no chat with an assistant reply")
    spread_chats = chats[:: max(len(chats) // max(sample_count, 1), 1)]
    usable_chats = (chat for chat in spread_chats if create_examples(tokenizer, [chat], max_length))
    sample_chats = itertools.islice(usable_chats, sample_count)
    return Evaluation(
        loss=compute_mean_loss(model, examples),
        token_count=sum(len(example.target_positions) for example in examples),
        samples=[_generate_reply(model, tokenizer, chat, max_length) for chat in sample_chats],
    )


def compute_held_out_loss(model_directory: Path, chat_path: Path, max_length: int) -> float:
    """Return the mean cross-entropy per assistant token of all chats in `chat_path`."""
    return evaluate_model(model_directory, chat_path, max_length).loss


def choose_max_length(model_directories: Iterable[Path]) -> int:
    """Return the `max_length` of the first export's job. Losses are comparable only at one length."""
    for directory in model_directories:
        if (directory / PROVENANCE_FILE_NAME).is_file():
            return read_provenance(directory).descriptor.spec.max_length
    return _DEFAULT_MAX_LENGTH
