import numpy as np
import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file

from fedlap.codec.master import advance_master
from fedlap.codec.stripes import get_block_values
from fedlap.model.importer import import_checkpoint
from fedlap.protocol.encoding import compute_chunks_digest
from fedlap.protocol.privacy import DEMO_POLICY, PrivacyPolicy
from fedlap.training.inspection import inspect_model
from tests.support.checkpoints import create_checkpoint
from tests.support.imported_job import ImportedJob

VALUE_NAME, OUTPUT_NAME = (f"model.layers.1.self_attn.{kind}_proj.weight" for kind in "vo")


def import_rescaled_model(directory, scale, policy, **settings):
    """The model's function is the same for every `scale`, but noise on VALUE_NAME counts `scale` times."""
    transformers.set_seed(0)
    source = create_checkpoint(directory / "source")
    tensors = load_file(source / "model.safetensors")
    tensors |= {VALUE_NAME: tensors[VALUE_NAME] / scale, OUTPUT_NAME: tensors[OUTPUT_NAME] * scale}
    save_file({name: torch.clone(tensor) for name, tensor in tensors.items()}, source / "model.safetensors")
    return ImportedJob(source, directory, policy, **{"clients_per_round": 100} | settings).descriptor


def compute_step(job, name):
    """Return the step of the tensor `name` of block 1 for a mean of 1."""
    trained, tensors = get_block_values(job, 1), job.layout.blocks[1].tensors
    names = np.repeat([item.name for item in tensors], [np.prod(item.shape) for item in tensors])
    master = advance_master(
        job, 1, 0, np.zeros(trained.count, np.float32), np.ones(trained.count, np.float32)
    )
    (step,) = set(master[trained.gather(names) == name])
    return step / job.server_learning_rate


def test_a_matrix_that_amplifies_noise_gets_a_lower_rate_under_a_guarantee_only(tmp_path):
    first, second = (
        import_rescaled_model(tmp_path / str(scale), scale, PrivacyPolicy()) for scale in (4, 32)
    )

    assert compute_step(second, VALUE_NAME) / compute_step(first, VALUE_NAME) == pytest.approx(
        8**-1.4, rel=0.5
    )
    assert compute_step(second, OUTPUT_NAME) == pytest.approx(1)
    assert compute_step(import_rescaled_model(tmp_path, 32, DEMO_POLICY), VALUE_NAME) == pytest.approx(1)


def test_under_heavy_noise_the_step_does_not_depend_on_the_learning_rate(tmp_path):
    jobs = [
        import_rescaled_model(
            tmp_path / str(rate), 1, PrivacyPolicy(), learning_rate=rate, privacy_epsilon=0.1
        )
        for rate in (0.1, 1.0)
    ]
    steps = [job.server_learning_rate * job.masking.clip_level * job.masking.scale for job in jobs]

    assert steps[0] == pytest.approx(steps[1], rel=0.02)


@pytest.mark.parametrize(
    ("idle_count", "has_override", "expected_counts"),
    [(32, False, [8]), (3, False, [3]), (0, False, [1]), (0, True, [])],
)
def test_the_trial_uses_only_idle_cores(tmp_path, monkeypatch, idle_count, has_override, expected_counts):
    thread_counts, percents = [], [0] * idle_count + [100] * (32 - idle_count)
    monkeypatch.setattr("fedlap.training.pytorch.threads._DEFAULT_THREAD_COUNT", 32)
    monkeypatch.setattr("fedlap.training.pytorch.threads.count_usable_cpus", lambda: 32)
    monkeypatch.setattr("os.sched_getaffinity", lambda _: set(range(32)))
    monkeypatch.setattr("psutil.cpu_percent", lambda *_, **__: percents)
    monkeypatch.setattr(torch, "set_num_threads", thread_counts.append)
    if not has_override:
        monkeypatch.delenv("OMP_NUM_THREADS")
    import_checkpoint(create_checkpoint(tmp_path), compute_chunks_digest, inspect_model)
    assert thread_counts == expected_counts
