"""The asynchronous interfaces through which a client reaches its disk, its model and its device.

DiskStore and TrainerLearner are the shipped implementations. An emulated fleet provides its own, and
needs no thread per client.
"""

import math
import sys
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence, Set
from dataclasses import dataclass
from datetime import date
from typing import Literal, NamedTuple, Protocol

import msgspec

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.masking.metadata import UpdateMetadata
from fedlap.client.state.pacing import StepProgress
from fedlap.protocol.device_messages import BLOB_PATH, REVISION_PATH, RecordPosition
from fedlap.protocol.encoding import Count, Digest, Message
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.layout import BlockDtype
from fedlap.protocol.manifest import ManifestChain
from fedlap.protocol.periods import Periods
from fedlap.protocol.privacy import STRIPE_COUNT

UNKNOWN_COST = sys.float_info.max
"""The spent_cost of a ledger that was lost. It leaves no budget in any job."""

# After this time a client tries a declined job again, because its chats or its policy may have changed.
_DECLINE_SECONDS = 3600.0

DownloadKind = Literal["blob", "patch", "jump", "stripes", "full", "raw"]


class Download(Message, frozen=True, kw_only=True):
    """One immutable HTTP resource, and the blob that the store builds from it."""

    kind: DownloadKind
    """The body of "blob" (descriptor, asset) and "raw" is the blob. That of the others is a patch."""
    digest: Digest
    """Digest of the resulting blob."""
    max_size_bytes: int
    """The client refuses a longer body."""
    source_digest: Digest | None = None
    """The revision in the store to which the patch applies. For "stripes" it gives only the other values."""
    stripe_count: int = STRIPE_COUNT
    """The result differs from the source only in this many leading stripes."""
    patch_digest: Digest | None = None
    """For "patch": the digest of the body."""
    block: int = -1
    version: int = -1
    """The version that produced the resulting revision."""
    parameter_count: int = 0
    dtype: BlockDtype = "bfloat16"

    @property
    def path(self) -> str:
        if self.kind in ("blob", "patch"):
            return BLOB_PATH.format(digest=self.patch_digest or self.digest)
        source = f"stripes-{self.stripe_count}" if self.kind == "stripes" else self.source_digest or self.kind
        return REVISION_PATH.format(digest=self.digest, source=source)

    @property
    def has_all_trained_values(self) -> bool:
        """It replaces a block without reading any stored value that the job trains."""
        return self.kind in ("stripes", "full", "raw")


class DownloadSink(Protocol):
    """Receives the body of one download. A sink that is abandoned keeps its bytes for a later resume."""

    @property
    def size_bytes(self) -> int:
        """Bytes received so far: the offset at which the download resumes."""

    async def write(self, data: bytes) -> None: ...

    async def finish(self) -> None:
        """Decode the body, verify Download.digest and add the blob durably.

        On a mismatch or a malformed patch, discard the body and raise IntegrityError.
        """

    async def discard(self) -> None:
        """Drop the received bytes. size_bytes is 0 afterwards."""


class UpdatePayload(Protocol):
    """The bytes of an encoded update. They may be regenerated on every read."""

    @property
    def size_bytes(self) -> int: ...

    @property
    def digest(self) -> str: ...

    async def read(self, offset: int, length: int) -> bytes | memoryview:
        """Return between 1 and `length` bytes from `offset`.

        ConnectionError breaks the connection. The client resumes at the same aggregator, and moves
        to the next one after a second failure without progress.
        """


@dataclass(frozen=True, slots=True)
class PendingUpdate:
    job_id: str
    round: int
    block: int
    ticket: str
    payload: UpdatePayload
    credential_digest: str = ""
    """Of the credential in its envelope."""


class ChainHead(NamedTuple):
    version: int
    """At least this. Records of release 0.5.0 and earlier give only the installed version."""
    digest: str


@dataclass(frozen=True, slots=True)
class StoredJob:
    chain: ManifestChain
    installed_version: int = -1
    contributed_rounds: int = 0
    lost_head: ChainHead | None = None
    """The newest manifest that the client has verified, if `chain` lacks it. installed_version holds."""


