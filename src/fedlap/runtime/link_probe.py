"""The measurement of a node's links, and the endpoints that serve it."""

import asyncio
import functools
import time
from concurrent.futures import Executor

from aiohttp import web
from msgspec.structs import replace

from fedlap.protocol import probe_messages as api
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import FedlapError
from fedlap.runtime.node import NodeContext
from fedlap.runtime.tasks import run_until_first_exit
from fedlap.transport.http_client import HttpClient
from fedlap.transport.server import create_response, read_message

_SAMPLE_CHUNK_BYTES = 2**18
# The timeout is counted in ticks, so that a stall of the measuring process does not count against a link.
_TIMEOUT_TICK_COUNT = 8
# The sizes of successive padded requests. The second exceeds a jumbo frame.
_PADDING_SIZES_BYTES = (len(api.PADDING), 9 * 2**10)
# In each direction, a small request carries more than this.
_PADDING_BYTES_PER_SMALL_REPLY = 256
_SMALL_SAMPLE_BYTES = 512


async def measure_links(node: NodeContext, request: api.ProbeRequest) -> dict[str, api.LinkResult]:
    http, urls = node.http, request.aggregator_urls
    if urls is None:
        http, urls = node.key_holders.get_http_client(), node.key_holders.urls
    requests = (
        replace(request, size_bytes=request.remote_sizes.get(key, request.size_bytes)) for key in urls
    )
    results = await asyncio.gather(*map(functools.partial(_measure_link, http), urls.values(), requests))
    return dict(zip(urls, results, strict=True))


def create_probe_route(node: NodeContext) -> web.RouteDef:
    async def handle_probe(request: web.Request) -> web.Response:
        probe = await read_message(request, api.ProbeRequest)
        return create_response(api.ProbeReply(await measure_links(node, probe)))

    return web.post(api.PROBE_PATH, handle_probe)


def create_sample_route(executor: Executor | None = None) -> web.RouteDef:
    """A blocked `executor` fails the probe too."""

    async def handle_sample(request: web.Request) -> web.StreamResponse:
        size_bytes = (await read_message(request, api.SampleRequest)).size_bytes
        chunk = await asyncio.get_running_loop().run_in_executor(executor, bytes, _SAMPLE_CHUNK_BYTES)
        response = web.StreamResponse()
        response.content_length = size_bytes
        await response.prepare(request)
        for offset in range(0, size_bytes, len(chunk)):
            await response.write(chunk[: size_bytes - offset])
        return response

    return web.post(api.SAMPLE_PATH, handle_sample, roles=["coordinator", "aggregator"])


async def _measure_link(http: HttpClient, url: str, request: api.ProbeRequest) -> api.LinkResult:
    """Time the sample. Then check that the link carries a full-size packet in both directions.

    Aggregators probe each other in both directions, so a link to one is checked only with `is_padded`.
    A padded request fails the link only if several small ones overtake it, which slowness does not cause.
    """
    start_time, timeout_seconds = time.monotonic(), request.timeout_seconds
    sample_seconds: float | None = None
    padding_bytes, small_reply_count = 0, 0

    async def fetch_sample(client: HttpClient, sample: api.SampleRequest) -> None:
        async with client.request("POST", url + api.SAMPLE_PATH, data=encode_message(sample)) as reply:
            while await reply.content.readany():
                pass

    async def send_small_requests(client: HttpClient) -> None:
        nonlocal small_reply_count
        while True:
            await asyncio.sleep(timeout_seconds * _PADDING_BYTES_PER_SMALL_REPLY / padding_bytes / 4)
            await fetch_sample(client, api.SampleRequest(_SMALL_SAMPLE_BYTES))
            small_reply_count += 1

    async def fetch_samples() -> api.LinkResult:
        nonlocal sample_seconds, padding_bytes, small_reply_count
        # A pooled connection would hide that no new one can be opened.
        async with http.clone() as client:
            try:
                await fetch_sample(client, api.SampleRequest(request.size_bytes))
                sample_seconds = time.monotonic() - start_time
                if request.aggregator_urls is not None and not request.is_padded:
                    return api.LinkResult(sample_seconds)
                for size_bytes in _PADDING_SIZES_BYTES:
                    padding_bytes, small_reply_count = size_bytes, 0
                    sample = api.SampleRequest(size_bytes, "0" * size_bytes)
                    await run_until_first_exit(fetch_sample(client, sample), send_small_requests(client))
            except FedlapError as error:
                return api.LinkResult(time.monotonic() - start_time, str(error))
        return api.LinkResult(sample_seconds)

    async def wait_for_timeout() -> api.LinkResult:
        for _ in range(_TIMEOUT_TICK_COUNT):
            await asyncio.sleep(timeout_seconds / _TIMEOUT_TICK_COUNT)
        error = None
        if sample_seconds is None:
            error = f"no complete reply within {timeout_seconds:.1f} s"
        elif small_reply_count * _PADDING_BYTES_PER_SMALL_REPLY >= padding_bytes:
            error = f"only small packets arrived within {timeout_seconds:.1f} s; check the path MTU"
        if sample_seconds is not None and padding_bytes > _PADDING_SIZES_BYTES[0]:
            return api.LinkResult(sample_seconds, error, lacks_jumbo_reply=True)
        return api.LinkResult(max(time.monotonic() - start_time, timeout_seconds), error)

    return await run_until_first_exit(fetch_samples(), wait_for_timeout())
