"""What operators did and were told. The clients' and servers' records are in fedlap.simulation.history."""

import re
import secrets
from collections.abc import Iterable
from operator import attrgetter
from pathlib import Path

import msgspec

ENDED_PHASES = ("finished", "cancelled")
_BUDGET_PATTERN = "also covers|covers all jobs"
_FILE_SUFFIX = ".events.jsonl"
_FILE_NAME = secrets.token_hex(6) + _FILE_SUFFIX


class _Event(msgspec.Struct, frozen=True, tag=True):
    time: float


class CommandEnded(_Event, frozen=True):
    """One request to one coordinator. Its token's `subject` is unique, so the audit log shows its effect."""

    start_time: float
    subject: str
    url: str
    action: str
    job_id: str
    status: int
    """0 if no reply arrived."""
    phase: str | None = None
    """The phase that the reply or refusal names, or "absent"."""
    version: int = -1
    digest: str = ""
    message: str = ""
    origin_id: str = ""
    """The job that a submission continues."""
    spec: dict = msgspec.field(default_factory=dict)
    """That of a submission."""
    sources: tuple[str, ...] = ()
    """As JOB@VERSION: a submission's baseline, if any, and then its origin or candidate."""
    after_job_id: str = ""

    @property
    def is_budget_refusal(self) -> bool:
        return (
            self.action == "submit" and self.status == 400 and bool(re.search(_BUDGET_PATTERN, self.message))
        )

    @property
    def has_lost_budget(self) -> bool:
        return self.action == "resume" and self.status == 409 and "spent or reserved" in self.message


class BackupCreated(_Event, frozen=True):
    chains: list[list[str]]
    """Each job's manifest digests."""


class BackupRestored(_Event, frozen=True):
    chains: list[list[str]]


class StateCollected(_Event, frozen=True):
    """The service's state when no command was under way and every job had ended."""

    chains: dict[str, list[str]]
    """By job id, in the order of submission."""
    audit_log: list[dict]


class SiteLost(_Event, frozen=True):
    """A site was down, a remaining coordinator and key holder restarted, and the site returned."""

    restart_time: float
    """When both had been killed."""
    return_time: float
    unexcluded_ids: tuple[str, ...]
    """Those that the leaders had to exclude before the restarts, and did not."""
    unready_ids: tuple[str, ...]
    """The replicas that neither led nor followed at the end."""


class BudgetExhausted(_Event, frozen=True):
    """A job's status has long reported spent budgets at `version`, so an operator cancels the job."""

    job_id: str
    version: int


class EnrolmentEnded(_Event, frozen=True):
    start_time: float
    client_id: str
    subject: str | None
    """That of the token and the credential. None for a refusal."""
    message: str = ""


class TokenUsed(_Event, frozen=True):
    """An aggregator answered a request without a ticket: 403 if it admitted the token."""

    start_time: float
    client_id: str
    url: str
    status: int
    issue_start_time: float
    issue_end_time: float


class DeviceRevoked(_Event, frozen=True):
    """An issuer's revocation started, or succeeded."""

    client_id: str
    is_confirmed: bool


Event = (
    CommandEnded
    | BackupCreated
    | BackupRestored
    | StateCollected
    | SiteLost
    | BudgetExhausted
    | EnrolmentEnded
    | TokenUsed
    | DeviceRevoked
)


def write_event(record_directory: Path, event: Event) -> None:
    record_directory.mkdir(parents=True, exist_ok=True)
    with (record_directory / _FILE_NAME).open("ab", buffering=0) as file:
        file.write(msgspec.json.encode(event) + b"\n")


def read_events(record_directory: Path) -> list[Event]:
    decoder = msgspec.json.Decoder(Event)
    paths = record_directory.rglob(f"*{_FILE_SUFFIX}")
    return sorted(
        (event for path in paths for event in decoder.decode_lines(path.read_bytes())), key=attrgetter("time")
    )


def find_end_times(events: Iterable[Event]) -> dict[str, float]:
    """Return by job the time of the first event that shows it as ended."""
    end_times: dict[str, float] = {}
    for event in events:
        if isinstance(event, StateCollected):
            end_times = dict.fromkeys(event.chains, event.time) | end_times
        elif isinstance(event, CommandEnded) and event.phase in ENDED_PHASES:
            end_times.setdefault(event.job_id, event.time)
    return end_times
