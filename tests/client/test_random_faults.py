"""Random moves between jobs, late answers, kills, and full and damaged disks, on the shipped store."""

import errno
import os
import random

import pytest

from fedlap.client import events
from fedlap.client.state import operations as ops
from fedlap.protocol.device_messages import UploadReply
from fedlap.protocol.errors import UnavailableError
from tests.client.disk_driver import OPEN_JOB_IDS, DiskDriver
from tests.client.machine import create_chain

CHAINS = {job_id: create_chain(100, job_id=job_id) for job_id in OPEN_JOB_IDS}
STEP_COUNT = 70


class FaultyDriver(DiskDriver):
    def __init__(self, directory, seed):
        super().__init__(CHAINS["job"], directory)
        self.generator = random.Random(seed)
        self.versions = dict.fromkeys(CHAINS, 0)
        self.counted_rounds, self.refused_blocks = set(), {job_id: {} for job_id in CHAINS}
        """The latter has by round the block of each uncounted update that may reach an aggregator late."""
        self.fault_probability, self.fault_count = 0.0, 0
        self._open_job_id, self._checked_count = None, 0

    def sync_file(self, descriptor):
        if self.generator.random() < self.fault_probability:
            self.fault_count += 1
            raise OSError(errno.ENOSPC, "No space left on device")

    def damage_file(self):
        """Damage one file of a stopped client, and let it run until it has installed each job again."""
        paths = sorted(path for path in self.directory.rglob("*") if path.is_file() and path.name != "lock")
        directory = self.generator.choice(sorted({path.parent for path in paths}))
        path = self.generator.choice([path for path in paths if path.parent == directory])
        data = path.read_bytes()
        path.unlink()
        if self.generator.random() < 0.7:
            path.write_bytes(data[: len(data) // 2] + bytes(len(data) - len(data) // 2))
        if self.generator.random() < 0.2:
            self.updates.clear()
        self.start()
        if "job" in path.name or path.parent.name == "jobs":
            # No record survives the loss of both copies.
            for job_id in CHAINS:
                self.require_training(job_id)

    def answer_uploads(self, loss_probability):
        while requests := self.list_running(ops.SendUpdate):
            request, update = requests[0], requests[0].update
            key, is_lost = (update.job_id, update.round), self.generator.random() < loss_probability
            status = "received" if request.ranges else "partial"
            if update.round <= self.versions[update.job_id]:
                status = "counted" if key in self.counted_rounds else "stale"
            elif request.ranges and not is_lost:
                self.counted_rounds.add(key)
                self.refused_blocks[update.job_id].pop(update.round, None)
            if is_lost:
                self.end(ops.SendUpdate, error=UnavailableError("no answer"))
            else:
                self.end(ops.SendUpdate, UploadReply(status, request.aggregator.incarnation))

    def feed(self, event):
        super().feed(event)
        self._check_new_actions()

    def _check_new_actions(self):
        actions, self._checked_count = self.history[self._checked_count :], len(self.history)
        for action in actions:
            refused_blocks = self.refused_blocks.get(self._open_job_id, {})
            match action:
                case events.JobOpened():
                    self._open_job_id = action.job_id
                case ops.Start(operation=ops.SendUpdate(update=update, ranges=ranges)) if ranges:
                    if (update.job_id, update.round) not in self.counted_rounds:
                        refused_blocks[update.round] = update.block
                case ops.Start(operation=ops.FetchBlob(download=download)) if download.has_all_trained_values:
                    for number, block in list(refused_blocks.items()):
                        if block == download.block and number <= self.versions[self._open_job_id]:
                            del refused_blocks[number]
                case events.TrainingStarted():
                    # Round 1 becomes stale with version 2.
                    assert all(max(number, 2) > action.base_version for number in refused_blocks)

    def offer_round(self, job_id, open_job_ids=OPEN_JOB_IDS):
        version = self.versions[job_id] = self.versions[job_id] + self.generator.randint(1, 2)
        self.invite(CHAINS[job_id], version, {version + self.generator.randint(1, 2): None}, open_job_ids)

    def require_training(self, job_id):
        """Without further faults, every resync ends."""
        probability, self.fault_probability = self.fault_probability, 0.0
        version = self.versions[job_id] = self.versions[job_id] + 3
        for _ in range(20):
            self.invite(CHAINS[job_id], version, {version + 2: None})
            self.answer_uploads(0.0)
            for _ in self.list_running(ops.Sleep):
                self.end(ops.Sleep)
            for training in self.list_running(ops.TrainRound):
                self.train_round()
                if training.assignment.round == version + 2 and self._open_job_id == job_id:
                    self.fault_probability = probability
                    return
        raise AssertionError(f"the client does not train job {job_id}")

    def run_step(self):
        generator = self.generator
        job_id = generator.choice([self.chain.descriptor.job_id] * 6 + list(CHAINS))
        # A job that is not open has ended by a restore, which is undone later.
        self.offer_round(job_id, OPEN_JOB_IDS if generator.random() < 0.8 else (job_id,))
        if self.list_running(ops.TrainRound):
            self.train_round()
        if generator.random() < 0.7:
            self.answer_uploads(0.4)
        generator.choices([self.start, self.damage_file, lambda: None], [2, 2, 6])[0]()


@pytest.mark.parametrize("seed", range(20))
def test_versions_increase_and_every_stale_update_is_followed_by_a_resync(tmp_path, monkeypatch, seed):
    driver = FaultyDriver(tmp_path, seed)
    monkeypatch.setattr(os, "fsync", driver.sync_file)
    with driver:
        driver.require_training("job")
        driver.fault_probability = 0.004
        for _ in range(STEP_COUNT):
            if max(driver.versions.values()) < 88:
                driver.run_step()
        for job_id in CHAINS:
            driver.require_training(job_id)
    for job_id in CHAINS:
        versions = driver.list_installed_versions(job_id)
        assert versions == sorted(set(versions)) and versions[-1] == driver.versions[job_id]
    assert driver.fault_count and driver.list_actions(events.DiskFull)
    assert "stale" in {event.reason for event in driver.list_actions(events.ResyncStarted)}
