"""An abandoned call on a chat loads the device while the next private job is measured."""

import pytest
from msgspec.structs import replace

from fedlap.client.trainer import StepTimes
from tests.client.scheduled_client import LOCAL_STEPS, MeasuredTrainer, load_client
from tests.client.virtual_threads import use_virtual_clock


async def measure_next_round(client, trainer, **settings):
    """Return the duration of a round of the next job, during whose load the trainer is half as fast."""
    await client.learner.unload_model()
    trainer.times = StepTimes(1.0, 1.0)
    client.job = replace(client.job, job_id="next", spec=replace(client.job.spec, **settings))
    await client.learner.load_model(client.job, client.block_digests)
    trainer.times = StepTimes(0.5, 0.5)
    return (await client.train_round()).seconds


@pytest.mark.parametrize("settings", [{}, {"rounds": 3, "seed": 7, "learning_rate": 0.1}], ids=str)
@use_virtual_clock
async def test_next_private_job_keeps_the_pace_of_the_first(tmp_path, settings):
    async with load_client(tmp_path, trainer := MeasuredTrainer(0.5, 0.5)) as client:
        seconds = await measure_next_round(client, trainer, **settings)

    assert seconds == pytest.approx(LOCAL_STEPS * 0.5, abs=0.01)


@pytest.mark.parametrize("settings", [{"batch_size": 2}, {"max_length": 64}], ids=str)
@use_virtual_clock
async def test_private_job_with_another_workload_has_its_own_pace(tmp_path, settings):
    async with load_client(tmp_path, trainer := MeasuredTrainer(0.5, 0.5)) as client:
        seconds = await measure_next_round(client, trainer, **settings)

    assert seconds == pytest.approx(LOCAL_STEPS * 1.0, abs=0.01)


@use_virtual_clock
async def test_private_job_with_another_configuration_has_its_own_pace(tmp_path):
    async with load_client(tmp_path, trainer := MeasuredTrainer(0.5, 0.5)) as client:
        layout = client.job.layout
        assets = (*layout.assets, replace(layout.assets[0], file_name="other.json"))
        client.job = replace(client.job, layout=replace(layout, assets=assets))
        seconds = await measure_next_round(client, trainer)

    assert seconds == pytest.approx(LOCAL_STEPS * 1.0, abs=0.01)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new workload is measured under the load")
@use_virtual_clock
async def test_load_during_the_first_measurement_of_a_workload_does_not_set_its_pace(tmp_path):
    async with load_client(tmp_path, trainer := MeasuredTrainer(0.5, 0.5)) as client:
        seconds = await measure_next_round(client, trainer, max_length=64)

    assert seconds == pytest.approx(LOCAL_STEPS * 0.5, abs=0.01)
