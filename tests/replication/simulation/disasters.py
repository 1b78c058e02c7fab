"""Schedules beyond the fault model, in which a cluster has several histories. The seed varies each one.

The invariants read only payloads, so they do not depend on the protocol's own idea of a lineage.
"""

import asyncio
from collections import Counter
from unittest import mock

from msgspec.structs import replace

from fedlap.replication.lineage import create_restored_lineage
from fedlap.replication.messages import EMPTY_RECORD, Exclusion, Lineage
from tests.replication.simulation.cluster import Cluster, Conditions
from tests.replication.simulation.environment import DiskImage
from tests.replication.simulation.faults import FaultInjector
from tests.replication.simulation.run import run_in_virtual_time, wait_for_healing

CLOCK_OFFSETS_SECONDS = (0.0, 1e3, 1e6)
HALT_SECONDS = 15.0


def list_entries(record):
    return (record.payload or b"").decode().split()


class DisasterCluster(Cluster):
    def __init__(self, seed):
        super().__init__(seed, 3 + 2 * (seed % 2))
        self.conditions = Conditions(*(self.random.choice([0.0, 0.02]) for _ in range(4)))
        self.clock_offset_seconds = self.random.choice(CLOCK_OFFSETS_SECONDS)
        self.latest_history = []
        self._committed_entries = set()
        self._branch_counts = Counter({None: 1})
        """By entry, how many successors it may still get. An empty start or a restore allows one more."""
        self._backup_payloads = set()

    def add_takeover(self, leadership, history):
        self._add_history(history)

    def add_commit(self, local_record, epoch, history):
        self.event_counts["commit"] += 1
        self._add_history(history)

    def _add_history(self, history):
        self.latest_history = history
        for previous, entry in zip([None, *history], history, strict=False):
            if entry not in self._committed_entries:
                self._committed_entries.add(entry)
                self._branch_counts[entry] += 1
                self._branch_counts[previous] -= 1
                if self._branch_counts[previous] < 0:
                    self.violations.append(f"entry {previous} got another successor without a restore")

    def check_disks(self):
        pass

    def check_overwrite(self, image, new):
        # Within a lineage, a disk cannot tell its latest records from uncommitted ones that were replaced.
        old = image.committed_record if image.record.lineage.id == new.lineage.id else image.record
        lost_entries = self._committed_entries.intersection(list_entries(old)).difference(list_entries(new))
        if lost_entries and old.payload not in self._backup_payloads:
            self.violations.append(f"a disk lost the committed entries {sorted(lost_entries)}")

    def has_converged(self):
        first_entries = self.latest_history[: len(self.latest_history) - 2]
        return all(
            machine.process.is_alive
            and machine.participant.get_status().role != "recovering"
            and list_entries(machine.image.record)[: len(first_entries)] == first_entries
            for machine in self.machines.values()
        )

    def split_machines(self):
        """Return a random majority, and the other machines."""
        machines = self.random.sample(list(self.machines.values()), len(self.machines))
        return machines[self.tolerated_count :], machines[: self.tolerated_count]

    def create_backup(self, machine):
        return machine.image.copy()

    def allow_branch(self, record):
        self._committed_entries.update(history := list_entries(record))
        self._branch_counts[history[-1]] += 1

    def restore_backup(self, backup):
        """Return the disk that `cluster restore` writes."""
        self.allow_branch(backup.record)
        self._backup_payloads.add(backup.record.payload)
        record = replace(backup.record, lineage=create_restored_lineage(backup.record), exclusion=Exclusion())
        return DiskImage(0, record, dict(backup.blobs))

    async def restart_machines(self, images):
        """Stop the machines, and start them at random times on the disks in `images`, with another clock."""
        for machine, image in images.items():
            machine.process.kill()
            machine.image = image
        self.clock_offset_seconds = self.random.choice(CLOCK_OFFSETS_SECONDS)
        for machine in self.random.sample(list(images), len(images)):
            await asyncio.sleep(self.random.choice([0.0, 0.01, 0.5]))
            machine.start_process()

    async def start_empty(self):
        """Return the disks that were detached."""
        images = {machine: machine.image for machine in self.machines.values()}
        self._branch_counts[None] += 1
        await self.restart_machines({machine: DiskImage() for machine in images})
        await self.require_progress()
        return images

    async def restore_cluster(self, backup):
        """Follow the documented restore, on one machine or on several."""
        restored, images = self.restore_backup(backup), {each: DiskImage() for each in self.machines.values()}
        for machine in self.random.sample(list(images), self.random.choice([1, 1, len(images)])):
            images[machine] = restored.copy()
        await self.restart_machines(images)
        await self.require_progress(list_entries(backup.record))

    async def wait_for_commits(self, count=4):
        end_count = self.event_counts["commit"] + count
        async with asyncio.timeout(120):
            while self.event_counts["commit"] < end_count:
                await asyncio.sleep(0.05)

    async def require_progress(self, history=()):
        if not await wait_for_healing(self):
            self.violations.append("no progress")
        elif self.latest_history[: len(history)] != list(history):
            self.violations.append(f"the cluster does not continue {history}")

    async def require_conflict(self, holders):
        """Return the machines that the conflict names, which must be among `holders`."""
        await asyncio.sleep(HALT_SECONDS)
        statuses = [machine.participant.get_status() for machine in self.machines.values()]
        conflict_ids = {node_id for status in statuses for node_id in status.restore_conflict_ids}
        named = [machine for machine in holders if machine.membership.own_id in conflict_ids]
        if not named or len(named) < len(conflict_ids):
            self.violations.append(f"the conflict names {sorted(conflict_ids)}")
        return named or holders


