"""The audit's evidence: what phones did, sent and received, and what the servers held and served."""

import hashlib
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import msgspec

SHORT_DIGEST_LENGTH = 16

Defect = Literal["weight", "length", "base", "envelope", "random_values"]


class TimedRecord(msgspec.Struct, frozen=True, array_like=True, tag=True, gc=False):
    time: float
    """Unix time of the event, or of the end of a span."""


class _ClientRecord(TimedRecord, frozen=True):
    client_id: str


class JobRecord(_ClientRecord, frozen=True, kw_only=True):
    job_id: str = ""


class PresenceChanged(_ClientRecord, frozen=True):
    """The phone's client started or stopped."""

    is_online: bool
    cause: Literal["start", "window", "dropout", "fault"]
    is_disk_replaced: bool = False
    """A fault emptied the phone's disk or rolled it back, so the phone may see old versions again."""


class JobOpened(_ClientRecord, frozen=True):
    """The phone's later records belong to this job."""

    job_id: str


class InvitationEnded(_ClientRecord, frozen=True):
    """A span in which the phone was invited, assigned to a round or not."""

    start_time: float
    job_id: str


class AssignmentReceived(JobRecord, frozen=True):
    """The phone saw its ticket for a round. A restarted phone records it again."""

    round: int


class RoundTrained(JobRecord, frozen=True):
    """A span of training, also one that a dropout or a fault interrupted."""

    start_time: float
    round: int
    step_count: int
    provisional_blocks: tuple[int, ...]
    model_digest: str
    """compute_model_digest of the trainer's other blocks at start_time."""


class UpdateMasking(msgspec.Struct, frozen=True, array_like=True, gc=False):
    time_share: int
    levels_per_unit: float
    """The factor on the values before their rounding, which includes the clipping of the norm."""
    chi_squared: float
    """Of the frequencies of the first bytes after the envelope."""
    mask_bytes: bytes
    """The first check words, which are the mask itself."""
    norm_factor: int = 2**16
    set_index: int = 0
    """The evaluation set whose statistics words it fills."""


class UpdateCreated(JobRecord, frozen=True):
    """A payload that the phone may send."""

    round: int
    digest: str
    base_digest: str
    width: int
    """Its stripes."""
    size_bytes: int
    step_count: int
    weight: int
    secret: bytes
    """That of the encoder."""
    masking: UpdateMasking
    seed: int | None = None
    """Scenario seed that regenerates a synthetic payload. Real ones are in get_payload_directory."""
    defect: Defect | None = None
    """Set for a payload that was made invalid on purpose."""
    loss_difference: float | None = None
    token_share: float = 0.0
    """Both as in ClientStatistics."""


class UploadAnswered(JobRecord, frozen=True):
    """One request to an aggregator's upload path, with or without payload."""

    start_time: float
    round: int
    digest: str
    aggregator_id: str
    status: str
    """An UploadStatus, or "failed" if no answer arrived."""
    sent_bytes: int
    misbehaviour: Literal["cut", "held_back", "repeat"] | None = None
    is_duplicate: bool = False
    """The phone had already sent every byte of this payload."""


class UpdateRefused(JobRecord, frozen=True):
    """An aggregator answered "stale", by its own record."""

    round: int
    digest: str


class LateDeliveryPlanned(JobRecord, frozen=True):
    """The phone will send this update behind its client's back, which learns only of an answer."""

    digest: str


class DownloadFinished(JobRecord, frozen=True):
    """One download request, complete or not."""

    start_time: float
    size_bytes: int
    full_block: int | None = None
    """The block that the phone now holds from this download alone, verified."""


class ManifestAccepted(JobRecord, frozen=True):
    """The client appended a manifest to its chain. The earliest record of a version is its announcement."""

    version: int
    digest: str
    preceding_count: int = 0
    """It first appended this many versions below, whose digests are those of earlier records."""


class VersionInstalled(JobRecord, frozen=True):
    """The phone's committed model became `version`, with verified blocks."""

    version: int
    model_digest: str
    """compute_model_digest of the blocks that the phone now holds."""


class BlockCorrected(JobRecord, frozen=True):
    """The trainer's tensors of `block` were replaced by the revision of `version` and hashed."""

    version: int
    block: int
    digest: str


class BlockResynced(JobRecord, frozen=True):
    """A resync replaced `block` with a download of the full block."""

    block: int


class RevisionSampled(TimedRecord, frozen=True):
    """SHA-256 of the audit's sampled ranges of a revision whose checksum a phone verified."""

    digest: str
    sample_digest: str


class ReplicaObserved(TimedRecord, frozen=True):
    """A replica's disk now holds `versions` (number to manifest digest), with their blobs."""

    node_id: str
    absent_time: float
    """Latest time at which the disk certainly did not hold them yet."""
    versions: dict[int, str]


class ReplicaRestarted(TimedRecord, frozen=True):
    """Before a start, the replica's disk held the versions up to `version` intact. -1 is none."""

    node_id: str
    version: int
    digest: str


class ReplicaDamaged(TimedRecord, frozen=True):
    """A fault is about to wipe or replace a disk that holds the versions up to `version`."""

    node_id: str
    version: int
    digest: str = ""


class ReplicaInspected(TimedRecord, frozen=True):
    """What a replica's disk held after the run."""

    node_id: str
    documents: dict[str, str]
    """Job descriptors, manifests and contributor lists by the digest of their bytes."""
    intact_digests: tuple[str, ...]
    """Blobs of the replica's record whose bytes match their digest."""


class ReleaseServed(TimedRecord, frozen=True):
    """A key holder answered with the selection of a round."""

    round: int
    update_digests: tuple[str, ...]
    """Cut to SHORT_DIGEST_LENGTH."""
    descriptor_digest: str = ""


class MaskSumServed(TimedRecord, frozen=True):
    """A key holder answered with these words of a round's sum of masks, from the sum `start` on."""

    round: int
    start: int
    words: bytes
    descriptor_digest: str = ""


class EvaluationPublished(TimedRecord, frozen=True):
    """The status of an evaluation job had this result."""

    job_id: str
    client_count: int
    difference: float
    improved_share: float


class SpoolSampled(TimedRecord, frozen=True):
    """An aggregator had a file with a payload open."""

    node_id: str
    chi_squared: float


Record = (
    PresenceChanged
    | JobOpened
    | InvitationEnded
    | AssignmentReceived
    | RoundTrained
    | UpdateCreated
    | UploadAnswered
    | UpdateRefused
    | LateDeliveryPlanned
    | DownloadFinished
    | ManifestAccepted
    | VersionInstalled
    | BlockCorrected
    | BlockResynced
    | RevisionSampled
    | ReplicaObserved
    | ReplicaRestarted
    | ReplicaDamaged
    | ReplicaInspected
    | ReleaseServed
    | MaskSumServed
    | EvaluationPublished
    | SpoolSampled
)


def compute_model_digest(block_digests: Iterable[str]) -> str:
    """Return one short digest that stands for a sequence of block checksums."""
    return hashlib.sha256("".join(block_digests).encode()).hexdigest()[:SHORT_DIGEST_LENGTH]


def get_payload_directory(history_directory: Path) -> Path:
    """Return the directory in which real-training phones keep each payload under its digest."""
    return history_directory / "payloads"


def get_sample_path(payload_path: Path) -> Path:
    """Return the file with the float32 values of a real update's error chunks, before their encoding."""
    return payload_path.with_suffix(".sample")
