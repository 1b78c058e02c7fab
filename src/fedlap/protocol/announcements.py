"""What aggregators need to answer check-ins for the leader, and what they report to it."""

from typing import Literal

import msgspec

from fedlap.protocol.device_messages import AggregatorAddress, CheckIn, LinkRates, RecordPosition
from fedlap.protocol.encoding import Message

JobState = Literal["idle", "running", "ended"]
"""Clients are invited only while the job is running. A paused job is idle."""


class AnnouncedRound(Message, frozen=True):
    round: int
    client_ids: tuple[str, ...]
    """Only these clients may upload."""
    deadline_seconds: float | None = None
    """Counted from the request that carries the announcement."""
    transfer_seconds: float | None = None
    max_stripes: int | None = None
    step_count: int | None = None


class AnnouncedJob(Message, frozen=True, kw_only=True):
    number: int = 0
    """The Announcement.number at which this entry, or the list of aggregators, last changed."""
    state: JobState = "idle"
    latest_version: int = 0
    rounds: tuple[AnnouncedRound, ...] = ()
    unassigned_ids: tuple[str, ...] = ()
    """The invited clients that are in none of `rounds`."""
    uninvited_ids: tuple[str, ...] = ()
    """The members of `rounds` that serve another job. They may still upload."""
    aggregator_weights: dict[str, float] = msgspec.field(default_factory=dict)
    """AggregatorAddress.weight for this job's clients, by node id. The default is 1."""
    incarnations: dict[str, str] = msgspec.field(default_factory=dict)
    """AggregatorAddress.incarnation for this job's clients, by node id. The default is the header's."""
    fleet_rates: LinkRates | None = None
    stall_timeout_seconds: float = 10.0
    report_interval_seconds: float = 10.0
    """Longest hold of a check-in. The next one tells the leader that the client is still present."""


class Announcement(Message, frozen=True, kw_only=True):
    """All that is needed to answer any invited client. Each of an epoch has its own `number`."""

    position: RecordPosition
    number: int
    jobs: dict[str, AnnouncedJob] = msgspec.field(default_factory=dict)
    """The entries that the receiver lacks. Another job of the view keeps its entry, even a former leader's.
    A client is invited to at most one job."""
    aggregators: tuple[AggregatorAddress, ...] = ()
    download_urls: tuple[str, ...] = ()
    failure_timeout_seconds: float = 10.0
    """The silence after which one server suspects another."""


class ClientReport(msgspec.Struct, frozen=True, array_like=True):
    client_id: str
    check_in: CheckIn
    """Describes an announced job. One about another job is replaced by a first contact."""
    is_invited: bool = False
    """False: the client awaits the leader's decision."""
    age_seconds: float = 0.0
    is_inherited: bool = False
    """A former leader invited the client."""
    token_id: str = ""
    """Of the token that authenticated the check-in."""
