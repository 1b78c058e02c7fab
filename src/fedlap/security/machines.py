"""The admission list: for each node and for the key holders' grant, the latest machine that is known.

A machine's tokens and its signing certificate have the id NAME.AUTHORITY_ID.SERIAL. A replacement's serial is
its time of issue, so every copy of a cluster directory orders machines alike, and lists merge by maximum.
"""

import re
import secrets
import time
from collections.abc import Callable, Iterable
from typing import NamedTuple

from fedlap.protocol.errors import InvalidInputError

GRANT_NAME = "grant"
ISSUER_NAME = "issuer"
REPLACEMENT_PREFIX = "before:"
"""The revocation entry before:ID refuses every machine that the one with that id replaces."""
_ID_PATTERN = re.compile(r"([\w-]+)\.([0-9a-f]{8})\.(0|[1-9][0-9]*)", re.ASCII)
_NODE_NAME_PATTERN = re.compile(r"(coordinator|aggregator|key-holder)-[0-9]+")
_MAX_ID_LENGTH = 64
_MAX_SERIAL_INCREMENT = 10**6


class MachineId(NamedTuple):
    name: str
    """A node id, or GRANT_NAME."""
    authority_id: str
    """Keeps the entries that a restore brings from another cluster from matching."""
    serial: int

    def __str__(self) -> str:
        return f"{self.name}.{self.authority_id}.{self.serial}"


def parse_machine_id(token_id: str) -> MachineId | None:
    match = _ID_PATTERN.fullmatch(token_id) if len(token_id) <= _MAX_ID_LENGTH else None
    return MachineId(match[1], match[2], int(match[3])) if match else None


def create_serial(previous_serial: int) -> int:
    return max(int(time.time() * 1e9), previous_serial) + 1 + secrets.randbelow(_MAX_SERIAL_INCREMENT)


class MachineList:
    def __init__(self, on_change: Callable[[], None] = lambda: None) -> None:
        self._on_change = on_change
        self._latest_ids: dict[tuple[str, str], MachineId] = {}

    def get_latest_id(self, machine_id: MachineId) -> MachineId:
        """Return `machine_id`, unless a later machine has replaced it."""
        return max(machine_id, self._latest_ids.get(machine_id[:2], machine_id))

    def record_machine(self, machine_id: MachineId) -> None:
        if (latest_id := self.get_latest_id(machine_id)) != self._latest_ids.get(machine_id[:2]):
            self._latest_ids[machine_id[:2]] = latest_id
            self._on_change()

    def record_entries(self, entries: Iterable[str]) -> None:
        """Apply the replacements among the revocation `entries`."""
        for machine_id in list_replacement_ids(entries):
            self.record_machine(machine_id)

    def list_entries(self) -> list[str]:
        return [f"{REPLACEMENT_PREFIX}{item}" for item in self._latest_ids.values() if item.serial]


def list_replacement_ids(entries: Iterable[str]) -> list[MachineId]:
    token_ids = (
        entry[len(REPLACEMENT_PREFIX) :] for entry in entries if entry.startswith(REPLACEMENT_PREFIX)
    )
    return list(filter(None, map(parse_machine_id, token_ids)))


def get_replace_command(name: str) -> str | None:
    """Return the command that gives the node or grant `name` a new id, or None for another name."""
    if name == GRANT_NAME:
        return "fedlap key-holder grant --replace"
    if match := _NODE_NAME_PATTERN.fullmatch(name):
        return f"fedlap {'key-holder' if match[1] == 'key-holder' else 'cluster'} replace {name}"
    return None


def reject_ineffective_entry(entry: str) -> None:
    """Raise InvalidInputError if the revocation `entry` names a node or a grant, but cannot revoke it."""
    kind, _, value = entry.partition(":")
    if kind == "device":
        return
    if value == ISSUER_NAME:
        raise InvalidInputError(
            f"the issuer is not revoked: {entry} refuses only clients and users. Run `fedlap cluster rotate "
            'token` or `fedlap key-holder rotate token`, and follow "A token or a machine is stolen" in the '
            "runbook"
        )
    if kind == "subject":
        name = {"coordinators": GRANT_NAME, "aggregators": GRANT_NAME, GRANT_NAME: ""}.get(value, value)
        effect = "refuses only clients and users of that name"
    else:
        name, effect = "" if parse_machine_id(value) else value.partition(".")[0], "is not its token id"
    if command := get_replace_command(name):
        holder = "the key holders' grant" if name == GRANT_NAME else "the node"
        raise InvalidInputError(
            f"{holder} is not revoked: {entry} {effect}. Run `{command}` and the steps that it prints"
        )
