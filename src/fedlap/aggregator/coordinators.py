"""Requests from an aggregator to the coordinators: registration and blob fetches."""

import asyncio
import itertools
import logging
import math
import time
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

import aiohttp

from fedlap.protocol.device_messages import AggregatorAddress
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import (
    FedlapError,
    IntegrityError,
    NotFoundError,
    UnauthenticatedError,
    UnavailableError,
)
from fedlap.protocol.node_messages import ENDED_JOB_PATH, NODE_BLOB_PATH, REGISTER_PATH, JobView
from fedlap.runtime.node import NodeContext
from fedlap.runtime.retry import AdaptiveTimeout, Backoff
from fedlap.runtime.tasks import run_until_first_exit
from fedlap.storage.blobs import BlobStore

_REGISTRATION_INTERVAL_SECONDS = 1.0
_REGISTRATION_TIMEOUT_SECONDS = 2.0
_MAX_REGISTRATION_TIMEOUT_SECONDS = 16.0
# One pass over the coordinators per entry: the first skips a paused one quickly, the last allows a busy one.
_STALL_TIMEOUTS_SECONDS = (0.5, 2.0, 8.0)
# Nothing may fetch a blob again, so a failure is reported for only this long.
_FETCH_FAILURE_SECONDS = 15.0
_SITE_WAIT_SECONDS = 2.0
_SITE_POLL_SECONDS = 0.03
_SITE_RETRY_SECONDS = 30.0

ResultT = TypeVar("ResultT")

logger = logging.getLogger(__name__)