class JobCharges(Message, frozen=True):
    """What the client has spent in one private job. See aggregation/privacy/accounting.py."""

    account: str
    cost: float = 0.0
    round_costs: dict[int, float] = msgspec.field(default_factory=dict)
    """Of the rounds for which it has created an update."""
    cluster_id: str = ""
    """The scope of `account`, which is a job id. If it is unknown, the cost counts in every cluster."""
    periods: Periods = ()
    budget_start: date | None = None
    """Without periods: compute_budget_start of the client's clock. The job has read no chat from then on."""


class PrivacyLedger(Message, frozen=True):
    spent_cost: float = 0.0
    """In all jobs, including those of release 0.2.0, which `jobs` lacks."""
    jobs: dict[Digest, JobCharges] = msgspec.field(default_factory=dict)
    """By descriptor digest."""


class InactiveJob(Message, frozen=True):
    """A job that the client has left for another, and may return to."""

    job_id: str
    descriptor_digest: Digest
    blob_digests: frozenset[Digest] = frozenset()
    """The blobs to keep, and the missing ones of version 0, whose unfinished downloads are kept."""
    stale_blocks: frozenset[Count] = frozenset()
    contributed_rounds: Count = 0
    declined_unix_time: float | None = None
    """When the client left, if it refused the job or had no examples for it."""
    unanswered_rounds: frozenset[Count] = frozenset()
    enrolment_digest: Digest | None = None
    """Of the client's enrolment when it left. Another one may permit the job."""

    def is_declined(self, unix_time: float, enrolment_digest: str) -> bool:
        declined_at = self.declined_unix_time if enrolment_digest == self.enrolment_digest else None
        return declined_at is not None and abs(unix_time - declined_at) < _DECLINE_SECONDS


class NextCheckIn(Message, frozen=True):
    service_url: str
    """A coordinator's URL, which identifies the service."""
    unix_time: float
    interval_seconds: float


class ClientRecord(Message, frozen=True):
    """What a client must remember across restarts, apart from its model."""

    position: RecordPosition | None = None
    """That of the latest accepted check-in reply."""
    ledger: PrivacyLedger = PrivacyLedger()
    descriptor_digest: Digest | None = None
    """The job of stale_blocks. Release 0.5.0 and earlier state it only if there are any."""
    stale_blocks: frozenset[Count] = frozenset()
    """Blocks that must be downloaded in full before the next round."""
    has_foreign_job: bool = False
    """The stored job is from another cluster than `position`. Only its blobs are used."""
    ending_digest: Digest | None = None
    """The job whose end was announced, until its final version is installed."""
    refused_credential_digest: Digest | None = None
    """Of the last credential that the key holders refused after its expiry."""
    check_in_route: tuple[str, str] | None = None
    """A coordinator's URL, which identifies the service, and the server to ask first after a start."""
    next_check_in: NextCheckIn | None = None
    """An uninvited client sends no request before it."""
    inactive_jobs: tuple[InactiveJob, ...] = ()
    uninstalled_job: InactiveJob | None = None
    """The current job before its first install, which stores it. A restart makes it an inactive job."""
    unanswered_rounds: frozenset[Count] = frozenset()
    """Of the same job as stale_blocks: the rounds whose update an aggregator may have refused as stale."""
    uncached_digests: tuple[Digest, ...] = ()
    """Blobs whose download has failed at the caches, and is completed from the aggregators."""


class ModelStore(Protocol):
    """Verified blobs by digest (revisions, assets, the descriptor), two records and pending updates."""

    async def load_job(self) -> StoredJob | None:
        """Return the record of the last save_job. Called once, before every other method."""

    async def load_inactive_job(self, descriptor_digest: str) -> StoredJob | None:
        """Return the last record of any job whose descriptor is in the store. No deletion loses it."""

    async def save_job(self, job: StoredJob) -> None:
        """Replace the job record atomically and durably. This installs job.installed_version."""

    async def load_record(self) -> ClientRecord:
        """Return the argument of the last save_record, or ClientRecord() if there was none."""

    async def save_record(self, record: ClientRecord) -> None:
        """Replace the record atomically and durably, in the order of the calls."""

    async def create_chain(self, descriptor_digest: str) -> ManifestChain:
        """Return an empty chain for a descriptor that is in the store. The client appends to it."""

    def get_blob_digests(self) -> Set[str]:
        """Return the digests of all blobs, without I/O. The caller does not modify the set."""

    async def verify_blob(self, digest: str) -> bool:
        """Return whether the blob's stored bytes still match `digest`."""

    async def delete_blobs(self, digests: Collection[str]) -> None:
        """The store may keep a blob from which it builds one that stays."""

    async def open_download(self, download: Download) -> DownloadSink:
        """Return the sink of the unfinished download if it equals `download`, else replace that sink.

        The store may keep the replaced bytes, and continue them when their download is opened again.
        """

    def get_unfinished_download(self) -> Download | None: ...

    async def save_update(self, update: PendingUpdate) -> PendingUpdate:
        """Keep `update` across restarts. The result's payload may read from the store."""

    async def load_updates(self) -> Sequence[PendingUpdate]: ...

    async def delete_update(self, update: PendingUpdate) -> None: ...


