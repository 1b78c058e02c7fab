"""Machines that run the real Participant, a workload of appends, and the invariants."""

import asyncio
import contextvars
import random
from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import dataclass

from fedlap.replication.environment import Membership
from fedlap.replication.leadership import LeadershipLostError
from fedlap.replication.messages import EMPTY_RECORD
from fedlap.replication.participant import Participant
from fedlap.replication.replica import Replica
from fedlap.replication.shutdown import prepare_stop
from fedlap.runtime.tasks import run_with_stop_hook
from tests.replication.simulation.environment import (
    DiskImage,
    SimulatedDisk,
    SimulatedNetwork,
    list_live_blobs,
)
from tests.replication.simulation.virtual_loop import Process

LOG_LENGTH = 5


@dataclass
class Conditions:
    loss_fraction: float = 0.0
    duplicate_fraction: float = 0.0
    slow_message_fraction: float = 0.0
    slow_disk_fraction: float = 0.0


class Machine:
    def __init__(self, cluster, membership):
        self.cluster = cluster
        self.membership = membership
        self.image = DiskImage()
        self.snapshots = [DiskImage()]
        self.is_disk_full = False
        self.max_blob_count = None
        self.is_collecting_garbage = True
        self._released_blobs = set()
        self.record_write_delay_seconds = 0.0
        self.is_damaged = True
        """From the first start or the disk's damage until the replica has recovered, with intact blobs."""
        self.start_process()

    def start_process(self):
        self.process = Process(asyncio.get_running_loop())
        self.start_position = self.cluster.committed_position
        self.has_refused_write = False
        """The disk has returned ENOSPC since this process started or stored its record."""
        disk = SimulatedDisk(self, self.process)
        replica = Replica(self.membership, disk, SimulatedNetwork(self, self.process, disk))
        self.participant = Participant(replica, lambda seconds: None)
        self.participant._wait_for_turn = self._wait_for_random_turn
        self.main_task = self.start_checked_task(
            run_with_stop_hook(self.participant.run(), lambda: prepare_stop(replica))
        )
        self.start_checked_task(self._write_forever(disk))
        self.start_checked_task(self._read_forever())
        self.start_checked_task(self._maintain_disk(replica))

    def track_released_blobs(self):
        """Delete every blob that this process releases, also one that was live at no garbage collection."""
        self.participant.replica.change_observers.append(
            lambda change: self._released_blobs.update(change.released)
        )

    async def _wait_for_random_turn(self):
        """Without the order of the membership, any replica can win, and several candidates compete."""
        while self.cluster.random.random() < 0.4:
            await asyncio.sleep(0.1)
        await asyncio.sleep(self.cluster.draw_delay(self.cluster.conditions.slow_message_fraction))

    def start_checked_task(self, coroutine):
        def check_result(task):
            if not task.cancelled() and task.exception() is not None:
                self.cluster.violations.append(f"unexpected exception: {task.exception()!r}")

        task = self.process.start_task(coroutine)
        task.add_done_callback(check_result)
        return task

    async def _write_forever(self, disk):
        """The payload lists every append so far. The first and the last two have a live blob.

        The log is a chain of index blobs over the latest appends, which restarts every LOG_LENGTH of them.
        """
        cluster = self.cluster
        while True:
            leadership = await self.participant.acquire_leadership()
            history = (leadership.payload or b"").decode().split()
            cluster.add_takeover(leadership, history)
            with suppress(LeadershipLostError, OSError):
                while True:
                    await asyncio.sleep(cluster.random.expovariate(3.0))
                    cluster.append_count += 1
                    history = [*history, f"{cluster.append_count:x}"]
                    await disk.write_blob(history[-1])
                    log = history[(len(history) - 1) // LOG_LENGTH * LOG_LENGTH :]
                    await disk.write_blob(index := " ".join(["index", *log]))
                    previous_position = cluster.committed_position
                    await leadership.write(" ".join(history).encode(), history[:1] + history[-2:], [index])
                    cluster.add_commit(self.participant.replica.record, leadership.epoch, history)
                    if leadership.epoch < previous_position[0]:
                        cluster.violations.append(f"epoch {leadership.epoch} wrote after {previous_position}")
            await leadership.resign()

    async def _read_forever(self):
        cluster = self.cluster
        while True:
            leadership = await self.participant.acquire_leadership()
            await asyncio.sleep(cluster.random.expovariate(3.0))
            committed_epoch = cluster.committed_position[0]
            with suppress(LeadershipLostError):
                await leadership.confirm()
                cluster.event_counts["confirmed_read"] += 1
                if leadership.epoch < committed_epoch:
                    cluster.violations.append(
                        f"epoch {leadership.epoch} read after epoch {committed_epoch} wrote"
                    )

    async def _maintain_disk(self, replica):
        """Call the replica as the scrubber does, and delete old blobs as the garbage collector does."""
        previous_blobs = ()

        async def delete_released_blobs():
            nonlocal previous_blobs
            self._released_blobs.intersection_update(self.image.blobs)
            for digest in (*previous_blobs, *sorted(replica.superseded_blobs | self._released_blobs)):
                if replica.is_blob_needed(digest) or not self.is_collecting_garbage:
                    continue
                if self.image.blobs.pop(digest, None) and digest in replica.superseded_blobs:
                    self.cluster.check_superseded_blob(self, digest)
            leased_blobs = filter(replica.leases.is_leased, previous_blobs)
            previous_blobs = list(dict.fromkeys([*leased_blobs, *replica.live_blobs]))

        while True:
            await asyncio.sleep(self.cluster.random.uniform(0.1, 3.0))
            await replica.run_exclusively(delete_released_blobs)
            for digest in list(replica.live_blobs):
                await replica.verify_blob(digest)


class Cluster:
    def __init__(self, seed, replica_count):
        self.random = random.Random(seed)
        self.conditions = Conditions()
        self.blocked_links = set()
        self.link_delays_seconds = {}
        self.violations = []
        self.event_counts = Counter()
        self.append_count = 0
        self.committed_position = (0, 0)
        self.histories = {}
        """Every committed history by (epoch, length), which is the order of the commits."""
        self.known_commits = {}
        """By position: the payloads that a replica would have put into a backup."""
        self.record_holders = defaultdict(set)
        """By record: the machines that have ever stored it."""
        self.reported_commits = set()
        """The records that a replica knew to be committed when it answered a request."""
        self.observe_reply = lambda machine, request: None
        self.observe_stage_change = lambda machine: None
        self.tolerated_count = replica_count // 2
        self._leaderships = {}
        node_ids = tuple(f"coordinator-{index + 1}" for index in range(replica_count))
        self.machines = {node_id: Machine(self, Membership(node_ids, node_id)) for node_id in node_ids}

    def draw_delay(self, slow_fraction):
        if self.random.random() < slow_fraction:
            return self.random.expovariate(1.0)
        return self.random.uniform(0.0005, 0.01)

    def transmit(self, sender, receiver, deliver, *arguments):
        if (sender, receiver) in self.blocked_links or self.random.random() < self.conditions.loss_fraction:
            self.event_counts["lost_message"] += 1
            return
        is_duplicated = self.random.random() < self.conditions.duplicate_fraction
        self.event_counts["duplicated_message"] += is_duplicated
        for slow_fraction in [self.conditions.slow_message_fraction] + [0.5] * is_duplicated:
            delay_seconds = self.draw_delay(slow_fraction) + self.link_delays_seconds.get(
                (sender, receiver), 0.0
            )
            asyncio.get_running_loop().call_later(
                delay_seconds, deliver, *arguments, context=contextvars.Context()
            )

    def list_leaders(self):
        return [
            machine
            for machine in self.machines.values()
            if machine.process.is_alive and machine.participant.get_status().role == "leader"
        ]

    def add_takeover(self, leadership, history):
        self.event_counts["takeover"] += 1
        self.event_counts["two_leaders"] += len(self.list_leaders()) > 1
        if self._leaderships.setdefault(leadership.epoch, leadership) is not leadership:
            self.violations.append(f"epoch {leadership.epoch} has two leaders")
        self.histories[leadership.epoch, len(history)] = history

    def add_commit(self, local_record, epoch, history):
        self.event_counts["commit"] += 1
        self.histories[epoch, len(history)] = history
        if local_record.epoch == epoch:
            self.committed_position = max(self.committed_position, local_record.position)
        self.check_disks()

    def check_disks(self):
        """Only a minority of the undamaged disks may lack the latest commit, and none may lack a blob."""
        for machine in self.machines.values():
            is_recovered = machine.process.is_alive and machine.participant.replica.is_recovered
            if is_recovered and machine.image.has_intact_blobs():
                machine.is_damaged = False
        images = [machine.image for machine in self.machines.values() if not machine.is_damaged]
        position = max(
            self.committed_position,
            *(each.image.committed_record.position for each in self.machines.values()),
        )
        if sum(image.record.position < position for image in images) > self.tolerated_count:
            self.violations.append(f"a majority lacks the committed record {position}")
        # A record of an epoch exists only after a majority promised that epoch.
        epoch = max(machine.image.record.epoch for machine in self.machines.values())
        if (
            sum(max(image.promised_epoch, image.record.epoch) < epoch for image in images)
            > self.tolerated_count
        ):
            self.violations.append(f"a majority lacks the promise for epoch {epoch}")
        for machine in self.machines.values():
            record = machine.participant.replica.committed_record
            if self.known_commits.setdefault(record.position, record.payload) != record.payload:
                self.violations.append(f"position {record.position} was committed with two payloads")
        for image in images:
            missing_blobs = image.list_missing_blobs()
            if missing_blobs and not (
                missing_blobs <= image.superseded_blobs and self._is_outdated(image, missing_blobs)
            ):
                self.violations.append("a replica stored a record without its blobs")

    def _is_outdated(self, image, missing_blobs):
        """Return whether all but a minority of the undamaged disks have a later record without the blobs."""
        unsafe_count = sum(
            machine.image.record.position <= image.record.position
            or not missing_blobs.isdisjoint(list_live_blobs(machine.image.record.links))
            for machine in self.machines.values()
            if not machine.is_damaged
        )
        return unsafe_count <= self.tolerated_count

    def check_superseded_blob(self, machine, digest):
        """Only a full disk may delete a blob of its record, and only after a later commit without it.

        A disk without a record may have held any commit from before its process started.
        """
        self.event_counts["superseded_blob"] += 1
        image = machine.image
        is_empty = image.record == EMPTY_RECORD
        if not (is_empty or digest in list_live_blobs(image.record.links)):
            return
        if not machine.has_refused_write:
            self.violations.append(f"blob {digest} was deleted although its disk had refused no write")
        if not any(
            (
                record.position >= machine.start_position
                if is_empty
                else record.lineage.id == image.record.lineage.id and record.position > image.record.position
            )
            and len(self.record_holders[record]) > self.tolerated_count
            and digest not in list_live_blobs(record.links)
            for record in self.reported_commits
        ):
            self.violations.append(f"blob {digest} was deleted although no commit has released it")
        image.superseded_blobs |= {digest}

    def check_overwrite(self, image, new):
        old = image.record
        if old.payload and old.lineage.id != new.lineage.id:
            self.violations.append(f"a record of lineage {old.lineage.id} was replaced by another lineage")

    def check_histories(self):
        previous = []
        for key, history in sorted(self.histories.items()):
            if history[: len(previous)] != previous:
                self.violations.append(f"the commit at (epoch, length) {key} lost or altered an earlier one")
            previous = history
        for position, payload in self.known_commits.items():
            history = (payload or b"").decode().split()
            if history[: len(previous)] != previous[: len(history)]:
                self.violations.append(f"a replica took the replaced record {position} for committed")

    def has_converged(self):
        return all(
            machine.participant.get_status().role != "recovering"
            and machine.image.record.position >= self.committed_position
            and machine.image.has_intact_blobs()
            for machine in self.machines.values()
        )

    def stop_machines(self):
        for machine in self.machines.values():
            machine.process.kill()
