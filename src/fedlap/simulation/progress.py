"""Progress of a running simulation."""

from collections.abc import Callable

import msgspec

from fedlap.protocol.operator_messages import JobStatus


class Progress(msgspec.Struct, frozen=True):
    stage: str
    """What the run does now, as a short phrase."""
    status: JobStatus | None = None
    """Set while the job runs."""


ProgressCallback = Callable[[Progress], None]
