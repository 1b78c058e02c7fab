"""One run of the shipped client on a phone, with the scenario's misbehaving uploads."""

import asyncio
import contextlib
import dataclasses
import errno
import math
import random
import time
from collections.abc import Awaitable, Callable
from typing import Any, Literal, cast
from weakref import WeakSet

import msgspec

from fedlap.aggregation.masking.masked_encoder import MaskedEncoder
from fedlap.aggregation.masking.metadata import UpdateMetadata
from fedlap.client import events
from fedlap.client.client import Client
from fedlap.client.compute.payload import MemoryPayload
from fedlap.client.interfaces import Learner, ModelStore, PendingRound, PendingUpdate, RoundPlan, TrainedRound
from fedlap.client.state import operations as ops
from fedlap.client.state.links import ConnectionTuner
from fedlap.client.state.servers import ServerDirectory
from fedlap.client.state.uploads import Delivery
from fedlap.client.upload.attempt import UploadAttempt
from fedlap.protocol.device_messages import CheckInReply, UploadReply
from fedlap.protocol.errors import FedlapError
from fedlap.runtime.tasks import run_until_first_exit
from fedlap.simulation.fleet.devices import Device
from fedlap.simulation.fleet.evidence import Encoding, describe_update
from fedlap.simulation.fleet.link import PhoneHttpClient
from fedlap.simulation.fleet.misbehaviour import DEFECTS, CutPayload, create_defective_payload
from fedlap.simulation.fleet.recorder import Recorder
from fedlap.simulation.fleet.spec import PhoneSpec, WorkerSpec
from fedlap.simulation.history import LateDeliveryPlanned, TimedRecord, UpdateCreated
from fedlap.simulation.network.shaping import LinkPool
from fedlap.simulation.results import FaultObserved
from fedlap.simulation.scenario.availability import Task

_MOVED_RETRY_SHARE = 0.3
"""Share of the cut uploads whose retry reaches another aggregator."""
_REPEATED_SHARE = 0.5
"""Share of the late uploads that repeat one that was on time."""
_LATE_DELIVERY_TIMEOUT_ROUNDS = 10
_SHUTDOWN_SECONDS = 3.0
"""After the end of its task, a client has this long to give up its invitation."""
_WRITING_METHODS = ("save_job", "open_download")


@dataclasses.dataclass
class PhoneContext:
    """What outlives a session."""

    worker: WorkerSpec
    phone: PhoneSpec
    device: Device
    generator: random.Random
    write_record: Callable[[TimedRecord], None]
    links: LinkPool | None
    recorded_digests: set[str]
    """Shared by the Recorders of a worker."""
    disk_full_until: float = 0.0
    load_fault: tuple[int, float] | None = None
    """The index of a hang_load fault, and its duration, which begins with the next load_model."""
    load_hung_until: float | None = None
    encoders: dict[int, tuple[MaskedEncoder, bytes]] = dataclasses.field(default_factory=dict)
    """By round, the last encoder that was created, and its secret."""


class _TaskAvailability:
    def __init__(self, task: Task) -> None:
        self._end_time = task.end
        self.has_ended = False

    async def wait_until(self, is_available: bool) -> None:
        if self.has_ended if is_available else math.isinf(self._end_time):
            await asyncio.Future()
        elif not is_available:
            await asyncio.sleep(self._end_time - time.monotonic())
            self.has_ended = True


