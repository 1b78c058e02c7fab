"""Revocation entries for devices. They are permanent, and cover every token with the role `device`.

device:CLIENT_ID names the device. device:#HASH comes from an issuer's table, which has only the ids' hashes.

In release 0.5.0 an issuer's tokens named its generation, the number of devices that it had revoked. Lists
still hold that release's device:CLIENT_ID@GENERATION, which equals device:CLIENT_ID, and before:GENERATION,
which refuses the tokens of earlier generations and replaced their device entries.
"""

import re
from collections.abc import Iterable

from fedlap.protocol.ledger_messages import hash_client_id
from fedlap.security.machines import ISSUER_NAME, REPLACEMENT_PREFIX, MachineId, parse_machine_id

DEVICE_PREFIX = "device:"
HASH_PREFIX = f"{DEVICE_PREFIX}#"
HASH_ENTRY_PATTERN = re.compile(HASH_PREFIX + "[0-9a-f]{16}")
RETIREMENT_PREFIX = f"{REPLACEMENT_PREFIX}{ISSUER_NAME}."


def create_hash_entry(client_hash: int) -> str:
    return f"{HASH_PREFIX}{client_hash:016x}"


def parse_client_hash(entry: str) -> int:
    """Return the hash_client_id of the client that a device: or subject: `entry` revokes."""
    if entry.startswith(HASH_PREFIX):
        return int(entry.removeprefix(HASH_PREFIX), 16)
    return hash_client_id(entry.partition(":")[2].partition("@")[0])


def parse_generation(token_id: str) -> MachineId | None:
    """Return None unless an issuer of release 0.5.0 has created `token_id`."""
    return parse_machine_id(token_id.partition("/")[0]) if token_id.startswith(f"{ISSUER_NAME}.") else None


def list_lookup_keys(entries: Iterable[str]) -> list[str]:
    """Return the keys under which a node stores `entries`."""
    return [entry.partition("@")[0] if entry.startswith(DEVICE_PREFIX) else entry for entry in entries]


def list_token_keys(subject: str, token_id: str, is_device: bool = True) -> list[str]:
    """Return the lookup keys of the entries that revoke a client's or user's token."""
    keys = [f"token:{token_id}", f"subject:{subject}"]
    return [*keys, DEVICE_PREFIX + subject, create_hash_entry(hash_client_id(subject))] if is_device else keys
