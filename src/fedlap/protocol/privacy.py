"""What a client demands of a job, and the masking parameters that a job's descriptor fixes."""

import math
from datetime import date
from typing import Annotated, Final, Literal

import msgspec

from fedlap.protocol.encoding import Count, Message
from fedlap.protocol.periods import PeriodLength

STRIPE_COUNT = 256
MAX_EVALUATION_SET_COUNT: Final = 3
MAX_GAIN_CLIP = 4.0
PRIVACY_DELTA = 1e-6
"""The largest delta of a job, and that of the policy's max_total_epsilon."""
DEFAULT_EPSILON = 8.0
DEFAULT_EVALUATION_EPSILON = 0.5
MAX_EPSILON = 100.0
DEMO_MIN_SUM_SIZE = 2
DEFAULT_MIN_SUM_SIZE = 100
REPORTED_ROUND_COUNT = 2
"""No more rounds are open at once."""
FULL_NORM_FACTOR = 2**16
"""The norm_factor of an update with the job's largest norm."""
PLAIN_PRIVACY = "Plain updates: aggregators can read each client's update. No noise, and no formal guarantee."
OPERATOR_KEYS_WARNING = (
    "The operator holds the key holders' keys, so it can read every update: "
    "the masks and the noise protect only against others."
)
UNRECORDED_KEYS_WARNING = "Release 0.2.0 did not record whether the operator held the key holders' keys."

RingBits = Literal[12, 16, 20, 24, 32]
Key = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}$", max_length=64)]
"""A raw 32-byte key in lowercase hexadecimal."""
SumSize = Annotated[int, msgspec.Meta(ge=2)]
NoiseMultiplier = Annotated[float, msgspec.Meta(ge=0, le=1e4)]
Epsilon = Annotated[float, msgspec.Meta(ge=0.01, le=MAX_EPSILON)]
Delta = Annotated[float, msgspec.Meta(ge=1e-12, le=PRIVACY_DELTA)]
EpsilonSetting = Annotated[float, msgspec.Meta(ge=0.01)] | Literal["inf"] | None
"""JSON has no infinity, so normalise_epsilon turns it into the text "inf", which float() reads back."""
RoundRanges = tuple[tuple[Count, Count], ...]
"""A set of rounds, as sorted and disjoint ranges (first, last)."""
_StripeCount = Annotated[int, msgspec.Meta(ge=1, le=STRIPE_COUNT)]
_Cost = Annotated[float, msgspec.Meta(ge=0, le=1e4)]
_Positive = Annotated[float, msgspec.Meta(gt=0, le=1e12)]


def normalise_epsilon(settings: msgspec.Struct, name: str) -> None:
    """Validate the EpsilonSetting `name` of `settings`, from its __post_init__."""
    epsilon = float(getattr(settings, name) or 0.0)
    if epsilon == math.inf:
        msgspec.structs.force_setattr(settings, name, "inf")
    elif not epsilon <= MAX_EPSILON:
        raise ValueError(f"{name} must be at most {MAX_EPSILON:g}, or inf for no noise; got {epsilon:g}")


