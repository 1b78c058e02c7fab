import numpy as np
import pytest

from fedlap.codec.grid import Segment
from fedlap.codec.patch import PATCH_CHUNK_PARAMETERS, apply_patch, encode_patch
from fedlap.codec.stripes import TrainedValues
from fedlap.protocol.errors import InvalidInputError


def list_stripes(parameter_count):
    runs = np.arange(parameter_count) // 64
    return (159 * runs + runs // 256) % 256


@pytest.mark.parametrize("parameter_count", [1, 64, 1000, 16_384, 70_001])
@pytest.mark.parametrize("stripe_count", [1, 8, 200, 256])
def test_both_orders_follow_the_definition(parameter_count, stripe_count):
    trained, stripes = TrainedValues(parameter_count, stripe_count), list_stripes(parameter_count)
    values, indices = np.arange(1, parameter_count + 1), np.flatnonzero(stripes < stripe_count)
    assert trained.count == indices.size
    generator = np.random.default_rng(parameter_count)
    for start, stop in [
        (0, parameter_count),
        *np.sort(generator.integers(parameter_count + 1, size=(30, 2))).tolist(),
    ]:
        expected = indices[(start <= indices) & (indices < stop)]
        assert np.array_equal(trained.list_indices(start, stop), expected)
        assert trained.count_before(start) == (indices < start).sum()
        assert np.array_equal(trained.gather(values[start:stop], start), values[expected])
        trained.scatter(values[expected], output := np.zeros(stop - start, int), start)
        assert np.array_equal(output, (values * (stripes < stripe_count))[start:stop])
    words = trained.arrange_for_upload(values[indices], stripe_count)
    assert np.array_equal(words[words > 0], values[np.argsort(stripes, kind="stable")][: indices.size])
    runs, run_stripes = trained.locate_runs(0, trained.count)
    assert np.array_equal(words.reshape(-1, 64)[runs].reshape(-1)[: trained.count], values[indices])
    assert np.array_equal(run_stripes, stripes[indices[::64]])


@pytest.mark.parametrize("column_count", [576, 3072, 4096, 8192])
def test_few_stripes_reach_every_column_and_are_spread_over_the_rows(column_count):
    is_trained = (list_stripes(2048 * column_count) < 8).reshape(2048, -1)
    assert is_trained.mean(axis=0).min() > 0.5 / 32
    assert is_trained.reshape(256, -1).any(axis=1).all()


@pytest.mark.parametrize("parameter_count", [100, 2 * PATCH_CHUNK_PARAMETERS + 70])
def test_patch_holds_only_the_trained_values(parameter_count):
    generator = np.random.default_rng(1)
    old, other = generator.integers(2**16, size=(2, parameter_count), dtype=np.uint16)
    new = np.where(list_stripes(parameter_count) < 8, other, old)
    for grid in ((), (Segment(0, 90, 0.0), Segment(90, parameter_count, 2.0**-9))):
        patch = encode_patch(old, new, "bfloat16", grid, 8)
        assert len(patch) <= 24 + 2 * TrainedValues(parameter_count, 8).count
        assert np.array_equal(apply_patch(old, patch, parameter_count, "bfloat16"), new)
        with pytest.raises(InvalidInputError, match="needs a source"):
            apply_patch(None, patch, parameter_count, "bfloat16")
