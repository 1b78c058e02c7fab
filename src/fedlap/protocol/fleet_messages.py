"""The stored and wire form of aggregation/fleet/fleet_sample.py, and the estimates from it."""

import msgspec

from fedlap.protocol.attributes import Attributes
from fedlap.protocol.encoding import Message
from fedlap.protocol.periods import Periods
from fedlap.protocol.privacy import BudgetReport


class SampledClient(Message, frozen=True):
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
    """Both are as in FleetSample."""
