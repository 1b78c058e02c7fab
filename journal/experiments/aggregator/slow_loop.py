"""300 new clients a second, with a timeout of 3 s, at a server that sleeps 200 ms in each loop iteration."""

import asyncio
import collections
import multiprocessing
import os
import ssl
import subprocess
import tempfile
import time
from pathlib import Path

import psutil
import uvloop
from aiohttp import web
from prometheus_client import CollectorRegistry

from fedlap.transport.server import serve_https
from fedlap.transport.tls.session import create_server_context

PORT, RATE, CLIENT_COUNT = int(os.environ.get("PORT", "7400")), 300, 5000


async def serve_slowly(pem_path):
    routes = [web.get("/", lambda request: asyncio.sleep(0, web.Response()))]
    context = create_server_context(pem_path, pem_path)
    async with serve_https(routes, ("127.0.0.1", PORT), context, 1, CollectorRegistry()):
        while True:
            time.sleep(0.2)
            await asyncio.sleep(0)


async def send_requests(server):
    async def send_request():
        writer = None
        try:
            async with asyncio.timeout(3):
                reader, writer = await asyncio.open_connection("127.0.0.1", PORT, ssl=context)
                writer.write(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n")
                outcomes[(await reader.read(1000))[9:12].decode()] += 1
        except OSError as error:
            outcomes[type(error).__name__] += 1
        if writer is not None:
            writer.transport.abort()

    context, outcomes = ssl._create_unverified_context(), collections.Counter()
    await asyncio.sleep(1)
    start_time, silent_peer = time.monotonic(), None
    async with asyncio.TaskGroup() as task_group:
        for index in range(CLIENT_COUNT):
            await asyncio.sleep(max(start_time + index / RATE - time.monotonic(), 0))
            task_group.create_task(send_request())
            if index == RATE:
                silent_peer = await asyncio.open_connection("127.0.0.1", PORT)
    print(dict(outcomes), "server's descriptors:", psutil.Process(server.pid).num_fds())
    silent_peer[1].close()


with tempfile.TemporaryDirectory() as directory:
    path = Path(directory, "server.pem")
    command = f"openssl req -x509 -newkey ed25519 -nodes -subj /CN=a -keyout {path} -out {path}"
    subprocess.run(command.split(), check=True, capture_output=True)
    process = multiprocessing.get_context("fork").Process(
        target=lambda: uvloop.run(serve_slowly(path)), daemon=True
    )
    process.start()
    uvloop.run(send_requests(process))
