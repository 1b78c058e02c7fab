"""The inputs and actions of the state machine.

The docstring of an operation names the result that Ended carries.
"""

from collections.abc import Set
from typing import Any, NamedTuple

import msgspec

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.masking.metadata import UpdateMetadata
from fedlap.client.events import Event
from fedlap.client.interfaces import (
    ClientRecord,
    Download,
    PendingRound,
    PendingUpdate,
    StoredJob,
    TrainedRound,
)
from fedlap.client.state.pacing import StepProgress
from fedlap.protocol.device_messages import AggregatorAddress, Assignment, CheckIn, UploadReply
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import Enrolment


class DownloadProgress(NamedTuple):
    download: Download
    size_bytes: int
    """The bytes that the store holds, including those of earlier attempts."""
    total_bytes: int
    """0 until the server has answered."""


class Snapshot(NamedTuple):
    """The clocks and the store's index at the time of an input."""

    now: float
    blob_digests: Set[str]
    unfinished_download: Download | None = None
    unix_time: float = 0.0
    is_renewal_pending: bool = False
    """refresh_token may still replace a refused credential."""
    task_end_time: float = float("inf")
    download_progress: DownloadProgress | None = None
    """Of the latest FetchBlob, unless that has succeeded."""


class Operation(msgspec.Struct, eq=False):
    """I/O that the machine is waiting for. Operations are compared by identity."""

    __hash__ = object.__hash__


class Sleep(Operation):
    seconds: float


class SendCheckIn(Operation):
    """CheckInReply."""

    url: str
    request: CheckIn
    timeout_seconds: float


class FindNearestSite(Operation):
    """The site whose URL answers first, or "" if none does."""

    urls: dict[str, str]
    timeout_seconds: float


class FetchBlob(Operation):
    """Adds the verified blob to the store, and resumes an unfinished download."""

    download: Download
    url: str
    timeout_seconds: float
    expected_bytes: int = 0
    usual_rate: float | None = None
    """In bytes per second. Far below it the operation fails, so that another server takes over."""
    is_from_cache: bool = False
    cdn_query: str | None = None
    """If `url` is the CDN: the signature that replaces the token."""


class SendUpdate(Operation):
    """UploadReply. Without `ranges` it only asks for the upload's status."""

    update: PendingUpdate
    aggregator: AggregatorAddress
    ranges: tuple[tuple[int, int], ...]
    timeout_seconds: float
    usual_rate: float | None = None
    """As in FetchBlob."""
    queued_seconds: float = 0.0
    """How long the aggregator took to admit the upload. It is part of the measured rate."""
    needs_admission: bool = False
    """Send `ranges` only after a status request that the aggregator does not defer."""


class CloseConnections(Operation):
    pass


class LoadState(Operation):
    """(StoredJob or None, ClientRecord)."""


class LoadUpdates(Operation):
    """The stored PendingUpdates."""


class OpenChain(Operation):
    """The stored job of this descriptor, or a new one. None unless the store holds the intact descriptor.

    The learner's model is unloaded first.
    """

    descriptor_digest: str
    is_new: bool = False
    """The stored jobs may be those of another cluster."""


class SaveRecord(Operation):
    record: ClientRecord


class SaveJob(Operation):
    job: StoredJob


class DeleteBlobs(Operation):
    digests: Set[str]


class DeleteCorruptBlobs(Operation):
    """Those of `digests` that were corrupt."""

    digests: tuple[str, ...]


class SaveUpdate(Operation):
    """The PendingUpdate to send."""

    update: PendingUpdate


class DeleteUpdate(Operation):
    update: PendingUpdate


class LoadModel(Operation):
    """The number of usable examples."""

    job: JobDescriptor
    block_digests: tuple[str, ...]


class CountExamples(Operation):
    """The current number of usable examples, or None if only LoadModel can tell."""


class WriteBlock(Operation):
    """The checksum of the trainer's tensors."""

    block: int
    digest: str
    version: int


class TrainRound(Operation):
    """(TrainedRound or PendingRound, its last StepProgress). Steps run while should_continue holds."""

    assignment: Assignment
    seed: int
    step_count: int
    scheme: MaskedScheme
    metadata: UpdateMetadata
    reference_blocks: dict[int, str] | None = None
    block_digests: tuple[str, ...] | None = None
    """For both, see RoundPlan."""


class CollectRound(Operation):
    """The result of PendingRound.collect_result."""

    pending: PendingRound
    training: TrainRound
    progress: StepProgress


class EncodeUpdate(Operation):
    """(UpdatePayload, the trainer's corrupt blocks). Without metadata the payload is None."""

    result: TrainedRound
    scheme: MaskedScheme
    metadata: UpdateMetadata | None
    zero_count: int = 0
    """Above 0, the update consists of this many zeros in place of `result`."""


class Ended(NamedTuple):
    """Follows every Start that is not cancelled."""

    operation: Operation
    result: Any = None
    error: Exception | None = None

    def get_result(self) -> Any:
        if self.error is not None:
            raise self.error
        return self.result


class AvailabilityChanged(NamedTuple):
    is_available: bool


class EnrolmentLoaded(NamedTuple):
    enrolment: Enrolment


class StepFinished(NamedTuple):
    operation: TrainRound
    progress: StepProgress


class TransferMeasured(NamedTuple):
    is_upload: bool
    size_bytes: int
    duration_seconds: float
    is_whole_body: bool = False
    is_running: bool = False
    is_from_cache: bool = False


class UploadAnswered(NamedTuple):
    """The answer to an upload that was not an operation of the machine."""

    update: PendingUpdate
    reply: UploadReply


class ShutdownRequested(NamedTuple):
    """The last input. Of the operations that follow, only SaveRecord must be completed."""


class Start(NamedTuple):
    operation: Operation


class Cancel(NamedTuple):
    operation: Operation


class LimitTraining(NamedTuple):
    """The last step of the running or the next TrainRound must end by stop_at."""

    stop_at: float


class RenewCredential(NamedTuple):
    """The key holders have refused the expired credential, or the job needs their new identity key."""


class Exit(NamedTuple):
    """The trainer has raised `error`, or with stop_after_job the client's part in a job is over or failed."""

    error: Exception | None = None


Input = (
    Ended
    | AvailabilityChanged
    | EnrolmentLoaded
    | StepFinished
    | TransferMeasured
    | UploadAnswered
    | ShutdownRequested
)
Action = Start | Cancel | LimitTraining | RenewCredential | Exit | Event