@dataclass(frozen=True, slots=True)
class RoundPlan:
    round: int
    block: int
    base_version: int
    base_digest: str
    seed: int
    step_count: int
    """The round's budget, at most local_steps."""
    should_continue: Callable[[int], bool]
    """Takes the number of finished steps. The learner calls it before the first step and after every
    step, from any thread, and stops when it returns False. It also measures the pace."""
    scheme: MaskedScheme
    metadata: UpdateMetadata
    """As far as it is known before the round. TrainedRound.encode_update gets the final one."""
    get_stop_time: Callable[[], float] = lambda: math.inf
    """Returns the monotonic time by which the last step must end. Any thread may call it."""
    report_progress: Callable[[StepProgress], None] = lambda progress: None
    """A RoundClock calls it in place of should_continue."""
    reference_blocks: Mapping[int, str] | None = None
    """Unless None, the round starts with a paired evaluation of base_version and a reference version, which
    has these digests in the blocks that differ."""
    block_digests: tuple[str, ...] | None = None
    """Those of base_version. A round has a result only if it used them, or the previous round's provisional
    block. None stands for the digests that were written last."""


class LossPair(NamedTuple):
    """The losses of two versions on the same held-out data."""

    candidate: float
    reference: float


class WorkShares(NamedTuple):
    """As in ClientStatistics."""

    step_share: float = 0.0
    token_share: float = 0.0
    target_share: float = 0.0


class TrainedRound(Protocol):
    """The result of a round. Its methods run on the communication path, during the next round."""

    @property
    def step_count(self) -> int: ...

    @property
    def weight(self) -> int:
        """Distinct examples that the round trained on. With 0 the round has no result."""

    @property
    def work(self) -> WorkShares: ...

    @property
    def train_loss(self) -> float | None: ...

    @property
    def held_out_losses(self) -> LossPair | None:
        """The result of the evaluation of RoundPlan.reference_blocks. None without held-out data."""

    @property
    def is_finite(self) -> bool:
        """False if the loss or the change is not finite. encode_update is then not called."""

    async def find_corrupt_blocks(self) -> Collection[int]:
        """Return the blocks whose tensors, when the round ended, differed from what was written."""

    async def encode_update(self, metadata: UpdateMetadata, /) -> UpdatePayload:
        """Encode the trained values with RoundPlan.scheme, `metadata` and a new secret."""


class PendingRound(NamedTuple):
    """A round whose scheduled time has ended. Its last step may still run."""

    step_count: int
    """The steps that have started."""
    collect_result: Callable[[], Awaitable[TrainedRound | None]]
    """Returns at a public time. None if the round was too short for a step, whatever the data."""


class Learner(Protocol):
    """Asynchronous counterpart of Trainer. It reads blocks from the store. Calls do not overlap.

    It may also have `async def count_examples(self) -> int | None` and `async def unload_model(self)`,
    see Trainer.
    """

    async def load_model(self, job: JobDescriptor, block_digests: Sequence[str]) -> int:
        """Build the model. Return the number of usable examples.

        Raise IntegrityError or NotFoundError if a blob, or the tensors built from it, do not match.
        """

    async def write_block(self, block: int, digest: str) -> str:
        """Copy the blob `digest` into `block`. Return the SHA-256 of the tensors that training uses."""

    async def train_round(self, plan: RoundPlan) -> TrainedRound | PendingRound:
        """Train plan.block. With job.spec.overlap, leave the provisional block in its tensors.

        Under a guarantee no time may depend on the data. Use the RoundClock of compute/schedule.py.
        """


class Availability(Protocol):
    """Whether the device may work now: for example charging and on an unmetered network."""

    async def wait_until(self, is_available: bool) -> None:
        """Return as soon as the device's availability equals `is_available`."""
