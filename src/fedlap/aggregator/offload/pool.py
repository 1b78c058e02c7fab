"""Starts check-in workers once idle clients arrive too fast for the event loop, and answers them."""

import asyncio
import collections
import contextlib
import dataclasses
import logging
import math
import socket
import subprocess
import sys
import time

from fedlap.aggregator.check_in.service import CheckInService
from fedlap.aggregator.metrics import AggregatorMetrics
from fedlap.aggregator.offload.channel import (
    MAX_DESCRIPTORS_PER_MESSAGE,
    Channel,
    WorkerReply,
    WorkerRequest,
    WorkerSettings,
)
from fedlap.protocol.device_messages import IDLE_CHECK_IN_ALPN
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import FedlapError, UnauthenticatedError
from fedlap.runtime.node import NodeContext
from fedlap.runtime.signals import ChangeSignal
from fedlap.security.tokens import RejectedTokenError
from fedlap.transport.access import require_role
from fedlap.transport.middleware import create_error_response
from fedlap.transport.request_pacer import RequestPacer

# Connections per second. The first takes about a tenth of the event loop, the second a third of a worker.
_MAX_INLINE_RATE = 60.0
_RATE_PER_WORKER = 400.0
# The event loop answers no more requests than this many deliver.
_MAX_WORKER_COUNT = 6
_WINDOW_SECONDS = 1.0
_RESTART_DELAY_SECONDS = 5.0
_CLIENT_HELLO_SIZE_BYTES = 4096
_ALPN_ENTRY = bytes([len(IDLE_CHECK_IN_ALPN)]) + IDLE_CHECK_IN_ALPN.encode()

logger = logging.getLogger(__name__)


@dataclasses.dataclass(frozen=True)
class _Worker:
    descriptor_socket: socket.socket
    channel: Channel[WorkerRequest]


