"""Where a round's time goes, as an operator and a simulation's report see it."""

from collections import Counter
from collections.abc import Mapping, Sequence

import msgspec

from fedlap.protocol.encoding import Message

LOAD_PATH = "/node/v1/load"  # Served by every node: GET -> LoadCounters

TAIL_SHARE = 0.1
TIMES_NOTE = "Seconds since the round opened, by which 50% / 90% / all of its clients had finished."
INHERITED_NOTE = "change of leader, which may have seen the clients late"


class PhaseTimes(Message, frozen=True):
    """When half of a round's clients, 90% of them and the last one had finished a phase."""

    client_count: int
    p50_seconds: float
    p90_seconds: float
    end_seconds: float
    tail_causes: dict[str, int] = msgspec.field(default_factory=dict)
    """The number of clients of each cause among the last 10%, with the most frequent one first."""

    def format_times(self) -> str:
        digit_count = 0 if self.end_seconds >= 100 else 1
        times = (self.p50_seconds, self.p90_seconds, self.end_seconds)
        return " / ".join(f"{seconds:,.{digit_count}f}" for seconds in times)


class LoadCounters(Message, frozen=True):
    """They only grow, so two readings give the load between them, even if others were lost."""

    start_id: float
    """Changes when the node restarts."""
    clock_seconds: float
    loop_seconds: float
    """The processor time of the event loop's thread."""
    delay_integral: float
    """The integral of the queue delay over time."""


class ServerLoad(Message, frozen=True):
    """A node's event loop, between two commits of a job."""

    node_id: str
    role: str
    busy_share: float
    queue_delay_seconds: float
    """The mean wait of new work. It also rises if the host gives the node too little processor time."""

    @property
    def pressure(self) -> float:
        """Orders servers. A queue delay of 0.1 s counts like a loop that is always busy."""
        return self.busy_share + 10 * self.queue_delay_seconds


class RoundPhases(Message, frozen=True, kw_only=True):
    """The times are seconds since `opened_unix_seconds`."""

    opened_unix_seconds: float
    training: PhaseTimes | None = None
    """Until the client's upload began."""
    upload: PhaseTimes | None = None
    install: PhaseTimes | None = None
    """An estimate for the members of the next rounds. It is added with the next commit."""
    servers: tuple[ServerLoad, ...] = ()
    """The busiest first. The next commit keeps only the two busiest of each role."""
    is_inherited: bool = False
    """A former leader opened the round. What happened before the takeover has the time of the takeover."""


class RoundTimeline(RoundPhases, frozen=True, kw_only=True):
    round: int
    close_seconds: float
    """The earlier of the deadline and the last delivery, at which the commit began."""
    commit_seconds: float
    step_seconds: dict[str, float]


def list_round_rows(rounds: Sequence[RoundTimeline]) -> list[list[str]]:
    """Return a table's header, and one row for each round."""
    rows = [["round", "training", "upload", "last uploads", "commit", "install", "busiest server"]]
    for item in rounds:
        training, upload, install = (
            x.format_times() if x else "-" for x in (item.training, item.upload, item.install)
        )
        cause = (
            "new_leader"
            if item.is_inherited
            else next(iter(item.upload.tail_causes if item.upload else ()), "-")
        )
        commit = f"{item.commit_seconds:.1f} ({format_steps(item.step_seconds, 1)})"
        servers = (
            f"{x.node_id} {x.busy_share:.0%}, {1000 * x.queue_delay_seconds:,.0f} ms" for x in item.servers
        )
        rows.append(
            [str(item.round), training, upload, cause.replace("_", " "), commit, install, next(servers, "-")]
        )
    return rows


def format_causes(counts: Mapping[str, int]) -> str:
    return ", ".join(f"{cause.replace('_', ' ')} {count:,}" for cause, count in counts.items()) or "-"


def format_steps(step_seconds: Mapping[str, float], step_count: int = 3) -> str:
    """Name the longest steps of a commit."""
    return ", ".join(
        f"{name} {seconds:.1f}" for name, seconds in Counter(step_seconds).most_common(step_count)
    )
