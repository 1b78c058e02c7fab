"""What a client reports to its observer. The observer runs on the event loop and adds its own clock."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

from fedlap.aggregation.masking.metadata import UpdateMetadata
from fedlap.client.interfaces import Download, PendingUpdate
from fedlap.protocol.device_messages import CheckInReply, JobRefusal, UploadReply
from fedlap.protocol.manifest import Manifest

ResyncReason = Literal["stale", "invalid", "checksum"]
DiscardReason = Literal["round_closed", "no_steps", "no_examples", "no_budget", "corrupt_model"]


@dataclass(frozen=True, slots=True)
class JobOpened:
    """A job was loaded from the store or first announced. Manifests continue after manifest_version."""

    job_id: str
    manifest_version: int
    installed_version: int


@dataclass(frozen=True, slots=True)
class CheckInAnswered:
    """Reported for every reply, also for one that the client then ignores."""

    coordinator_url: str
    reply: CheckInReply


@dataclass(frozen=True, slots=True)
class ManifestVerified:
    manifest: Manifest
    digest: str


@dataclass(frozen=True, slots=True)
class DownloadEnded:
    """One HTTP request ended. is_complete: the body is whole, and its blob is verified and stored."""

    download: Download
    server_url: str
    size_bytes: int
    duration_seconds: float
    is_complete: bool


@dataclass(frozen=True, slots=True)
class VersionInstalled:
    """The store holds this version durably. Catch-up may skip versions, but never a manifest."""

    version: int
    manifest_digest: str
    block_digests: tuple[str, ...]


@dataclass(frozen=True, slots=True)
class BlockCorrected:
    """The revision of `block` in `version` was written. `checksum` is that of the trainer's tensors."""

    block: int
    version: int
    checksum: str


@dataclass(frozen=True, slots=True)
class TrainingStarted:
    round: int
    block: int
    base_version: int
    base_digest: str
    block_checksums: tuple[str | None, ...]
    """The last checksum of each block of the trainer. None for the provisional block."""


@dataclass(frozen=True, slots=True)
class TrainingEnded:
    """is_interrupted: the client was stopped or became unavailable, so there is no update."""

    round: int
    step_count: int
    is_interrupted: bool = False


@dataclass(frozen=True, slots=True)
class UpdateEncoded:
    update: PendingUpdate
    base_version: int
    bits: float
    """Per parameter of the block."""
    weight: int
    step_count: int
    metadata: UpdateMetadata


@dataclass(frozen=True, slots=True)
class UpdateDiscarded:
    """The round was trained, but its update was not encoded."""

    round: int
    reason: DiscardReason


@dataclass(frozen=True, slots=True)
class UploadStarted:
    """`offset` is None for a query without payload."""

    update: PendingUpdate
    aggregator_id: str
    offset: int | None


@dataclass(frozen=True, slots=True)
class UploadEnded:
    """Follows every UploadStarted. `reply` is None if the request failed or was cancelled."""

    update: PendingUpdate
    aggregator_id: str
    sent_bytes: int
    reply: UploadReply | None


@dataclass(frozen=True, slots=True)
class ResyncStarted:
    """No round starts until ResyncFinished. `blocks` are downloaded in full, whatever their state."""

    reason: ResyncReason
    blocks: tuple[int, ...]


@dataclass(frozen=True, slots=True)
class ResyncFinished:
    """`blocks` were replaced by a download of the full block."""

    version: int
    blocks: tuple[int, ...]


@dataclass(frozen=True, slots=True)
class DiskFull:
    """A write failed for lack of space. The client gives up its invitation and tries again later."""

    message: str
    retry_after_seconds: float


@dataclass(frozen=True, slots=True)
class JobRefused:
    """The service has answered a check-in that carried `refusal`."""

    job_id: str
    refusal: JobRefusal


@dataclass(frozen=True, slots=True)
class JobCompleted:
    """The final version is installed, and verified in the trainer if a model is loaded.

    With a guarantee or round_seconds the event does not wait for a trainer whose last write is overdue.
    """

    job_id: str
    version: int


@dataclass(frozen=True, slots=True)
class IdleStarted:
    """The client has no connection and no work. The application may end it, and start it again in time."""

    retry_after_seconds: float
    """Until its next check-in, if the device stays available."""


Event = (
    JobOpened
    | CheckInAnswered
    | ManifestVerified
    | DownloadEnded
    | VersionInstalled
    | BlockCorrected
    | TrainingStarted
    | TrainingEnded
    | UpdateEncoded
    | UpdateDiscarded
    | UploadStarted
    | UploadEnded
    | ResyncStarted
    | ResyncFinished
    | DiskFull
    | JobRefused
    | JobCompleted
    | IdleStarted
)
Observer = Callable[[Event], None]
