"""Server CPU time of the hand-written TLS listener and of stock aiohttp, for the traffic of each port.

Run from the repository root: python -m journal.experiments.aggregator.listener_costs
"""

import asyncio
import multiprocessing
import os
import tempfile
from pathlib import Path

import psutil
import uvloop
from aiohttp import web

from fedlap.operations.cluster.provisioning import (
    create_access_profile,
    get_node_directory,
    initialise_cluster,
)
from fedlap.runtime.config import PeerConfig, load_node_config
from fedlap.runtime.node import open_node
from fedlap.runtime.server import serve_routes
from fedlap.transport import request_pacer
from fedlap.transport.file_response import send_file
from fedlap.transport.http_client import HttpClient, create_client_context
from journal.experiments.aggregator.sitecustomize import use_aiohttp

BODY = os.urandom(2**21)
# Path, request count, whether each needs a new connection, and requests per reported unit.
WORKLOADS = {
    "handshake, ms": ("/v1/empty", 1000, True, 1),
    "small request, ms": ("/v1/empty", 5000, False, 1),
    "2 MiB replies, ms per 200 MiB": ("/v1/body", 400, False, 100),
    "file, ms per 200 MiB": ("/v1/file", 4, False, 1),
}


def run_server(directory, node_id, is_stock, is_listening):
    async def get_body(request):
        return web.Response(body=BODY if request.path == "/v1/body" else b"{}")

    async def get_file(request):
        return await send_file(request, directory / "file", "file")

    async def serve():
        routes = [
            web.get("/v1/empty", get_body),
            web.get("/v1/body", get_body),
            web.get("/v1/file", get_file),
        ]
        async with (
            open_node(get_node_directory(directory, node_id)) as node,
            serve_routes(node, routes, bool),
        ):
            is_listening.set()
            await asyncio.Future()

    request_pacer.MAX_REQUESTS_PER_SECOND = 10**6
    if is_stock:
        use_aiohttp(has_low_water_mark=False)
    uvloop.run(serve())


async def measure_workload(directory, node_id, process, path, count, has_handshakes, unit):
    url = load_node_config(get_node_directory(directory, node_id)).url + path
    start_seconds = sum(process.cpu_times()[:2])

    async def send_requests(http):
        for _ in range(count // 4):
            async with http.request(
                "GET", url, headers={"Connection": "close"} if has_handshakes else {}
            ) as response:
                while await response.content.readany():
                    pass

    profile = create_access_profile(directory, "device", "reader")
    async with HttpClient(create_client_context(profile.ca_certificate), profile.token) as http:
        await asyncio.gather(*(send_requests(http) for _ in range(4)))
    return round(1e3 * unit * (sum(process.cpu_times()[:2]) - start_seconds) / count, 3)


def main():
    with tempfile.TemporaryDirectory() as name:
        directory, processes = Path(name), {}
        initialise_cluster(
            directory,
            [PeerConfig("coordinator-1", "127.0.0.1", 17400, 17403)],
            [PeerConfig(f"aggregator-{number}", "127.0.0.1", 17430 + number) for number in (1, 2)],
        )
        (directory / "file").write_bytes(100 * BODY)
        for node_id, is_stock in (("aggregator-1", False), ("aggregator-2", True)):
            is_listening = multiprocessing.Event()
            server = multiprocessing.Process(
                target=run_server, args=(directory, node_id, is_stock, is_listening), daemon=True
            )
            server.start()
            is_listening.wait()
            processes[node_id] = psutil.Process(server.pid)
        for label, workload in WORKLOADS.items():
            runs = [
                [uvloop.run(measure_workload(directory, *server, *workload)) for server in processes.items()]
                for _ in range(3)
            ]
            print(f"{label:32} shipped {[run[0] for run in runs]}, stock {[run[1] for run in runs]}")


if __name__ == "__main__":
    main()
