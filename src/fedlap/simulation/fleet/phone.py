"""The lifecycle of one phone: it runs a client, drops out, suffers faults and restarts."""

import asyncio
import random
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

from fedlap.runtime.tasks import run_until_first_exit
from fedlap.simulation.fleet.devices import Device, DiskDamage
from fedlap.simulation.fleet.session import PhoneContext, Session
from fedlap.simulation.fleet.spec import ClientFault, PhoneSpec, WorkerSpec
from fedlap.simulation.fleet.windows import ChargingWindows
from fedlap.simulation.history import PresenceChanged, TimedRecord
from fedlap.simulation.results import FaultObserved

_FOREVER_SECONDS = 1e7


@dataclass(frozen=True)
class _Outage:
    cause: Literal["dropout", "fault"]
    duration_seconds: float
    damage: DiskDamage | None = None


class Phone:
    def __init__(
        self,
        worker: WorkerSpec,
        phone: PhoneSpec,
        device: Device,
        write_record: Callable[[TimedRecord], None],
    ) -> None:
        self._behaviour = worker.behaviour
        self._generator = random.Random(f"{worker.seed}/{phone.client_id}/behaviour")
        self._windows = None
        if self._behaviour.mean_online_share < 1 or self._behaviour.task_limit_rounds:
            generator = random.Random(f"{worker.seed}/{phone.client_id}/windows")
            self._windows = ChargingWindows(self._behaviour, generator)
        self._context = PhoneContext(worker, phone, device, self._generator, write_record, self._windows)
        self._outages: asyncio.Queue[_Outage] = asyncio.Queue()
        self._dropout_timer: asyncio.TimerHandle | None = None
        self._is_running = True

    async def run_phone(self) -> None:
        """Run until cancelled. An error of the client ends the phone, and with it the worker."""
        self._record_presence("start")
        if self._windows is None:
            await self._run_sessions()
        else:
            windows = self._windows.alternate_windows(lambda: self._record_presence("window"))
            await run_until_first_exit(self._run_sessions(), windows)

    def apply_fault(self, fault: ClientFault) -> None:
        duration_seconds = fault.duration_seconds or _FOREVER_SECONDS
        if fault.action == "hang_load":
            previous, self._context.load_fault = self._context.load_fault, (fault.index, duration_seconds)
            # A repetition of the same fault only moves its end.
            is_repeated = previous is not None and previous[0] == fault.index
            self._context.load_hung_until = time.monotonic() + duration_seconds if is_repeated else None
            self._outages.put_nowait(_Outage("fault", 0.0))
            return
        self._context.write_record(FaultObserved(time.time(), fault.index, 1))
        if fault.action == "pause":
            self._context.device.pause_training(duration_seconds)
        elif fault.action == "fill_disk":
            self._context.disk_full_until = time.monotonic() + duration_seconds
        else:
            damage = None if fault.action == "kill" else fault.action
            self._outages.put_nowait(_Outage("fault", duration_seconds, damage))

    async def _run_sessions(self) -> None:
        await asyncio.sleep(self._generator.random() * self._context.worker.arrival_seconds)
        while True:
            outage = await self._run_session()
            if self._dropout_timer is not None:
                self._dropout_timer.cancel()
            if outage.damage is not None:
                self._context.device.damage_disk(outage.damage, self._generator)
            self._is_running = False
            self._record_presence(outage.cause, outage.damage in ("wipe_disk", "restore_old_disk"))
            await asyncio.sleep(outage.duration_seconds)
            self._is_running = True
            self._record_presence(outage.cause)

    async def _run_session(self) -> _Outage:
        session = Session(self._context, self._draw_dropout)

        async def wait_for_outage() -> _Outage:
            outage = await self._outages.get()
            if outage.cause == "dropout":
                session.sockets.silence_connections()
            return outage

        outage = await run_until_first_exit(wait_for_outage(), session.run_client())
        assert outage is not None, "a client runs until it is cancelled"
        return outage

    def _draw_dropout(self) -> None:
        """Decide whether the phone drops out during the round that it starts now."""
        if self._generator.random() < self._behaviour.dropout_fraction:
            round_seconds = self._context.phone.train_seconds or self._behaviour.train_seconds
            outage = _Outage("dropout", self._generator.uniform(1, 5) * self._behaviour.train_seconds)
            if self._dropout_timer is not None:
                self._dropout_timer.cancel()
            self._dropout_timer = asyncio.get_running_loop().call_later(
                self._generator.random() * round_seconds, self._outages.put_nowait, outage
            )

    def _record_presence(
        self, cause: Literal["start", "window", "dropout", "fault"], is_disk_replaced: bool = False
    ) -> None:
        is_online = self._is_running and (self._windows is None or self._windows.is_available)
        client_id = self._context.phone.client_id
        self._context.write_record(
            PresenceChanged(time.time(), client_id, is_online, cause, is_disk_replaced)
        )
