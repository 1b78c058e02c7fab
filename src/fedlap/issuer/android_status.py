"""Keeps a current copy of a status list, which names Android's revoked attestation certificates."""

import asyncio
import logging
import math
import ssl
import time
from collections.abc import Iterable

import aiohttp
import msgspec
from cryptography import x509

from fedlap.protocol.errors import FedlapError, UnauthenticatedError, UnavailableError
from fedlap.runtime.retry import Backoff
from fedlap.transport.http_client import read_reply

REFRESH_SECONDS = 3600.0
MAX_AGE_SECONDS = 24 * 3600.0
_RETRY_RANGE_SECONDS = (1.0, 300.0)
_TIMEOUT_SECONDS = 60.0
_MAX_SIZE_BYTES = 64 * 2**20

logger = logging.getLogger(__name__)


class _StatusDocument(msgspec.Struct):
    entries: dict[str, msgspec.Raw]
    """By hexadecimal serial number. Both statuses, REVOKED and SUSPENDED, refuse a certificate."""


class StatusList:
    def __init__(self, url: str) -> None:
        self._url, self._serial_numbers = url, frozenset[int]()
        self._fetched_at, self._failure = -math.inf, "the first request is in progress"

    def find_problem(self) -> str | None:
        if time.monotonic() - self._fetched_at <= MAX_AGE_SECONDS:
            return None
        return f"no Android device can enrol or renew without a current copy of {self._url}: {self._failure}"

    def validate_chain(self, chain: Iterable[x509.Certificate]) -> None:
        if any(certificate.serial_number in self._serial_numbers for certificate in chain):
            raise UnauthenticatedError("a certificate of the Android chain is revoked or suspended")
        if self.find_problem():
            raise UnavailableError("the issuer has no current list of revoked Android certificates")

    async def refresh_continuously(self) -> None:
        backoff = Backoff(*_RETRY_RANGE_SECONDS)
        while True:
            try:
                await self._fetch_list()
            except (aiohttp.ClientError, OSError, ValueError, FedlapError) as error:
                self._failure = str(error) or type(error).__name__
                logger.warning("the download of %s failed, and is retried: %s", self._url, self._failure)
                await backoff.sleep()
            else:
                backoff.reset()
                await asyncio.sleep(REFRESH_SECONDS)

    async def _fetch_list(self) -> None:
        async with (
            asyncio.timeout(_TIMEOUT_SECONDS),
            aiohttp.ClientSession(raise_for_status=True, trust_env=True) as session,
            session.get(self._url, ssl=ssl.create_default_context()) as response,
        ):
            document = await read_reply(response, _StatusDocument, _MAX_SIZE_BYTES)
        self._serial_numbers = frozenset(int(serial_number, 16) for serial_number in document.entries)
        self._fetched_at = time.monotonic()
