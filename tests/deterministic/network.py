"""TCP connections between simulated hosts. The shipped HTTP client and server run on them, without TLS."""

import asyncio
import contextlib
import contextvars
import errno
import hashlib
import math
import struct
from collections import deque

import aiohttp
from aiohttp.helpers import ceil_timeout

from tests.deterministic.hosts import get_current_host, get_current_process

SEGMENT_BYTES = 16 * 2**10
MAX_SEGMENT_SECONDS = 0.1
PACKET_BYTES = 1460
SEND_BUFFER_BYTES = 64 * 2**10
RETRANSMISSION_SECONDS = 0.25
_TCP_INFO = struct.Struct("=24xI92xQ16xI")
_RESET = object()


class Network:
    def __init__(self, generator):
        self.hosts = {}
        self.listeners = {}
        self.cuts = set()
        """(client host, server host): its connections, open or new, carry nothing, as behind a firewall."""
        self.paths = {}
        """By (sender, receiver): a Link that only these two hosts share."""
        self.path_mtus = {}
        """By (sender, receiver): the size in bytes above which a segment is never delivered."""
        self.oversized_segment_count = 0
        self.trace = hashlib.sha256()
        """Covers the time, the hosts and the bytes of every delivered segment."""
        self.site_round_trip_seconds = 0.0
        """If it is set, the hosts of each role are dealt to three sites."""
        self._generator = generator

    def get_site(self, host_name):
        number = host_name.rpartition("-")[2]
        return "abc"[int(number) % 3] if self.site_round_trip_seconds and number.isdecimal() else ""

    def get_round_trip_seconds(self, host, other_host):
        sites = {self.get_site(host.name), self.get_site(other_host.name)} - {""}
        return self.site_round_trip_seconds * (len(sites) > 1)

    def record_segment(self, sender, receiver, segment):
        self.trace.update(f"{asyncio.get_running_loop().time()} {sender} {receiver}".encode() + segment)

    def draw_latency(self):
        return self._generator.uniform(0.0005, 0.004)

    @contextlib.asynccontextmanager
    async def listen(self, create_protocol, listen_host, port, *options, **keyword_options):
        key = get_current_host(), port
        self.listeners[key] = listener = create_protocol, get_current_process()
        try:
            yield
        finally:
            if self.listeners.get(key) is listener:
                del self.listeners[key]

    async def connect(self, protocol, host_name, port):
        client, server = get_current_host(), self.hosts[host_name]
        await asyncio.sleep(self.draw_latency() + 2 * self.get_round_trip_seconds(client, server))
        while (client, server) in self.cuts:
            await asyncio.sleep(RETRANSMISSION_SECONDS)
        create_protocol, process = self.listeners.get((server, port), (None, None))
        if process is None or not process.is_alive or not get_current_process().is_alive:
            raise aiohttp.ClientOSError(errno.ECONNREFUSED, f"{host_name}:{port} refused the connection")
        near, far = (Endpoint(self, (client, server), each) for each in (get_current_process(), process))
        near.peer, far.peer = far, near
        near.attach_protocol(lambda: protocol)
        process.call_later(0.0, far.attach_protocol, create_protocol)

    def create_connector(self, *, limit, keepalive_timeout, **options):
        return _Connector(self, limit=limit, keepalive_timeout=keepalive_timeout)


class _Connector(aiohttp.BaseConnector):
    def __init__(self, network, **options):
        super().__init__(**options)
        self._network = network

    async def _create_connection(self, request, traces, timeout):
        protocol = self._factory()
        async with ceil_timeout(timeout.sock_connect, timeout.ceil_threshold):
            await self._network.connect(protocol, request.url.host, request.url.port)
        return protocol


