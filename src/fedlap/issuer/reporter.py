"""Exchanges the issuer's counts and revocations with the replicas, which outlast a lost or old disk."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import Executor
from typing import Any, TypeVar

from fedlap.issuer.config import IssuerCredentials, IssuerSettings
from fedlap.issuer.leader_client import LeaderClient
from fedlap.issuer.registry import DeviceRegistry
from fedlap.issuer.revocations import RevocationMerger
from fedlap.issuer.viewers import ViewerRevocations
from fedlap.protocol.errors import FedlapError
from fedlap.protocol.issuer_messages import COUNTS_PATH, IssuerCounts
from fedlap.protocol.operator_messages import MAX_CLOCK_SKEW_SECONDS
from fedlap.protocol.wording import format_count
from fedlap.runtime.tasks import run_all

INTERVAL_SECONDS = 1.0
MAX_UNRECORDED_SECONDS = 60.0
"""New devices are enrolled for this long without the key holders, as during their failover."""

ResultT = TypeVar("ResultT")

logger = logging.getLogger(__name__)


class Reporter:
    def __init__(
        self,
        settings: IssuerSettings,
        credentials: IssuerCredentials,
        registry: DeviceRegistry,
        executor: Executor,
    ) -> None:
        """`executor` has one thread."""
        self._registry, self._executor = registry, executor
        self._clients = {
            scope: LeaderClient(party, "key holder" if scope == "credential" else "coordinator")
            for scope, party in credentials.parties.items()
        }
        self.viewers = ViewerRevocations(self._clients.get("token") or self._clients["credential"])
        self._merger = RevocationMerger(
            list(self._clients.values()),
            registry,
            self.call_registry,
            settings.lost_revocation_count,
            self._record_clock,
        )
        self._clock_origins: dict[LeaderClient, float] = {}
        """For each party, the Unix time of its latest reply minus the monotonic time here."""
        self._recorded_at = -math.inf
        self._failure = "it is starting"

    async def call_registry(self, method: Callable[..., ResultT], *arguments: Any) -> ResultT:
        return await asyncio.get_running_loop().run_in_executor(self._executor, method, *arguments)

    def _record_clock(self, client: LeaderClient, unix_seconds: float) -> None:
        self._clock_origins[client] = unix_seconds - time.monotonic()

    def _measure_clock_skew(self) -> float:
        """Return the seconds by which this clock is ahead of the nearest party's, or 0 within the limit."""
        own_origin = time.time() - time.monotonic()
        skew_seconds = min((own_origin - item for item in self._clock_origins.values()), key=abs, default=0.0)
        return skew_seconds if abs(skew_seconds) > MAX_CLOCK_SKEW_SECONDS else 0.0

    def find_clock_problem(self) -> str | None:
        if not (seconds := self._measure_clock_skew()):
            return None
        return (
            f"the issuer's clock is {abs(seconds):,.0f} s {'ahead of' if seconds > 0 else 'behind'} that of "
            "the nodes, so it may refuse valid attestations or issue expired tokens: correct the wrong clock"
        )

    async def count_devices(self) -> IssuerCounts:
        """Either clock may be the wrong one. By the earlier one, no active device is omitted."""
        return await self.call_registry(self._registry.count_devices, max(self._measure_clock_skew(), 0.0))

    def find_renewal_problem(self) -> str | None:
        """Return why the issuer must serve no device."""
        if (count := self._merger.lost_count) is None or self._recorded_at == -math.inf:
            return f"the issuer cannot check yet that its disk is current: {self._failure}"
        if count:
            return (
                f"the issuer has lost {format_count(count, 'revocation')} of release 0.5.0, and serves no "
                "device: restart it with the revoked.txt of the directory in which `fedlap issuer revoke` "
                f"ran. Without that file, repeat the revocations, then set lost_revocation_count = "
                f"{self._merger.required_loss_count} in its issuer.toml"
            )
        return None

    def find_enrolment_problem(self) -> str | None:
        """Return why the issuer must enrol no new device."""
        if time.monotonic() - self._recorded_at < MAX_UNRECORDED_SECONDS:
            return None
        return f"the issuer enrols no new device until its count is recorded: {self._failure}"

    async def run(self) -> None:
        async with contextlib.AsyncExitStack() as stack:
            for client in self._clients.values():
                await stack.enter_async_context(client.http)
            await run_all(self._repeat_step(self._send_counts), self._repeat_step(self._merger.merge_lists))

    async def _repeat_step(self, run_step: Callable[[], Awaitable[None]]) -> None:
        while True:
            try:
                await run_step()
            except FedlapError as error:
                logger.warning("the issuer's report failed, and is retried: %s", error)
                self._failure = str(error)
            await asyncio.sleep(INTERVAL_SECONDS)

    async def _send_counts(self) -> None:
        registry, start_time = self._registry, time.monotonic()
        if key_holders := self._clients.get("credential"):
            counts = await self.count_devices()
            recorded = await key_holders.post_message(COUNTS_PATH, counts, IssuerCounts)
            if missing_count := await self.call_registry(registry.record_loss, recorded):
                logger.error("the disk has lost %d devices, which still count as enrolled", missing_count)
        if self._recorded_at > -math.inf:
            # A suspension or a jump of a clock adds at most one interval.
            await self.call_registry(registry.add_uptime, INTERVAL_SECONDS)
        self._recorded_at = start_time
