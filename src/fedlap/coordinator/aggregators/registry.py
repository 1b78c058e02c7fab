"""The addresses with which aggregators have registered."""

import random
import time
from collections.abc import Callable

from fedlap.protocol.device_messages import AggregatorAddress
from fedlap.protocol.node_messages import Registration
from fedlap.runtime.signals import ChangeSignal
from fedlap.security.tokens import Identity

# The leader polls an aggregator, and lists a drained one, for this long after its last registration.
_REGISTRATION_SECONDS = 600.0
# Aggregators register every second.
_RECENT_SECONDS = 2.5


class AggregatorRegistry:
    """Registrations, kept on every coordinator so that a new leader knows the aggregators at once."""

    def __init__(self, is_revoked: Callable[[Identity], bool]) -> None:
        self._is_revoked = is_revoked
        self._entries: dict[str, tuple[Registration, float]] = {}
        self._started_at = time.monotonic()
        self.changed = ChangeSignal()
        self.change_count = 0

    def register_aggregator(self, registration: Registration) -> None:
        node_id = registration.address.node_id
        is_new = registration.address != self.get_address(node_id)
        self._entries[node_id] = (registration, time.monotonic())
        if is_new:
            self.change_count += 1
            self.changed.notify()

    def is_revoked(self, node_id: str) -> bool:
        entry = self._entries.get(node_id)
        return entry is not None and self._is_revoked(Identity("aggregator", node_id, entry[0].token_id))

    def get_address(
        self, node_id: str, max_age_seconds: float = _REGISTRATION_SECONDS
    ) -> AggregatorAddress | None:
        """A registration ends with the revocation of the token that made it."""
        registration, registered_at = self._entries.get(node_id, (None, 0.0))
        is_valid = time.monotonic() < registered_at + max_age_seconds and not self.is_revoked(node_id)
        return registration.address if registration and is_valid else None

    def may_be_running(self, node_id: str) -> bool:
        """Return whether the aggregator has registered recently, or has had no time to."""
        is_new = time.monotonic() < self._started_at + _RECENT_SECONDS
        return is_new or self.get_address(node_id, _RECENT_SECONDS) is not None

    def list_registrations(self) -> list[Registration]:
        return [self._entries[address.node_id][0] for address in self.list_addresses()]

    def choose_address(self) -> AggregatorAddress | None:
        """Return a random one of the aggregators that have registered recently."""
        addresses = [
            address for node_id in self._entries if (address := self.get_address(node_id, _RECENT_SECONDS))
        ]
        return random.choice(addresses) if addresses else None

    def list_addresses(self) -> list[AggregatorAddress]:
        return [address for node_id in sorted(self._entries) if (address := self.get_address(node_id))]
