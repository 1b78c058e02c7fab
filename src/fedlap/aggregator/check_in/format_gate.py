"""Refuses the check-ins of another format, and collects their clients for the leader's count. No I/O."""

import random

import msgspec

from fedlap.protocol.device_messages import CheckInReply
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.job import FORMAT_VERSION

_RETRY_RANGE_SECONDS = (600.0, 1200.0)
_MAX_UNREPORTED_COUNT = 5000


class CheckInHeader(msgspec.Struct):
    """The fields of a check-in that every format has."""

    format_version: int | None = None
    job_id: object = None
    is_available: object = True


class FormatGate:
    def __init__(self) -> None:
        self._refused_ids: set[str] = set()

    def find_refusal(self, client_id: str, body: bytes) -> CheckInReply | None:
        """Return the reply to a check-in of another format, whatever its other fields are."""
        header = decode_message(body, CheckInHeader)
        if (version := header.format_version) == FORMAT_VERSION:
            return None
        # A monitor's probe is unavailable, and names no job.
        if (header.is_available or header.job_id) and len(self._refused_ids) < _MAX_UNREPORTED_COUNT:
            self._refused_ids.add(client_id)
        outdated_side = "servers" if version and version > FORMAT_VERSION else "client"
        return CheckInReply(
            is_invited=False,
            retry_after_seconds=round(random.uniform(*_RETRY_RANGE_SECONDS)),
            message=f"the service needs check-ins with format_version {FORMAT_VERSION}, and this client sent "
            f"{'none' if version is None else version}: upgrade the {outdated_side}",
        )

    def pop_refused_ids(self) -> frozenset[str]:
        client_ids, self._refused_ids = frozenset(self._refused_ids), set()
        return client_ids
