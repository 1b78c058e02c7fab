"""A server's CPU time to receive and to send 52 MB over TLS on the loopback device, by record loop.

python journal/experiments/aggregator/tls_records.py
"""

import ctypes
import os
import select
import socket
import ssl
import subprocess
import tempfile
import time

import numba
import numpy as np
from cryptography.hazmat.bindings.openssl.binding import Binding
from OpenSSL import SSL

SIZE_BYTES, BUFFER_BYTES, REPEAT_COUNT = 52 * 2**20, 2**20, 5
buffer, ciphertext = np.ones(BUFFER_BYTES, np.uint8), bytearray(2**18)
view = memoryview(buffer)


def get_address(pointer):
    return int(Binding.ffi.cast("uintptr_t", pointer))


prototype = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_int)
ssl_read, ssl_write = (
    prototype(get_address(getattr(Binding.lib, name))) for name in ("SSL_read", "SSL_write")
)


@numba.njit(nogil=True)
def move_records(function, handle, address, size_bytes):
    offset = 0
    while offset < size_bytes:
        count = function(handle, address + offset, size_bytes - offset)
        if count <= 0:
            break
        offset += count
    return offset


def loop_in_python(function, size_bytes):
    offset = 0
    try:
        while offset < size_bytes:
            offset += function(view[offset:size_bytes])
    except (ssl.SSLWantReadError, ssl.SSLWantWriteError, SSL.WantReadError, SSL.WantWriteError):
        pass
    return offset


def open_variant(name, plain_socket):
    """Return the functions that read and write up to a number of bytes."""
    if name == "ssl":
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.load_cert_chain(pem_path)
        tls = context.wrap_socket(plain_socket.dup(), server_side=True)
        return lambda size: loop_in_python(lambda part: tls.read(len(part), part), size), (
            lambda size: loop_in_python(tls.write, size)
        )
    context = SSL.Context(SSL.TLS_SERVER_METHOD)
    context.use_certificate_chain_file(pem_path)
    context.use_privatekey_file(pem_path)
    tls = SSL.Connection(context, plain_socket)
    tls.set_accept_state()
    tls.do_handshake()
    if name == "pyopenssl":
        return lambda size: loop_in_python(tls.recv_into, size), lambda size: loop_in_python(tls.send, size)
    handle, address = get_address(tls._ssl), buffer.ctypes.data
    if name == "kernel":
        return lambda size: move_records(ssl_read, handle, address, size), (
            lambda size: tls and move_records(ssl_write, handle, address, size)
        )
    input_bio, output_bio = (Binding.lib.BIO_new(Binding.lib.BIO_s_mem()) for _ in range(2))
    Binding.lib.SSL_set_bio(tls._ssl, input_bio, output_bio)
    pointer = Binding.ffi.from_buffer(ciphertext)

    def read_through_memory(size):
        offset = 0
        try:
            while (offset := offset + move_records(ssl_read, handle, address + offset, size - offset)) < size:
                Binding.lib.BIO_write(input_bio, pointer, plain_socket.recv_into(ciphertext))
        except BlockingIOError:
            pass
        return offset

    def write_through_memory(size):
        size = tls and move_records(ssl_write, handle, address, min(size, 15 * 2**14))
        plain_socket.setblocking(True)
        plain_socket.sendall(memoryview(ciphertext)[: Binding.lib.BIO_read(output_bio, pointer, 2**18)])
        return size

    return read_through_memory, write_through_memory


def run_client(port):
    context = ssl._create_unverified_context()
    with context.wrap_socket(socket.create_connection(("127.0.0.1", port))) as tls:
        for _ in range(REPEAT_COUNT):
            tls.sendall(bytes(SIZE_BYTES))
        while tls.recv_into(view):
            pass


def measure_transfer(function, plain_socket, is_reading):
    start_time, remaining = time.thread_time(), SIZE_BYTES
    while remaining:
        if is_reading:
            plain_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, min(remaining // 2 + 1, 2**19))
        select.select(*(([plain_socket], []) if is_reading else ([], [plain_socket])), [], 0.01)
        plain_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        remaining -= function(min(remaining, BUFFER_BYTES))
        plain_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
    return 1000 * (time.thread_time() - start_time)


with tempfile.TemporaryDirectory() as directory, socket.create_server(("127.0.0.1", 0)) as listener:
    pem_path = f"{directory}/server.pem"
    command = f"openssl req -x509 -newkey ed25519 -nodes -subj /CN=a -keyout {pem_path} -out {pem_path}"
    subprocess.run(command.split(), check=True, capture_output=True)
    for name in ("ssl", "pyopenssl", "kernel", "kernel-memory-bio") * 3:
        if not os.fork():
            run_client(listener.getsockname()[1])
            os._exit(0)
        with listener.accept()[0] as connection:
            functions = open_variant(name, connection)
            connection.setblocking(False)
            receive_ms, send_ms = (
                np.median([measure_transfer(function, connection, not index) for _ in range(REPEAT_COUNT)])
                for index, function in enumerate(functions)
            )
            connection.shutdown(socket.SHUT_WR)
            os.wait()
        print(f"{name:18} receive {receive_ms:5.1f} ms, send {send_ms:5.1f} ms")
