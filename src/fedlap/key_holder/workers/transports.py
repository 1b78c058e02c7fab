"""A worker on a thread or in a process. Both run their calls one at a time, in order."""

import abc
import asyncio
import collections
import contextlib
import pickle
import socket
import subprocess
import sys
from collections.abc import AsyncIterator, Callable, Set
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple, TypeVar

from fedlap.key_holder.workers.process import SIZE_FIELD, encode_frame
from fedlap.key_holder.workers.tasks import RoundSettings, WorkerState
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.key_holder_messages import RoundReference

MIN_TIMEOUT_SECONDS = 10.0
_TIMEOUT_PER_COST = 20.0
_READ_BUFFER_SIZE_BYTES = 2**23

ResultT = TypeVar("ResultT")


class WorkerLostError(UnavailableError):
    def __init__(self) -> None:
        super().__init__("a worker of the key holders' leader has exited, and its work is being repeated")


class _PendingCall(NamedTuple):
    result: asyncio.Future[Any]
    cost: float


class Worker(abc.ABC):
    def __init__(self) -> None:
        self.is_lost = False
        self._references: set[RoundReference] = set()
        self._calls: collections.deque[_PendingCall] = collections.deque()

    @property
    def pending_cost(self) -> float:
        return sum(call.cost for call in self._calls)

    def run_task(
        self, settings: RoundSettings, cost: float, method: Callable[..., ResultT], *arguments: object
    ) -> asyncio.Future[ResultT]:
        """Start a `method` of RoundTasks that takes about `cost` seconds. It may end in WorkerLostError."""
        target = settings.reference if settings.reference in self._references else settings
        self._references.add(settings.reference)
        return self._start_call(cost, WorkerState.run_task, target, method, *arguments)

    def retain_rounds(self, references: Set[RoundReference]) -> None:
        """Delete the keys, seeds and sums of all other rounds."""
        if others := self._references - references:
            self._references -= others
            self._start_call(0.0, WorkerState.delete_rounds, others).cancel()

    @abc.abstractmethod
    async def run(self) -> None:
        """Deliver the calls' results until the worker fails, and raise the cause."""

    @abc.abstractmethod
    def _send_call(self, function: Callable[..., object], arguments: tuple[object, ...]) -> None: ...

    def _start_call(
        self, cost: float, function: Callable[..., object], *arguments: object
    ) -> asyncio.Future[Any]:
        result = asyncio.get_running_loop().create_future()
        if self.is_lost:
            result.set_exception(WorkerLostError())
        else:
            self._calls.append(_PendingCall(result, cost))
            self._send_call(function, arguments)
        return result

    def _finish_call(self, value: object) -> None:
        if not (result := self._calls.popleft().result).cancelled():
            result.set_result(value)

    def fail_calls(self) -> None:
        self.is_lost = True
        while self._calls:
            if not (result := self._calls.popleft().result).cancelled():
                result.set_exception(WorkerLostError())


class ThreadWorker(Worker):
    """Starts at no cost, but shares the interpreter lock with the event loop."""

    def __init__(self, executor: ThreadPoolExecutor) -> None:
        super().__init__()
        self._executor = executor
        self._state = WorkerState()
        self._results: asyncio.Queue[asyncio.Future[object]] = asyncio.Queue()

    async def run(self) -> None:
        while True:
            self._finish_call(await (await self._results.get()))

    def _send_call(self, function: Callable[..., object], arguments: tuple[object, ...]) -> None:
        loop = asyncio.get_running_loop()
        self._results.put_nowait(loop.run_in_executor(self._executor, function, self._state, *arguments))

    def fail_calls(self) -> None:
        super().fail_calls()
        self._state = WorkerState()
        while not self._results.empty():
            self._results.get_nowait().cancel()


class ProcessWorker(Worker):
    """Counts as failed if a call takes far longer than its cost."""

    def __init__(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        record_cpu_seconds: Callable[[float], None],
        timeout_factor: float,
    ) -> None:
        super().__init__()
        self._reader, self._writer = reader, writer
        self._record_cpu_seconds = record_cpu_seconds
        self._timeout_factor = timeout_factor
        self._timeout: asyncio.Timeout | None = None

    async def run(self) -> None:
        async with asyncio.timeout(None) as self._timeout:
            while True:
                self._restart_timeout()
                (size_bytes,) = SIZE_FIELD.unpack(await self._reader.readexactly(SIZE_FIELD.size))
                value, cpu_seconds = pickle.loads(await self._reader.readexactly(size_bytes))
                self._record_cpu_seconds(cpu_seconds)
                self._finish_call(value)

    def _send_call(self, function: Callable[..., object], arguments: tuple[object, ...]) -> None:
        if not self._writer.is_closing():
            self._writer.write(encode_frame((function, arguments)))
        if len(self._calls) == 1:
            self._restart_timeout()

    def _restart_timeout(self) -> None:
        deadline = None
        if self._calls:
            seconds = MIN_TIMEOUT_SECONDS + _TIMEOUT_PER_COST * self._calls[0].cost
            deadline = asyncio.get_running_loop().time() + self._timeout_factor * seconds
        with contextlib.suppress(RuntimeError):  # `run` has ended.
            if self._timeout is not None:
                self._timeout.reschedule(deadline)


@contextlib.asynccontextmanager
async def start_thread() -> AsyncIterator[Worker]:
    executor = ThreadPoolExecutor(1, "masks")
    try:
        yield ThreadWorker(executor)
    finally:
        executor.shutdown(wait=False, cancel_futures=True)


@contextlib.asynccontextmanager
async def start_process(
    record_cpu_seconds: Callable[[float], None], timeout_factor: float
) -> AsyncIterator[Worker]:
    """Yield the worker once it has loaded its modules."""
    with contextlib.ExitStack() as stack:
        own_socket, worker_socket = map(stack.enter_context, socket.socketpair())
        command = [sys.executable, "-P", "-c", f"from {__package__}.process import main; main()"]
        with worker_socket:
            process = stack.enter_context(subprocess.Popen(command, stdin=worker_socket.fileno()))
        stack.callback(process.kill)
        reader, writer = await asyncio.open_unix_connection(sock=own_socket, limit=_READ_BUFFER_SIZE_BYTES)
        stack.callback(writer.transport.abort)
        await reader.readexactly(1)
        yield ProcessWorker(reader, writer, record_cpu_seconds, timeout_factor)
