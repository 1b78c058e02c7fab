"""What operators did and were told. The clients' and servers' records are in fedlap.simulation.history."""

import secrets
from collections.abc import Iterable
from operator import attrgetter
from pathlib import Path

import msgspec

ENDED_PHASES = ("finished", "cancelled")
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

    @property
    def is_budget_refusal(self) -> bool:
        return self.action == "submit" and self.status == 400 and "also covers" in self.message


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


Event = CommandEnded | BackupCreated | BackupRestored | StateCollected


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
