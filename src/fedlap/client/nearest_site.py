"""The measurement by which a client chooses its site."""

import asyncio
import contextlib
from collections.abc import Mapping

from fedlap.protocol.errors import FedlapError, NotFoundError
from fedlap.runtime.tasks import run_until_first_exit
from fedlap.transport.http_client import HttpClient


async def find_nearest_site(http: HttpClient, urls: Mapping[str, str], timeout_seconds: float) -> str:
    """Return the site whose server in `urls` answers first, or "" if none does."""

    async def request_health(client: HttpClient, site: str) -> str:
        try:
            with contextlib.suppress(NotFoundError):  # A load balancer may answer for its nodes.
                await client.request_json("GET", f"{urls[site]}/healthz", timeout_seconds=timeout_seconds)
        except FedlapError:
            await asyncio.Event().wait()
        return site

    # A server to which a connection is open would have a head start of two round trips.
    async with http.clone() as client:
        requests = (request_health(client, site) for site in urls)
        return await run_until_first_exit(asyncio.sleep(timeout_seconds, ""), *requests)
