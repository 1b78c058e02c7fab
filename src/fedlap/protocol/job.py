"""Job specification, and the descriptor that binds it to a model."""

import math
import random
import reprlib
from typing import Annotated, Final, Literal

import msgspec

from fedlap.protocol.eligibility import Eligibility
from fedlap.protocol.encoding import Digest, Identifier
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.layout import ModelLayout, TensorLayout
from fedlap.protocol.periods import Periods, parse_period
from fedlap.protocol.privacy import (
    MAX_GAIN_CLIP,
    STRIPE_COUNT,
    Delta,
    EpsilonSetting,
    FormalGuarantee,
    MaskingParameters,
    normalise_epsilon,
)

UploadBits = Literal[2, 4, 8, 16]

FORMAT_VERSION: Final = 7
"""Of the clients' messages and updates, and of every job that runs. A new feature gets a capability."""
MAX_ROUNDS = 10_000
MAX_CLIENTS_PER_ROUND = 100_000
MAX_ROUND_EXAMPLES = 65_536
MAX_SELECTION_FACTOR = 1.3
# Limits for new jobs. They are not part of JobSpec, which must decode every job that a release has stored.
_SETTING_LIMITS = {"tenure_rounds": 10**9, "fleet_size": 10**10, "divergence_factor": 1e300}
# The largest value of bfloat16.
_MAX_WEIGHT_RMS = 3.39e38

# Default Adam step size per unit of weight RMS. See journal/learning-rate.md.
RELATIVE_LEARNING_RATE = 0.005

_VersionName = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9._-]{1,64}(@[0-9]{1,9})?(?!\n)$")]
_Rate = Annotated[float, msgspec.Meta(gt=0, le=10)]


class JobSpec(msgspec.Struct, frozen=True, kw_only=True):
    """The settings of a job. A client ignores the ones that a later release adds."""

    name: Annotated[str, msgspec.Meta(max_length=200)] = ""
    kind: Literal["training", "evaluation"] = "training"
    baseline: _VersionName | None = None
    candidate: _VersionName | None = None
    """The two JOB[@VERSION] that an evaluation compares, in its one round."""
    gain_clip: Annotated[float, msgspec.Meta(ge=0.01, le=MAX_GAIN_CLIP)] | None = None
    """Limit on one client's loss difference over version 0 or the baseline, in nats. None is planned."""
    rounds: Annotated[int, msgspec.Meta(ge=1, le=MAX_ROUNDS)]
    clients_per_round: Annotated[int, msgspec.Meta(ge=2, le=MAX_CLIENTS_PER_ROUND)]
    seed: Annotated[int, msgspec.Meta(ge=0, le=2**53)] = 1
    overlap: bool = True
    """Train round r on version r-2 while round r-1 is in transit. False waits for version r-1."""
    upload_bits: UploadBits | Literal["auto"] = "auto"
    """The most bits per parameter of an update. The job trains as many stripes as fit, and with "auto" as
    many as its noise justifies. A client that would lose steps sends fewer stripes."""
    download: Literal["patch", "raw"] = "patch"
    revision_precision: Literal["grid", "full"] = "grid"
    """With "grid", a revision's matrices are rounded to a grid. "full" takes several times the downloads."""
    local_steps: Annotated[int, msgspec.Meta(ge=1, le=MAX_ROUND_EXAMPLES)] = 20
    round_seconds: Annotated[float, msgspec.Meta(ge=1, le=86_400)] | None = None
    """The training time of a round on every device. None is each device's time for local_steps."""
    batch_size: Annotated[int, msgspec.Meta(ge=1, le=1024)] = 1
    max_length: Annotated[int, msgspec.Meta(ge=8, le=131_072)] = 512
    """Tokens per example."""
    learning_rate: _Rate | None = None
    """Adam step size on clients. None scales with the RMS of the model's weights."""
    server_learning_rate: _Rate | None = None
    """Factor on the planned rate. A descriptor holds a number."""
    min_updates: Annotated[int, msgspec.Meta(ge=2)] | None = None
    """No version is built from fewer updates. None is half of clients_per_round, and at least 2."""
    tenure_rounds: Annotated[int, msgspec.Meta(ge=1)] | None = None
    """Mean consecutive rounds per client. Shorter costs catch-up traffic. None follows a traffic budget."""
    divergence_factor: Annotated[float, msgspec.Meta(gt=1)] = 1.03
    """The job pauses when its held-out perplexity has risen by this factor: its loss, by the logarithm."""
    privacy_epsilon: EpsilonSetting = None
    """The guarantee per client. None is the limit of the key holders' policy, and inf means no noise."""
    privacy_delta: Delta | None = None
    """None is the smaller of 1e-6 and 0.1 / the enrolled clients. A continuation keeps its origin's."""
    fleet_size: Annotated[int, msgspec.Meta(ge=2)] | None = None
    """Clients that will take part: more need less noise. None is the number that is enrolled."""
    update_rms: _Rate | None = None
    """RMS of a typical update, near which updates are clipped. None derives it for Adam."""
    eligibility: Eligibility = msgspec.field(default_factory=dict)
    """Only clients whose attributes meet every condition are invited."""
    priority: Annotated[float, msgspec.Meta(ge=0.01, le=100)] = 1.0
    """Jobs that compete for clients fill their cohorts in proportion to it."""
    commit_timeout_seconds: Annotated[float, msgspec.Meta(ge=1, le=1e7)] | None = None
    """Without a commit for this long, other jobs get the clients that they need. None is at least 600."""
    periods: Periods = ()
    """Under a budget period: the job reads only their chats, and each of them pays for every update."""

    def __post_init__(self) -> None:
        if self.min_updates is not None and self.min_updates > self.clients_per_round:
            raise ValueError(
                f"min_updates ({self.min_updates}) exceeds clients_per_round ({self.clients_per_round})"
            )
        if self.local_steps * self.batch_size > MAX_ROUND_EXAMPLES:
            raise ValueError(f"local_steps x batch_size exceeds {MAX_ROUND_EXAMPLES}")
        if self.kind == "training" and (self.baseline or self.candidate):
            raise ValueError('baseline and candidate need kind = "evaluation"')
        if self.kind == "evaluation" and self.rounds != 1:
            raise ValueError('kind = "evaluation" needs rounds = 1')
        normalise_epsilon(self, "privacy_epsilon")
        for name in self.periods:
            parse_period(name)
        if self.fleet_size is not None and self.fleet_size < self.clients_per_round:
            raise ValueError(
                f"fleet_size ({self.fleet_size}) is below clients_per_round ({self.clients_per_round})"
            )


