"""Three ways to measure an upload's rate, on a shaped loopback with an answer held for 0 or 1 s.

Usage: unshare -rn python journal/experiments/upload_rate.py
"""

import asyncio
import ssl
import subprocess
import time

from aiohttp import web

from fedlap.client.compute.payload import MemoryPayload
from fedlap.client.interfaces import PendingUpdate
from fedlap.client.state.links import ConnectionTuner
from fedlap.client.state.operations import SendUpdate
from fedlap.client.upload.attempt import UploadAttempt
from fedlap.protocol.device_messages import AggregatorAddress
from fedlap.transport.http_client import HttpClient

LINK_BYTES_PER_SECOND = 500_000
SIZE_BYTES = 260_000
URL = "http://127.0.0.1:8000"


class TimedPayload(MemoryPayload):
    read_times: list[float] = []  # noqa: RUF012

    async def read(self, offset: int, length: int) -> memoryview:
        self.read_times.append(time.monotonic())
        return await super().read(offset, length)


async def main() -> None:
    async def receive_upload(request: web.Request) -> web.Response:
        await request.read()
        await asyncio.sleep(float(request.headers["Fedlap-Ticket"]))
        return web.json_response({"status": "received", "incarnation": ""})

    application = web.Application()
    application.router.add_put("/v1/uploads/{digest}", receive_upload)
    await (runner := web.AppRunner(application)).setup()
    await web.TCPSite(runner, "127.0.0.1", 8000).start()
    async with HttpClient(ssl.create_default_context(), "token") as http:
        for hold_seconds in (0, 0, 0, 1, 1, 1):
            update = PendingUpdate("job", 1, 0, str(hold_seconds), TimedPayload(bytes(SIZE_BYTES), "0" * 64))
            samples, started_at = [], time.monotonic()
            send = SendUpdate(update, AggregatorAddress("a", URL, ""), ((0, SIZE_BYTES),), 5.0)
            await UploadAttempt(send, http, ConnectionTuner()).run(lambda event: None, samples.append)
            rates = {
                "last write": SIZE_BYTES / (TimedPayload.read_times[-1] - started_at),
                "answer": SIZE_BYTES / (time.monotonic() - started_at),
                "acknowledgements": samples[0].size_bytes / samples[0].duration_seconds,
            }
            print(
                f"hold {hold_seconds} s:", {k: round(v / LINK_BYTES_PER_SECOND, 2) for k, v in rates.items()}
            )
    await runner.cleanup()


if __name__ == "__main__":
    if subprocess.check_output(["ip", "-o", "link", "show", "up"]):
        raise SystemExit("run this in a new network namespace: it shapes the loopback interface")
    subprocess.run("ip link set lo mtu 1500 gso_max_size 1500 up".split(), check=True)  # noqa: SIM905
    shaping = f"tc qdisc add dev lo root tbf rate {LINK_BYTES_PER_SECOND}bps burst 5000 latency 2s"
    subprocess.run(shaping.split(), check=True)
    asyncio.run(main())
