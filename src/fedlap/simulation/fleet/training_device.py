"""A phone that really trains, with the shipped disk store and learner."""

import dataclasses
import functools
import random
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.masking.metadata import UpdateMetadata
from fedlap.client.compute.learner import TrainerLearner
from fedlap.client.interfaces import Learner, ModelStore, RoundPlan, UpdatePayload
from fedlap.client.store.disk_store import DiskStore
from fedlap.client.trainer import StepTimes, Trainer
from fedlap.simulation.audit.sampling import get_upload_order
from fedlap.simulation.fleet.devices import DiskDamage
from fedlap.simulation.fleet.evidence import Encoding, PayloadArchive
from fedlap.simulation.fleet.spec import PhoneSpec, WorkerSpec


class _SlowedTrainer:
    """Forwards to a ChatTrainer, and takes `slowdown` times as long for each step."""

    def __init__(self, trainer: Any, slowdown: float) -> None:
        self._trainer, self._slowdown = trainer, slowdown

    def __getattr__(self, name: str) -> Any:
        return getattr(self._trainer, name)

    def measure_steps(self) -> StepTimes:
        steps, factor = self._trainer.measure_steps(), self._slowdown
        return StepTimes(
            factor * steps.step_seconds, factor * steps.longest_step_seconds, steps.block_factors
        )

    def set_step_timeout(self, timeout_seconds: float) -> None:
        self._trainer.set_step_timeout(timeout_seconds / self._slowdown)

    def train_step(self) -> bool:
        start_time = time.monotonic()
        has_trained: bool = self._trainer.train_step()
        time.sleep((self._slowdown - 1) * (time.monotonic() - start_time))
        return has_trained


class _ArchivingLearner(TrainerLearner):
    archive: PayloadArchive

    async def train_round(self, plan: RoundPlan) -> Any:
        order = get_upload_order(self._job.count_parameters(plan.round), self._job.stripe_count)

        def create_encoder(metadata: UpdateMetadata, secret: bytes) -> SimpleNamespace:
            return SimpleNamespace(
                encode_update=functools.partial(
                    self.archive.encode_update, order, plan.scheme, metadata, secret
                )
            )

        scheme = cast(MaskedScheme, SimpleNamespace(create_encoder=create_encoder))
        return await super().train_round(dataclasses.replace(plan, scheme=scheme))


class TrainingDevice:
    def __init__(self, worker: WorkerSpec, phone: PhoneSpec, create_trainer: Callable[[], Trainer]) -> None:
        self._create_trainer = create_trainer
        self._slowdown = max(phone.train_seconds / worker.behaviour.train_seconds, 1.0)
        self._initial_blob_directory = Path(worker.initial_blob_directory)
        self._directory = Path(worker.scratch_directory) / "phones" / phone.client_id
        self._archive = PayloadArchive(Path(worker.history_directory))
        if not self._directory.exists():
            self._link_initial_blobs()

    @contextmanager
    def boot_device(self) -> Iterator[tuple[ModelStore, Learner]]:
        trainer = cast(Trainer, _SlowedTrainer(self._create_trainer(), self._slowdown))
        with DiskStore(self._directory) as store, _ArchivingLearner(trainer, store) as learner:
            learner.archive = self._archive
            yield store, learner

    def export_idle_state(self) -> bytes | None:
        return None

    def preserve_payload(self, payload: UpdatePayload) -> Encoding | None:
        return self._archive.pop_encoding(payload)

    def pause_training(self, duration_seconds: float) -> None:
        """Block the event loop, which runs no other phone. The trainer stops at the end of its round."""
        time.sleep(duration_seconds)

    def damage_disk(self, damage: DiskDamage, generator: random.Random) -> None:
        """The old disk is the one from before the job."""
        if damage == "corrupt_disk":
            # A client without its job descriptor starts the job again, which is the case of wipe_disk.
            paths = sorted((self._directory / "blobs").iterdir())
            for path in generator.sample(
                [path for path in paths if b'"schedule":' not in path.read_bytes()], 1
            ):
                data = bytearray(path.read_bytes())
                data[generator.randrange(1, len(data), 2)] ^= 1  # A grid patch can absorb a low byte.
                path.unlink()  # Other phones hold links to the same file.
                path.write_bytes(data)
            return
        shutil.rmtree(self._directory)
        if damage == "restore_old_disk":
            self._link_initial_blobs()

    def _link_initial_blobs(self) -> None:
        blob_directory = self._directory / "blobs"
        blob_directory.mkdir(parents=True)
        for path in self._initial_blob_directory.resolve().iterdir():
            (blob_directory / path.name).symlink_to(path)
