"""The stored and wire form of aggregation/fleet_sample.py."""

import msgspec

from fedlap.protocol.attributes import Attributes
from fedlap.protocol.encoding import Message
from fedlap.protocol.privacy import BudgetReport


class SampledClient(Message, frozen=True):
    client_id: str
    token_id: str
    seen_at: float
    """The time of its latest check-in. In a SampleSnapshot it is relative to the snapshot's creation."""
    job_id: str | None = None
    """The job that was announced at that time."""
    first_version: int = 0
    """That job's latest version at the client's first check-in."""
    is_unable: bool = False
    """It could not train a job, for another cause than its budget, and has loaded no model since."""
    attributes: Attributes = msgspec.field(default_factory=dict)
    budget: BudgetReport | None = None
    first_budget: BudgetReport | None = None
    """The one with the highest remaining_cost."""
    account: str | None = None
    unavailable_cost: float = 0.0
    """The job's whole budget in `account` less remaining_cost. A restore can drop the job's descriptor."""


class SampleSnapshot(Message, frozen=True):
    clients: tuple[SampledClient, ...] = ()
    bit_count: int = 0
    """As in HashSample."""


class FleetSnapshot(Message, frozen=True):
    present: SampleSnapshot = SampleSnapshot()
    measured: dict[str, SampleSnapshot] = msgspec.field(default_factory=dict)
    """Both are as in FleetSample."""
