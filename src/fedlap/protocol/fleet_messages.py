"""The stored and wire form of aggregation/fleet/fleet_sample.py, and the estimates from it."""

from typing import Literal

import msgspec

from fedlap.protocol.attributes import Attributes
from fedlap.protocol.encoding import Message
from fedlap.protocol.periods import Periods
from fedlap.protocol.privacy import BudgetReport


class SampledClient(Message, frozen=True, gc=False):
    client_id: str
    token_id: str
    seen_at: float
    """The time of its latest check-in. In a SampleSnapshot it is relative to the snapshot's creation."""
    first_versions: dict[str, int] = msgspec.field(default_factory=dict)
    """By recent job with a guarantee, its latest version at the client's first check-in during it."""
    is_unable: bool = False
    """It could not train a job, for another cause than its budget, and has loaded no model since."""
    attributes: Attributes = msgspec.field(default_factory=dict)
    budget: BudgetReport | None = None
    first_budget: BudgetReport | None = None
    """The one with the highest remaining_cost."""
    account: str | None = None
    periods: Periods = ()
    unavailable_cost: float = 0.0
    """The job's whole budget in `account` less remaining_cost. A restore can drop the job's descriptor."""
    retry_seconds: float | None = 0.0
    """As in its latest ClientContact."""
    task_end_seconds: float | None = None
    message: str = ""
    """Untrusted: that of its refusal."""


class ClientContact(msgspec.Struct, frozen=True, array_like=True):
    """How an aggregator has answered a sampled client's check-in."""

    client_id: str
    token_id: str
    retry_seconds: float | None = None
    """The time until its next check-in. None if it has said that it is unavailable."""
    rejection: Literal["format", "token_expired", "revoked"] | None = None


class SampleSnapshot(Message, frozen=True):
    clients: tuple[SampledClient, ...] = ()
    bit_count: int = 0
    """As in HashSample."""


class UnmetCondition(msgspec.Struct, frozen=True):
    name: str
    is_reported: bool
    common_texts: tuple[str, ...]
    """Untrusted: the most common values of the attribute, or unless it is_reported the most common names."""


class EligibleClients(msgspec.Struct, frozen=True, kw_only=True):
    count: int
    min_count: int
    max_count: int
    """The 95% interval of `count`."""
    checked_in_count: int
    """The part of `count` that has checked in."""
    fleet_size: int
    """The enrolled clients, or those that have checked in if they are more."""
    sample_size: int
    is_sample_complete: bool
    """It has every client that has checked in."""
    unmet_conditions: tuple[UnmetCondition, ...] = ()
    """Those that no sampled client meets."""
    values: tuple[str, ...] = ()
    """Untrusted: the eligible clients' most common values of the query's attribute `by`."""


class FleetSnapshot(Message, frozen=True):
    present: SampleSnapshot = SampleSnapshot()
    measured: dict[str, SampleSnapshot] = msgspec.field(default_factory=dict)
    failures: dict[str, dict[str, SampleSnapshot]] = msgspec.field(default_factory=dict)
    """All are as in FleetSample."""
    saved_unix_seconds: float | None = None
    """Only in an aggregator's file. Release 0.5.0 did not record it."""
