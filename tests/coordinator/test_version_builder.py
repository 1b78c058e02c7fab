import numpy as np
import pytest

from fedlap.codec.floats import convert_to_float32
from fedlap.codec.stripes import get_block_values
from fedlap.model.history import SNAPSHOT_INTERVAL, find_delta_chain, rebuild_revision
from fedlap.protocol.privacy import DEMO_POLICY
from tests.support.checkpoints import create_checkpoint
from tests.support.imported_job import ImportedJob


def compute_mean_value(bits):
    return convert_to_float32(bits, "bfloat16").mean(dtype=np.float64)


@pytest.fixture
def job(tmp_path):
    return ImportedJob(
        create_checkpoint(tmp_path / "source", layer_count=2), tmp_path, revision_precision="grid"
    )


def test_a_masked_job_stores_and_changes_only_its_trained_values_however_long_it_runs(tmp_path):
    checkpoint = create_checkpoint(tmp_path / "source", layer_count=2)
    job = ImportedJob(checkpoint, tmp_path, DEMO_POLICY, rounds=40, upload_bits=2, revision_precision="grid")
    initial, trained = job.blocks[0], get_block_values(job.descriptor, 0)
    for _ in range(40):
        job.append_version(0.001)
    assert np.array_equal(np.flatnonzero(job.blocks[0] != initial), trained.list_indices(0, initial.size))
    changes = [change for _, change in job.chain.list_changes(0, 0, 40)]
    sizes = [
        len(job.store.read_blob(digest))
        for item in changes
        for digest in (item.patch, item.snapshot)
        if digest
    ]
    assert len(sizes) > len(changes) and max(sizes) < 2 * trained.count < initial.size
    assert len(find_delta_chain(job.chain, 0, 40).patches) < SNAPSHOT_INTERVAL
    assert np.array_equal(rebuild_revision(job.chain, 0, 40, job.store.read_blob), job.blocks[0])
    continued = ImportedJob(
        job.export_version(40, tmp_path / "export"), tmp_path / "next", revision_precision="grid"
    )
    assert continued.descriptor.dithers


def test_steps_far_below_the_quantum_accumulate_in_the_master(job):
    initial_mean, step = compute_mean_value(job.blocks[0]), max(job.descriptor.quanta[0]) / 10
    for _ in range(30):
        job.append_version(step)
    assert compute_mean_value(job.blocks[0]) - initial_mean == pytest.approx(15 * step, rel=0.02)


def test_a_job_that_starts_on_the_grid_publishes_steps_far_below_the_quantum(job, tmp_path):
    for _ in range(2):
        job.append_version(0.0)
    assert not job.descriptor.dithers
    continued = ImportedJob(
        job.export_version(2, tmp_path / "export"), tmp_path / "continued", revision_precision="grid"
    )
    assert continued.descriptor.dithers == continued.descriptor.quanta
    block, step = continued.get_next_block(), max(continued.descriptor.quanta[0]) / 10
    initial_mean = compute_mean_value(continued.blocks[block])
    continued.append_version(step)
    assert compute_mean_value(continued.blocks[block]) - initial_mean == pytest.approx(step, rel=0.1)
    continued.append_version(0.0)
    assert np.array_equal(continued.blocks[1 - block], job.blocks[1 - block])
