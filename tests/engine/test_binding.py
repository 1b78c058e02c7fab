"""The engine through its Python binding. `make test-sdk` runs the tests of the C interface."""

import dataclasses
import threading
from concurrent.futures import ThreadPoolExecutor

import fedlap_engine
import numpy as np
import pytest
from fedlap_engine import FileRange, Options, Role, Training

from fedlap.codec.floats import round_to_bits
from tests.engine.golden import CONFIG, Golden


@pytest.fixture(scope="module")
def golden():
    return Golden()


def compute_gradient(model, golden, examples, **options):
    training = Training(0, golden.values, np.zeros_like(golden.values))
    return model.compute_losses(examples, Options(**options), training), training.gradient


def compute_relative_error(actual, expected):
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)


@pytest.mark.parametrize("kernel_name", fedlap_engine.list_kernel_names())
def test_values_losses_and_gradient_are_those_of_gguf_and_transformers(golden, kernel_name):
    model = golden.create_model(kernel_name)
    losses, gradient = compute_gradient(model, golden, golden.examples)

    assert losses == pytest.approx(golden.losses, rel=0.005)
    assert compute_relative_error(gradient, golden.gradient) < 0.06
    for slot, values in golden.stored_values.items():
        first_row = min(len(values) - 1, 3)
        expected_bits = round_to_bits(values[first_row:].reshape(-1), "bfloat16")
        assert np.array_equal(model.read_rows(*slot, first_row, len(values) - first_row), expected_bits), slot


def test_examples_of_several_passes_give_the_sum_of_their_separate_gradients(golden):
    model, generator = golden.create_model(), np.random.default_rng(1)
    examples = [
        (np.r_[0:30, generator.integers(CONFIG.vocabulary_size, size=length)], np.arange(20, 30 + length))
        for length in (700, 1, 200, 150, 300, 64)
    ]
    losses, gradient = compute_gradient(model, golden, examples, thread_count=3)
    separate_losses, gradients = zip(
        *(compute_gradient(model, golden, [item]) for item in examples), strict=True
    )

    assert losses == pytest.approx(np.ravel(separate_losses), rel=0.002)
    assert compute_relative_error(gradient, sum(gradients)) < 0.03


@pytest.mark.parametrize("part", ["base", "overlay"])
@pytest.mark.parametrize("is_truncated", [False, True])
def test_changed_file_fails_the_pass_and_the_read(golden, tmp_path, part, is_truncated):
    model, tensor = golden.create_model(), golden.tensors[1, Role.UP]
    expected_losses = model.compute_losses(golden.examples, Options())
    data = bytearray(getattr(tensor, part).tobytes())
    (path := tmp_path / "tensor").write_bytes(b"abc" + data)
    with path.open("rb") as file:
        model.set_tensor(1, Role.UP, dataclasses.replace(tensor, **{part: FileRange(file, 3, len(data))}))
        assert model.compute_losses(golden.examples, Options()) == expected_losses
        data[-1] ^= 1
        path.write_bytes(b"abc" + data[: len(data) - is_truncated])
        message = "end of file" if is_truncated else "UP of layer 1 has changed"

        with pytest.raises(fedlap_engine.IntegrityError, match=message):
            model.compute_losses(golden.examples, Options(thread_count=3))
        with pytest.raises(fedlap_engine.IntegrityError, match=message):
            model.read_rows(1, Role.UP, 0, tensor.row_count)


@pytest.mark.parametrize("value", [np.nan, np.inf])
@pytest.mark.parametrize("role", [Role.QUERY, Role.GATE, Role.DOWN, Role.ATTENTION_NORM])
def test_int8_does_not_hide_a_diverged_value(golden, role, value):
    training = Training(0, golden.values.copy(), np.zeros_like(golden.values))
    training.values[golden.tensors[0, role].trained_offset] = value

    assert not np.isfinite(golden.create_model().compute_losses(golden.examples, Options(), training)).any()


def test_another_thread_cancels_a_running_pass(golden):
    model, polled_event, cancel_event = golden.create_model("portable"), threading.Event(), threading.Event()

    def is_cancelled():
        result = cancel_event.is_set()
        polled_event.set()
        return result

    examples = [(np.ones(8000, np.int64), np.arange(1, 8000))]
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(compute_gradient, model, golden, examples, is_cancelled=is_cancelled)
        assert polled_event.wait(30)
        cancel_event.set()

        assert isinstance(future.exception(), fedlap_engine.CancelledError)


def test_arrays_that_the_engine_would_misread_are_refused(golden):
    model, values = golden.create_model(), golden.values
    for gradient in (values[:-1].copy(), values.astype(np.float64), np.repeat(values, 2)[::2]):
        with pytest.raises(fedlap_engine.InvalidArgumentError):
            model.compute_losses(golden.examples, Options(), Training(0, values, gradient))
    with pytest.raises(fedlap_engine.InvalidArgumentError, match="token_ids"):
        model.compute_losses([(np.array([1, 2**32 + 1]), np.array([1]))], Options())
