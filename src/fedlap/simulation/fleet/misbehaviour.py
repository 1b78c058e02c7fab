"""Payloads that break their connection, and payloads that are invalid on purpose."""

import asyncio
import dataclasses
import math
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable

from fedlap.aggregation.masking.masked_format import (
    FIRST_VALUE_SUM,
    PREFIX_SIZE_BYTES,
    MaskedHeader,
    get_sum_offset,
)
from fedlap.aggregation.masking.update_hash import UpdateHasher
from fedlap.client.interfaces import UpdatePayload
from fedlap.simulation.history import Defect

_READ_SIZE_BYTES = 256 * 1024
_HUGE_TIME_SHARE = 2**31
_RANDOM_VALUE_SHARE = 0.05

DEFECTS: tuple[Defect, ...] = ("random_values", "envelope", "weight", "length", "base")


class CutPayload:
    """Breaks the connection `cut_count` times, once the bytes before `cut_offset` have crossed the link."""

    def __init__(
        self,
        payload: UpdatePayload,
        cut_offset: int,
        cut_count: int,
        wait_until_drained: Callable[[], Awaitable[None]],
    ) -> None:
        self.size_bytes = payload.size_bytes
        self.digest = payload.digest
        self._payload = payload
        self._cut_offset = cut_offset
        self._remaining_cut_count = cut_count
        self._wait_until_drained = wait_until_drained

    async def read(self, offset: int, length: int) -> bytes | memoryview:
        if self._remaining_cut_count <= 0:
            return await self._payload.read(offset, length)
        if offset < self._cut_offset:
            return await self._payload.read(offset, min(length, self._cut_offset - offset))
        await self._wait_until_drained()
        self._remaining_cut_count -= 1
        self._cut_offset = 0
        raise ConnectionResetError(f"emulated loss of the connection at offset {offset}")


@dataclasses.dataclass
class DefectivePayload:
    """The first size_bytes of `payload`, with `prefix` in place of its leading bytes."""

    payload: UpdatePayload
    prefix: bytes
    size_bytes: int
    digest: str = ""

    async def read(self, offset: int, length: int) -> bytes | memoryview:
        if offset < len(self.prefix):
            return self.prefix[offset : offset + length]
        return await self.payload.read(offset, min(length, self.size_bytes - offset))


async def _create_prefix(payload: UpdatePayload, defect: Defect) -> bytes:
    header = MaskedHeader.parse(await payload.read(0, PREFIX_SIZE_BYTES))
    if defect == "envelope":
        return header.encode() + secrets.token_bytes(PREFIX_SIZE_BYTES - len(header.encode()))
    if defect == "random_values":
        start = get_sum_offset(FIRST_VALUE_SUM, header.ring_bits)
        prefix = bytes(await payload.read(0, start))
        return prefix + secrets.token_bytes(math.ceil(_RANDOM_VALUE_SHARE * (payload.size_bytes - start)))
    if defect == "weight":
        header = dataclasses.replace(header, time_share=_HUGE_TIME_SHARE)
    elif defect == "base":
        header = dataclasses.replace(header, base_digest=header.base_digest[::-1])
    return header.encode()


async def create_defective_payload(payload: UpdatePayload, defect: Defect) -> DefectivePayload:
    """Return a copy of `payload` with `defect` and with a matching digest."""
    prefix = await _create_prefix(payload, defect)
    result = DefectivePayload(payload, prefix, payload.size_bytes - (defect == "length"))
    hasher = UpdateHasher(result.size_bytes)
    async for data in iterate_payload(result):
        hasher.feed(data)
    result.digest = hasher.finish().digest
    return result


async def iterate_payload(payload: UpdatePayload) -> AsyncIterator[bytes | memoryview]:
    offset = 0
    while offset < payload.size_bytes:
        data = await payload.read(offset, min(_READ_SIZE_BYTES, payload.size_bytes - offset))
        offset += len(data)
        yield data
        await asyncio.sleep(0)
