"""Refuses the check-ins of another format. No I/O."""

import random

import msgspec

from fedlap.protocol.device_messages import CheckInReply
from fedlap.protocol.job import FORMAT_VERSION

_RETRY_RANGE_SECONDS = (600.0, 1200.0)


class CheckInHeader(msgspec.Struct):
    """The fields of a check-in that every format has."""

    format_version: int | None = None
    job_id: object = None
    is_available: object = True

    @property
    def is_probe(self) -> bool:
        """A monitor's probe is unavailable, and names no job."""
        return not (self.is_available or self.job_id)


def find_format_refusal(version: int | None) -> CheckInReply | None:
    if version == FORMAT_VERSION:
        return None
    outdated_side = "servers" if version and version > FORMAT_VERSION else "client"
    return CheckInReply(
        is_invited=False,
        retry_after_seconds=round(random.uniform(*_RETRY_RANGE_SECONDS)),
        message=f"the service needs check-ins with format_version {FORMAT_VERSION}, and this client sent "
        f"{'none' if version is None else version}: upgrade the {outdated_side}",
    )
