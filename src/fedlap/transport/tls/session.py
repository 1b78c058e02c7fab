"""The server's side of TLS, on the OpenSSL that `cryptography` bundles. See journal/tls-records.md.

Unlike the `ssl` module it exposes its C functions, so that a kernel can move many records in one call.
"""

import contextlib
import os
import socket
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from cryptography.hazmat.bindings.openssl.binding import Binding
from OpenSSL import SSL

from fedlap.protocol.errors import InvalidInputError
from fedlap.security.certificates import encode_certificates
from fedlap.security.pem_files import read_private_key_block, read_server_chain

RECORD_SIZE_BYTES = 2**14
"""The largest TLS record. One call of SSL_read or SSL_write moves at most one."""

# Of TLS 1.2. They equal the defaults of the `ssl` module.
_CIPHER_LIST = b"@SECLEVEL=2:ECDH+AESGCM:ECDH+CHACHA20:ECDH+AES:!aNULL:!eNULL:!aDSS:!SHA1:!AESCCM"
_ffi: Any = Binding.ffi
_library: Any = Binding.lib


def _get_address(pointer: Any) -> int:
    return int(_ffi.cast("intptr_t", pointer))


READ_FUNCTION_ADDRESS = _get_address(_library.SSL_read)
WRITE_FUNCTION_ADDRESS = _get_address(_library.SSL_write)


@contextlib.contextmanager
def _open_pipe(text: str) -> Iterator[str]:
    """OpenSSL parses PEM only from a path. A pipe has one, and needs no writable disk."""
    read_descriptor, write_descriptor = os.pipe()
    try:
        with open(write_descriptor, "w") as pipe:
            pipe.write(text)
        yield f"/dev/fd/{read_descriptor}"
    finally:
        os.close(read_descriptor)


def create_server_context(certificate_path: Path, key_path: Path) -> SSL.Context:
    chain = encode_certificates(read_server_chain(certificate_path, key_path))
    context = SSL.Context(SSL.TLS_SERVER_METHOD)
    context.set_min_proto_version(SSL.TLS1_2_VERSION)
    context.set_cipher_list(_CIPHER_LIST)
    # An idle connection then holds no record buffers.
    context.set_mode(SSL.MODE_RELEASE_BUFFERS)
    # Session tickets add CPU time to every handshake, and a client's connections are long-lived.
    context.set_options(SSL.OP_NO_TICKET | SSL.OP_NO_RENEGOTIATION | SSL.OP_CIPHER_SERVER_PREFERENCE)
    context.set_session_cache_mode(SSL.SESS_CACHE_OFF)
    # HTTP detects a truncated message, and the bytes before the end of the stream count for a resumption.
    context.set_options(SSL.OP_IGNORE_UNEXPECTED_EOF)
    try:
        with _open_pipe(chain) as chain_pipe, _open_pipe(read_private_key_block(key_path)) as key_pipe:
            context.use_certificate_chain_file(chain_pipe)
            context.use_privatekey_file(key_pipe)
    except SSL.Error as error:
        raise InvalidInputError(f"TLS cannot use {certificate_path} with {key_path}: {error}") from error
    return context


class TlsSession:
    """Use it from one thread at a time.

    A call raises BlockingIOError if the socket is not ready, and ConnectionResetError for any failure.
    """

    def __init__(self, context: SSL.Context, plain_socket: socket.socket) -> None:
        connection = SSL.Connection(context, plain_socket)
        connection.set_accept_state()
        self._handle: Any = connection._ssl
        self.address = _get_address(self._handle)
        """Of the SSL structure, which exists until `close`."""

    def continue_handshake(self) -> None:
        if (result := _library.SSL_do_handshake(self._handle)) <= 0:
            raise self.create_error(result)

    def is_write_blocked(self) -> bool:
        return bool(_library.SSL_want_write(self._handle))

    def has_decrypted_bytes(self) -> bool:
        return bool(_library.SSL_pending(self._handle))

    def read_record(self, buffer: memoryview) -> bytes:
        """Return the next record, or no bytes at the end of the stream. `buffer` is overwritten."""
        result = _library.SSL_read(self._handle, _ffi.from_buffer(buffer), RECORD_SIZE_BYTES)
        if result < 0:
            raise self.create_error(result)
        if result == 0:
            _library.ERR_clear_error()
        return bytes(buffer[:result])

    def write_record(self, data: memoryview) -> int:
        """Return the number of leading bytes that were sent. After BlockingIOError, pass the same ones."""
        size_bytes = min(len(data), RECORD_SIZE_BYTES)
        result: int = _library.SSL_write(self._handle, _ffi.from_buffer(data), size_bytes)
        if result <= 0:
            raise self.create_error(result)
        return result

    def send_close_notify(self) -> None:
        _library.SSL_shutdown(self._handle)
        _library.ERR_clear_error()

    def create_error(self, result: int) -> OSError:
        """Return the cause of `result`, which is not positive and comes from this thread's latest call."""
        code = _library.SSL_get_error(self._handle, result)
        if code in (_library.SSL_ERROR_WANT_READ, _library.SSL_ERROR_WANT_WRITE):
            return BlockingIOError()
        # An entry of the thread's queue would fail its next call, on any connection.
        _library.ERR_clear_error()
        return ConnectionResetError(f"the TLS connection is closed or has failed (SSL_get_error: {code})")

    def close(self) -> None:
        """Free the SSL structure without waiting for the garbage collector."""
        del self._handle, self.address
