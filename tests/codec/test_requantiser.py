"""Adding a change to the codes of a GGUF tensor."""

import numpy as np
import pytest

from fedlap.codec.ggml import dequantise_to_floats, get_group_sizes
from fedlap.codec.requantiser import add_change

TYPES = ["Q4_0", "Q4_1", "Q5_0", "Q5_1", "Q8_0", "Q4_K", "Q5_K", "Q6_K"]


def create_tensor(tensor_type):
    """Return random groups whose float16 factors are all 2**-10, and their values."""
    group_values, group_bytes = get_group_sizes(tensor_type)
    groups = np.random.default_rng(0).integers(256, size=(2**17 // group_values, group_bytes), dtype=np.uint8)
    columns = [-1] if tensor_type == "Q6_K" else [0] if tensor_type.endswith("0") else [0, 1]
    groups.view(np.float16)[:, columns] = 2**-10
    return groups.reshape(-1), dequantise_to_floats(groups, tensor_type)


@pytest.mark.parametrize("tensor_type", TYPES)
@pytest.mark.parametrize(
    ("step_count", "min_projection", "max_relative_error"), [(0.05, 0.99, 12.0), (1.0, 0.85, 0.25)]
)
def test_stored_change_has_the_projection_of_the_change(
    tensor_type, step_count, min_projection, max_relative_error
):
    data, values = create_tensor(tensor_type)
    step = 2**-10 * {"Q4_K": 32, "Q5_K": 32, "Q6_K": 64}.get(tensor_type, 1)
    change = np.random.default_rng(1).normal(0, step_count * step, values.size).astype(np.float32)
    change.reshape(-1, 256)[1::2] = 0
    stored = dequantise_to_floats(add_change(data, tensor_type, change, tensor_type), tensor_type) - values
    assert min_projection < stored @ change / (change @ change) < 1.01
    assert np.square(stored - change).sum() < max_relative_error * (change @ change)
    assert not stored[change == 0].any()


@pytest.mark.parametrize("tensor_type", TYPES)
def test_no_change_keeps_every_byte(tensor_type):
    data, values = create_tensor(tensor_type)
    assert np.array_equal(add_change(data, tensor_type, np.zeros_like(values), tensor_type), data)


@pytest.mark.parametrize("tensor_type", TYPES)
def test_change_beyond_the_range_of_the_codes_gets_larger_scales(tensor_type):
    data, values = create_tensor(tensor_type)
    stored = dequantise_to_floats(add_change(data, tensor_type, values, tensor_type), tensor_type)
    assert np.array_equal(stored, 2 * values)
