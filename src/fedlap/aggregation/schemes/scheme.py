"""The interface of an aggregation scheme: encode, validate and fold. All methods block.

The *width* of an update selects its size: bits per value in the plain scheme, stripes in the masked one.
"""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from fedlap.aggregation.schemes.update_hash import UpdateHash
from fedlap.codec.kernels import Buffer, Floats, Sliceable
from fedlap.codec.update import UPDATE_CHUNK_PARAMETERS
from fedlap.protocol.manifest import Contribution
from fedlap.protocol.privacy import FULL_NORM_FACTOR
from fedlap.protocol.statistics import ClientStatistics

Sums = NDArray[Any]


@dataclass(frozen=True, kw_only=True)
class UpdateTerms:
    """What an assignment fixes of an update."""

    round: int
    base_digest: str


@dataclass(frozen=True, kw_only=True)
class UpdateMetadata:
    """What a client adds to the values of an update. Each scheme uses only some of it."""

    terms: UpdateTerms
    width: int
    step_count: int
    weight: int
    """These two depend on the client's examples, so no masked update holds them."""
    allowed_step_count: int | None = None
    """The steps that the deadline allowed, or would have with more examples. None is local_steps."""
    norm_factor: int = FULL_NORM_FACTOR
    """That for which the client has paid."""
    credential: str = field(default="", repr=False)
    statistics: ClientStatistics = field(default_factory=ClientStatistics)


class UpdateEncoder(ABC):
    """Encodes one update, which is its prefix, its chunks and its suffix."""

    prefix: bytes
    suffix = b""
    size_bytes: int

    @abstractmethod
    def get_chunk_offset(self, index: int) -> int: ...

    @abstractmethod
    def encode_chunk(self, index: int, values: Floats) -> bytes:
        """Encode the sent values from index * UPDATE_CHUNK_PARAMETERS. The same ones give the same bytes."""

    def encode_update(self, delta: Floats) -> bytearray:
        """`delta` holds the job's trained values, in block order."""
        payload = bytearray(self.size_bytes)
        view = memoryview(payload)
        view[: len(self.prefix)] = self.prefix
        for index, start in enumerate(range(0, delta.size, UPDATE_CHUNK_PARAMETERS)):
            chunk = self.encode_chunk(index, delta[start : start + UPDATE_CHUNK_PARAMETERS])
            view[self.get_chunk_offset(index) :][: len(chunk)] = chunk
        return payload


class PayloadValidator(Protocol):
    """Checks a payload as it arrives. Raises InvalidUpdateError, however the payload is split."""

    @property
    def validated_sum_count(self) -> int:
        """The sums before this index can be folded from the bytes that were fed."""

    def feed(self, data: Buffer) -> None: ...

    def create_contribution(self, client_id: str, update_hash: UpdateHash) -> Contribution:
        """Describe the complete payload."""


class AggregationScheme(Protocol):
    """Sums are integers, so they do not depend on the order or the sharding of the updates."""

    @property
    def widths(self) -> tuple[int, ...]:
        """The widths that a client may choose, from the preferred to the smallest."""

    @property
    def sum_dtype(self) -> np.dtype[Any]: ...

    @property
    def fold_batch_size(self) -> int:
        """The payloads per call of fold_updates, whose slices are in memory together."""

    def get_bits(self, width: int) -> float:
        """Return the bits per parameter of the block."""

    def compute_update_size(self, parameter_count: int, width: int) -> int: ...

    def count_sums(self, parameter_count: int) -> int:
        """Return the length of a round's sums."""

    def create_encoder(self, metadata: UpdateMetadata, secret: bytes) -> UpdateEncoder:
        """`secret` is 32 random bytes that no server knows and no other update uses."""

    def create_validator(self, terms: UpdateTerms, size_bytes: int) -> PayloadValidator: ...

    def fold_updates(self, sums: Sums, start: int, payloads: Sequence[Sliceable], sign: int = 1) -> None:
        """Add `sign` times each payload to `sums`. `start` is a multiple of UPDATE_CHUNK_PARAMETERS.

        Only the header and the bytes of these sums are sliced. If a slice raises, `sums` is unchanged.
        """
