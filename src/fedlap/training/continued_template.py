"""The compiled chat template for a continuation whose origin has none, as no job before release 0.5.0 has."""

import math
from pathlib import Path

from fedlap.protocol.errors import InvalidInputError
from fedlap.training.encoding.template_compiler import compile_template
from fedlap.training.encoding.tokenizer import require_same_tokens
from fedlap.training.pytorch.causal_model import load_encoder

_MAX_CONTEXT_LENGTH = 2**31


def compile_origin_template(directory: Path) -> bytes:
    """Return the table for a job's assets in `directory`, or raise InvalidInputError with the obstacle."""
    encoder = load_encoder(directory, _MAX_CONTEXT_LENGTH)
    require_same_tokens(directory, encoder.template.tokenizer)
    if math.isinf(encoder.vocabulary_size):
        raise InvalidInputError("config.json has no vocab_size")
    return compile_template(encoder, directory, int(encoder.vocabulary_size), encoder.max_length)
