"""Revocation entries for an issuer's tokens, which leave the list without any use of a clock.

An issuer's generation is the number of devices that it has revoked, and each of its tokens names one. The
entry device:CLIENT_ID@GENERATION refuses a device whose tokens are all of earlier generations. The entry
before:GENERATION refuses all tokens of those generations, so it replaces such entries and readmits nothing.
"""

import secrets
from collections.abc import Iterable

from fedlap.security.machines import REPLACEMENT_PREFIX, MachineId, MachineList, parse_machine_id

ISSUER_NAME = "issuer"
"""The name in a generation's MachineId."""
DEVICE_PREFIX = "device:"
RETIREMENT_PREFIX = f"{REPLACEMENT_PREFIX}{ISSUER_NAME}."


def create_token_id(generation: MachineId) -> str:
    return f"{generation}/{secrets.token_hex(8)}"


def parse_generation(token_id: str) -> MachineId | None:
    """Return None unless an issuer has created `token_id`."""
    return parse_machine_id(token_id.partition("/")[0]) if token_id.startswith(f"{ISSUER_NAME}.") else None


def create_device_entry(client_id: str, generation: MachineId) -> str:
    return f"{DEVICE_PREFIX}{client_id}@{generation}"


def list_lookup_keys(entries: Iterable[str]) -> list[str]:
    """Return the keys under which a node stores `entries`."""
    return [entry.partition("@")[0] if entry.startswith(DEVICE_PREFIX) else entry for entry in entries]


def list_token_keys(subject: str, token_id: str) -> list[str]:
    """Return the lookup keys of the entries that revoke a client's or user's token."""
    keys = [f"token:{token_id}", f"subject:{subject}"]
    return [*keys, DEVICE_PREFIX + subject] if token_id.startswith(f"{ISSUER_NAME}.") else keys


class RetiredGenerations:
    """Tells which entries the before:GENERATION entries among `entries` have made redundant."""

    def __init__(self, entries: Iterable[str] = ()) -> None:
        self._machines = MachineList()
        self._machines.record_entries(entry for entry in entries if entry.startswith(RETIREMENT_PREFIX))
        self.entries = self._machines.list_entries()
        self._results: dict[str, bool] = {}

    def is_redundant(self, entry: str) -> bool:
        if not entry.startswith((DEVICE_PREFIX, RETIREMENT_PREFIX)) or entry in self.entries:
            return False
        if (text := entry.removeprefix(REPLACEMENT_PREFIX).rpartition("@")[2]) not in self._results:
            generation = parse_generation(text)
            self._results[text] = bool(
                generation and generation <= self._machines.get_latest_id(generation._replace(serial=0))
            )
        return self._results[text]

    def remove_redundant(self, entries: Iterable[str]) -> list[str]:
        """The last entries fill the gaps, so that the chunks between them stay the same."""
        marked = ["" if self.is_redundant(entry) else entry for entry in entries]
        length = len(marked) - marked.count("")
        last_entries = filter(None, marked[length:])
        return [entry or next(last_entries) for entry in marked[:length]]
