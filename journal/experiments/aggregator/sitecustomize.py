"""Replaces parts of a simulated aggregator's data path by designs that lost. data_path.py loads it.

The variants are the keys of VARIANTS. See journal/aggregator-ingest.md, journal/aggregator-fold.md
and journal/masked-roofline.md.
"""

import asyncio
import contextlib
import functools
import os
import re
import socket
import sys
import types

from fedlap.aggregation.masking import range_check
from fedlap.aggregator import server as aggregator_server
from fedlap.aggregator.upload import accumulator, rounds, spool
from fedlap.aggregator.upload import service as uploads
from fedlap.transport import access, file_response, server
from fedlap.transport.tls import listener, transfers, workers

BATCH_BYTES = 2**18


@contextlib.asynccontextmanager
async def listen_with_asyncio(create_protocol, host, port, context, thread_count):
    with contextlib.closing(
        await asyncio.get_running_loop().create_server(create_protocol, host, port, ssl=context, backlog=4096)
    ):
        yield


async def receive_with_aiohttp(request, size_bytes, consume, has_low_water_mark):
    connection_socket = request.transport.get_extra_info("socket")
    batch = bytearray()
    while chunk := await request.content.readany():
        batch += chunk
        size_bytes -= len(chunk)
        if has_low_water_mark:
            # Bytes in the event loop's buffers are unknown, so the mark is dropped well before the end.
            mark_bytes = BATCH_BYTES // 2 if size_bytes > 4 * BATCH_BYTES else 1
            connection_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, mark_bytes)
        if len(batch) >= BATCH_BYTES or not size_bytes:
            await asyncio.to_thread(consume, memoryview(batch))
            batch = bytearray()


async def send_with_aiohttp(request, descriptor, start, stop):
    request.transport.set_write_buffer_limits(high=2**14)
    for offset in range(start, stop, BATCH_BYTES):
        await request.writer.write(os.pread(descriptor, min(BATCH_BYTES, stop - offset), offset))
        await asyncio.sleep(0)


def use_aiohttp(has_low_water_mark):
    server.listen_tls = listen_with_asyncio
    access.get_connection = lambda request: types.SimpleNamespace(mark_authenticated=lambda subject: None)
    uploads.receive_body = functools.partial(receive_with_aiohttp, has_low_water_mark=has_low_water_mark)
    file_response._send_range = send_with_aiohttp


def fold_complete_uploads(batch_size):
    """Fold an upload only once it is whole, in passes of `batch_size`."""
    accumulator.FOLD_BATCH_SIZE = accumulator._MIN_BATCH_SIZE = batch_size
    rounds.plan_fold = lambda segment, candidates: accumulator.plan_fold(
        segment, [upload for upload in candidates if upload.contribution is not None]
    )


def use_small_buffers():
    workers.BUFFER_SIZE_BYTES = transfers._MAX_LOW_WATER_BYTES = 2**19


def hash_with_blake3():
    """Pay for BLAKE3 instead of SHA-256. The clients still name SHA-256 digests, so the result is unused."""
    import blake3

    initialise_upload = spool.SpooledUpload.__init__

    def initialise_unchecked(upload, *arguments):
        initialise_upload(upload, *arguments)
        upload._hash = types.SimpleNamespace(update=blake3.blake3().update, hexdigest=lambda: upload.digest)

    spool.SpooledUpload.__init__ = initialise_unchecked


VARIANTS = {
    "product": lambda: None,
    "eager-threads": lambda: setattr(
        workers.TransferWorkers, "_run_spare_thread", workers.TransferWorkers._run_first_thread
    ),
    "small-send-buffer": lambda: setattr(transfers, "_has_tcp_memory", lambda: False),
    "frequent-folds": lambda: setattr(rounds, "_FOLD_INTERVAL_SECONDS_PER_SUM", 0),
    "small-segments": lambda: setattr(accumulator, "_MAX_SEGMENT_COUNT", 32),
    "no-sample-window": lambda: setattr(range_check, "_WINDOW_SAMPLES", 0),
    "small-buffers": use_small_buffers,
    **{
        f"transfer-threads-{count}": functools.partial(setattr, listener, "_MAX_WORKER_COUNT", count)
        for count in (1, 2, 4)
    },
    **{
        f"fold-threads-{count}": functools.partial(setattr, aggregator_server, "_MAX_FOLD_THREADS", count)
        for count in (1, 2, 4)
    },
    "aiohttp": lambda: use_aiohttp(False),
    "aiohttp-low-water-mark": lambda: use_aiohttp(True),
    "no-low-water-mark": lambda: setattr(transfers.Reception, "_set_low_water_mark", lambda *_: None),
    "no-record-lock": lambda: setattr(transfers, "_record_lock", contextlib.nullcontext()),
    "fold-on-arrival": lambda: fold_complete_uploads(1),
    "fold-complete-batches": lambda: fold_complete_uploads(32),
    "blake3": hash_with_blake3,
}

if node := re.search(r"nodes/aggregator-(\d+)", " ".join(sys.orig_argv)):
    for name in os.environ["AGGREGATOR_VARIANTS"].split()[int(node[1]) - 1].split(","):
        VARIANTS[name]()