class Session:
    """The client's process. It ends with its task, or once it is idle without ever having seen a job."""

    def __init__(self, context: PhoneContext, task: Task, on_training_start: Callable[[], None]) -> None:
        worker, phone = context.worker, context.phone
        self._task, self._availability = task, _TaskAvailability(task)
        self._check_in_time, self.has_seen_job, self._should_end = task.end, False, asyncio.Event()
        self._context = context
        self._behaviour = worker.behaviour
        self._generator = context.generator
        self._on_training_start = on_training_start
        self._recorder = Recorder(phone.client_id, context.write_record, context.recorded_digests)
        self._tasks = asyncio.TaskGroup()
        self._late_deliveries: WeakSet[asyncio.Task[None]] = WeakSet()
        self._unsaved_updates: dict[int, UpdateCreated] = {}
        self._last_invitation = CheckInReply(is_invited=False)
        self._http = PhoneHttpClient(worker.ca_certificate, phone, context.links)

    async def run_client(self) -> float:
        """Return the monotonic time at which the client's next check-in is due."""
        await run_until_first_exit(self._wait_for_end(), self._wait_for_task_end(), self._run_process())
        return self._check_in_time

    def kill_client(self, is_silent: bool) -> None:
        if is_silent:
            self._http.sockets.silence_connections()
        self._should_end.set()

    async def _wait_for_end(self) -> None:
        """Late deliveries end before the client, which could no longer act on their answers."""
        try:
            await self._should_end.wait()
        finally:
            for task in self._late_deliveries:
                task.cancel()

    async def _wait_for_task_end(self) -> None:
        await self._availability.wait_until(False)
        self._recorder.record_invitation(None)
        await asyncio.sleep(_SHUTDOWN_SECONDS)

    async def _run_process(self) -> None:
        context = self._context
        with context.device.boot_device() as (store, learner):
            self._client = Client(
                context.phone.client_id,
                context.worker.coordinator_urls,
                self._http,
                cast(ModelStore, _InterceptedStore(store, context, self._save_update)),
                cast(Learner, _InterceptedLearner(learner, context)),
                privacy=context.phone.privacy,
                availability=self._availability,
                observer=self._observe_event,
                attributes=context.phone.attributes,
                get_task_end_time=lambda: self._task.limit,
            )
            try:
                async with self._http, self._tasks:
                    await self._client.run()
            finally:
                self._recorder.record_invitation(None)
                context.encoders.clear()

    def _observe_event(self, event: events.Event) -> None:
        self._recorder.record_event(event)
        if isinstance(event, events.TrainingStarted):
            self._on_training_start()
        elif isinstance(event, events.CheckInAnswered):
            self.has_seen_job |= event.reply.job is not None
            if event.reply.aggregators:
                self._last_invitation = event.reply
        elif isinstance(event, events.IdleStarted) and self._availability.has_ended:
            self._should_end.set()
        elif isinstance(event, events.IdleStarted) and not self.has_seen_job:
            self._check_in_time = time.monotonic() + event.retry_after_seconds
            self._should_end.set()
        elif isinstance(event, events.UpdateEncoded):
            payload, last_encoder = event.update.payload, self._context.encoders.pop(event.update.round)
            if (encoding := self._context.device.preserve_payload(payload)) is None:
                # The client itself encodes the update of an empty or diverged round: any recipe times 0.
                assert isinstance(payload, MemoryPayload)
                encoding = Encoding(*last_encoder, payload.data, self._context.worker.seed)
            self._unsaved_updates[event.update.round] = describe_update(
                self._context.phone.client_id, event.metadata, payload, encoding
            )

    async def _save_update(self, store: ModelStore, update: PendingUpdate) -> PendingUpdate:
        """Record the update that was just encoded, and return what the client sends in its place."""
        record = self._unsaved_updates.pop(update.round)
        if self._generator.random() < self._behaviour.invalid_fraction:
            return await store.save_update(await self._add_defect(update, record))
        self._recorder.write_record(record)
        # The client runs on for some iterations after _wait_for_end has cancelled the late deliveries.
        if self._generator.random() < self._behaviour.delayed_fraction and not self._should_end.is_set():
            self._recorder.write_record(LateDeliveryPlanned(time.time(), record.client_id, record.digest))
            is_repeat = self._generator.random() < _REPEATED_SHARE
            task = self._tasks.create_task(self._deliver_late(update, "repeat" if is_repeat else "held_back"))
            self._late_deliveries.add(task)
            if not is_repeat:
                await asyncio.shield(task)
                return update
        return self._cut_upload(await store.save_update(update))

    def _cut_upload(self, update: PendingUpdate) -> PendingUpdate:
        if self._generator.random() >= self._behaviour.reconnect_fraction:
            return update
        cut_offset = int(update.payload.size_bytes * self._generator.uniform(0.25, 0.75))
        cut_count = 2 if self._generator.random() < _MOVED_RETRY_SHARE else 1
        payload = CutPayload(update.payload, cut_offset, cut_count, self._http.sockets.wait_until_drained)
        return dataclasses.replace(update, payload=payload)

    async def _add_defect(self, update: PendingUpdate, record: UpdateCreated) -> PendingUpdate:
        defect = self._generator.choice(DEFECTS)
        payload = await create_defective_payload(update.payload, defect)
        self._recorder.write_record(
            msgspec.structs.replace(
                record, digest=payload.digest, size_bytes=payload.size_bytes, defect=defect
            )
        )
        return dataclasses.replace(update, payload=payload)

    async def _deliver_late(self, update: PendingUpdate, kind: Literal["held_back", "repeat"]) -> None:
        await asyncio.sleep(self._generator.uniform(1, 2) * self._behaviour.train_seconds)
        self._recorder.late_deliveries[update.round] = kind
        with contextlib.suppress(TimeoutError, FedlapError):
            async with asyncio.timeout(_LATE_DELIVERY_TIMEOUT_ROUNDS * self._behaviour.train_seconds):
                await self._availability.wait_until(True)
                reply = await self._send_in_background(dataclasses.replace(update))
                self._client.apply_upload_reply(update, reply)

    async def _send_in_background(self, update: PendingUpdate) -> UploadReply:
        """Send `update` whatever the state of its round, as a platform's transfer service would."""
        delivery, outcome = Delivery(update, is_new=True), None
        servers = ServerDirectory(self._context.phone.client_id)
        while outcome is None:
            servers.apply_reply(self._last_invitation)
            delivery.advance(servers, time.monotonic())
            operation = delivery.operation
            assert operation is not None
            ended = ops.Ended(operation)
            if isinstance(operation, ops.Sleep):
                await asyncio.sleep(operation.seconds)
            else:
                attempt = UploadAttempt(operation, self._http, ConnectionTuner())
                try:
                    ended = ops.Ended(operation, await attempt.run(self._observe_event, lambda rate: None))
                except FedlapError as error:
                    ended = ops.Ended(operation, None, error)
            outcome = delivery.handle(ended, servers, time.monotonic())
        if isinstance(outcome, Exception):
            raise outcome
        return outcome


