"""Replaces parts of a simulated aggregator's data path by designs that lost. data_path.py loads it.

The variants are the keys of VARIANTS. See journal/aggregator-ingest.md, journal/aggregator-fold.md
and journal/masked-roofline.md.
"""

import asyncio
import collections
import contextlib
import ctypes
import errno
import functools
import os
import re
import socket
import ssl
import sys
import threading
import types

import numpy as np

from fedlap.aggregator import server as aggregator_server
from fedlap.aggregator.upload import accumulator, rounds, spool
from fedlap.aggregator.upload import service as uploads
from fedlap.runtime import server as node_server
from fedlap.transport import access, file_response, server
from fedlap.transport.tls import listener, transfers, workers

BATCH_BYTES = 2**18


class SealFlag(threading.local):
    value = False


IS_SEALING = SealFlag()


@contextlib.asynccontextmanager
async def listen_with_asyncio(create_protocol, host, port, context, *_):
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


def create_standard_context(certificate_path, key_path):
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(certificate_path, key_path)
    return context


def use_aiohttp(has_low_water_mark):
    server.listen_tls = listen_with_asyncio
    node_server.create_server_context = create_standard_context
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


def use_large_buffers():
    workers.BUFFER_SIZE_BYTES, transfers._MAX_RECORDS_PER_BUFFER = 2**21, 256
    transfers._MAX_LOW_WATER_BYTES = 7 * 2**18


def repeat_in_interpreter(function_address, stream_address, buffer, min_size_bytes, max_call_count):
    function = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_int)(
        function_address
    )
    size_bytes, call_count, result, address = 0, 0, 1, buffer.ctypes.data
    while size_bytes < min_size_bytes and call_count < max_call_count:
        if (result := function(stream_address, address + size_bytes, buffer.size - size_bytes)) <= 0:
            break
        size_bytes, call_count = size_bytes + result, call_count + 1
    return np.array((size_bytes, call_count, result))


def reuse_files():
    """Keep a round's files for the next one, and overwrite them with zeros instead of deleting them."""
    create_file, free_files, zeros = spool.Spool.create_file, collections.defaultdict(list), bytes(2**20)

    def take_file(owner, size_bytes):
        return free_files[size_bytes].pop() if free_files[size_bytes] else create_file(owner, size_bytes)

    def clear_file(owner, file, size_bytes):
        for offset in range(0, size_bytes, len(zeros)):
            os.pwrite(file.fileno(), memoryview(zeros)[: size_bytes - offset], offset)
        free_files[size_bytes].append(file)

    spool.Spool.create_file, spool.Spool.delete_file = take_file, clear_file


def spool_in_memory():
    spool.tempfile = types.SimpleNamespace(
        TemporaryFile=lambda **_: os.fdopen(os.memfd_create("spool"), "r+b", 0)
    )


def omit_spool():
    """Write only what arrives out of order. Sums that hold an unselected upload are lost with all others."""
    store_new_bytes, read_slice = spool.SpooledUpload._store_new_bytes, spool.SpooledUpload.__getitem__

    def store_held_bytes(upload, descriptor, offset, data):
        if upload.held_ranges or offset > upload.received_bytes:
            store_new_bytes(upload, descriptor, offset, data)
        else:
            upload._extend_prefix(data)

    def read_header(upload, extent):
        if extent.stop <= len(upload.header):
            return read_slice(upload, extent)
        upload.error = spool.MergedUploadError(errno.ENOENT, "the sums that held it had to be built again")
        raise spool.MergedUploadError(*upload.error.args)

    spool.SpooledUpload._store_new_bytes, spool.SpooledUpload.__getitem__ = store_held_bytes, read_header
    accumulator._ARRIVAL_LOCK_TIMEOUT_SECONDS = 1.0
    # A declined piece could not be folded later. So the flag that stops arrivals is the seal's own.
    accumulator.Segment._is_selected = property(
        lambda _: IS_SEALING.value, lambda _, value: setattr(IS_SEALING, "value", value)
    )


VARIANTS = {
    "product": lambda: None,
    "eager-threads": lambda: setattr(
        workers.TransferWorkers, "_run_spare_thread", workers.TransferWorkers._run_first_thread
    ),
    "small-send-buffer": lambda: setattr(transfers, "_has_tcp_memory", lambda: False),
    "frequent-folds": lambda: setattr(rounds, "_FOLD_INTERVAL_SECONDS_PER_SUM", 0),
    "small-segments": lambda: setattr(accumulator, "_MAX_SEGMENT_COUNT", 32),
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
    "fold-on-arrival": lambda: fold_complete_uploads(1),
    "fold-complete-batches": lambda: fold_complete_uploads(32),
    "fold-from-file": lambda: setattr(rounds, "MAX_INLINE_BYTES", sys.maxsize),
    "large-buffers": use_large_buffers,
    "interpreted-records": lambda: setattr(transfers, "repeat_stream_call", repeat_in_interpreter),
    "reused-files": reuse_files,
    "memory-spool": spool_in_memory,
    "no-spool": omit_spool,
}

if node := re.search(r"nodes/aggregator-(\d+)", " ".join(sys.orig_argv)):
    for name in os.environ["AGGREGATOR_VARIANTS"].split()[int(node[1]) - 1].split(","):
        VARIANTS[name]()
