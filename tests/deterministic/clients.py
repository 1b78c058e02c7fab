"""The shipped client, with a trainer whose updates show in a version which clients it counted."""

import asyncio
import dataclasses
import math

import numpy as np

from fedlap.client.client import Client
from fedlap.client.compute.learner import TrainerLearner
from fedlap.client.store.disk_store import DiskStore
from fedlap.client.trainer import RoundResult, StepTimes
from fedlap.transport.http_client import HttpClient, create_client_context
from tests.support.trainer import TinyTrainer

UPDATE_RMS = 0.002


def create_update(client_index, parameter_count):
    """Return random signs, so that the updates of two clients are nearly orthogonal."""
    signs = np.random.default_rng(client_index).choice([-1, 1], parameter_count)
    return (UPDATE_RMS * signs).astype(np.float32)


class CodeTrainer(TinyTrainer):
    def __init__(self, client_index, settings):
        super().__init__(example_count=1)
        self._client_index, self._settings = client_index, settings

    def measure_steps(self):
        return StepTimes(self._settings.step_seconds, self._settings.step_seconds)

    def train_step(self):
        self._step_count += 1
        return self._step_count - 1 < self._settings.example_count

    def finish_round(self):
        return RoundResult(create_update(self._client_index, self._start.size), 1, 1.0)

    def evaluate_held_out(self):
        return 1.0


class VirtualTimeLearner(TrainerLearner):
    """Spends a step's time on the virtual clock, which a worker thread cannot do."""

    def __init__(self, trainer, store, settings):
        super().__init__(trainer, store)
        self._settings = settings

    async def load_model(self, job, block_digests):
        while self._settings.is_load_hung:
            await asyncio.sleep(1.0)
        return await super().load_model(job, block_digests)

    async def train_round(self, plan):
        if self._schedule is not None:
            return await super().train_round(plan)
        step_count = 0
        while step_count < self._settings.example_count and plan.should_continue(step_count):
            await asyncio.sleep(self._settings.step_seconds)
            step_count += 1
        plan = dataclasses.replace(plan, should_continue=lambda count: count < step_count)
        return await super().train_round(plan)


@dataclasses.dataclass
class ClientProgram:
    name: str
    index: int
    profile: object
    directory: object
    step_seconds: float
    observe_event: object
    is_load_hung: bool = False
    example_count: float = math.inf
    """A round ends after one step per example."""

    async def run(self):
        profile = self.profile
        with (
            DiskStore(self.directory) as store,
            VirtualTimeLearner(CodeTrainer(self.index, self), store, self) as learner,
        ):
            async with HttpClient(create_client_context(profile.ca_certificate), profile.token) as http:
                options = {"privacy": profile.privacy, "observer": self.observe_event}
                options["attributes"] = {"index": self.index}
                await Client(self.name, profile.coordinator_urls, http, store, learner, **options).run()
