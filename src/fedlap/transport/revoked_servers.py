"""The refusal of servers whose certificate belongs to a revoked machine."""

from collections.abc import Callable, Mapping
from typing import Any

import aiohttp
from aiohttp.connector import Connection

from fedlap.security.certificates import AUTHORITY_NAME_PREFIX, LEGACY_ID_SUFFIX


def _list_token_ids(certificate: Mapping[str, Any]) -> list[str]:
    """`certificate` is as from SSLSocket.getpeercert."""

    def list_values(field: str, attribute: str) -> list[str]:
        return [value for (name, value), *_ in certificate[field] if name == attribute]

    if token_ids := list_values("subject", "organizationalUnitName"):
        return token_ids
    if any(name.startswith(AUTHORITY_NAME_PREFIX) for name in list_values("issuer", "commonName")):
        return [node_id + LEGACY_ID_SUFFIX for node_id in list_values("subject", "commonName")]
    return []


def create_request_class(is_token_id_revoked: Callable[[str], bool]) -> type[aiohttp.ClientRequest]:
    """Return a request that sends no byte, not even its token, if the server's certificate is revoked.

    Each request checks, because a pooled connection can be older than the revocation.
    """

    class CheckedRequest(aiohttp.ClientRequest):
        async def send(self, conn: Connection) -> aiohttp.ClientResponse:
            certificate = conn.transport and conn.transport.get_extra_info("peercert")
            for token_id in _list_token_ids(certificate) if certificate else ():
                if is_token_id_revoked(token_id):
                    raise aiohttp.ClientConnectionError(
                        f"the server's certificate belongs to token:{token_id}, which is revoked"
                    )
            return await super().send(conn)

    return CheckedRequest