class Endpoint(asyncio.Transport):
    """One end of a connection, and its socket. One segment is in flight at a time, so links are shared."""

    def __init__(self, network, link, process):
        super().__init__({"socket": self, "peername": (link[0].name, 0), "sockname": (link[1].name, 0)})
        self.peer = None
        self._network = network
        self._link = link
        self._process = process
        self._protocol = None
        self._unsent = bytearray()
        self._received = deque()
        self._acknowledged_bytes = 0
        self._is_sending = self._is_closing = self._is_finished = self._is_writing_paused = False
        self._is_reading = True
        process.connections[self] = None

    def attach_protocol(self, create_protocol):
        if not self._is_closing:
            self._protocol = create_protocol()
            self._protocol.connection_made(self)
            self._read_segments()

    def mark_authenticated(self, subject):
        pass

    def setsockopt(self, *arguments):
        pass

    def getsockopt(self, *arguments):
        return _TCP_INFO.pack(bool(self._unsent), self._acknowledged_bytes, len(self._unsent))

    @property
    def family(self):
        return None

    def is_closing(self):
        return self._is_closing

    def is_reading(self):
        return self._is_reading

    def pause_reading(self):
        self._is_reading = False

    def resume_reading(self):
        self._is_reading = True
        self._process.call_later(0.0, self._read_segments)

    def get_write_buffer_size(self):
        return len(self._unsent)

    def write(self, data):
        if not self._is_closing:
            self._unsent += data
            if len(self._unsent) > SEND_BUFFER_BYTES and not self._is_writing_paused:
                self._is_writing_paused = True
                self._protocol.pause_writing()
            self._start_sending()

    def close(self):
        if not self._is_closing:
            self._is_closing = True
            self._process.connections.pop(self)
            if self._protocol is not None:
                self._process.call_later(0.0, self._protocol.connection_lost, None)
            self._start_sending()

    def abort(self):
        self._unsent.clear()
        self.close()

    def _start_sending(self):
        if self._is_sending or self._is_finished or not (self._unsent or self._is_closing):
            return
        self._is_sending = True
        sender, receiver = self._process.host, self.peer._process.host
        links = [
            sender.uplink,
            receiver.downlink,
            *filter(None, [self._network.paths.get((sender, receiver))]),
        ]
        max_size_bytes = max(MAX_SEGMENT_SECONDS * min(link.bytes_per_second for link in links), PACKET_BYTES)
        size_bytes = int(min(len(self._unsent), SEGMENT_BYTES, max_size_bytes))
        delay_seconds = max(link.reserve(size_bytes) for link in links)
        delay_seconds += self._network.get_round_trip_seconds(sender, receiver) / 2
        self._call_later(delay_seconds + self._network.draw_latency(), self._deliver_segment, size_bytes)

    def _deliver_segment(self, size_bytes):
        is_window_full = len(self.peer._received) * SEGMENT_BYTES > 4 * SEND_BUFFER_BYTES
        if self._is_closing and self.peer._is_closing:
            return None
        if self._link in self._network.cuts or (is_window_full and not self.peer._is_closing):
            return self._call_later(RETRANSMISSION_SECONDS, self._deliver_segment, size_bytes)
        segment = bytes(self._unsent[:size_bytes])
        if len(segment) > self._network.path_mtus.get(
            (self._process.host, self.peer._process.host), math.inf
        ):
            self._network.oversized_segment_count += 1
            return self._call_later(RETRANSMISSION_SECONDS, self._deliver_segment, size_bytes)
        del self._unsent[:size_bytes]
        self._network.record_segment(self._process.host, self.peer._process.host, segment)
        self._acknowledged_bytes += len(segment)
        self._is_sending = False
        self._is_finished = not segment and self._is_closing and not self._unsent
        if segment or self._is_finished:
            self.peer._received.append(segment or _RESET)
            self.peer._process.call_later(0.0, self.peer._read_segments)
        if self._is_writing_paused and len(self._unsent) < SEND_BUFFER_BYTES // 2:
            self._process.call_later(0.0, self._resume_writing)
        return self._start_sending()

    def _resume_writing(self):
        if self._is_writing_paused and not self._is_closing:
            self._is_writing_paused = False
            self._protocol.resume_writing()

    def _read_segments(self):
        while self._received and self._is_reading and self._protocol is not None and not self._is_closing:
            if (segment := self._received.popleft()) is _RESET:
                self._protocol.eof_received()
                self.abort()
            else:
                self._protocol.data_received(segment)
        if self._is_closing:
            self._received.clear()

    def _call_later(self, seconds, callback, *arguments):
        """The kernel sends while the process is paused or dead."""
        asyncio.get_running_loop().call_later(seconds, callback, *arguments, context=contextvars.Context())
