"""A table by client that keeps a fixed-size sample of a large fleet, and all of a small one. No I/O."""

from typing import Generic, TypeVar

from fedlap.protocol.ledger_messages import hash_client_id

MAX_SAMPLE_SIZE = 2048
"""A large fleet leaves at least about half as many, so a count's standard error is at most about 3%."""

ValueT = TypeVar("ValueT")


class HashSample(Generic[ValueT]):
    """Every node chooses the same clients, so the union of two samples is a sample of the union."""

    def __init__(self) -> None:
        self.values: dict[str, ValueT] = {}
        """By client id. Callers may delete entries."""
        self.bit_count = 0
        """The hash of a sampled client starts with this many zero bits."""

    @property
    def weight(self) -> int:
        """The clients for which each sampled one stands."""
        return 1 << self.bit_count

    def estimate_count(self) -> int:
        return len(self.values) * self.weight

    def is_sampled(self, client_id: str) -> bool:
        return not self.bit_count or hash_client_id(client_id) >> (64 - self.bit_count) == 0

    def put_value(self, client_id: str, value: ValueT) -> None:
        if self.is_sampled(client_id):
            self.values[client_id] = value
            while len(self.values) > MAX_SAMPLE_SIZE:
                self.raise_bit_count(self.bit_count + 1)

    def raise_bit_count(self, bit_count: int) -> None:
        if bit_count > self.bit_count:
            self.bit_count = bit_count
            self.values = {key: value for key, value in self.values.items() if self.is_sampled(key)}


class ClientCounter(HashSample[None]):
    """Counts the distinct clients that currently have some property."""

    def record_client(self, client_id: str, has_property: bool) -> None:
        if has_property:
            self.put_value(client_id, None)
        else:
            self.values.pop(client_id, None)