class _InterceptedLearner:
    """Forwards to a Learner, observes the encoders, and blocks load_model during a hang_load fault."""

    def __init__(self, learner: Learner, context: PhoneContext) -> None:
        self._learner = learner
        self._context = context

    def __getattr__(self, name: str) -> Any:
        return getattr(self._learner, name)

    async def train_round(self, plan: RoundPlan) -> TrainedRound | PendingRound:
        scheme, encoders = plan.scheme, self._context.encoders

        def create_encoder(metadata: UpdateMetadata, secret: bytes) -> MaskedEncoder:
            encoder = type(scheme).create_encoder(scheme, metadata, secret)
            encoders[metadata.terms.round] = encoder, secret
            return encoder

        vars(scheme)["create_encoder"] = create_encoder
        return await self._learner.train_round(plan)

    async def load_model(self, *arguments: Any) -> Any:
        if fault := self._context.load_fault:
            if self._context.load_hung_until is None:
                self._context.load_hung_until = time.monotonic() + fault[1]
                self._context.write_record(FaultObserved(time.time(), fault[0], 1))
            await asyncio.sleep(self._context.load_hung_until - time.monotonic())
        return await self._learner.load_model(*arguments)


class _InterceptedStore:
    """Forwards to a ModelStore, fails its writes while the disk is full, and intercepts saved updates."""

    def __init__(
        self,
        store: ModelStore,
        context: PhoneContext,
        save_update: Callable[[ModelStore, PendingUpdate], Awaitable[PendingUpdate]],
    ) -> None:
        self._store = store
        self._context = context
        self._save_update = save_update

    def __getattr__(self, name: str) -> Any:
        if name in _WRITING_METHODS:
            self._check_free_space()
        return getattr(self._store, name)

    async def save_update(self, update: PendingUpdate) -> PendingUpdate:
        self._check_free_space()
        return await self._save_update(self._store, update)

    def _check_free_space(self) -> None:
        if time.monotonic() < self._context.disk_full_until:
            raise OSError(errno.ENOSPC, "emulated full disk")
