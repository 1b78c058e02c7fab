"""Greedy replies, so that equal models give equal text."""

import contextlib
import itertools
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import torch

from fedlap.protocol.errors import InvalidInputError, describe_error
from fedlap.training.encoding.chat_encoder import ChatEncoder
from fedlap.training.encoding.examples import Example
from fedlap.training.pytorch.causal_model import limit_max_length

_MAX_REPLY_TOKENS = 48
_MAX_PROMPT_TOKENS = 512
# A decoding step reads every weight, so a batch costs little more than one prompt.
_BATCH_SIZE = 12


def _generate_tokens(model: Any, **options: Any) -> Any:
    """Training needs no cache, so a model may have none that works, such as a hybrid without attention."""
    with contextlib.suppress(Exception):
        return model.generate(do_sample=False, **options)
    try:
        return model.generate(do_sample=False, use_cache=False, **options)
    except Exception as error:  # A model can fail in any way.
        raise InvalidInputError(
            f"{type(model).__name__} cannot generate a reply: {describe_error(error)}"
        ) from error


def generate_replies(model: Any, encoder: ChatEncoder, prompts: Sequence[list[int]]) -> Iterator[Example]:
    """Yield each prompt with its reply, whose tokens are the targets. Long prompts are left-truncated."""
    stop_token_ids = encoder.template.stop_token_ids
    context_length = limit_max_length(model.config, _MAX_PROMPT_TOKENS + _MAX_REPLY_TOKENS)
    reply_length = min(_MAX_REPLY_TOKENS, context_length // 2)

    def truncate_prompt(prompt: list[int]) -> torch.Tensor:
        bos_count = encoder.count_bos_tokens(prompt)
        return torch.tensor(prompt[:bos_count] + prompt[reply_length - context_length :][bos_count:])

    rows = map(truncate_prompt, prompts)
    while batch := list(itertools.islice(rows, _BATCH_SIZE)):
        input_ids, attention_mask = (
            torch.nn.utils.rnn.pad_sequence(tensors, batch_first=True, padding_side="left")
            for tensors in (batch, list(map(torch.ones_like, batch)))
        )
        output_ids = _generate_tokens(
            model,
            inputs=input_ids,
            attention_mask=attention_mask,
            max_new_tokens=reply_length,
            eos_token_id=stop_token_ids,
            pad_token_id=stop_token_ids[0],
        )
        for prompt_ids, reply_ids in zip(batch, output_ids[:, input_ids.shape[1] :], strict=True):
            text_length = int((torch.isin(reply_ids, torch.tensor(stop_token_ids)).cumsum(0) == 0).sum())
            token_ids = torch.cat([prompt_ids, reply_ids[: text_length + 1]])
            yield Example(token_ids.numpy(), np.arange(len(prompt_ids), len(token_ids)))


def decode_reply(encoder: ChatEncoder, token_ids: list[int]) -> str:
    return str(encoder.template.tokenizer.decode(token_ids, skip_special_tokens=True)).strip()
