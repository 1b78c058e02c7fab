"""Name resolution in which an unanswered DNS query delays no other name, and no known address is lost.

The event loop's `getaddrinfo` has a few threads for all names, and uvloop's has two.
"""

import asyncio
import concurrent.futures
import contextlib
import logging
import socket
import threading
import time

from aiohttp.abc import AbstractResolver, ResolveResult

CACHE_SECONDS = 10.0
# For this long after the start of a refresh, callers await it. It is below every connection timeout.
_REFRESH_WAIT_SECONDS = 0.05
# The DNS server has answered that the name has no address.
_FINAL_ERRNOS = (socket.EAI_NONAME, socket.EAI_NODATA)

logger = logging.getLogger(__name__)


class _Host:
    """The addresses of one name. At most one lookup runs at a time, in its own thread."""

    def __init__(self, name: str, family: socket.AddressFamily) -> None:
        self._name = name
        self._family = family
        self._addresses: list[tuple[int, str]] = []
        self._lookup: concurrent.futures.Future[list[tuple[int, str]]] | None = None
        self._start_time = 0.0
        self._is_failing = False

    async def get_addresses(self) -> list[tuple[int, str]]:
        """Return (family, numeric host) pairs: the last known ones while a refresh is pending or fails."""
        is_current = self._addresses and time.monotonic() < self._start_time + CACHE_SECONDS
        if self._lookup is None or (self._lookup.done() and not is_current):
            self._lookup, self._start_time = concurrent.futures.Future(), time.monotonic()
            self._lookup.set_running_or_notify_cancel()
            # A daemon thread, so that an unanswered query does not delay the exit of the process.
            threading.Thread(target=self._run_lookup, args=[self._lookup], name="dns", daemon=True).start()
        wait_seconds = self._start_time + _REFRESH_WAIT_SECONDS - time.monotonic()
        if self._addresses and not self._lookup.done() and wait_seconds > 0:
            with contextlib.suppress(OSError):
                await asyncio.wait_for(asyncio.wrap_future(self._lookup), wait_seconds)
        return self._addresses or await asyncio.wrap_future(self._lookup)

    def _run_lookup(self, lookup: concurrent.futures.Future[list[tuple[int, str]]]) -> None:
        try:
            entries = socket.getaddrinfo(
                self._name, 0, self._family, socket.SOCK_STREAM, 0, socket.AI_ADDRCONFIG
            )
            # The numeric form includes the scope of a link-local address.
            flags = socket.NI_NUMERICHOST | socket.NI_NUMERICSERV
            addresses = [(int(entry[0]), socket.getnameinfo(entry[4], flags)[0]) for entry in entries]
        except (OSError, UnicodeError) as error:
            if isinstance(error, OSError) and error.errno in _FINAL_ERRNOS:
                self._addresses = []
            elif self._addresses and not self._is_failing:
                logger.warning(
                    "the DNS lookup of %s failed, so its last address is used: %s", self._name, error
                )
            self._is_failing = True
            lookup.set_exception(error if isinstance(error, OSError) else OSError(str(error)))
        else:
            self._addresses, self._is_failing = addresses, False
            lookup.set_result(addresses)


class CachingResolver(AbstractResolver):
    """It belongs to no event loop. Connectors that use it disable their own cache."""

    def __init__(self) -> None:
        self._hosts: dict[tuple[str, int], _Host] = {}

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        addresses = await self._hosts.setdefault((host, family), _Host(host, family)).get_addresses()
        flags = socket.AI_NUMERICHOST | socket.AI_NUMERICSERV
        return [
            ResolveResult(hostname=host, host=address, port=port, family=address_family, proto=0, flags=flags)
            for address_family, address in addresses
        ]

    async def close(self) -> None:
        """Lookups end by themselves."""


SHARED_RESOLVER = CachingResolver()
