"""Counts the clients that aggregators have refused for their format. No I/O."""

from collections.abc import Iterable

from fedlap.protocol.job import FORMAT_VERSION
from fedlap.protocol.operator_messages import RefusalSummary

MAX_CLIENT_COUNT = 100_000
"""The count stops near this, which bounds the memory."""


class OutdatedClients:
    def __init__(self) -> None:
        self._client_ids: set[str] = set()

    def add_clients(self, client_ids: Iterable[str]) -> None:
        if len(self._client_ids) < MAX_CLIENT_COUNT:
            self._client_ids.update(client_ids)

    def remove_clients(self, client_ids: Iterable[str]) -> None:
        self._client_ids.difference_update(client_ids)

    def summarise_refusals(self) -> tuple[RefusalSummary, ...]:
        message = f"the client's release does not have format {FORMAT_VERSION}; upgrade it"
        return (RefusalSummary("format", len(self._client_ids), message),) if self._client_ids else ()
