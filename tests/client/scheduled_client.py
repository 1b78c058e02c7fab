"""The shipped learner, executor and pacer of one client, for tests on a virtual clock."""

import asyncio
import contextlib
import math
import time
from types import SimpleNamespace

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.sizing.planning import add_masking
from fedlap.client.compute.learner import TrainerLearner
from fedlap.client.executor import Executor
from fedlap.client.state import operations as ops
from fedlap.client.state.pacing import Pacer
from fedlap.client.store.disk_store import DiskStore
from fedlap.client.trainer import StepTimes
from fedlap.protocol.device_messages import Assignment
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.privacy import DEMO_POLICY, PrivacyPolicy
from tests.support.masking import MaskedJob
from tests.support.trainer import UnmeasuredTrainer, create_tiny_model

LOCAL_STEPS = 4


class MeasuredTrainer(UnmeasuredTrainer):
    """Real steps take `step_seconds`, which stands for the data. `times` stands for the device's speed."""

    def __init__(self, *times, probe_seconds=0.0):
        super().__init__()
        self.times, self.probe_seconds = StepTimes(*times or (0.5, 0.5)), probe_seconds

    def measure_steps(self):
        time.sleep(self.probe_seconds)
        return self.times


class CancellableTrainer(MeasuredTrainer):
    def set_cancel_event(self, event):
        self.cancel_event = event


class ResizingTrainer(CancellableTrainer):
    """Shortens a step to its timeout, like the shipped trainer."""

    busy_seconds = 0.0

    def set_step_timeout(self, timeout_seconds):
        self._timeout_seconds = timeout_seconds

    def train_step(self):
        time.sleep(seconds := min(self.step_seconds or 0.1, self._timeout_seconds))
        self._step_count += 1
        self.busy_seconds += seconds
        return True


class ScheduledClient:
    def __init__(self, learner, store, job, block_digests):
        self.learner, self.store, self.job, self.block_digests = learner, store, job, block_digests
        self._scheme = MaskedScheme(job, "0" * 64)
        self.pacer = Pacer(job)
        self._executor = Executor(None, None, learner, None, lambda event: None, lambda event: None)

    async def train_round(self, **options):
        return (await self.train_rounds(1, **options))[0]

    async def train_rounds(self, round_count, **options):
        """Start each round at the end of the previous one, before its result is collected."""
        return await asyncio.gather(*[await self._run_steps(**options) for _ in range(round_count)])

    async def _run_steps(self, stop_seconds=math.inf, block=1, step_count=None, **fields):
        start_time, assignment = time.monotonic(), Assignment(2, block, 0, "", "")
        self._executor.training_stop_time = start_time + stop_seconds
        step_count = step_count or self.job.spec.local_steps
        operation = ops.TrainRound(assignment, 0, step_count, self._scheme, None, **fields)
        pending, progress = await self._executor.execute(operation)
        self.pacer.record_round_end(1, progress, time.monotonic())
        seconds, pace = time.monotonic() - start_time, self.pacer.pace

        async def collect_round():
            result = await pending.collect_result()
            corrupt_blocks = set(await result.find_corrupt_blocks() if result else ())
            upload_seconds = time.monotonic() - start_time
            return SimpleNamespace(
                seconds=seconds,
                step_count=result and result.step_count,  # None if the round is skipped.
                losses=result and result.held_out_losses,
                corrupt_blocks=corrupt_blocks,
                observation=[
                    seconds,
                    upload_seconds,
                    progress.step_count,
                    pace.train_seconds,
                    result is None,
                    len(corrupt_blocks),
                ],
            )

        return asyncio.create_task(collect_round())


@contextlib.asynccontextmanager
async def load_client(directory, trainer, **settings):
    with DiskStore(directory) as store, TrainerLearner(trainer, store) as learner:
        model = create_tiny_model(store.blobs, 2, 5000)
        spec = JobSpec(
            rounds=4, clients_per_round=2, fleet_size=10, **{"local_steps": LOCAL_STEPS} | settings
        )
        job = create_descriptor("job", spec, model.layout)
        policy = DEMO_POLICY if spec.privacy_epsilon == "inf" else PrivacyPolicy(min_sum_size=2)
        job = add_masking(job, policy, MaskedJob().masking.envelope_key)
        await learner.load_model(job, model.block_digests)
        yield ScheduledClient(learner, store, job, model.block_digests)
