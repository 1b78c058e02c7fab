"""The real steps that fit into a private round of the shipped client, on a virtual clock.

In real time, a pause of the trainer's thread turns each of these updates into zeros.
"""

import asyncio
from types import SimpleNamespace

import numpy as np

from fedlap.client import Client, events
from fedlap.client.compute.learner import TrainerLearner
from fedlap.client.state.pacing import Pacer
from fedlap.client.store.disk_store import DiskStore
from fedlap.storage.blobs import BlobStore
from tests.client.machine import COORDINATOR_URLS
from tests.client.scripted_service import ScriptedService, create_job_chain
from tests.client.test_privacy import ENROLMENT
from tests.client.test_schedule import ThrottledTrainer
from tests.client.virtual_threads import use_virtual_clock
from tests.support.cluster import wait_until
from tests.support.trainer import TinyTrainer


async def run_first_round(directory, trainer, local_steps=20):
    """Return the client's first TrainingEnded and UpdateEncoded."""
    blobs, first_events = BlobStore(directory / "service", is_durable=False), {}
    settings = {"local_steps": local_steps, "privacy_epsilon": 8.0}
    chain, service = (
        create_job_chain(blobs, "job", np.random.default_rng(0), **settings),
        ScriptedService(blobs),
    )

    def record_event(event):
        first_events.setdefault(type(event), event)

    with DiskStore(directory / "client") as store, TrainerLearner(trainer, store) as learner:
        options = {"privacy": ENROLMENT, "observer": record_event}
        client = Client("client", COORDINATOR_URLS[:1], None, store, learner, **options)
        service.connect_client(client, store)
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(service.run_jobs([chain])), group.create_task(client.run())]
            await wait_until(lambda: events.UpdateEncoded in first_events)
            for task in tasks:
                task.cancel()
    assert first_events[events.UpdateEncoded].update.round == 1
    return first_events[events.TrainingEnded], first_events[events.UpdateEncoded]


@use_virtual_clock
async def test_slow_steps_send_a_partial_update_and_do_not_lower_the_time_share(tmp_path):
    class SlowTrainer(TinyTrainer):
        def measure_steps(self):
            return SimpleNamespace(step_seconds=0.001, longest_step_seconds=2.0)

    _, update = await run_first_round(tmp_path, SlowTrainer(step_seconds=0.25))
    assert 0 < update.metadata.weight < update.metadata.allowed_step_count


@use_virtual_clock
async def test_device_that_has_become_slower_runs_fewer_steps(tmp_path):
    # The round lasts 2.35 s. The measured reserve would admit a third step, which ends at 2.7 s.
    _, update = await run_first_round(tmp_path, ThrottledTrainer(0.9))
    assert update.metadata.weight > 0


@use_virtual_clock
async def test_short_deadline_leaves_time_for_the_longest_step(tmp_path, monkeypatch):
    class SlowTrainer(TinyTrainer):
        def measure_steps(self):
            return SimpleNamespace(step_seconds=0.01, longest_step_seconds=2.0)

    monkeypatch.setattr(Pacer, "can_fit_step", lambda *arguments: True)
    monkeypatch.setattr(Pacer, "compute_stop_time", lambda *arguments: 0.0)
    _, update = await run_first_round(tmp_path, SlowTrainer(step_seconds=1.0))
    assert update.metadata.weight > 0


@use_virtual_clock
async def test_client_with_one_example_trains_one_step_and_is_allowed_all(tmp_path):
    class OneStepTrainer(TinyTrainer):
        def train_step(self):
            return self._step_count == 0 and super().train_step()

    training, update = await run_first_round(tmp_path, OneStepTrainer(100, 0.05), local_steps=8)
    assert (training.step_count, update.metadata.weight, update.metadata.allowed_step_count) == (1, 1, 8)
