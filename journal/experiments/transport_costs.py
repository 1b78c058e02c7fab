"""Server CPU per handshake and per request, and memory per held request, with one choice undone at a time.

Run from the repository root: python -m journal.experiments.transport_costs [VARIANT ...]
"""

import asyncio
import multiprocessing
import ssl
import subprocess
import sys
import tempfile
from pathlib import Path

import psutil
import uvloop
from aiohttp import web
from OpenSSL import SSL

from fedlap.operations.cluster.provisioning import get_node_directory, initialise_cluster, load_authority
from fedlap.protocol.device_messages import CheckIn, CheckInReply
from fedlap.runtime import server as node_server
from fedlap.runtime.config import PeerConfig, load_node_config
from fedlap.runtime.node import open_node, raise_open_file_limit, run_until_signalled
from fedlap.runtime.server import serve_routes
from fedlap.security import tokens
from fedlap.transport import server
from fedlap.transport.http_client import HttpClient, create_client_context

VARIANTS = ("product", "default_client", "rsa_certificate", "session_tickets", "no_token_cache")
CLIENT_COUNT = 3000
REQUESTS_PER_CLIENT = 5


def run_server(directory: Path, variant: str, is_listening, held_count) -> None:
    async def answer_check_in(request: web.Request) -> web.Response:
        if (await server.read_message(request, CheckIn)).wait_seconds:
            held_count.value += 1
            await asyncio.Future()
        return server.create_response(CheckInReply(is_invited=True))

    async def serve() -> None:
        routes = [web.post("/v1/check-in", answer_check_in)]
        async with open_node(directory) as node, serve_routes(node, routes, lambda: True):
            is_listening.set()
            await asyncio.Future()

    create_context = node_server.create_server_context

    def create_context_with_tickets(*paths):
        context = create_context(*paths)
        context.set_session_cache_mode(SSL.SESS_CACHE_SERVER)
        return context

    if variant == "session_tickets":
        node_server.create_server_context = create_context_with_tickets
    if variant == "no_token_cache":
        tokens._MAX_CACHED_TOKENS = 0
    run_until_signalled(serve())


async def measure_variant(directory: Path, variant: str) -> str:
    initialise_cluster(
        directory,
        [PeerConfig("coordinator-1", "127.0.0.1", 17400, 17403)],
        [PeerConfig("aggregator-1", "127.0.0.1", 17430)],
    )
    config = load_node_config(get_node_directory(directory, "coordinator-1"))
    ca_path = config.ca_path
    if variant == "rsa_certificate":
        ca_path = config.certificate_path
        options = "req -x509 -newkey rsa:2048 -nodes -subj /CN=node -addext subjectAltName=IP:127.0.0.1"
        command = ["openssl", *options.split(), "-keyout", config.key_path, "-out", ca_path]
        subprocess.run(command, check=True, capture_output=True)
    context = multiprocessing.get_context("spawn")
    is_listening, held_count = context.Event(), context.RawValue("i")
    child = context.Process(
        target=run_server, args=(config.directory, variant, is_listening, held_count), daemon=True
    )
    child.start()
    is_listening.wait()
    process, issuer = psutil.Process(child.pid), load_authority(directory).create_token_issuer()
    ssl_context = create_client_context(ca_path.read_text())
    if variant == "default_client":
        ssl_context = ssl.create_default_context(cafile=ca_path)
    clients = [HttpClient(ssl_context, issuer.issue_token("device", f"p{i}")) for i in range(CLIENT_COUNT)]

    def send_all(message: CheckIn) -> asyncio.Future:
        url = config.url + "/v1/check-in"
        return asyncio.gather(
            *(client.request_json("POST", url, message, timeout_seconds=60) for client in clients)
        )

    async def measure_microseconds(burst_count: int) -> float:
        start_seconds = sum(process.cpu_times()[:2])
        for _ in range(burst_count):
            await send_all(CheckIn())
        return (sum(process.cpu_times()[:2]) - start_seconds) / burst_count / CLIENT_COUNT * 1e6

    idle_bytes = process.memory_info().rss
    first_microseconds = await measure_microseconds(1)
    later_microseconds = await measure_microseconds(REQUESTS_PER_CLIENT)
    held_requests = send_all(CheckIn(wait_seconds=25))
    while held_count.value < CLIENT_COUNT:
        await asyncio.sleep(0.05)
    held_kib = (process.memory_info().rss - idle_bytes) / CLIENT_COUNT / 1024
    held_requests.cancel()
    await asyncio.gather(held_requests, return_exceptions=True)
    child.kill()
    await asyncio.gather(*(client.close_connections() for client in clients))
    return f"first {first_microseconds:5.0f} us, later {later_microseconds:4.0f} us, held {held_kib:4.0f} KiB"


if __name__ == "__main__":
    raise_open_file_limit()
    for variant in sys.argv[1:] or VARIANTS * 3:
        with tempfile.TemporaryDirectory() as name:
            print(f"{variant:16}", uvloop.run(measure_variant(Path(name), variant)), flush=True)
