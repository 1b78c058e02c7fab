"""The shipped clients: devices whose trainer reports the checksums of its own tensors, and synthetic ones."""

import hashlib
import math
import random
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.promise_check.evaluations import compute_device_loss
from benchmarks.promise_check.job import (
    CHAT_FILE_NAME,
    MODEL_FILE_NAME,
    SYNTHETIC_SHARD_COUNT,
    get_attributes,
)
from fedlap.client.store.seed import seed_base_file
from fedlap.client.trainer import RoundResult, StepTimes
from fedlap.codec.warm_up import compile_kernels
from fedlap.runtime.node import run_until_signalled
from fedlap.simulation.fleet.population import Population
from fedlap.simulation.fleet.spec import Behaviour, PhoneSpec, WorkerSpec
from fedlap.simulation.fleet.training_device import TrainingDevice
from fedlap.simulation.fleet.worker import create_population
from fedlap.simulation.history import RoundTrained, compute_model_digest
from fedlap.simulation.history_files import HistoryWriter
from fedlap.simulation.scenario import SYNTHETIC_UPDATE_RMS
from fedlap.training.backend_choice import BackendOptions
from fedlap.transport.config import load_access_profile

# A late upload is 3 to 6 s late, so that it is stale also on a busy machine.
_BEHAVIOUR = Behaviour(train_seconds=3.0, delayed_fraction=0.16, reconnect_fraction=0.05)
_UNEVEN_BEHAVIOUR = Behaviour(
    train_seconds=0.2, median_example_count=3, reconnect_fraction=0.05, dropout_fraction=0.03
)
_STEP_SECONDS = 0.02


class _DigestingTrainer:
    """Hashes the tensors that training uses, independently of the client's own checks."""

    def load_model(self, job, asset_directory, read_block):
        self._block_count, self._cancel_event, self._starts = len(job.layout.blocks), threading.Event(), {}
        return super().load_model(job, asset_directory, read_block)

    def set_round_number(self, round_number):
        self._started_round = round_number
        super().set_round_number(round_number)

    def set_cancel_event(self, event):
        self._cancel_event = event
        super().set_cancel_event(event)

    def start_round(self, block, seed):
        self._starts[self._started_round] = self._compute_digests(), self._cancel_event
        super().start_round(block, seed)

    def pop_start_digests(self, round_number):
        """Return None unless the current attempt has started. An earlier one may have started late."""
        digests, cancel_event = self._starts.pop(round_number, (None, None))
        return digests if digests and not cancel_event.is_set() else None

    def evaluate_held_out(self):
        return compute_device_loss(self._compute_digests())

    def _compute_digests(self):
        blocks = (self.read_block(block) for block in range(self._block_count))
        return [hashlib.sha256(b"".join(bits.tobytes() for bits in block)).hexdigest() for block in blocks]


class _RandomTrainer:
    def load_model(self, job, asset_directory, read_block):
        self._blocks = [read_block(block).copy() for block in range(len(job.layout.blocks))]
        return job.spec.local_steps

    def write_block(self, block, bits):
        self._blocks[block][:] = bits

    def read_block(self, block):
        return [self._blocks[block]]

    def start_round(self, block, seed):
        self._delta = np.random.default_rng().normal(0, SYNTHETIC_UPDATE_RMS, self._blocks[block].size)

    def measure_steps(self):
        return StepTimes(_STEP_SECONDS, 2 * _STEP_SECONDS)

    def set_step_timeout(self, timeout_seconds):
        pass

    def train_step(self):
        time.sleep(_STEP_SECONDS)
        return True

    def finish_round(self):
        return RoundResult(self._delta.astype(np.float32), 1, 1.0)

    def set_round_number(self, round_number):
        pass

    def set_cancel_event(self, event):
        pass

    def select_periods(self, periods):
        pass


class RandomTrainer(_DigestingTrainer, _RandomTrainer):
    pass


def _create_trainer(profile_path: Path, directory: Path) -> _DigestingTrainer:
    """Half of the engine's devices read the model's file in place, and the others download it."""
    if not (model_path := profile_path.with_name(MODEL_FILE_NAME)).exists():
        return RandomTrainer()
    from fedlap.training.trainer import ChatTrainer  # Only this needs the extra [device].

    class EngineTrainer(_DigestingTrainer, ChatTrainer):
        pass

    if get_attributes(profile_path.stem)["half"]:
        seed_base_file(directory / "phones" / profile_path.stem, model_path)
    return EngineTrainer(profile_path.with_name(CHAT_FILE_NAME), backend_options=BackendOptions("engine", 1))


def run_device(profile_path: Path, directory: Path, record_directory: Path) -> None:
    profile, trainer = load_access_profile(profile_path), _create_trainer(profile_path, directory)
    writer = HistoryWriter(record_directory, "device")

    def write_record(record) -> None:
        if isinstance(record, RoundTrained):
            # A private round ends on schedule, even if the trainer has not started it.
            if start_digests := trainer.pop_start_digests(record.round):
                digests = (
                    d for block, d in enumerate(start_digests) if block not in record.provisional_blocks
                )
                record = replace(record, model_digest=compute_model_digest(digests))
            else:
                record = replace(record, step_count=0)
        writer.flush_records(record)

    phone = PhoneSpec(
        client_id=profile_path.stem,
        token=profile.token,
        privacy=profile.privacy,
        attributes=get_attributes(profile_path.stem),
    )
    worker = _create_worker_spec(profile, _BEHAVIOUR, directory, record_directory)
    device = TrainingDevice(worker, phone, lambda: trainer)
    run_until_signalled(Population(worker, [phone], lambda *_: device, write_record).run_phones())


def run_synthetic_clients(cluster_directory: Path, shard: int, record_directory: Path) -> None:
    generator, phones = random.Random(shard), []
    for path in sorted(cluster_directory.glob("synthetic-*.toml"))[shard::SYNTHETIC_SHARD_COUNT]:
        profile = load_access_profile(path)
        phones.append(
            PhoneSpec(
                client_id=path.stem,
                token=profile.token,
                privacy=profile.privacy,
                attributes=get_attributes(path.stem),
                train_seconds=_UNEVEN_BEHAVIOUR.train_seconds * generator.lognormvariate(0, 0.4),
                example_count=math.ceil(
                    _UNEVEN_BEHAVIOUR.median_example_count * generator.lognormvariate(0, 1)
                ),
            )
        )
    with tempfile.TemporaryDirectory() as directory, HistoryWriter(record_directory, "synthetic") as writer:
        worker = _create_worker_spec(profile, _UNEVEN_BEHAVIOUR, Path(directory), record_directory)
        run_until_signalled(create_population(worker, phones, writer).run_phones())


def _create_worker_spec(profile, behaviour, directory: Path, record_directory: Path) -> WorkerSpec:
    (blob_directory := directory / "no-initial-blobs").mkdir(parents=True, exist_ok=True)
    compile_kernels()
    return WorkerSpec(
        seed=time.time_ns(),
        coordinator_urls=profile.coordinator_urls,
        ca_certificate=profile.ca_certificate,
        behaviour=behaviour,
        history_directory=str(record_directory),
        initial_blob_directory=str(blob_directory),
        scratch_directory=str(directory),
    )