class PrivacyPolicy(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The weakest job that clients and key holders accept. An unknown term is an error."""

    min_sum_size: SumSize = DEFAULT_MIN_SUM_SIZE
    min_noise: NoiseMultiplier = 0.0
    """Lowest noise multiplier of a job."""
    allow_plain_updates: bool | msgspec.UnsetType = msgspec.UNSET
    """Permits nothing. True shows that an earlier release may have run plain jobs under this policy."""
    max_epsilon: EpsilonSetting = None
    """Limit for a job together with the jobs that it continues. None is 8, and inf permits no noise."""
    max_total_epsilon: EpsilonSetting = None
    """Limit over all jobs of one client. None is max_epsilon if that is stated, and otherwise inf."""
    budget_period: PeriodLength | None = None
    """Both limits then hold for a client's chats of each period, and the total one is never inf."""
    budget_start: date | None = None
    """Jobs from before budget_period count against the chats before this day. None is all chats."""

    def __post_init__(self) -> None:
        if not self.allow_plain_updates:
            msgspec.structs.force_setattr(self, "allow_plain_updates", msgspec.UNSET)
        normalise_epsilon(self, "max_epsilon")
        normalise_epsilon(self, "max_total_epsilon")

    @property
    def total_epsilon(self) -> float:
        epsilon = float(self.max_total_epsilon or self.max_epsilon or math.inf)
        if self.budget_period and epsilon == math.inf:
            return DEFAULT_EPSILON if self.max_epsilon in (None, "inf") else float(self.max_epsilon)
        return epsilon

    @property
    def job_epsilon(self) -> float:
        return min(float(self.max_epsilon or DEFAULT_EPSILON), self.total_epsilon)


DEMO_POLICY = PrivacyPolicy(min_sum_size=DEMO_MIN_SUM_SIZE, max_epsilon="inf")


class Enrolment(PrivacyPolicy, frozen=True, kw_only=True):
    """What the key holders add to a client's profile."""

    identity_keys: tuple[Key, ...] = ()
    """Ed25519 public keys, one of which must have certified a job's envelope key."""
    credential: str = ""
    """Sent only inside envelopes."""


class EnvelopeKey(msgspec.Struct, frozen=True):
    """The key holders' X25519 public key for one job."""

    public_key: Key
    signature: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{128}$", max_length=128)]
    """By the key holders' identity key, over the job id and public_key."""


class FormalGuarantee(msgspec.Struct, frozen=True, kw_only=True):
    """Clients and key holders refuse an update that would take a client's cost in `account` past epsilon."""

    epsilon: Epsilon
    delta: Delta = PRIVACY_DELTA
    account: Annotated[str, msgspec.Meta(max_length=64)] = ""
    """The id of the first of the jobs that continue one another under a guarantee."""
    covers_origin: bool = True
    """False if the model has training that `account` does not record, so that no epsilon holds for it all."""
    noise_correlation: Annotated[float, msgspec.Meta(ge=0, le=0.99)] = 0.0
    """The share of a pass's noise that the block's next pass cancels. See aggregation/privacy/noise.py."""
    statistics_share: Annotated[float, msgspec.Meta(ge=1e-3, le=0.99)] = 0.5
    """The statistics' part of the cost of an update with the full norm, in a new block."""
    budget_per_round: Annotated[float, msgspec.Meta(ge=1e-12, le=1e4)] = 1.0
    """A client takes part in one round per this much of its budget. See aggregation/privacy/allowance.py."""
    planned_rounds: Annotated[int, msgspec.Meta(ge=1, le=10**9)] = 10**9
    """The plan relies on the budget for this many rounds. A client spends a larger one in such parts."""
    spending_exponent: Annotated[float, msgspec.Meta(ge=1, le=100)] = 1.0
    """With 1, all planned rounds cost the same. With more, the first ones get larger norms."""
    mean_norm: Annotated[float, msgspec.Meta(ge=1e-3, le=1)] = 1.0
    """The expected norm of an update, over the largest one."""
    mean_rounds: Annotated[float, msgspec.Meta(ge=1, le=1e4)] = 1.0
    """The expected rounds of a client that takes part."""
    fleet_size: Count = 0
    mean_round_cost: Annotated[float, msgspec.Meta(ge=0, le=1e4)] = 0.0
    """The plan's estimates: the clients, and their mean cost per round."""
    remaining_epsilon: float | None = None
    """What the policy's total limit leaves to a median client that spends all that the plan allows."""
    cumulative_epsilon: float | None = None
    """Under a budget period, the bound on a client's epsilon over all periods, in all jobs up to this one.
    None if no bound is known. Without total_epsilon, as in release 0.5.0, nothing enforces it."""
    total_epsilon: Epsilon | msgspec.UnsetType = msgspec.UNSET
    """In a job with periods, the policy's total limit at the submission. A higher one does not apply."""
    origin_budget_count: Count | msgspec.UnsetType = msgspec.UNSET
    """The most budgets that the jobs which it continues had for the chats of one budget of this job.
    Release 0.5.0 did not check it, so its covers_origin can be wrong after a change of the budget period."""
    max_origin_epsilon: Epsilon | msgspec.UnsetType = msgspec.UNSET
    """The highest epsilon of the jobs that it continues, in other periods, if that exceeds its own."""

    def limit_total_epsilon(self, policy_epsilon: float) -> float:
        """Return the total limit that applies to the job under a policy with the limit `policy_epsilon`."""
        return min(self.total_epsilon or math.inf, policy_epsilon)


class BudgetReport(Message, frozen=True):
    """What a client tells the planner. It follows from its participation alone."""

    remaining_cost: _Cost
    """What the client can still pay in this job."""
    remaining_rounds: Count = 0
    """The further rounds that it will pay for."""
    paid_rounds: Annotated[tuple[Count, ...], msgspec.Meta(max_length=REPORTED_ROUND_COUNT)] = ()
    """The latest rounds that it has paid for in this job."""
    spent_cost: _Cost | None = None
    """What it has paid in the job's account and periods."""
    spent_total_cost: _Cost | None = None
    """The same in all accounts. None unless its policy has a max_total_epsilon."""

    @property
    def last_charged_round(self) -> int:
        return max(self.paid_rounds, default=0)


class MaskingParameters(msgspec.Struct, frozen=True, kw_only=True):
    """A level is an integer multiple of `scale`. docs/formats.md defines the arithmetic."""

    envelope_key: EnvelopeKey
    ring_bits: RingBits
    scale: _Positive
    max_level: Annotated[int, msgspec.Meta(ge=1, lt=2**24)]
    """Limit on the absolute value of one level."""
    clip_level: _Positive
    """Limit on the RMS of the levels of an update with FULL_NORM_FACTOR."""
    min_stripes: _StripeCount
    max_stripes: _StripeCount
    """The job trains this many leading stripes. A slow client sends fewer, down to min_stripes."""
    max_stripe_updates: Annotated[int, msgspec.Meta(ge=2)]
    """A sum of more updates could wrap."""
    min_sum_size: SumSize
    noise_multiplier: NoiseMultiplier
    """Standard deviation of the independent draws of the noise / the largest L2 norm of one update."""
    rate_factor: _Positive
    """Factor on server_learning_rate that follows from the cohort, the noise and the trained share."""
    vector_rate_factor: _Positive = 1.0
    """A further factor for tensors of fewer than two dimensions, such as norm weights."""
    guarantee: FormalGuarantee | None = None
    evaluation_set_count: Literal[1, 3] = 1
    """The disjoint sets of clients whose statistics are summed apart. See aggregation/evaluation."""
    gain_clip: _Positive = MAX_GAIN_CLIP
    """Limit on a client's loss difference in a "total" evaluation, in nats."""
    operator_holds_keys: bool = False
    """Neither the masks nor the noise then protect against the operator."""
    sample_key_fingerprint: Annotated[str, msgspec.Meta(max_length=64)] = ""
    """An aggregator with another sample_key refuses the job. Clients ignore it."""

    def __post_init__(self) -> None:
        if self.min_stripes > self.max_stripes:
            raise ValueError(f"min_stripes ({self.min_stripes}) exceeds max_stripes ({self.max_stripes})")
