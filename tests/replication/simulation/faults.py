"""A random schedule of faults within the fault model: at most a minority of disks is damaged at a time."""

import asyncio
import contextvars
from unittest import mock

from fedlap.replication import presence
from fedlap.replication.messages import EMPTY_RECORD, Accept, Prepare
from tests.replication.simulation.cluster import Conditions
from tests.replication.simulation.environment import DiskImage, list_live_blobs

DAMAGE_KINDS = ("wipe_disk", "restore_old_disk", "corrupt_blob", "corrupt_record", "corrupt_promise")
FAULT_KINDS = (
    "kill",
    "kill_all",
    "stop",
    "pause",
    "isolate",
    "block_links",
    "delay_links",
    "fill_disk",
    *DAMAGE_KINDS,
)


class FaultInjector:
    """Each seed enables its own subset of the faults, so that rare combinations are frequent in some runs."""

    snapshot_count = 5

    def __init__(self, cluster):
        self._cluster = cluster
        self._random = random = cluster.random
        self._machines = list(cluster.machines.values())
        self._kinds = random.sample(FAULT_KINDS, random.choice([2, 2, 4, len(FAULT_KINDS)]))
        self._mean_gap_seconds = random.choice([0.3, 1.0, 3.0])
        self._damage_fraction = random.choice([0.0, 0.05, 0.3])

    async def inject_faults(self, duration_seconds):
        cluster, random, loop = self._cluster, self._random, asyncio.get_running_loop()
        cluster.conditions = Conditions(
            *(random.choice([0.0, 0.01, limit]) for limit in (0.05, 0.2, 0.15, 0.1))
        )
        cluster.observe_reply = self._damage_after_acknowledgement
        deadline = loop.time() + duration_seconds
        while loop.time() < deadline and not cluster.violations:
            await asyncio.sleep(random.expovariate(1 / self._mean_gap_seconds))
            for machine in self._machines:
                machine.snapshots.append(machine.image.copy())
            candidates = random.choice([self._machines, cluster.list_leaders() or self._machines])
            self._inject_fault(random.choice(self._kinds), random.choice(candidates), random.expovariate(0.7))
        cluster.conditions = Conditions()
        cluster.link_delays_seconds = {}
        self._damage_fraction = 0.0

    def _damage_after_acknowledgement(self, machine, request):
        """Aim at the instant at which a replica has acknowledged and the leader has not counted it yet."""
        if isinstance(request, Prepare | Accept) and self._random.random() < self._damage_fraction:
            self._call_later(0.0, self._inject_fault, self._random.choice(DAMAGE_KINDS), machine, 0.01)

    def _inject_fault(self, kind, machine, seconds):
        cluster = self._cluster
        cluster.check_disks()
        if not machine.process.is_alive:
            return
        if kind in DAMAGE_KINDS:
            if (
                sum(other.is_damaged for other in self._machines if other is not machine)
                >= cluster.tolerated_count
            ):
                return
            self._restart_machine(machine, seconds)
            self._damage_disk(kind, machine)
        elif kind in ("kill", "kill_all"):
            for target in [machine] if kind == "kill" else self._machines:
                self._restart_machine(target, seconds * self._random.random())
        elif kind == "stop":
            machine.main_task.cancel()
            process = machine.process
            machine.main_task.add_done_callback(
                lambda _: process.is_alive and self._restart_machine(machine, seconds),
                context=contextvars.Context(),
            )
        elif kind == "pause":
            machine.process.is_paused = True
            self._call_later(2 * seconds, machine.process.resume)
        elif kind == "fill_disk":
            machine.is_disk_full = True
            self._call_later(seconds, setattr, machine, "is_disk_full", False)
        elif kind == "delay_links":
            # These last until the next such fault, so that one replica acknowledges long before the others.
            cluster.link_delays_seconds = {
                (machine, other): self._random.choice([0.0, 0.4, 0.4, 0.8]) for other in self._machines
            }
        else:
            links = [link for other in self._machines for link in [(machine, other), (other, machine)]]
            blocked_links = {link for link in links if kind == "isolate" or self._random.random() < 0.4}
            cluster.blocked_links |= blocked_links
            self._call_later(2 * seconds, cluster.blocked_links.difference_update, blocked_links)
        cluster.event_counts[kind] += 1

    def _damage_disk(self, kind, machine):
        machine.is_damaged = True
        image = machine.image
        if kind == "wipe_disk":
            machine.image = DiskImage()
        elif kind == "restore_old_disk":
            machine.image = self._random.choice(machine.snapshots[-self.snapshot_count :]).copy()
        elif kind == "corrupt_record":
            image.record = EMPTY_RECORD
        elif kind == "corrupt_promise":
            image.promised_epoch = 0
        elif image.record.blobs:
            image.blobs[self._random.choice(list_live_blobs(image.record.links))] = False

    def _restart_machine(self, machine, seconds):
        if machine.process.is_alive:
            machine.process.kill()
            self._call_later(seconds, machine.start_process)

    def _call_later(self, seconds, callback, *arguments):
        """Schedule `callback` outside every simulated process."""
        asyncio.get_running_loop().call_later(seconds, callback, *arguments, context=contextvars.Context())


class ExclusionFaultInjector(FaultInjector):
    """Also removes as many replicas as are tolerated again and again, and aims at each change of stage."""

    snapshot_count = 20

    async def inject_faults(self, duration_seconds):
        self._stage_fault_fraction = self._random.choice([0.0, 0.2, 0.5])
        self._mean_gap_seconds *= 3
        self._damage_fraction /= 5
        self._cluster.observe_stage_change = self._observe_stage_change
        with mock.patch.multiple(
            presence,
            EXCLUSION_HEARTBEATS=self._random.choice([0, 10]),
            STOPPED_EXCLUSION_HEARTBEATS=self._random.choice([0, 10]),
        ):
            await asyncio.gather(
                super().inject_faults(duration_seconds), self._repeat_outages(duration_seconds)
            )
        self._stage_fault_fraction, self._cluster.link_delays_seconds = 0.0, {}

    async def _repeat_outages(self, duration_seconds):
        deadline = asyncio.get_running_loop().time() + duration_seconds
        while asyncio.get_running_loop().time() < deadline and not self._cluster.violations:
            await asyncio.sleep(self._random.uniform(0.0, 3.0))
            seconds = self._random.uniform(0.5, 3.0)
            for machine in self._random.sample(self._machines, self._choose_outage_count()):
                kind = self._random.choice(["kill", "isolate", "isolate", "pause"])
                self._inject_fault(kind, machine, 2 * seconds if kind == "kill" else seconds)
            await asyncio.sleep(2 * seconds)

    def _choose_outage_count(self):
        return self._cluster.tolerated_count

    def _observe_stage_change(self, machine):
        machine.snapshots.append(machine.image.copy())
        if self._random.random() < self._stage_fault_fraction:
            kind = self._random.choice([*self._kinds, "isolate"])
            target = self._random.choice([machine, self._random.choice(self._machines)])
            self._call_later(0.0, self._inject_fault, kind, target, self._random.expovariate(0.7))


class PartialOutageInjector(ExclusionFaultInjector):
    """Mostly removes one replica, so that four of five are members."""

    def _choose_outage_count(self):
        return self._random.choice([1, 1, self._cluster.tolerated_count])
