"""The lifecycle of one phone: it runs a client, drops out, suffers faults and restarts."""

import asyncio
import time
from dataclasses import dataclass
from typing import Literal

from fedlap.simulation.fleet.devices import DiskDamage
from fedlap.simulation.fleet.session import PhoneContext, Session
from fedlap.simulation.fleet.spec import ClientFault
from fedlap.simulation.history import PresenceChanged
from fedlap.simulation.results import FaultObserved
from fedlap.simulation.scenario.availability import Task

_FOREVER_SECONDS = 1e7


@dataclass(frozen=True)
class _Outage:
    cause: Literal["dropout", "fault"]
    duration_seconds: float
    damage: DiskDamage | None = None


class Phone:
    def __init__(self, context: PhoneContext) -> None:
        self.restart_time = 0.0
        """The monotonic time at which the last outage ends."""
        self._context, self._behaviour, self._generator = context, context.worker.behaviour, context.generator
        self._outages: list[_Outage] = []
        self._session: Session | None = None
        self._dropout_timer: asyncio.TimerHandle | None = None
        self._has_had_fault = False

    @property
    def is_in_job(self) -> bool:
        """Whether its running client has received a job."""
        return self._session is not None and self._session.has_seen_job

    def export_idle_state(self) -> bytes | None:
        return None if self._has_had_fault else self._context.device.export_idle_state()

    async def run_client(self, task: Task) -> float:
        """Run the client once during `task`. Return when to run it again. All times are monotonic."""
        if self.restart_time > time.monotonic():
            return self.restart_time
        self._record_presence(True, "start")
        self._session = Session(self._context, task, self._draw_dropout)
        try:
            check_in_time = await self._session.run_client()
        finally:
            self._session = None
            if self._dropout_timer is not None:
                self._dropout_timer.cancel()
        if self._outages:
            self._apply_outages()
            return self.restart_time
        if check_in_time >= task.end:
            self._record_presence(False, "window")
        return min(check_in_time, task.end)

    def apply_fault(self, fault: ClientFault) -> None:
        self._has_had_fault = True
        duration_seconds = fault.duration_seconds or _FOREVER_SECONDS
        if fault.action == "hang_load":
            previous, self._context.load_fault = self._context.load_fault, (fault.index, duration_seconds)
            # A repetition of the same fault only moves its end.
            is_repeated = previous is not None and previous[0] == fault.index
            self._context.load_hung_until = time.monotonic() + duration_seconds if is_repeated else None
            self._start_outage(_Outage("fault", 0.0))
            return
        self._context.write_record(FaultObserved(time.time(), fault.index, 1))
        if fault.action == "pause":
            self._context.device.pause_training(duration_seconds)
        elif fault.action == "fill_disk":
            self._context.disk_full_until = time.monotonic() + duration_seconds
        else:
            damage = None if fault.action == "kill" else fault.action
            self._start_outage(_Outage("fault", duration_seconds, damage))

    def _start_outage(self, outage: _Outage) -> None:
        self._outages.append(outage)
        if self._session is None:
            self._apply_outages()
        else:
            self._session.kill_client(is_silent=outage.cause == "dropout")

    def _apply_outages(self) -> None:
        for outage in self._outages:
            if outage.damage is not None:
                self._context.device.damage_disk(outage.damage, self._generator)
            self._record_presence(False, outage.cause, outage.damage in ("wipe_disk", "restore_old_disk"))
            self.restart_time = max(self.restart_time, time.monotonic() + outage.duration_seconds)
        self._outages.clear()

    def _draw_dropout(self) -> None:
        """Decide whether the phone drops out during the round that it starts now."""
        if self._generator.random() < self._behaviour.dropout_fraction:
            round_seconds = self._context.phone.train_seconds or self._behaviour.train_seconds
            outage = _Outage("dropout", self._generator.uniform(1, 5) * self._behaviour.train_seconds)
            if self._dropout_timer is not None:
                self._dropout_timer.cancel()
            self._dropout_timer = asyncio.get_running_loop().call_later(
                self._generator.random() * round_seconds, self._start_outage, outage
            )

    def _record_presence(
        self,
        is_online: bool,
        cause: Literal["start", "window", "dropout", "fault"],
        is_disk_replaced: bool = False,
    ) -> None:
        """The history has no record of a phone that no job or fault has changed."""
        if self.export_idle_state() is None:
            client_id = self._context.phone.client_id
            self._context.write_record(
                PresenceChanged(time.time(), client_id, is_online, cause, is_disk_replaced)
            )
