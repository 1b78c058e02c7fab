"""A TLS client that controls record boundaries and the bytes on the wire, and routes to call with it."""

import asyncio
import contextlib
import hashlib
import socket
import ssl

from aiohttp import web

from fedlap.transport.access import PUBLIC
from fedlap.transport.request_body import receive_body

HEALTH_REQUEST = b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"


async def hash_body(request):
    body_hash = hashlib.sha256()
    await receive_body(request, 2**25, body_hash.update)
    return web.Response(text=body_hash.hexdigest())


ROUTES = [web.put("/hash", hash_body, roles=PUBLIC)]


def create_upload_header(size_bytes: int | None) -> bytes:
    framing = b"Transfer-Encoding: chunked" if size_bytes is None else b"Content-Length: %d" % size_bytes
    return b"PUT /hash HTTP/1.1\r\nHost: localhost\r\n%s\r\n\r\n" % framing


async def read_reply(reader: asyncio.StreamReader) -> tuple[int, bytes]:
    header = await reader.readuntil(b"\r\n\r\n")
    size_bytes = int(header.partition(b"Content-Length: ")[2].split()[0])
    return int(header.split()[1]), await reader.readexactly(size_bytes)


class RawPeer:
    """Closes its socket without a TLS alert."""

    def __init__(self, node, tls_version=ssl.TLSVersion.TLSv1_3) -> None:
        context = ssl.create_default_context(cafile=node.config.ca_path)
        context.maximum_version = tls_version
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(self._incoming, self._outgoing, server_hostname="localhost")
        self._plaintext = asyncio.StreamReader(limit=2**26)
        self._port = node.config.port
        self._loop = asyncio.get_running_loop()
        self.socket = socket.socket()
        self.socket.setblocking(False)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._receiver = None

    async def __aenter__(self):
        await self.connect_socket()
        while client_flight := self.continue_handshake():
            await self.send_bytes(client_flight)
            while not self._outgoing.pending and not self.tls.version():
                self._incoming.write(data := await self._loop.sock_recv(self.socket, 2**16))
                assert data, "the server closed the connection within the handshake"
                with contextlib.suppress(ssl.SSLWantReadError):
                    self.tls.do_handshake()
        return self

    async def __aexit__(self, *exception_info):
        if self._receiver is not None:
            self._receiver.cancel()
            await asyncio.wait([self._receiver])
        self.socket.close()

    async def connect_socket(self) -> None:
        await self._loop.sock_connect(self.socket, ("127.0.0.1", self._port))

    def continue_handshake(self) -> bytes:
        with contextlib.suppress(ssl.SSLWantReadError):
            self.tls.do_handshake()
        return self._outgoing.read()

    def finish_handshake(self) -> bytes:
        """Return the last flight, after reading the server's from the blocking socket."""
        self._incoming.write(self.socket.recv(2**16))
        return self.continue_handshake()

    def encrypt(self, plaintext: bytes) -> bytes:
        """Return `plaintext` in as few records as possible."""
        view = memoryview(plaintext)
        while view:
            view = view[self.tls.write(view) :]
        return self._outgoing.read()

    async def send_bytes(self, data: bytes) -> None:
        await self._loop.sock_sendall(self.socket, data)

    def start_receiving(self) -> None:
        self._receiver = self._receiver or asyncio.create_task(self._receive_plaintext())

    async def read_reply(self) -> tuple[int, bytes]:
        self.start_receiving()
        return await read_reply(self._plaintext)

    async def wait_for_close(self, timeout_seconds: float) -> None:
        self.start_receiving()
        await asyncio.wait_for(self._plaintext.read(), timeout_seconds)

    async def verify_upload(self, body: bytes) -> None:
        """Upload `body` with a pause, so that the server also finds the socket empty."""
        data = self.encrypt(create_upload_header(len(body)) + body)
        for part in (data[:10], data[10 : len(data) // 2], data[len(data) // 2 :]):
            await self.send_bytes(part)
            await asyncio.sleep(0.002)
        assert await self.read_reply() == (200, hashlib.sha256(body).hexdigest().encode())

    async def _receive_plaintext(self) -> None:
        with contextlib.suppress(OSError):
            while data := await self._loop.sock_recv(self.socket, 2**18):
                self._incoming.write(data)
                with contextlib.suppress(ssl.SSLWantReadError):
                    while plaintext := self.tls.read(2**14):
                        self._plaintext.feed_data(plaintext)
        self._plaintext.feed_eof()
