"""Mamba-1's recurrence for training on a CPU.

Transformers' own version builds every step's coefficients at once, and its backward pass is quadratic in
the length: at 512 tokens, one layer of a 3B model needs over 1 GB. See journal/trained-values-memory.md.
"""

import contextlib
import sys
import threading
from collections.abc import Iterator
from functools import partial

import torch
from torch.utils.checkpoint import checkpoint

_FUNCTION_NAME = "mamba_selective_scan"
_SEGMENT_LENGTH = 32
# The function is a global of the model's module, which the trainers of one process share.
_replacement_lock = threading.Lock()


def _run_segment(
    state: torch.Tensor, decay_rates: torch.Tensor, *sequences: torch.Tensor
) -> tuple[torch.Tensor, torch.Tensor]:
    """Return the last state, and the outputs as (batch, channel, time)."""
    outputs = []
    for time_step, scaled_input, input_weight, output_weight in zip(
        *(sequence.permute(2, 0, 1).contiguous()[..., None] for sequence in sequences), strict=True
    ):
        state = torch.addcmul((decay_rates * time_step).exp() * state, scaled_input, input_weight.mT)
        outputs.append(state @ output_weight)
    return state, torch.cat(outputs, 2)


def _run_scan(
    inputs: torch.Tensor,
    time_steps: torch.Tensor,
    decay_rates: torch.Tensor,
    input_weights: torch.Tensor,
    output_weights: torch.Tensor,
    /,
    D: torch.Tensor,
    z: torch.Tensor,
    delta_bias: torch.Tensor | None,
    **_: object,
) -> torch.Tensor:
    """`inputs` is (batch, channel, time) and `decay_rates` (channel, state)."""
    time_steps = time_steps.float() if delta_bias is None else time_steps.float() + delta_bias[:, None]
    time_steps = torch.nn.functional.softplus(time_steps)
    sequences = (time_steps, time_steps * inputs, input_weights.float(), output_weights.float())
    state, outputs = time_steps.new_zeros(len(inputs), *decay_rates.shape), []
    needs_gradient = any(tensor.requires_grad for tensor in (decay_rates, *sequences))
    # Only the reentrant variant records no graph, whose nodes would be a large part of the memory.
    run_segment = partial(checkpoint, _run_segment, use_reentrant=True) if needs_gradient else _run_segment
    for segments in zip(*(sequence.split(_SEGMENT_LENGTH, 2) for sequence in sequences), strict=True):
        state, output = run_segment(state, decay_rates, *segments)
        outputs.append(output)
    output = (torch.cat(outputs, 2) + inputs * D[:, None]) * torch.nn.functional.silu(z)
    return output.to(inputs.dtype)


@contextlib.contextmanager
def replace_selective_scan(model: torch.nn.Module) -> Iterator[None]:
    """The trial step compares the result with the original function's."""
    module = sys.modules[type(model).__module__]
    with contextlib.ExitStack() as stack:
        if hasattr(module, _FUNCTION_NAME):
            stack.enter_context(_replacement_lock)
            stack.callback(setattr, module, _FUNCTION_NAME, getattr(module, _FUNCTION_NAME))
            setattr(module, _FUNCTION_NAME, _run_scan)
        yield
