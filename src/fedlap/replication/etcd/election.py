"""The Election on etcd's JSON gateway. It uses only calls that etcd 3.4 to 3.6 share."""

import asyncio
import ssl
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

import aiohttp
import msgspec

from fedlap.protocol.encoding import compute_digest, decode_message, encode_message
from fedlap.protocol.errors import InvalidInputError, UnavailableError
from fedlap.runtime.config import NodeConfig
from fedlap.transport.resolver import SHARED_RESOLVER

LEASE_SECONDS = 3
RENEWAL_SECONDS = 1.0
ACQUIRE_TIMEOUT_SECONDS = 0.8
CALL_TIMEOUT_SECONDS = 0.25
"""etcd drops a proposal that it forwarded to a dead raft leader, so a retry is quicker than a long wait."""
RETRY_SECONDS = 0.05


class _KeyValue(msgspec.Struct):
    mod_revision: str
    value: bytes = b""


class _Reply(msgspec.Struct):
    """The fields of all replies. The gateway omits default values, and sends int64 as strings."""

    ID: str = ""
    TTL: str = "0"
    kvs: tuple[_KeyValue, ...] = ()
    succeeded: bool = False
    result: "_Reply | None" = None


class EtcdElection:
    """The key holds the epoch of the current candidate or leader, under a lease."""

    def __init__(self, config: NodeConfig, endpoints: Sequence[str]) -> None:
        cluster_id = compute_digest(" ".join(peer.url for peer in config.coordinators).encode())[:16]
        self._key = f"/fedlap/v1/{cluster_id}/leader".encode()
        self._endpoints = deque(endpoint.rstrip("/") for endpoint in endpoints)
        self._ssl_context = ssl.create_default_context(cafile=config.directory / config.etcd_ca_file)
        self._ssl_context.load_cert_chain(config.certificate_path, config.key_path)
        self._session: aiohttp.ClientSession | None = None
        self._lease_id: str | None = None
        self.is_starting = False
        """etcd is starting with this node, which takes longer than a campaign without a lease."""

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()

    async def acquire_lease(self, epoch: int, superseded_epoch: int) -> bool:
        if self.is_starting:
            raise UnavailableError("the etcd member has not started yet")
        reason = "no reply"
        with suppress(TimeoutError):
            async with asyncio.timeout(ACQUIRE_TIMEOUT_SECONDS):
                while True:
                    try:
                        return await self._replace_holder(epoch, superseded_epoch)
                    except UnavailableError as error:
                        reason = str(error)
                        await asyncio.sleep(RETRY_SECONDS)
        raise UnavailableError(f"etcd granted no lease within {ACQUIRE_TIMEOUT_SECONDS} s: {reason}")

    async def renew_lease(self, epoch: int) -> None:
        while True:
            await asyncio.sleep(RENEWAL_SECONDS)
            with suppress(UnavailableError):
                if self._lease_id is not None:
                    reply = await self._call_gateway("lease/keepalive", {"ID": self._lease_id})
                    if reply.result is not None and int(reply.result.TTL) > 0:
                        continue
                await self._replace_holder(epoch, epoch)

    async def release_lease(self) -> None:
        lease_id, self._lease_id = self._lease_id, None
        if lease_id is not None:
            with suppress(UnavailableError):
                await self._call_gateway("lease/revoke", {"ID": lease_id})

    async def check_health(self) -> None:
        """Raise UnavailableError unless a linearizable read succeeds, which needs etcd's quorum."""
        await self._call_gateway("kv/range", {"key": self._key}, timeout_seconds=2.0)

    async def _replace_holder(self, epoch: int, superseded_epoch: int) -> bool:
        self._lease_id = None
        revision = "0"
        for holder in (await self._call_gateway("kv/range", {"key": self._key})).kvs:
            revision = holder.mod_revision
            if holder.value.isdigit() and epoch != int(holder.value) > superseded_epoch:
                return False
        lease_id = (await self._call_gateway("lease/grant", {"TTL": LEASE_SECONDS})).ID
        transaction = {
            "compare": [{"key": self._key, "target": "MOD", "result": "EQUAL", "mod_revision": revision}],
            "success": [{"request_put": {"key": self._key, "value": b"%d" % epoch, "lease": lease_id}}],
        }
        if (await self._call_gateway("kv/txn", transaction)).succeeded:
            self._lease_id = lease_id
        return self._lease_id is not None

    async def _call_gateway(
        self, path: str, request: dict[str, Any], timeout_seconds: float = CALL_TIMEOUT_SECONDS
    ) -> _Reply:
        if self._session is None:
            connector = aiohttp.TCPConnector(
                ssl=self._ssl_context, resolver=SHARED_RESOLVER, use_dns_cache=False
            )
            self._session = aiohttp.ClientSession(connector=connector)
        url = f"{self._endpoints[0]}/v3/{path}"
        try:
            async with (
                asyncio.timeout(timeout_seconds),
                self._session.post(url, data=encode_message(request), raise_for_status=True) as response,
            ):
                return decode_message(await response.read(), _Reply)
        except (aiohttp.ClientError, OSError, InvalidInputError) as error:
            self._endpoints.rotate()
            raise UnavailableError(f"POST {url} failed: {str(error) or type(error).__name__}") from error
