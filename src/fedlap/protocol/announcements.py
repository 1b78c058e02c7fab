"""What aggregators need to answer check-ins for the leader, and what they report to it."""

from typing import Literal

import msgspec

from fedlap.protocol.device_messages import AggregatorAddress, CheckIn, LinkRates, RecordPosition
from fedlap.protocol.encoding import Message
from fedlap.protocol.fleet_messages import ClientContact, FleetSnapshot

JobState = Literal["idle", "running", "ended"]
"""Clients are invited only while the job is running. A paused job is idle."""


class AnnouncedRound(Message, frozen=True):
    round: int
    client_ids: tuple[str, ...] = ()
    """The members that the base entry lacks in this round, or if the round is new in its newest one."""
    deadline_seconds: float | None = None
    """Counted from AnnouncedJob.leader_seconds."""
    transfer_seconds: float | None = None
    max_stripes: int | None = None
    step_count: int | None = None
    removed_ids: tuple[str, ...] = ()


class AnnouncedJob(Message, frozen=True, kw_only=True):
    """A job's entry. Its clients are a delta, which job_clients.py writes and reads. All else is complete."""

    number: int = 0
    """The Announcement.number at which this entry, or the list of aggregators, last changed."""
    base_number: int = 0
    """The entry of the same epoch whose clients this one changes. With 0 it lists all clients."""
    leader_seconds: float = 0.0
    """The leader's clock when it made the entry."""
    state: JobState = "idle"
    latest_version: int = 0
    rounds: tuple[AnnouncedRound, ...] = ()
    unassigned_ids: tuple[str, ...] = ()
    """The invited clients that are in none of `rounds`, unless the base entry has them as such."""
    removed_unassigned_ids: tuple[str, ...] = ()
    uninvited_ids: tuple[str, ...] = ()
    """All members of `rounds` that serve another job. They may still upload."""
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
    leader_seconds: float = 0.0
    """The leader's clock when it sent the announcement."""
    jobs: dict[str, AnnouncedJob] = msgspec.field(default_factory=dict)
    """The entries that the receiver lacks. Another job of the view keeps its entry, even a former leader's.
    A client is invited to at most one job."""
    aggregators: tuple[AggregatorAddress, ...] = ()
    download_urls: tuple[str, ...] = ()
    failure_timeout_seconds: float = 10.0
    """The silence after which one server suspects another."""


class ClientReport(msgspec.Struct, frozen=True, array_like=True, gc=False):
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


class CheckInUpdate(Message, frozen=True, kw_only=True):
    """The part of an exchange's request for whatever answers check-ins. It needs only the view beside it."""

    announcement: Announcement | None = None
    """Sent until the aggregator has acknowledged it."""
    invited_ids: dict[str, tuple[str, ...]] = msgspec.field(default_factory=dict)
    """The clients of the previous batch that are invited, of those that awaited a decision."""
    check_in_demand: dict[str, float] = msgspec.field(default_factory=dict)
    """Per running job, the check-ins per second of eligible idle clients that it needs here."""
    is_takeover: bool = False
    """Report the clients that a former leader invited."""
    needs_fleet_snapshot: bool = False
    """The leader has had no reply since its election, or since it lost this aggregator."""


class CheckInBatch(Message, frozen=True):
    """The answer to a CheckInUpdate: the check-ins since the previous batch."""

    job_reports: dict[str, list[ClientReport]] = msgspec.field(default_factory=dict)
    """Of the clients that are invited to a job, or whose check-in describes it."""
    first_contacts: tuple[ClientReport, ...] = ()
    """Of the other clients, which any job may invite."""
    idle_count: int = 0
    """Uninvited clients that are due to return to this aggregator."""
    contacts: tuple[ClientContact, ...] = ()
    fleet_snapshot: FleetSnapshot | None = None
    unadopted_job_ids: frozenset[str] = frozenset()
    """The announced jobs whose view or base entry is missing. The leader then sends a complete entry."""