class WorkerPool:
    def __init__(self, node: NodeContext, check_ins: CheckInService, metrics: AggregatorMetrics) -> None:
        self._node, self._check_ins, self._metrics = node, check_ins, metrics
        self._pacer = RequestPacer()
        self._workers: collections.deque[_Worker] = collections.deque()
        self._sockets: list[socket.socket] = []
        self._connection_count = 0
        self._connected = ChangeSignal()

    def divert_socket(self, plain_socket: socket.socket) -> bool:
        """Take over an accepted connection if it is an idle client's, and a worker is ready."""
        try:
            client_hello = plain_socket.recv(_CLIENT_HELLO_SIZE_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
        except OSError:
            return False
        if _ALPN_ENTRY not in client_hello:
            return False
        self._connection_count += 1
        self._connected.notify()
        if not any(worker.channel.is_peer_ready for worker in self._workers):
            return False
        if not self._sockets:
            asyncio.get_running_loop().call_soon(self._send_sockets)
        self._sockets.append(plain_socket)
        return True

    async def run(self) -> None:
        max_count, tasks = min(self._node.config.thread_count, _MAX_WORKER_COUNT), set[asyncio.Task[None]]()
        async with asyncio.TaskGroup() as task_group:
            while True:
                await self._connected.wait_until(lambda: self._connection_count)
                await asyncio.sleep(_WINDOW_SECONDS)
                rate, self._connection_count = self._connection_count / _WINDOW_SECONDS, 0
                while len(tasks) < min(math.ceil((rate - _MAX_INLINE_RATE) / _RATE_PER_WORKER), max_count):
                    logger.info("starting a check-in worker for %.0f idle clients per second", rate)
                    tasks.add(task := task_group.create_task(self._run_worker()))
                    task.add_done_callback(tasks.remove)

    def _send_sockets(self) -> None:
        """Close those that no worker takes. Their clients return later, and the event loop stays free."""
        sockets, self._sockets = self._sockets, []
        batch_size = min(math.ceil(len(sockets) / max(len(self._workers), 1)), MAX_DESCRIPTORS_PER_MESSAGE)
        for start in range(0, len(sockets), batch_size):
            descriptors = [item.fileno() for item in sockets[start : start + batch_size]]
            if not any(self._try_next_worker(descriptors) for _ in range(len(self._workers))):
                self._metrics.worker_check_ins.labels("dropped").inc(len(descriptors))
        for item in sockets:
            item.close()

    def _try_next_worker(self, descriptors: list[int]) -> bool:
        self._workers.rotate()
        worker = self._workers[0]
        try:
            return (
                worker.channel.is_peer_ready
                and socket.send_fds(worker.descriptor_socket, [b"."], descriptors) > 0
            )
        except OSError:
            return False

    async def _run_worker(self) -> None:
        try:
            async with contextlib.AsyncExitStack() as stack:
                await (await self._start_worker(stack)).channel.closed.wait()
            logger.error("a check-in worker has exited")
        except OSError as error:
            logger.error("a check-in worker cannot start: %s", error)
        await asyncio.sleep(_RESTART_DELAY_SECONDS)

    async def _start_worker(self, stack: contextlib.AsyncExitStack) -> _Worker:
        tasks: set[asyncio.Task[None]] = set()

        async def send_reply(request: WorkerRequest) -> None:
            worker.channel.send_message(await self._create_reply(request))

        def handle_request(request: WorkerRequest) -> None:
            tasks.add(task := asyncio.create_task(send_reply(request)))
            task.add_done_callback(tasks.remove)

        descriptor_socket, descriptor_peer = map(
            stack.enter_context, socket.socketpair(type=socket.SOCK_SEQPACKET)
        )
        channel_socket, channel_peer = map(stack.enter_context, socket.socketpair())
        config, descriptors = self._node.config, (descriptor_peer.fileno(), channel_peer.fileno())
        settings = WorkerSettings(
            str(config.certificate_path),
            str(config.key_path),
            tuple(self._node.credentials.token_keys),
            *descriptors,
        )
        command = [sys.executable, "-P", "-m", f"{__package__}.worker", encode_message(settings).decode()]
        with descriptor_peer, channel_peer:
            process = stack.enter_context(
                subprocess.Popen(command, stdin=subprocess.DEVNULL, pass_fds=descriptors)
            )
        stack.callback(process.kill)
        descriptor_socket.setblocking(False)
        worker = _Worker(descriptor_socket, Channel(list[WorkerRequest], handle_request))
        transport, _ = await asyncio.get_running_loop().create_unix_connection(
            lambda: worker.channel, sock=channel_socket
        )
        stack.callback(transport.abort)
        self._workers.append(worker)
        stack.callback(self._workers.remove, worker)
        return worker

    async def _create_reply(self, request: WorkerRequest) -> WorkerReply:
        try:
            reply = WorkerReply(request.number, 200, {}, await self._answer_request(request))
        except FedlapError as error:
            if isinstance(error, RejectedTokenError):
                self._check_ins.record_rejection(error)
            response = create_error_response(error)
            assert isinstance(response.body, bytes)
            headers = {str(name): value for name, value in response.headers.items()}
            reply = WorkerReply(request.number, response.status, headers, response.body)
        self._metrics.worker_check_ins.labels(reply.status).inc()
        return reply

    async def _answer_request(self, request: WorkerRequest) -> bytes:
        if isinstance(identity := request.identity, str):
            raise UnauthenticatedError(identity)
        if request.is_expired:
            raise RejectedTokenError(identity, "token_expired")
        require_role(identity, ["device"])
        await self._pacer.wait_for_admission(identity.subject)
        await self._node.verifier.confirm_identity(identity)
        with self._check_ins.admission.admit_request(identity.subject):
            async with self._node.verifier.guard_request(identity):
                reply = await self._check_ins.answer_request(identity, request.body, time.time())
        body = encode_message(reply)
        self._pacer.charge_reply(identity.subject, len(body))
        return body
