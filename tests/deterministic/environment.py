"""Everything that the simulation replaces: the clock, randomness, threads, fsync and sockets. No logic."""

import asyncio
import contextlib
import datetime
import errno
import functools
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest import mock

from fedlap.codec.warm_up import compile_kernels
from fedlap.transport import file_response, request_body
from fedlap.transport.tls import connection as tls_connection
from fedlap.transport.tls.listener import listen_tls
from tests.deterministic.entropy import create_entropy_replacements
from tests.deterministic.hosts import get_current_process

START_UNIX_SECONDS = 4e9
"""In the future, so that a library which reads the real clock finds no credential expired."""


class _VirtualDatetime(datetime.datetime):
    @classmethod
    def now(cls, tz=None):
        return datetime.datetime.fromtimestamp(time.time(), tz)


@contextlib.contextmanager
def replace_everywhere(original, replacement):
    """Replace the function `original` in every fedlap module that has imported it."""
    with contextlib.ExitStack() as stack:
        for name, module in list(sys.modules.items()):
            if name.startswith("fedlap.") and vars(module).get(original.__name__) is original:
                stack.enter_context(mock.patch.object(module, original.__name__, replacement))
        yield


@contextlib.contextmanager
def replace_environment(network, seed):
    loop = asyncio.get_running_loop()
    submit_to_thread, replace_file, list_directory = ThreadPoolExecutor.submit, os.replace, os.listdir

    def get_unix_time():
        return START_UNIX_SECONDS + loop.time()

    def submit_work(executor, function, /, *arguments, **options):
        if (process := get_current_process()) is None:
            return submit_to_thread(executor, function, *arguments, **options)
        return process.submit_work(executor, functools.partial(function, *arguments, **options))

    def count_fsync(descriptor):
        if (process := get_current_process()) is not None:
            process.host.fsync_count += 1
            if process.host.is_disk_full:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def replace_with_virtual_mtime(source, destination):
        os.utime(source, (get_unix_time(),) * 2)
        replace_file(source, destination)

    async def send_range(request, descriptor, start, stop):
        await request.writer.write(os.pread(descriptor, stop - start, start))

    def get_connection(request):
        if request.transport is None:
            raise ConnectionResetError("the connection is closed")
        return request.transport

    replacements = create_entropy_replacements(seed) | {
        "time.time": get_unix_time,
        "time.monotonic": loop.time,
        "time.process_time": lambda: 0.0,
        "time.thread_time": lambda: 0.0,
        "psutil.cpu_percent": lambda: 0.0,
        "shutil.disk_usage": lambda path: SimpleNamespace(total=2**40, used=0, free=2**40),
        "shutil.which": lambda name: None,
        "fedlap.coordinator.clock._UNIX_OFFSET_SECONDS": START_UNIX_SECONDS,
        "fedlap.security.certificates.datetime": SimpleNamespace(
            **vars(datetime) | {"datetime": _VirtualDatetime}
        ),
        "os.listdir": lambda *arguments: sorted(list_directory(*arguments)),
        "concurrent.futures.ThreadPoolExecutor.submit": submit_work,
        "fedlap.client.compute.worker_thread.WorkerThread.submit": submit_work,
        "os.fsync": count_fsync,
        "os.fdatasync": count_fsync,
        "os.replace": replace_with_virtual_mtime,
        "fedlap.transport.tls.transfers.FileTransmission.total_sent_bytes": 0,
        "fedlap.key_holder.workers.pool._MAX_PROCESS_COUNT": 0,
        "gc.freeze": lambda: None,
        "gc.set_threshold": lambda *thresholds: None,
        "aiohttp.TCPConnector": network.create_connector,
    }
    # The TLS listener moves large bodies between its sockets and files itself.
    function_replacements = {
        listen_tls: network.listen,
        tls_connection.get_connection: get_connection,
        request_body.receive_body: request_body._receive_from_parser,
        file_response._send_range: send_range,
        compile_kernels: lambda: None,
    }
    random_state = random.getstate()
    with contextlib.ExitStack() as stack:
        stack.callback(random.setstate, random_state)
        random.seed(seed)
        for target, replacement in replacements.items():
            stack.enter_context(mock.patch(target, replacement))
        for original, replacement in function_replacements.items():
            stack.enter_context(replace_everywhere(original, replacement))
        yield
