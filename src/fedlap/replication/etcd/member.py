"""The etcd member that a coordinator runs as its child process.

etcd holds only a lease, so a member is never repaired. Whenever one starts or fails, all coordinators
adopt a higher generation and bootstrap an empty etcd cluster, which needs no quorum of the old one.
"""

import asyncio
import logging
import shutil
import time
from contextlib import suppress

from fedlap.protocol.errors import FedlapError, UnavailableError
from fedlap.replication.etcd.election import EtcdElection
from fedlap.replication.etcd.settings import build_environment
from fedlap.replication.messages import ETCD_GENERATION_PATH, EtcdGeneration
from fedlap.runtime.config import PeerConfig
from fedlap.runtime.node import NodeContext
from fedlap.runtime.retry import Backoff
from fedlap.runtime.signals import ChangeSignal
from fedlap.runtime.tasks import run_until_first_exit

REQUIRED_FREE_BYTES = 160 * 2**20
"""etcd preallocates two log segments of 64 MB."""
HEALTH_CHECK_SECONDS = 3.0
UNHEALTHY_CHECK_SECONDS = 1.0
MAX_FAILED_HEALTH_CHECKS = 10
SETTLE_SECONDS = 0.05
"""Coordinators that start together agree on a generation within this time, which saves restarts."""


logger = logging.getLogger(__name__)


class EtcdMember:
    def __init__(self, node: NodeContext, election: EtcdElection) -> None:
        self.start_count = 0
        self.is_healthy = False
        self._node = node
        self._election = election
        election.is_starting = True
        self._directory = node.config.data_directory / "etcd"
        self._changes = ChangeSignal()
        self._generation = 0
        self._start_generation()

    def merge_generation(self, message: EtcdGeneration) -> EtcdGeneration:
        if message.generation > self._generation:
            self._generation = message.generation
            self._changes.notify()
        return EtcdGeneration(self._generation)

    async def run(self) -> None:
        peers = self._node.config.other_coordinators
        await run_until_first_exit(self._supervise_process(), *map(self._announce_generations, peers))

    def _start_generation(self) -> None:
        # With a slow clock this loses against the peers' generation. etcd then exits, and this runs again.
        self.merge_generation(EtcdGeneration(max(time.time_ns() // 10**6, self._generation + 1)))

    async def _wait_until_superseded(self, generation: int) -> None:
        await self._changes.wait_until(lambda: self._generation != generation)

    async def _announce_generations(self, peer: PeerConfig) -> None:
        while True:
            message = EtcdGeneration(self._generation)
            try:
                reply = await self._node.http.request_json(
                    "POST", peer.url + ETCD_GENERATION_PATH, message, EtcdGeneration, timeout_seconds=1.0
                )
            except FedlapError:
                await self._changes.wait_for_change(1.0)
            else:
                self.merge_generation(reply)
                await self._wait_until_superseded(reply.generation)

    async def _supervise_process(self) -> None:
        backoff = Backoff(initial_seconds=0.5, max_seconds=30.0)
        while True:
            await asyncio.sleep(SETTLE_SECONDS)
            try:
                await asyncio.to_thread(self._prepare_directory)
            except OSError as error:
                logger.warning("the etcd member cannot start: %s", error)
                await asyncio.sleep(HEALTH_CHECK_SECONDS)
                continue
            try:
                await self._run_process(self._generation, backoff)
            except (UnavailableError, OSError) as error:
                logger.warning("the etcd member failed, so all members restart empty: %s", error)
                await self._changes.wait_for_change(backoff.compute_delay())
                self._start_generation()

    def _prepare_directory(self) -> None:
        shutil.rmtree(self._directory, ignore_errors=True)
        self._directory.mkdir(mode=0o700, parents=True)
        free_bytes = shutil.disk_usage(self._directory).free
        if free_bytes < REQUIRED_FREE_BYTES:
            raise OSError(f"{self._directory} has {free_bytes} free bytes, and needs {REQUIRED_FREE_BYTES}")

    async def _run_process(self, generation: int, backoff: Backoff) -> None:
        """Run etcd until `generation` is superseded. Raise UnavailableError if it exits or hangs."""
        environment = await asyncio.to_thread(
            build_environment, self._node.config, self._directory, generation
        )
        # With setpriv the kernel kills etcd when this process dies, also by SIGKILL.
        prefix = ["setpriv", "--pdeathsig", "KILL"] if shutil.which("setpriv") else []
        process = await asyncio.create_subprocess_exec(
            *prefix, "etcd", env=environment, stdin=asyncio.subprocess.DEVNULL, stderr=asyncio.subprocess.PIPE
        )
        self.start_count += 1
        try:
            await run_until_first_exit(
                _watch_output(process), self._watch_health(backoff), self._wait_until_superseded(generation)
            )
        finally:
            self.is_healthy = False
            with suppress(ProcessLookupError):
                process.kill()
            await process.wait()

    async def _watch_health(self, backoff: Backoff) -> None:
        failure_count = 0
        while True:
            await asyncio.sleep(HEALTH_CHECK_SECONDS if self.is_healthy else UNHEALTHY_CHECK_SECONDS)
            try:
                await self._election.check_health()
            except UnavailableError:
                self.is_healthy = False
                failure_count += 1
                if failure_count >= MAX_FAILED_HEALTH_CHECKS:
                    raise
            else:
                self.is_healthy, self._election.is_starting = True, False
                failure_count = 0
                backoff.reset()


async def _watch_output(process: asyncio.subprocess.Process) -> None:
    """Raise UnavailableError with the end of the process's log when it exits."""
    assert process.stderr is not None
    log_tail = b""
    while chunk := await process.stderr.read(2**16):
        log_tail = (log_tail + chunk)[-1000:]
    raise UnavailableError(
        f"etcd exited with status {await process.wait()}: {log_tail.decode(errors='replace')}"
    )