class WrittenJobSpec(JobSpec, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Settings that a person wrote, in which an unknown key is a mistake."""

    # Keys of earlier releases. Each is accepted with its former default.
    secure_aggregation: bool = True
    range_check: str = "full"
    max_update_rms: float | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        if not self.secure_aggregation:
            raise ValueError(
                "remove secure_aggregation = false: every job now masks its updates. "
                'For a job without noise, set privacy_epsilon = "inf"'
            )
        if self.range_check != "full":
            raise ValueError("remove range_check and upgrade the clients: every update now proves its norm")
        if self.max_update_rms is not None:
            raise ValueError("remove max_update_rms: every update is now clipped near update_rms")

    def get_spec(self) -> JobSpec:
        return JobSpec(**{name: getattr(self, name) for name in JobSpec.__struct_fields__})


class Comparison(msgspec.Struct, frozen=True, kw_only=True):
    """What an evaluation job compares. Its version 0 is the candidate."""

    baseline: _VersionName
    candidate: _VersionName
    baseline_blocks: tuple[Digest, ...]
    stripe_count: Annotated[int, msgspec.Meta(ge=1, le=STRIPE_COUNT)]
    """The two differ only in this many leading stripes."""


class JobDescriptor(msgspec.Struct, frozen=True, kw_only=True):
    """The immutable definition of a job. Its digest is the parent of version 0's manifest."""

    format_version: Literal[1, 2, 3, 4, 5, 6, 7] = 1
    """FORMAT_VERSION in a new job. See is_retired for the others."""
    job_id: Identifier
    spec: JobSpec
    layout: ModelLayout
    schedule: tuple[int, ...]
    """Block index of each round, starting with round 1."""
    learning_rate: float
    min_updates: int
    origin: str | None = None
    """JOB@VERSION that this job continues, if any."""
    masking: MaskingParameters | None = None
    """None before the job is planned, and in a plain job, which only earlier releases ran."""
    comparison: Comparison | None = None
    """None unless the job is an evaluation. This field decides, not spec.kind."""
    quanta: tuple[tuple[float, ...], ...] = ()
    """Per block and tensor, the power of two of which revisions hold multiples, or 0 for full precision.
    Empty for full precision throughout. This field decides, not spec.revision_precision."""
    dithers: tuple[tuple[float, ...], ...] = ()
    """Per block and tensor, the width of the dither in the first master. Empty if all are 0."""
    nonce: str | msgspec.UnsetType = msgspec.UNSET
    """Random, so that a job that is submitted again after a restore has another digest."""

    def get_masking(self) -> MaskingParameters:
        if self.masking is None:
            raise InvalidInputError(
                f"job {self.job_id} has plain updates, which only earlier releases accepted"
            )
        return self.masking

    def get_guarantee(self) -> FormalGuarantee:
        if (guarantee := self.guarantee) is None:
            raise InvalidInputError(f"job {self.job_id} is not a private job")
        return guarantee

    @property
    def is_retired(self) -> bool:
        """A job of an earlier format does not run. Its versions can be exported and continued."""
        return self.format_version < FORMAT_VERSION

    @property
    def predates_format_5(self) -> bool:
        """Such a job has another privacy statement, and the ledger has no entries for its rounds."""
        return self.format_version < 5

    @property
    def has_unaccounted_masking(self) -> bool:
        """A masked job of format 2 trained whole blocks, and had no privacy budget."""
        return self.masking is not None and self.format_version < 3

    @property
    def guarantee(self) -> FormalGuarantee | None:
        return self.masking.guarantee if self.masking and not self.has_unaccounted_masking else None

    @property
    def stripe_count(self) -> int:
        """The leading stripes of each block that the job trains. See codec/stripes.py."""
        return self.masking.max_stripes if self.masking and not self.has_unaccounted_masking else STRIPE_COUNT

    @property
    def server_learning_rate(self) -> float:
        """The factor on the mean update."""
        return (self.spec.server_learning_rate or 1.0) * (self.masking.rate_factor if self.masking else 1.0)

    @property
    def provisional_rate(self) -> float:
        """The factor on a client's own update in its provisional block."""
        return min(self.server_learning_rate, 1.0)

    def compute_tensor_rate(self, tensor: TensorLayout) -> float:
        """Return the factor on the mean update of `tensor`."""
        rate = self.server_learning_rate
        if self.masking and len(tensor.shape) < 2:
            return rate * self.masking.vector_rate_factor
        return rate * tensor.rate_factor if self.guarantee else rate

    def count_parameters(self, round_number: int) -> int:
        return self.layout.blocks[self.get_block(round_number)].parameter_count

    def get_block(self, round_number: int) -> int:
        return self.schedule[round_number - 1]

    def get_base_version(self, round_number: int) -> int:
        return max(round_number - self.open_round_count, 0)

    @property
    def open_round_count(self) -> int:
        return 2 if self.spec.overlap else 1

    @property
    def sum_divisor(self) -> float:
        """Under a guarantee it is the same in all rounds, because only then does the noise cancel."""
        return self.spec.clients_per_round * self.get_guarantee().mean_norm

    @property
    def max_cohort_size(self) -> int:
        return math.floor(self.spec.clients_per_round * MAX_SELECTION_FACTOR)


def create_schedule(block_count: int, round_count: int, seed: int) -> tuple[int, ...]:
    """Return one seeded order of the blocks, repeated: any `block_count` consecutive rounds are a pass."""
    order = random.Random(seed).sample(range(block_count), block_count)
    return tuple(order[index % block_count] for index in range(round_count))


def compute_min_gain_clip(spec: JobSpec) -> float:
    """Return twice the self-pause's margin, or 0 if the job has no self-pause that a clip could allow."""
    margin = math.log(spec.divergence_factor)
    if spec.kind == "evaluation" or margin >= MAX_GAIN_CLIP:
        return 0.0
    return min(math.ceil(200 * margin) / 100, MAX_GAIN_CLIP)


def validate_new_spec(spec: JobSpec) -> None:
    for name, limit in _SETTING_LIMITS.items():
        if (value := getattr(spec, name)) is not None and value > limit:
            raise InvalidInputError(f"{name} must be at most {limit:g}; got {reprlib.repr(value)}")
    if spec.gain_clip is not None and spec.gain_clip < (min_clip := compute_min_gain_clip(spec)):
        raise InvalidInputError(
            f"gain_clip ({spec.gain_clip:g}) hides a rise of divergence_factor ({spec.divergence_factor:g}) "
            f"from the self-pause: raise gain_clip to {min_clip:g}, or lower divergence_factor"
        )


def resolve_spec(spec: JobSpec) -> JobSpec:
    """Return `spec` as a descriptor records it. The rules for new jobs are not applied."""
    if spec.kind == "evaluation":
        spec = msgspec.structs.replace(spec, overlap=False, revision_precision="full")
    return msgspec.structs.replace(spec, server_learning_rate=spec.server_learning_rate or 1.0)


def create_descriptor(
    job_id: str, spec: JobSpec, layout: ModelLayout, origin: str | None = None
) -> JobDescriptor:
    """Resolve the defaults of `spec` for the model `layout`."""
    validate_new_spec(spec)
    if not layout.weight_rms <= _MAX_WEIGHT_RMS:
        raise InvalidInputError(f"weight_rms must be at most {_MAX_WEIGHT_RMS:g}; got {layout.weight_rms:g}")
    spec = resolve_spec(spec)
    if spec.overlap and len(layout.blocks) < 2:
        raise InvalidInputError("overlap = true needs a model with at least 2 blocks; this model has 1")
    learning_rate = spec.learning_rate or RELATIVE_LEARNING_RATE * layout.weight_rms
    if learning_rate <= 0:
        raise InvalidInputError("learning_rate is required for a model whose weights are all zero")
    return JobDescriptor(
        format_version=FORMAT_VERSION,
        job_id=job_id,
        spec=spec,
        layout=layout,
        schedule=create_schedule(len(layout.blocks), spec.rounds, spec.seed),
        learning_rate=learning_rate,
        min_updates=spec.min_updates or max(2, spec.clients_per_round // 2),
        origin=origin,
    )
