"""Drift: the mean KL divergence per token from a baseline model, on the baseline's own greedy replies."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import torch

from fedlap.training.encoding.chat_encoder import ChatEncoder
from fedlap.training.encoding.examples import Example
from fedlap.training.evaluation.generation import generate_replies
from fedlap.training.pytorch.loss import compute_target_logits

# The other tokens count as one outcome, so the baseline model need not stay in memory.
# The result is a lower bound; journal/forgetting.md compares it with the exact divergence.
_TOP_TOKEN_COUNT = 1024


@dataclass(frozen=True)
class BaselineReply:
    prompt: str
    example: Example
    top_token_ids: torch.Tensor
    """(target, rank): the baseline's most likely tokens."""
    log_probabilities: torch.Tensor
    """(target, rank): of `top_token_ids`, and in the last column of all other tokens together."""


@dataclass(frozen=True)
class Baseline:
    vocabulary: dict[str, int]
    replies: list[BaselineReply]


def _compute_log_probabilities(model: Any, example: Example) -> torch.Tensor:
    with torch.no_grad():
        return compute_target_logits(model, [example])[0].log_softmax(1)


def _merge_other_tokens(log_probabilities: torch.Tensor, token_ids: torch.Tensor) -> torch.Tensor:
    remainder = log_probabilities.scatter(1, token_ids, -torch.inf).logsumexp(1, keepdim=True)
    return torch.cat([log_probabilities.gather(1, token_ids), remainder], 1)


def record_baseline(model: Any, encoder: ChatEncoder, prompts: Sequence[str]) -> Baseline:
    """Generate the reply of `model` to each prompt, and keep its distribution at every token."""
    chats = ([{"role": "user", "content": text}, {"role": "assistant", "content": "Yes"}] for text in prompts)
    prompt_ids = [encoder.encode_last_reply(chat, {})[0] for chat in chats]
    replies = []
    for prompt, example in zip(prompts, generate_replies(model, encoder, prompt_ids), strict=True):
        log_probabilities = _compute_log_probabilities(model, example)
        token_ids = log_probabilities.topk(min(_TOP_TOKEN_COUNT, log_probabilities.shape[1] - 1)).indices
        replies.append(
            BaselineReply(prompt, example, token_ids, _merge_other_tokens(log_probabilities, token_ids))
        )
    return Baseline(encoder.template.tokenizer.get_vocab(), replies)


def compute_divergences(model: Any, baseline: Baseline) -> list[torch.Tensor]:
    """Return KL(baseline || model) in nats at each token of each of the baseline's replies."""
    return [
        torch.nn.functional.kl_div(
            _merge_other_tokens(_compute_log_probabilities(model, reply.example), reply.top_token_ids),
            reply.log_probabilities,
            reduction="none",
            log_target=True,
        ).sum(1)
        for reply in baseline.replies
    ]
