"""How much noise on each of a model's matrices raises its loss. See journal/noise-sensitivity.md.

Noise of variance v on a value costs about v / 2 times the value's Fisher information, which the squared
gradient per token estimates. Between the matrices of one model it differs by a factor of 100.
"""

import math
from collections.abc import Mapping

import numpy as np
import torch

from fedlap.protocol.layout import RATE_FACTOR_EXPONENT
from fedlap.training.encoding.chat_encoder import ChatEncoder
from fedlap.training.encoding.examples import Example
from fedlap.training.evaluation.general_prompts import GENERAL_PROMPTS
from fedlap.training.pytorch.stored_model import StoredModel
from fedlap.training.pytorch.working_copy import WorkingCopy

_PASS_COUNT = 4


def _measure_information(model: StoredModel, encoder: ChatEncoder, working_copy: WorkingCopy) -> torch.Tensor:
    """Return the squared gradient per token of each of the working copy's values, on general text."""
    squares, target_count = torch.zeros_like(working_copy.gradient), 0
    row_count = len(model.module.get_input_embeddings().weight)
    for index in range(_PASS_COUNT):
        token_ids = np.array(
            encoder.template.tokenizer.encode("\n".join(GENERAL_PROMPTS[index::_PASS_COUNT]), verbose=False)
        )
        if len(token_ids := token_ids[token_ids < row_count][: encoder.max_length]) > 1:
            working_copy.gradient.zero_()
            model.accumulate_gradients([Example(token_ids, np.arange(1, len(token_ids)))], working_copy)
            squares.addcmul_(working_copy.gradient, working_copy.gradient)
            target_count += len(token_ids) - 1
    return squares / target_count


def measure_sensitivity(
    model: StoredModel, encoder: ChatEncoder, working_copy: WorkingCopy, matrix_sizes: Mapping[str, int]
) -> tuple[dict[str, float], float | None]:
    """Return the matrices' TensorLayout.rate_factor, and ModelLayout.noise_sensitivity.

    `working_copy` holds the stored values of a sample of every layer.
    """
    squares = _measure_information(model, encoder, working_copy)
    means = {
        name: squares[working_copy.locate_range(name, 0, size)].mean().item()
        for name, size in matrix_sizes.items()
    }
    # A small matrix may have no sampled value, and an expert may get no token.
    if not (means := {name: mean for name, mean in means.items() if 0 < mean < math.inf}):
        return {}, None
    information, sizes = np.array(list(means.values())), [matrix_sizes[name] for name in means]
    median = np.quantile(information, 0.5, method="inverted_cdf", weights=sizes)
    factors = np.minimum((information / median) ** RATE_FACTOR_EXPONENT, 1)
    # Two digits make the layout independent of the order of the floating-point sums, with rare exceptions.
    *rate_factors, total = (
        float(f"{item:.2g}") for item in (*factors, (factors**2 * information) @ sizes / 2)
    )
    return dict(zip(means, rate_factors, strict=True)), total