class CoordinatorClient:
    def __init__(self, node: NodeContext) -> None:
        self._http = node.http
        self._configured_urls = {peer.node_id: peer.url for peer in node.config.coordinators}
        self._urls = dict(self._configured_urls)
        """In the order in which they are asked."""
        self._site_retry_times = {
            peer.node_id: -math.inf
            for peer in node.config.coordinators
            if peer.site == node.config.site != ""
        }
        """By coordinator of this site: when it is preferred again after a failure."""
        self._offered_blobs: dict[str, bytes] = {}
        self._registration_errors: dict[str, str] = {}
        self._fetch_failure: tuple[str, float] | None = None

    def find_problem(self) -> str | None:
        """Return why this node's requests fail at every coordinator, if they do."""
        if len(self._registration_errors) == len(self._urls):
            return f"it cannot register with any coordinator ({min(self._registration_errors.values())})"
        message, failed_at = self._fetch_failure or (None, 0.0)
        return message if time.monotonic() < failed_at + _FETCH_FAILURE_SECONDS else None

    def offer_blobs(self, blobs: Iterable[bytes]) -> None:
        """Let `read_blob` return `blobs` without a request, until the next call."""
        self._offered_blobs = {compute_digest(data): data for data in blobs}

    def prefer_coordinator(self, node_id: str) -> None:
        """Ask `node_id` first from now on."""
        self._urls = dict(sorted(self._urls.items(), key=lambda item: item[0] != node_id))

    def update_address(self, node_id: str, url: str) -> None:
        if (known_url := self._urls.get(node_id, url)) != url:
            logger.warning(
                "%s has moved from %s to %s; deploy this node's new directory", node_id, known_url, url
            )
            self._urls[node_id] = url

    async def register_continuously(self, address: AggregatorAddress) -> None:
        await run_until_first_exit(*(self._register_with(node_id, address) for node_id in self._urls))

    async def read_blob(self, digest: str) -> bytes:
        """Return a small blob without using the disk."""

        async def read_from(url: str, timeout: aiohttp.ClientTimeout) -> bytes:
            async with self._http.request("GET", url, timeout=timeout) as response:
                data = await response.read()
            if compute_digest(data) != digest:
                raise IntegrityError(f"the body of {url} does not match its digest")
            return data

        return self._offered_blobs.get(digest) or await self._fetch_blob(digest, read_from)

    async def download_blob(self, digest: str, store: BlobStore) -> None:
        """Prefer a coordinator of this site, to which replication has to send the blob anyway."""

        def download_from(url: str, timeout: aiohttp.ClientTimeout) -> Awaitable[None]:
            return self._http.download_blob(url, digest, store, timeout=timeout)

        for node_id, retry_time in self._site_retry_times.items():
            if time.monotonic() >= retry_time:
                try:
                    return await self._await_replication(node_id, digest, download_from)
                except FedlapError as error:
                    logger.info("blob fetch failed", extra={"peer": node_id, "error": str(error)})
                    self._site_retry_times[node_id] = time.monotonic() + _SITE_RETRY_SECONDS
        await self._fetch_blob(digest, download_from)

    async def fetch_ended_job(self, job_id: str) -> JobView | None:
        """Return None if the job has expired. Only the leader answers."""
        path = ENDED_JOB_PATH.format(job_id=job_id)
        for seconds, url in itertools.product(_STALL_TIMEOUTS_SECONDS, self._urls.values()):
            try:
                return await self._http.request_json(
                    "GET", url + path, None, JobView, timeout_seconds=seconds
                )
            except NotFoundError:
                return None
            except FedlapError as error:
                logger.debug("job lookup at %s failed: %s", url, error)
        raise UnavailableError(f"no leader described job {job_id}")

    async def _await_replication(
        self, node_id: str, digest: str, fetch: Callable[[str, aiohttp.ClientTimeout], Awaitable[ResultT]]
    ) -> ResultT:
        """A version is announced once a majority has it, which `node_id` may not belong to."""
        timeout = aiohttp.ClientTimeout(connect=_SITE_WAIT_SECONDS / 2, sock_read=_SITE_WAIT_SECONDS / 2)
        end_time = time.monotonic() + _SITE_WAIT_SECONDS
        while True:
            try:
                return await fetch(self._urls[node_id] + NODE_BLOB_PATH.format(digest=digest), timeout)
            except NotFoundError:
                if time.monotonic() > end_time:
                    raise
            await asyncio.sleep(_SITE_POLL_SECONDS)

    async def _fetch_blob(
        self, digest: str, fetch: Callable[[str, aiohttp.ClientTimeout], Awaitable[ResultT]]
    ) -> ResultT:
        is_denied = False
        for stall_seconds in _STALL_TIMEOUTS_SECONDS:
            timeout = aiohttp.ClientTimeout(connect=stall_seconds, sock_read=stall_seconds)
            for node_id in list(self._urls):
                try:
                    result = await fetch(self._urls[node_id] + NODE_BLOB_PATH.format(digest=digest), timeout)
                except FedlapError as error:
                    logger.info("blob fetch failed", extra={"peer": node_id, "error": str(error)})
                    is_denied |= isinstance(error, NotFoundError)
                else:
                    self.prefer_coordinator(node_id)
                    self._fetch_failure = None
                    return result
        message = f"no coordinator delivered blob {digest}"
        if not is_denied:  # Otherwise the requests get through, and its job may have expired.
            self._fetch_failure = message, time.monotonic()
        raise UnavailableError(message)

    async def _send_registration(
        self, node_id: str, address: AggregatorAddress, timeout_seconds: float
    ) -> None:
        """A notice may have come from a former machine, so the configured URL is tried after a failure."""

        async def post_address(url: str) -> None:
            await self._http.request_json(
                "POST", url + REGISTER_PATH, address, timeout_seconds=timeout_seconds
            )

        url, configured_url = self._urls[node_id], self._configured_urls[node_id]
        try:
            await post_address(url)
        except FedlapError:
            if url == configured_url:
                raise
            await post_address(configured_url)
            logger.info("%s answers at its configured address %s again", node_id, configured_url)
            self._urls[node_id] = configured_url

    async def _register_with(self, node_id: str, address: AggregatorAddress) -> None:
        # Short delays at first, because the nodes of a cluster often start together.
        backoff = Backoff(max_seconds=_REGISTRATION_INTERVAL_SECONDS)
        # On a congested link, a fixed timeout would cancel every TLS handshake, and start the next.
        timeout = AdaptiveTimeout()
        while True:
            start_time, seconds = time.monotonic(), timeout.get_seconds(_REGISTRATION_TIMEOUT_SECONDS)
            try:
                await self._send_registration(
                    node_id, address, min(seconds, _MAX_REGISTRATION_TIMEOUT_SECONDS)
                )
            except FedlapError as error:
                timeout.record_duration(time.monotonic() - start_time)
                if isinstance(error, UnauthenticatedError) and self._registration_errors.get(node_id) != str(
                    error
                ):
                    logger.error("%s refuses this machine: %s", node_id, error)
                self._registration_errors[node_id] = str(error)
                await backoff.sleep()
            else:
                timeout.record_duration(time.monotonic() - start_time)
                self._registration_errors.pop(node_id, None)
                await asyncio.sleep(_REGISTRATION_INTERVAL_SECONDS)
