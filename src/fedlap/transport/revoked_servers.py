"""The refusal of servers whose certificate belongs to a revoked machine."""

from collections.abc import Callable

import aiohttp
from aiohttp.connector import Connection


def create_request_class(is_token_id_revoked: Callable[[str], bool]) -> type[aiohttp.ClientRequest]:
    """Return a request that sends no byte, not even its token, if the server's certificate is revoked.

    Each request checks, because a pooled connection can be older than the revocation.
    """

    class CheckedRequest(aiohttp.ClientRequest):
        async def send(self, conn: Connection) -> aiohttp.ClientResponse:
            certificate = conn.transport and conn.transport.get_extra_info("peercert")
            for (name, value), *_ in certificate["subject"] if certificate else ():
                if name == "organizationalUnitName" and is_token_id_revoked(value):
                    raise aiohttp.ClientConnectionError(
                        f"the server's certificate belongs to token:{value}, which is revoked"
                    )
            return await super().send(conn)

    return CheckedRequest
