import numpy as np
import pytest

from fedlap.aggregation.sizing.planning import BLANK_KEY, add_masking
from fedlap.codec.master import advance_master
from fedlap.codec.stripes import get_block_values
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.layout import BlockLayout, ModelLayout, TensorLayout
from fedlap.protocol.privacy import DEMO_POLICY


def create_job(shapes, **settings):
    tensors = tuple(TensorLayout(str(index), shape) for index, shape in enumerate(shapes))
    block = BlockLayout("block", sum(int(np.prod(shape)) for shape in shapes), tensors)
    spec = JobSpec(rounds=2, clients_per_round=2000, **settings)
    job = create_descriptor("job", spec, ModelLayout("test", "bfloat16", 0.02, (block, block)))
    return add_masking(job, DEMO_POLICY, BLANK_KEY)


def compute_steps(job, start, count):
    return advance_master(job, 0, start, np.zeros(count, np.float32), np.ones(count, np.float32)).tolist()


def test_noise_lowers_the_rate_of_vectors_further_in_any_range():
    job = create_job([(3,), (10_000, 10_000), (20_000,)], privacy_epsilon=8)
    rate, factor = job.server_learning_rate, job.masking.vector_rate_factor
    assert factor < 0.5
    rate, vector_rate = pytest.approx(rate), pytest.approx(rate * factor)
    assert compute_steps(job, 1, 4) == [vector_rate, vector_rate, rate, rate]
    assert compute_steps(job, 5, 2) == [rate, rate]
    position = len(get_block_values(job, 0).list_indices(0, 10**8 + 3))
    assert compute_steps(job, position - 1, 3) == [rate, vector_rate, vector_rate]


def test_vectors_keep_the_common_rate_without_noise_or_without_matrices():
    for job in (create_job([(1,), (100, 100)]), create_job([(10**8,)], privacy_epsilon=8)):
        assert compute_steps(job, 0, 2) == [pytest.approx(job.server_learning_rate)] * 2
