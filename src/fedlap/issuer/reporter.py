"""Keeps the issuer's counts and retired generations at the replicas, which reveal a lost or old disk."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable
from concurrent.futures import Executor
from typing import Any, TypeVar

from fedlap.issuer.config import IssuerCredentials, Party
from fedlap.issuer.registry import DeviceRegistry
from fedlap.protocol.encoding import MessageT
from fedlap.protocol.errors import FedlapError
from fedlap.protocol.issuer_messages import COUNTS_PATH, IssuerCounts
from fedlap.protocol.revocation_messages import REVOCATIONS_PATH, Revocation, RevocationReply
from fedlap.protocol.wording import format_count
from fedlap.runtime.leader_finder import LeaderFinder
from fedlap.security.generations import ISSUER_NAME, parse_generation
from fedlap.security.machines import REPLACEMENT_PREFIX
from fedlap.security.tokens import TokenIssuer
from fedlap.transport.http_client import HttpClient, create_client_context

INTERVAL_SECONDS = 1.0
MAX_UNRECORDED_SECONDS = 60.0
"""New devices are enrolled for this long without the key holders, as during their failover."""
_TIMEOUT_SECONDS = 5.0

ResultT = TypeVar("ResultT")

logger = logging.getLogger(__name__)


class _LeaderClient:
    def __init__(self, party: Party, name: str) -> None:
        issuer = TokenIssuer(party.private_key)
        self.http = HttpClient(
            create_client_context(party.ca_certificate),
            lambda origin: issuer.issue_token("issuer", ISSUER_NAME, 86_400),
            uses_proxy=False,
        )
        self._finder = LeaderFinder(party.urls, name)

    async def post_message(self, path: str, message: object, reply_type: type[MessageT]) -> MessageT:
        async def send_request(url: str) -> MessageT:
            return await self.http.request_json(
                "POST", url + path, message, reply_type, timeout_seconds=_TIMEOUT_SECONDS
            )

        return await self._finder.run_on_leader(send_request, INTERVAL_SECONDS)


class Reporter:
    def __init__(self, credentials: IssuerCredentials, registry: DeviceRegistry, executor: Executor) -> None:
        """`executor` has one thread."""
        self._credentials, self._registry, self._executor = credentials, registry, executor
        self._clients = {
            scope: _LeaderClient(party, "key holder" if scope == "credential" else "coordinator")
            for scope, party in credentials.parties.items()
        }
        self._min_generation: int | None = None
        """The highest that the replicas know. None until they have answered."""
        self._sent_generation: int | None = None
        self._recorded_at = -math.inf
        self._failure = "it is starting"

    async def call_registry(self, method: Callable[..., ResultT], *arguments: Any) -> ResultT:
        return await asyncio.get_running_loop().run_in_executor(self._executor, method, *arguments)

    def find_renewal_problem(self) -> str | None:
        """Return why the issuer must serve no device."""
        if self._min_generation is None:
            return f"the issuer cannot check yet that its disk is current: {self._failure}"
        if (count := self._min_generation - self._registry.generation) > 0:
            return (
                f"the issuer has lost {format_count(count, 'revocation')}, and serves no device: repeat "
                f"`fedlap issuer revoke`, or add {count} to lost_revocation_count in its issuer.toml"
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
            while True:
                try:
                    await self._send_report()
                    await asyncio.sleep(INTERVAL_SECONDS)
                    # A suspension or a jump of a clock adds at most one interval.
                    await self.call_registry(self._registry.add_uptime, INTERVAL_SECONDS)
                except FedlapError as error:
                    logger.warning("the issuer's report failed, and is retried: %s", error)
                    self._failure = str(error)
                    await asyncio.sleep(INTERVAL_SECONDS)

    async def _send_report(self) -> None:
        registry, generations, start_time = self._registry, [self._min_generation or 0], time.monotonic()
        if key_holders := self._clients.get("credential"):
            counts = await self.call_registry(registry.count_devices)
            recorded = await key_holders.post_message(COUNTS_PATH, counts, IssuerCounts)
            if missing_count := await self.call_registry(registry.record_loss, recorded):
                logger.error("the disk has lost %d devices, which still count as enrolled", missing_count)
            generations.append(recorded.generation)
        self._recorded_at = start_time
        if (retired_generation := registry.counters.retired_generation) != self._sent_generation:
            entry = f"{REPLACEMENT_PREFIX}{self._credentials.get_generation_id(retired_generation)}"
            for client in self._clients.values():
                reply = await client.post_message(REVOCATIONS_PATH, Revocation(entry, (), 0), RevocationReply)
                generations += (
                    item.serial for item in map(parse_generation, reply.later_machine_ids) if item
                )
        self._min_generation, self._sent_generation = max(generations), retired_generation
