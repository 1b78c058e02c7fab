"""What differs between a synthetic phone and one that really trains: its disk and its learner."""

import random
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import Literal, Protocol

from fedlap.client.interfaces import Learner, ModelStore, UpdatePayload
from fedlap.simulation.fleet.evidence import Encoding
from fedlap.simulation.fleet.memory_store import MemoryStore
from fedlap.simulation.fleet.shared_blobs import SharedBlobs
from fedlap.simulation.fleet.spec import PhoneSpec, WorkerSpec
from fedlap.simulation.fleet.synthetic_learner import SyntheticLearner
from fedlap.simulation.fleet.updates import SyntheticPayload

DiskDamage = Literal["wipe_disk", "restore_old_disk", "corrupt_disk"]


class Device(Protocol):
    def boot_device(self) -> AbstractContextManager[tuple[ModelStore, Learner]]:
        """Return the store on the device's disk, and a learner without a model."""

    def export_idle_state(self) -> bytes | None:
        """Return the client's record, or None if the disk holds more than that and version 0."""

    def preserve_payload(self, payload: UpdatePayload) -> Encoding | None:
        """Make `payload` available to the audit. Return None unless the learner has encoded it."""

    def pause_training(self, duration_seconds: float) -> None: ...

    def damage_disk(self, damage: DiskDamage, generator: random.Random) -> None:
        """Apply `damage` while no client runs."""


class SyntheticDevice:
    def __init__(
        self, worker: WorkerSpec, blobs: SharedBlobs, phone: PhoneSpec, idle_state: bytes | None
    ) -> None:
        self._phone = phone
        self._worker = worker
        self._store = MemoryStore(blobs, idle_state)
        self._learner: SyntheticLearner | None = None

    @contextmanager
    def boot_device(self) -> Iterator[tuple[ModelStore, Learner]]:
        self._learner = SyntheticLearner(self._worker, self._phone, self._store)
        try:
            yield self._store, self._learner
        finally:
            self._learner = None

    def export_idle_state(self) -> bytes | None:
        return self._store.export_idle_state()

    def preserve_payload(self, payload: UpdatePayload) -> Encoding | None:
        return payload.encoding if isinstance(payload, SyntheticPayload) else None

    def pause_training(self, duration_seconds: float) -> None:
        if self._learner is not None:
            self._learner.pause_training(duration_seconds)

    def damage_disk(self, damage: DiskDamage, generator: random.Random) -> None:
        if damage == "wipe_disk":
            self._store.erase_state()
        elif damage == "restore_old_disk":
            self._store.restore_old_state()
        else:
            self._store.corrupt_blobs(generator)
