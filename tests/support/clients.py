"""Shipped clients with a TinyTrainer in the test's process, with their events recorded."""

import asyncio
import contextlib
import re
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterable
from pathlib import Path
from typing import Any, TypeVar

from fedlap.client import events
from fedlap.client.client import Client
from fedlap.client.compute.learner import TrainerLearner
from fedlap.client.interfaces import PendingUpdate
from fedlap.client.store.disk_store import DiskStore
from fedlap.protocol.encoding import compute_digest
from fedlap.security.tokens import read_unverified_claims
from fedlap.transport.config import AccessProfile
from fedlap.transport.http_client import HttpClient, create_client_context
from tests.support.cluster import wait_until
from tests.support.trainer import TinyTrainer

EventT = TypeVar("EventT")


class Device:
    """One client directory. Set the attributes before `start_client`; `events` outlives restarts."""

    def __init__(self, profile: AccessProfile, directory: Path) -> None:
        self.profile = profile
        self.directory = directory
        self.client_id = read_unverified_claims(profile.token).sub
        self.trainer = TinyTrainer()
        self.http_type: Callable[..., HttpClient] = HttpClient
        self.client_options: dict[str, Any] = {}
        self.should_hold: Callable[[PendingUpdate], bool] = lambda update: False
        """An update for which this is true is not saved, and so not sent, until release_update."""
        self.transform_update: Callable[[PendingUpdate], PendingUpdate] = lambda update: update
        self.held_updates: list[PendingUpdate] = []
        self._releases: dict[int, asyncio.Event] = defaultdict(asyncio.Event)
        self.on_event: Callable[[events.Event], None] = lambda event: None
        self.events: list[events.Event] = []
        self.completion_checksums: dict[str, tuple[str, ...]] = {}
        """By job id: the checksums of the trainer's blocks at the time of the latest JobCompleted."""
        self.task: asyncio.Task[None] | None = None

    def start_client(self) -> None:
        self.task = asyncio.create_task(self._run_client(), name=self.client_id)

    async def stop_client(self) -> None:
        task, self.task = self.task, None
        if task is not None:
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task

    def release_update(self, round_number: int) -> None:
        self._releases[round_number].set()

    def list_events(self, event_type: type[EventT]) -> list[EventT]:
        return [event for event in self.events if isinstance(event, event_type)]

    async def wait_for_event(
        self, event_type: type[EventT], predicate: Callable[[EventT], bool] = lambda event: True
    ) -> EventT:
        """Return the first matching event. Raise the client's error if it fails first."""

        def list_matches() -> list[EventT]:
            if self.task is not None and self.task.done():
                self.task.result()
            return list(filter(predicate, self.list_events(event_type)))

        return (await wait_until(list_matches))[0]

    def get_trainer_checksums(self) -> tuple[str, ...]:
        return tuple(compute_digest(block.tobytes()) for block in self.trainer.blocks)

    def _record_event(self, event: events.Event) -> None:
        if isinstance(event, events.JobCompleted) and isinstance(self.trainer, TinyTrainer):
            self.completion_checksums[event.job_id] = self.get_trainer_checksums()
        self.events.append(event)
        self.on_event(event)

    async def _run_client(self) -> None:
        profile, device = self.profile, self

        class HoldingStore(DiskStore):
            async def save_update(self, update: PendingUpdate) -> PendingUpdate:
                if device.should_hold(update):
                    device.held_updates.append(update)
                    await device._releases[update.round].wait()
                saved_update = await super().save_update(update)
                # An overlapping save can have replaced transform_update meanwhile.
                return device.transform_update(saved_update)

        with HoldingStore(self.directory) as store, TrainerLearner(self.trainer, store) as learner:
            async with self.http_type(create_client_context(profile.ca_certificate), profile.token) as http:
                self.store = store
                self.client = Client(
                    self.client_id,
                    profile.coordinator_urls,
                    http,
                    store,
                    learner,
                    privacy=profile.privacy,
                    observer=self._record_event,
                    has_background_uploads=False,
                    **self.client_options,
                )
                await self.client.run()


def list_resyncs(history: Iterable[object]) -> list[events.ResyncStarted]:
    """Return one client's resyncs, except those for a committed round whose outcome it could not query.

    Any server's restart, or a pause of one stall timeout, can cause such a resync. An answer "stale",
    "invalid" or "round_closed" never excuses one, and an unanswered update excuses at most one.
    """
    resyncs, unanswered_blocks, committed_version = [], {}, -1
    for event in history:
        if isinstance(event, events.JobOpened):
            unanswered_blocks, committed_version = {}, event.manifest_version
        elif isinstance(event, events.CheckInAnswered) and event.reply.job is not None:
            committed_version = max(committed_version, event.reply.job.latest_version)
        elif isinstance(event, events.UploadEnded):
            unanswered_blocks.pop(event.update.round, None)
            is_unanswered = event.reply is None or event.reply.status == "partial"
            if is_unanswered and event.update.round <= committed_version:
                unanswered_blocks[event.update.round] = event.update.block
        elif isinstance(event, events.ResyncStarted):
            for round_number, block in unanswered_blocks.items():
                if event == events.ResyncStarted("stale", (block,)):
                    del unanswered_blocks[round_number]
                    break
            else:
                resyncs.append(event)
    return resyncs


@contextlib.asynccontextmanager
async def run_devices(*devices: Device) -> AsyncIterator[None]:
    async with contextlib.AsyncExitStack() as stack:
        for device in devices:
            device.start_client()
            stack.push_async_callback(device.stop_client)
        try:
            yield
        except BaseException:
            for device in devices:
                print(f"--- {device.client_id}", *map(_format_event, device.events[-60:]), sep="\n")
            raise


def _format_event(event: events.Event) -> str:
    return re.sub(r"'([^']{8})[^']{30,}'", r"\1", repr(event))[:700]
