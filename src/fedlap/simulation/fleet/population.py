"""The phones of one worker. An idle one is a few array entries, and becomes a Phone when its client runs."""

import asyncio
import math
import random
import time
from collections.abc import Callable
from typing import Protocol

import numpy as np

from fedlap.client.interfaces import ClientRecord
from fedlap.protocol.encoding import encode_message
from fedlap.simulation.fleet.devices import Device
from fedlap.simulation.fleet.phone import Phone
from fedlap.simulation.fleet.session import PhoneContext
from fedlap.simulation.fleet.spec import ClientFault, PhoneSpec, WorkerSpec
from fedlap.simulation.history import TimedRecord
from fedlap.simulation.network.shaping import LinkPool
from fedlap.simulation.scenario.availability import Task, Window

_SCAN_INTERVAL_SECONDS = 0.02
# An overloaded worker delays check-ins, and not the phones that train.
_MAX_STARTS_PER_SCAN = 20
# The running clients without a job. Each holds a TLS connection, about 0.25 MB, until it is answered.
_MAX_JOBLESS_CLIENT_COUNT = 1000
# These phones have never checked in, so a coordinator redirects them. The others have stored an aggregator.
_NEW_PHONE_SHARE = 0.05


class PhoneSource(Protocol):
    def __len__(self) -> int: ...

    def __getitem__(self, position: int, /) -> PhoneSpec: ...


class Population:
    def __init__(
        self,
        worker: WorkerSpec,
        specs: PhoneSource,
        create_device: Callable[[PhoneSpec, bytes | None], Device],
        write_record: Callable[[TimedRecord], None],
        links: LinkPool | None = None,
    ) -> None:
        """`create_device` also takes the phone's last Device.export_idle_state."""
        self._worker, self._specs, self._create_device = worker, specs, create_device
        self._write_record, self._links = write_record, links
        self.phones: dict[int, Phone] = {}
        """By position: those whose client runs, or that a job or a fault has changed."""
        self.start_delays: list[float] = []
        """By how many seconds each start of a client was late. The caller empties it."""
        self._jobless_positions: set[int] = set()
        """The running clients that had no job at the last scan."""
        self._recorded_digests: set[str] = set()
        self._idle_states: list[bytes | None] = [None] * len(specs)
        self._origin = time.monotonic()
        """The time 0 of the arrays."""
        self._windows, self._start_times = np.empty((len(specs), 2)), np.empty(len(specs))
        model, now = worker.behaviour, -worker.job_start_seconds
        generator = random.Random(f"{worker.seed}/{worker.index}/windows")
        stored_states = [
            encode_message(ClientRecord(check_in_route=(worker.coordinator_urls[0], url)))
            for url in worker.aggregator_urls
        ]
        for position in range(len(specs)):
            if stored_states and generator.random() >= _NEW_PHONE_SHARE:
                self._idle_states[position] = generator.choice(stored_states)
            window, task = model.find_task(model.draw_first_window(now, generator), now, generator)
            arrival_time = min(now + generator.random() * worker.arrival_seconds, task.end)
            self._windows[position] = window
            self._start_times[position] = task.start if task.start > now else arrival_time

    async def run_phones(self) -> None:
        """Run until cancelled. An error of a client ends all phones."""
        self._origin = time.monotonic() + self._worker.job_start_seconds
        async with asyncio.TaskGroup() as tasks:
            while True:
                now = time.monotonic() - self._origin
                positions = np.flatnonzero(self._start_times <= now)
                order = np.argsort(self._start_times[positions])[: self._count_allowed_starts()]
                for position in positions[order].tolist():
                    if (task := self._find_task(position, now)).start <= now:
                        self.start_delays.append(now - max(float(self._start_times[position]), task.start))
                        self._jobless_positions.add(position)
                        tasks.create_task(self._run_phone(position, task))
                    self._start_times[position] = task.start if task.start > now else math.inf
                await asyncio.sleep(_SCAN_INTERVAL_SECONDS)

    def apply_fault(self, position: int, fault: ClientFault) -> None:
        phone = self._load_phone(position)
        previous_restart_time = phone.restart_time
        phone.apply_fault(fault)
        if phone.restart_time != previous_restart_time and math.isfinite(self._start_times[position]):
            self._start_times[position] = phone.restart_time - self._origin

    def _count_allowed_starts(self) -> int:
        self._jobless_positions = {
            position for position in self._jobless_positions if not self.phones[position].is_in_job
        }
        return min(_MAX_STARTS_PER_SCAN, _MAX_JOBLESS_CLIENT_COUNT - len(self._jobless_positions))

    def _find_task(self, position: int, now: float) -> Task:
        window = Window(*self._windows[position].tolist())
        generator = random.Random(window.end)
        self._windows[position], task = self._worker.behaviour.find_task(window, now, generator)
        return task

    def _load_phone(self, position: int) -> Phone:
        if (phone := self.phones.get(position)) is None:
            spec = self._specs[position]
            device = self._create_device(spec, self._idle_states[position])
            generator = random.Random(f"{self._worker.seed}/{spec.client_id}/behaviour")
            context = PhoneContext(
                self._worker, spec, device, generator, self._write_record, self._links, self._recorded_digests
            )
            phone = self.phones[position] = Phone(context)
        return phone

    async def _run_phone(self, position: int, task: Task) -> None:
        phone = self._load_phone(position)
        start_time = await phone.run_client(Task(*(self._origin + seconds for seconds in task)))
        self._jobless_positions.discard(position)
        self._start_times[position] = max(start_time, time.monotonic()) - self._origin
        if (state := phone.export_idle_state()) is not None:
            self._idle_states[position] = state
            del self.phones[position]
