"""Entry points for programs that run one client with a Trainer."""

import asyncio
import atexit
import contextlib
import logging
import os
from pathlib import Path

import uvloop

from fedlap.client import events
from fedlap.client.access import TokenHook, TokenSource
from fedlap.client.bootstrap import Bootstrap, ProfileRenewer
from fedlap.client.client import Client
from fedlap.client.compute.learner import TrainerLearner
from fedlap.client.device import AttributeValues, TaskEndHook
from fedlap.client.interfaces import Availability
from fedlap.client.store.disk_store import DiskStore
from fedlap.client.trainer import Trainer
from fedlap.codec.warm_up import compile_kernels
from fedlap.runtime.tasks import run_until_first_exit
from fedlap.transport.config import AccessProfile
from fedlap.transport.http_client import HttpClient, create_client_context

logger = logging.getLogger(__name__)

# It exceeds the time for which the exit handler of worker_thread waits for a trainer's call.
_EXIT_DELAY_SECONDS = 60.0


async def _wait_for_interpreter_exit(exit_event: asyncio.Event) -> None:
    """Set `exit_event` at the interpreter's exit, before the handler that waits for the trainer's call."""
    loop, process_id = asyncio.get_running_loop(), os.getpid()

    @atexit.register  # Handlers run in reverse order, and that of worker_thread is registered on import.
    def notify_loop() -> None:
        if os.getpid() != process_id:  # A forked child may have closed or reused the loop's file descriptors.
            return
        with contextlib.suppress(RuntimeError):  # The application has closed the loop.
            loop.call_soon_threadsafe(exit_event.set)

    try:
        await exit_event.wait()
    finally:
        atexit.unregister(notify_loop)


async def serve_client(
    profile: AccessProfile | Bootstrap,
    directory: Path,
    trainer: Trainer,
    *,
    availability: Availability | None = None,
    observer: events.Observer | None = None,
    stop_after_job: bool = False,
    refresh_token: TokenHook | None = None,
    suspension_seconds: float = 0.0,
    attributes: AttributeValues | None = None,
    get_task_end_time: TaskEndHook | None = None,
) -> None:
    """Take part in jobs until cancelled. `directory` holds the model and survives restarts.

    With stop_after_job, return once the final version of a job that invited this client is installed.
    suspension_seconds is the longest time for which the system may suspend the process during a catch-up.
    The operator sees `attributes`, such as {"locale": "de-DE"}, so they must not derive from chats.
    On another thread, the main thread must join it, because Python shuts down executors when that one ends.
    """
    directory, renewer = directory.absolute(), None
    if isinstance(profile, Bootstrap):
        renewer = ProfileRenewer(profile, directory)
        profile, refresh_token = await renewer.load_profile(), renewer.renew_profile
    tokens, exit_event = TokenSource(profile.token, refresh_token), asyncio.Event()
    await asyncio.to_thread(compile_kernels)
    with DiskStore(directory) as store, TrainerLearner(trainer, store) as learner:
        try:
            async with HttpClient(create_client_context(profile.ca_certificate), tokens.get_token) as http:
                client = Client(
                    tokens.client_id,
                    profile.coordinator_urls,
                    http,
                    store,
                    learner,
                    privacy=profile.privacy,
                    availability=availability,
                    observer=observer or log_event,
                    has_background_uploads=False,
                    tokens=tokens,
                    suspension_seconds=suspension_seconds,
                    attributes=attributes,
                    get_task_end_time=get_task_end_time,
                )
                renewals = [renewer.renew_continuously(tokens)] if renewer else []
                await run_until_first_exit(
                    client.run(stop_after_job), *renewals, _wait_for_interpreter_exit(exit_event)
                )
            if exit_event.is_set():
                # The process ends first. The executors are shut down, so the cleanup below would raise.
                await asyncio.sleep(_EXIT_DELAY_SECONDS)
        finally:
            # A running step can take a minute, and the event loop may be the application's. The
            # connections are already closed, because the operator would see when that step ends.
            await asyncio.to_thread(learner.close_threads)


def run_client(
    profile: AccessProfile | Bootstrap,
    directory: Path,
    trainer: Trainer,
    *,
    availability: Availability | None = None,
    observer: events.Observer | None = None,
    stop_after_job: bool = False,
    refresh_token: TokenHook | None = None,
    suspension_seconds: float = 0.0,
    attributes: AttributeValues | None = None,
    get_task_end_time: TaskEndHook | None = None,
) -> None:
    """Blocking form of serve_client."""
    uvloop.run(
        serve_client(
            profile,
            directory,
            trainer,
            availability=availability,
            observer=observer,
            stop_after_job=stop_after_job,
            refresh_token=refresh_token,
            suspension_seconds=suspension_seconds,
            attributes=attributes,
            get_task_end_time=get_task_end_time,
        )
    )


def log_event(event: events.Event) -> None:
    """The default observer: logs the events that a person follows."""
    match event:
        case events.JobOpened():
            logger.info("opened job %s", event.job_id)
        case events.VersionInstalled():
            logger.info("installed version %d", event.version)
        case events.TrainingEnded():
            logger.info("trained %d steps of round %d", event.step_count, event.round)
        case events.UpdateDiscarded():
            logger.warning("discarded the update of round %d: %s", event.round, event.reason)
        case events.UploadEnded() if event.reply is not None:
            logger.info("update of round %d: %s", event.update.round, event.reply.status)
        case events.ResyncStarted():
            logger.warning("started a resync: %s", event.reason)
        case events.DiskFull():
            logger.error("the disk is full, retrying in %.0f s: %s", event.retry_after_seconds, event.message)
        case events.JobRefused():
            logger.warning("not taking part in job %s: %s", event.job_id, event.refusal.message)
        case events.JobCompleted():
            logger.info("job %s finished at version %d", event.job_id, event.version)