async def leave_minority_behind(cluster):
    """Return a stopped majority, and a stopped minority that lacks the latest commits."""
    majority, minority = cluster.split_machines()
    for machine in minority:
        machine.process.kill()
        await cluster.wait_for_commits()
    cluster.stop_machines()
    return majority, minority


async def save_survivor(cluster, survivors):
    """Follow the remedy of `restore_conflict`, which must name the survivor with the latest record."""
    survivor, *_ = await cluster.require_conflict(survivors)
    if any(machine.image.record.position > survivor.image.record.position for machine in survivors):
        cluster.violations.append("the conflict names an outdated survivor")
    await cluster.restore_cluster(cluster.create_backup(survivor))


async def return_absent_volumes(cluster):
    """The volumes return one at a time, or together."""
    cluster.stop_machines()
    history, volumes = cluster.latest_history, await cluster.start_empty()
    if cluster.random.random() < 0.7:
        for index, machine in enumerate(cluster.random.sample(list(volumes), len(volumes))):
            await cluster.restart_machines({machine: volumes[machine]})
            if index == 0:
                await cluster.require_conflict([machine])
            await asyncio.sleep(cluster.random.uniform(0, 8))
    else:
        await cluster.restart_machines(volumes)
    await cluster.require_progress(history)


async def return_current_volumes_after_a_start_on_snapshots(cluster):
    """Both histories have one lineage, and either may have the higher epoch."""
    machines = list(cluster.machines.values())
    cluster.stop_machines()
    snapshots = {machine: machine.image.copy() for machine in machines}
    for _ in range(cluster.random.choice([1, 3])):
        await cluster.restart_machines({machine: machine.image for machine in machines})
        await cluster.require_progress()
    await cluster.wait_for_commits()
    cluster.stop_machines()
    history, volumes = cluster.latest_history, {machine: machine.image for machine in machines}
    cluster.allow_branch(max((image.record for image in snapshots.values()), key=lambda each: each.position))
    for _ in range(cluster.random.choice([1, 3])):
        await cluster.restart_machines(snapshots)
        await cluster.require_progress()
    for machine in cluster.random.sample(machines, len(machines)):
        await cluster.restart_machines({machine: volumes[machine]})
        await asyncio.sleep(cluster.random.uniform(0, 8))
    await asyncio.sleep(HALT_SECONDS)
    # A returning disk that was behind can take over beside the snapshots, and then outranks the others.
    if halted := [each.image for each in machines if each.participant.get_status().restore_conflict_ids]:
        await cluster.restore_cluster(max(halted, key=lambda image: image.record.position))
    await cluster.require_progress(history)


async def lose_records_of_a_majority(cluster):
    """Disks are wiped, have a corrupt record, or are replacements that have copied only the promise."""
    majority, minority = await leave_minority_behind(cluster)
    images = {machine: machine.image for machine in minority}
    for machine in majority:
        promise, blobs = machine.image.record.epoch, machine.image.blobs
        images[machine] = cluster.random.choice(
            [DiskImage(), DiskImage(promise), DiskImage(promise, EMPTY_RECORD, blobs)]
        )
    await cluster.restart_machines(images)
    await save_survivor(cluster, minority)


async def corrupt_the_only_latest_record(cluster):
    """The other disks that held the latest commits are wiped or rolled back."""
    (corrupt, *others), minority = await leave_minority_behind(cluster)
    record, old_image = corrupt.participant.replica.committed_record, minority[0].image
    images = {machine: cluster.random.choice([DiskImage(), old_image.copy()]) for machine in others}
    images[corrupt] = DiskImage(record.epoch, EMPTY_RECORD, corrupt.image.blobs, record)
    await cluster.restart_machines(images | {machine: machine.image for machine in minority})
    await cluster.require_conflict([corrupt])
    await cluster.restore_cluster(DiskImage(0, record, corrupt.image.blobs))


