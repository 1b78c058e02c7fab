"""The shell around the state machine: it feeds the inputs in, and runs each operation as a task."""

import asyncio
import time
from collections.abc import Coroutine, Sequence
from typing import Any

from fedlap.client.access import TokenSource
from fedlap.client.device import AttributeValues, DeviceDescription, TaskEndHook
from fedlap.client.events import Observer
from fedlap.client.executor import Executor
from fedlap.client.interfaces import Availability, Learner, ModelStore, PendingUpdate
from fedlap.client.state import operations as ops
from fedlap.client.state.machine import ClientMachine
from fedlap.protocol.device_messages import UploadReply
from fedlap.protocol.privacy import Enrolment
from fedlap.transport.http_client import HttpClient


class Client:
    """One client. While uninvited it holds a timer and no connection."""

    def __init__(
        self,
        client_id: str,
        coordinator_urls: Sequence[str],
        http: HttpClient,
        store: ModelStore,
        learner: Learner,
        *,
        privacy: Enrolment | None = None,
        availability: Availability | None = None,
        observer: Observer | None = None,
        tokens: TokenSource | None = None,
        suspension_seconds: float = 0.0,
        attributes: AttributeValues | None = None,
        get_task_end_time: TaskEndHook | None = None,
        has_background_uploads: bool = True,
    ) -> None:
        """`privacy` is that of the access profile. `http` takes its token from `tokens`, if given.

        has_background_uploads=False states that `store` never sends an update. An interrupted save_update
        then costs no resync.
        """
        self._has_background_uploads = has_background_uploads
        self._identity = (client_id, coordinator_urls, privacy)
        self._suspension_seconds = suspension_seconds
        self._store, self._tokens = store, tokens
        self._availability = availability
        self._report_event = observer or (lambda event: None)
        self._device = device = DeviceDescription(attributes, get_task_end_time)
        self._executor = Executor(http, store, learner, tokens, self._report_event, self._feed_input, device)
        self._machine: ClientMachine | None = None
        self._deferred_answers: list[ops.UploadAnswered] = []
        """Those that arrived while the client was not running."""
        self._handles: dict[ops.Operation, asyncio.Task[object] | asyncio.TimerHandle] = {}
        self._tasks: list[asyncio.Task[object]] = []
        """Includes cancelled tasks until they have ended."""

    async def run(self, stop_after_job: bool = False) -> None:
        """Take part in jobs until cancelled, or with stop_after_job until its part in one is over."""
        self._exit = asyncio.get_running_loop().create_future()
        self._machine = ClientMachine(
            *self._identity,
            stop_after_job=stop_after_job,
            suspension_seconds=self._suspension_seconds,
            has_background_uploads=self._has_background_uploads,
        )
        self._feed_input(ops.AvailabilityChanged(self._availability is None))
        while self._deferred_answers and not self._exit.done():
            self._feed_input(self._deferred_answers.pop(0))
        if self._availability is not None:
            self._start_task(None, self._watch_availability(self._availability))
        try:
            await self._exit
        finally:
            self._feed_input(ops.ShutdownRequested())
            self._machine = None
            record_writes = [item for key, item in self._handles.items() if isinstance(key, ops.SaveRecord)]
            for handle in {*self._tasks, *self._handles.values()}:
                if handle not in record_writes:
                    handle.cancel()
            await asyncio.gather(*self._tasks, return_exceptions=True)

    def apply_upload_reply(self, update: PendingUpdate, reply: UploadReply) -> None:
        """Act on the answer to an upload that the platform's background transfer service completed.

        The update may be of any job. An answer that arrives outside `run` is applied by the next `run`.
        """
        answer = ops.UploadAnswered(update, reply)
        if self._machine is None:
            self._deferred_answers.append(answer)
        else:
            self._feed_input(answer)

    async def _watch_availability(self, availability: Availability) -> None:
        is_available = False
        while True:
            is_available = not is_available
            await availability.wait_until(is_available)
            self._feed_input(ops.AvailabilityChanged(is_available))

    def _feed_input(self, event: ops.Input) -> None:
        # The machine takes answers until the shutdown, so that it stores a last "stale" one.
        has_exited = self._machine is None or (self._exit.done() and not self._exit.cancelled())
        is_required = isinstance(event, ops.ShutdownRequested | ops.UploadAnswered)
        if self._machine is None or (has_exited and not is_required):
            return
        store = self._store
        snapshot = ops.Snapshot(
            time.monotonic(),
            store.get_blob_digests(),
            store.get_unfinished_download(),
            time.time(),
            self._tokens is not None and self._tokens.is_renewal_pending,
            self._device.get_task_end_time(),
            self._executor.get_download_progress(),
        )
        try:
            for action in self._machine.handle(event, snapshot):
                self._run_action(action)
        except Exception as error:
            _resolve_future(self._exit, error)

    def _run_action(self, action: ops.Action) -> None:
        match action:
            case ops.Start(operation=ops.Sleep() as sleep):
                loop = asyncio.get_running_loop()
                self._handles[sleep] = loop.call_later(sleep.seconds, self._end_operation, ops.Ended(sleep))
            case ops.Start(operation=operation):
                self._handles[operation] = self._start_task(operation, self._execute(operation))
            case ops.Cancel(operation=operation):
                if handle := self._handles.pop(operation, None):
                    handle.cancel()
            case ops.LimitTraining():
                self._executor.training_stop_time = action.stop_at
            case ops.RenewCredential():
                self._executor.record_credential_refusal()
            case ops.Exit():
                _resolve_future(self._exit, action.error)
            case _:
                self._report_event(action)

    async def _execute(self, operation: ops.Operation) -> None:
        # A cancelled operation may still be using the sink, the update or the learner.
        if cancelled_tasks := [task for task in self._tasks if task.cancelling() and not task.done()]:
            await asyncio.wait(cancelled_tasks)
        # A done callback runs later, so another input could start a round after a "stale" answer.
        self._end_operation(ops.Ended(operation, await self._executor.execute(operation)))

    def _start_task(
        self, operation: ops.Operation | None, coroutine: Coroutine[Any, Any, object]
    ) -> asyncio.Task[object]:
        def report_end(task: asyncio.Task[object]) -> None:
            self._tasks.remove(task)
            error = RuntimeError("a task was cancelled") if task.cancelled() else task.exception()
            if operation is not None and (error is None or isinstance(error, Exception)):
                self._end_operation(ops.Ended(operation, None, error))
            else:
                _resolve_future(self._exit, error)

        self._tasks.append(task := asyncio.create_task(coroutine))
        task.add_done_callback(report_end)
        return task

    def _end_operation(self, ended: ops.Ended) -> None:
        if self._handles.pop(ended.operation, None) is not None:
            self._feed_input(ended)
        elif isinstance(ended.operation, ops.SendUpdate) and ended.result and ended.result.status == "stale":
            # It was cancelled after the answer, which no request repeats once the round is committed.
            self.apply_upload_reply(ended.operation.update, ended.result)


def _resolve_future(future: asyncio.Future[Any], outcome: object) -> None:
    if future.done():
        return
    if isinstance(outcome, BaseException):
        future.set_exception(outcome)
    else:
        future.set_result(outcome)
