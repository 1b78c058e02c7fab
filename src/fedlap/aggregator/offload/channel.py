"""The messages between an aggregator and a check-in worker, and their framing."""

import asyncio
from collections.abc import Callable
from typing import Generic, TypeVar, cast

import msgspec

from fedlap.security.tokens import Identity, TokenKey

MAX_DESCRIPTORS_PER_MESSAGE = 32
_LENGTH_SIZE_BYTES = 4

ItemT = TypeVar("ItemT")


class WorkerSettings(msgspec.Struct):
    certificate_path: str
    key_path: str
    token_keys: tuple[TokenKey, ...]
    socket_descriptor: int
    """Receives the descriptors of accepted connections."""
    channel_descriptor: int


class WorkerRequest(msgspec.Struct, array_like=True):
    number: int
    identity: Identity | str
    """Its signature is verified. A text says why the token is refused."""
    body: bytes
    is_expired: bool = False


class WorkerReply(msgspec.Struct, array_like=True):
    number: int
    status: int
    headers: dict[str, str]
    body: bytes


class Channel(asyncio.Protocol, Generic[ItemT]):
    """Sends the messages of one iteration of the event loop as one frame."""

    def __init__(self, batch_type: type[list[ItemT]], handle_message: Callable[[ItemT], None]) -> None:
        self.is_peer_ready = False
        self.closed = asyncio.Event()
        self._decoder = msgspec.msgpack.Decoder(batch_type)
        self._handle_message = handle_message
        self._buffer = bytearray()
        self._unsent: list[msgspec.Struct] = []

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._send_frame()

    def connection_lost(self, error: Exception | None) -> None:
        self.is_peer_ready = False
        self.closed.set()

    def data_received(self, data: bytes) -> None:
        self.is_peer_ready, buffer = True, self._buffer
        buffer += data
        while len(buffer) >= (stop := _LENGTH_SIZE_BYTES + int.from_bytes(buffer[:_LENGTH_SIZE_BYTES])):
            for message in self._decoder.decode(buffer[_LENGTH_SIZE_BYTES:stop]):
                self._handle_message(message)
            del buffer[:stop]

    def send_message(self, message: msgspec.Struct) -> None:
        if not self._unsent:
            asyncio.get_running_loop().call_soon(self._send_frame)
        self._unsent.append(message)

    def _send_frame(self) -> None:
        data, self._unsent = msgspec.msgpack.encode(self._unsent), []
        if not self._transport.is_closing():
            self._transport.write(len(data).to_bytes(_LENGTH_SIZE_BYTES) + data)
