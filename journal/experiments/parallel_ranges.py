"""The two ends of parallel_ranges.sh. With connection counts as arguments it is the client."""

import asyncio
import ssl
import sys
import time
from pathlib import Path

from aiohttp import web

from fedlap.client.compute.payload import MemoryPayload
from fedlap.client.download.request import DownloadAttempt
from fedlap.client.interfaces import Download, PendingUpdate
from fedlap.client.state.links import ConnectionTuner
from fedlap.client.state.operations import FetchBlob, SendUpdate
from fedlap.client.store.disk_store import DiskStore
from fedlap.client.upload.attempt import UploadAttempt
from fedlap.protocol.device_messages import AggregatorAddress
from fedlap.protocol.encoding import compute_digest
from fedlap.transport.http_client import HttpClient

UPDATE, PATCH = bytes(12_500_000), bytes(2_500_000)


def run_server(host: str, directory: Path) -> None:
    async def receive_part(request: web.Request) -> web.Response:
        await request.content.read()
        return web.json_response({"status": "partial", "incarnation": ""})

    async def send_patch(request: web.Request) -> web.FileResponse:
        return web.FileResponse(directory / "patch")

    (directory / "patch").write_bytes(PATCH)
    application = web.Application()
    application.add_routes([web.put("/v1/uploads/{d}", receive_part), web.get("/v1/blobs/{d}", send_patch)])
    web.run_app(application, host=host, port=8000, print=None)


async def time_transfers(url: str, store: DiskStore, count: str) -> None:
    tuner, reporters = ConnectionTuner(), ([].append, [].append)
    if count != "auto":
        tuner.connection_count, tuner.should_split = int(count), lambda size_bytes: count != "1"
        tuner.record_part = lambda *arguments: None
    update = PendingUpdate("job", 1, 0, "", MemoryPayload(UPDATE, "0" * 64))
    send = SendUpdate(update, AggregatorAddress("a", url, ""), ((0, len(UPDATE)),), 10.0)
    download = Download(kind="blob", digest=compute_digest(PATCH), max_size_bytes=len(PATCH))
    async with HttpClient(ssl.create_default_context(), "token") as http:
        for _ in range(3):
            started_at = time.monotonic()
            await UploadAttempt(send, http, tuner).run(*reporters)
            uploaded_at = time.monotonic()
            attempt = DownloadAttempt(
                FetchBlob(download, url, 10.0), http, await store.open_download(download)
            )
            await attempt.run(ConnectionTuner(), tuner.proven_count, *reporters)
            seconds = (
                f"upload {uploaded_at - started_at:.1f} s, download {time.monotonic() - uploaded_at:.1f} s"
            )
            print(f"{count}: {seconds}, {tuner.proven_count} connections", flush=True)


if __name__ == "__main__":
    host, directory, *counts = sys.argv[1:]
    if not counts:
        run_server(host, Path(directory))
    time.sleep(5)
    with DiskStore(Path(directory, "client")) as store:
        for count in counts:
            asyncio.run(time_transfers(f"http://{host}:8000", store, count))