async def corrupt_every_record(cluster):
    machines = list(cluster.machines.values())
    backup = cluster.create_backup(machines[0])
    await cluster.restart_machines(
        {each: DiskImage(each.image.record.epoch, blobs=each.image.blobs) for each in machines}
    )
    await cluster.require_conflict(machines)
    await cluster.restore_cluster(backup)


async def restore_beside_newer_disks(cluster, has_terms=True):
    backup = cluster.create_backup(cluster.machines["coordinator-1"])
    if not has_terms:
        backup.record = replace(backup.record, terms=())
    await cluster.restart_machines({machine: machine.image for machine in cluster.machines.values()})
    await cluster.require_progress()
    majority, minority = await leave_minority_behind(cluster)
    images = {each: DiskImage() for each in majority} | {each: each.image for each in minority}
    await cluster.restart_machines(images | {majority[0]: cluster.restore_backup(backup)})
    await save_survivor(cluster, minority)


async def restore_without_terms_beside_newer_disks(cluster):
    """Only the positions show that the backup lacks the disks' commits."""
    await restore_beside_newer_disks(cluster, has_terms=False)


async def restore_beside_older_disks(cluster):
    majority, minority = await leave_minority_behind(cluster)
    backup = max(map(cluster.create_backup, majority), key=lambda image: image.record.position)
    images = {each: DiskImage() for each in majority} | {each: each.image for each in minority}
    await cluster.restart_machines(images | {majority[0]: cluster.restore_backup(backup)})
    await cluster.require_progress(list_entries(backup.record))


async def return_a_majority_after_a_restore(cluster):
    backup = cluster.create_backup(cluster.machines["coordinator-1"])
    await cluster.wait_for_commits()
    cluster.stop_machines()
    majority, minority = cluster.split_machines()
    history, volumes = cluster.latest_history, {machine: machine.image for machine in majority}
    await cluster.restore_cluster(backup)
    await cluster.restart_machines(volumes)
    await cluster.require_conflict(minority)
    await cluster.restart_machines({machine: DiskImage() for machine in minority})
    await cluster.require_progress(history)


async def restore_another_clusters_backup_on_one_machine(cluster):
    cluster.stop_machines()
    history, volumes = cluster.latest_history, await cluster.start_empty()
    machine = cluster.random.choice(list(volumes))
    restored = cluster.restore_backup(cluster.create_backup(machine))
    if cluster.random.random() < 0.5:
        await cluster.restart_machines(volumes)
        await cluster.require_progress(history)
        volumes = {}
    await cluster.restart_machines(volumes | {machine: restored})
    await cluster.require_progress(history)


async def upgrade_under_faults(cluster):
    """Disks of an earlier release have no lineage. A minority is behind, and processes crash meanwhile."""
    await leave_minority_behind(cluster)
    history, machines = cluster.latest_history, cluster.machines.values()
    for machine in machines:
        machine.image.record = replace(machine.image.record, lineage=Lineage(), exclusion=Exclusion())
    await cluster.restart_machines({machine: machine.image for machine in machines})
    await FaultInjector(cluster).inject_faults(10.0)
    await cluster.require_progress(history)


async def restore_under_faults(cluster):
    machine, *others = cluster.machines.values()
    backup = cluster.create_backup(machine)
    await cluster.restart_machines(
        {machine: cluster.restore_backup(backup)} | {each: DiskImage() for each in others}
    )
    await FaultInjector(cluster).inject_faults(10.0)
    await cluster.require_progress(list_entries(backup.record))


DISASTERS = (
    return_absent_volumes,
    return_current_volumes_after_a_start_on_snapshots,
    lose_records_of_a_majority,
    corrupt_the_only_latest_record,
    corrupt_every_record,
    restore_beside_newer_disks,
    restore_without_terms_beside_newer_disks,
    restore_beside_older_disks,
    return_a_majority_after_a_restore,
    restore_another_clusters_backup_on_one_machine,
    upgrade_under_faults,
    restore_under_faults,
)


def run_disaster(disaster, seed):
    """Return the violations. Even seeds have three replicas and odd seeds have five."""

    async def run_schedule():
        cluster, loop = DisasterCluster(seed), asyncio.get_running_loop()
        with mock.patch("time.time", lambda: loop.time() + cluster.clock_offset_seconds):
            await cluster.require_progress()
            await disaster(cluster)
        cluster.stop_machines()
        return cluster.violations

    return run_in_virtual_time(run_schedule())
