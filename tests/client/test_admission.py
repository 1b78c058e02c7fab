"""The wait for admission is part of an upload's measured time, and is neither a stall nor a slow server."""

import asyncio
from types import SimpleNamespace

from fedlap.client.state import operations as ops
from fedlap.client.state.links import ConnectionTuner
from fedlap.client.upload.attempt import UploadAttempt
from fedlap.client.upload.request import UploadRequest
from fedlap.protocol.device_messages import UploadReply
from tests.client.test_deliveries import start_uploading_client


def test_time_in_the_queue_is_passed_to_the_request_that_sends_the_body():
    driver = start_uploading_client()
    assert driver.get_running(ops.SendUpdate).needs_admission
    for _ in range(3):
        driver.now += 10
        driver.end(ops.SendUpdate, UploadReply("partial", "i0", retry_after_seconds=0.05))
        driver.end(ops.Sleep)
    driver.now += 5
    driver.end(ops.SendUpdate, UploadReply("partial", "i0"))
    send = driver.get_running(ops.SendUpdate)
    assert send.ranges and not send.needs_admission and 35 < send.queued_seconds < 36


async def test_body_follows_the_admission_and_its_rate_includes_the_wait(monkeypatch):
    sizes, samples = [], []

    async def answer_request(request, http, url):
        sizes.append(request.size)
        await asyncio.sleep(0.01 if request.size else 0.2)
        request._record_progress(request.size, is_drained=True)
        return UploadReply("received" if request.size else "partial", "i0")

    monkeypatch.setattr(UploadRequest, "send_body", answer_request)
    update = SimpleNamespace(payload=SimpleNamespace(size_bytes=2**21))
    aggregator = SimpleNamespace(node_id="aggregator-1", url="")
    send = ops.SendUpdate(update, aggregator, ((0, 2**21),), 20.0, 1e9, 30.0, needs_admission=True)
    reply = await UploadAttempt(send, None, ConnectionTuner()).run(lambda event: None, samples.append)
    assert (reply.status, sizes) == ("received", [0, 2**21])
    assert samples[-1].size_bytes == 2**21 and samples[-1].duration_seconds > 30.2
