"""An update that is encoded in memory."""

import asyncio
import secrets
from dataclasses import dataclass

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.masking.metadata import UpdateMetadata
from fedlap.aggregation.masking.update_hash import hash_update
from fedlap.codec.kernels import Floats


@dataclass(frozen=True)
class MemoryPayload:
    data: bytes | bytearray
    digest: str

    @property
    def size_bytes(self) -> int:
        return len(self.data)

    async def read(self, offset: int, length: int) -> memoryview:
        return memoryview(self.data)[offset : offset + length]


async def encode_payload(scheme: MaskedScheme, metadata: UpdateMetadata, delta: Floats) -> MemoryPayload:
    """`delta` holds the job's trained values, in block order."""

    def create_payload() -> MemoryPayload:
        # A secret that the service cannot derive keeps it from removing the mask or the rounding noise.
        data = scheme.create_encoder(metadata, secrets.token_bytes(32)).encode_update(delta)
        return MemoryPayload(data, hash_update(data).digest)

    return await asyncio.to_thread(create_payload)
