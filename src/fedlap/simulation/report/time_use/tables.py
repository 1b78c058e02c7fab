"""The tables of where the time went, as text for report.md and report.html."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from fedlap.protocol.timeline import PhaseTimes, format_causes, format_steps
from fedlap.simulation.report.time_use.nodes import NodeUse
from fedlap.simulation.report.time_use.rounds import JobTimes, RoundTimes

_MAX_ROUND_COUNT = 20


class Table(NamedTuple):
    title: str
    note: str
    header: Sequence[str]
    rows: Sequence[Sequence[str]]


def list_tables(jobs: Mapping[str, JobTimes]) -> Iterator[Table]:
    """The first of `jobs` gets all tables, and each other one those of its rounds."""
    if not jobs:
        return
    yield Table(
        "Time and limit, seconds",
        "The limit is all training, and then the last upload and patch on the median link.",
        ("Job", "Rounds", "Time", "Limit", "Time / limit", "Parts of the limit"),
        [_format_limit(job_id, job) for job_id, job in jobs.items()],
    )
    main_job, *_ = jobs.values()
    for job_id, job in jobs.items():
        yield from _list_round_tables(job_id, job.rounds, _MAX_ROUND_COUNT if job is main_job else 4)
        if job is main_job:
            yield from _list_shared_tables(jobs, main_job.nodes)


def render_markdown(jobs: Mapping[str, JobTimes]) -> str:
    lines = ["# Where the time goes"]
    for title, note, header, rows in list_tables(jobs):
        lines += ["", f"## {title}", "", note, "", f"| {' | '.join(header)} |", "|---" * len(header) + "|"]
        lines += [f"| {' | '.join(row)} |" for row in rows]
    return "\n".join([*lines, ""])


def _format_limit(job_id: str, job: JobTimes) -> list[str]:
    limit_seconds = sum(job.limit_seconds.values())
    times = f"{job.wall_seconds:,.1f}", f"{limit_seconds:,.1f}", f"{job.wall_seconds / limit_seconds:.3f}"
    parts = ", ".join(
        f"{name.replace('_', ' ')} {seconds:,.1f}" for name, seconds in job.limit_seconds.items()
    )
    return [job_id, str(len(job.rounds)), *times, parts]


def _list_round_tables(job_id: str, rounds: Sequence[RoundTimes], max_row_count: int) -> Iterator[Table]:
    shown, note = rounds, ""
    if len(rounds) > max_row_count:
        by_period = sorted(rounds[1:-1], key=lambda item: -item.period_seconds)
        slowest = by_period[: max_row_count // 2 - 1]
        samples = (rounds[0], rounds[-1], by_period[len(by_period) // 2], *slowest)
        shown = [item for item in rounds if any(item is sample for sample in samples)]
        note = " These are the first, last, median and slowest rounds. report.json has all."
    yield Table(
        f"Phases of {job_id}",
        f"Seconds since the first assignment, by which 50% / 90% / all clients had finished.{note}",
        ("Round", "Period", "Counted", "Training", "Upload", "Close", "Commit", "Install", "Busiest server"),
        [_format_phases(item) for item in shown],
    )
    causes = {str(item.round): _list_causes(item) for item in shown}
    columns = zip(*map(_list_causes, rounds), strict=True)
    causes["All"] = [dict(sum(map(Counter, column), Counter[str]()).most_common()) for column in columns]
    yield Table(
        f"Why the last were last in {job_id}",
        "Each of the last 10% counts under its fault, or else under the step in which it lost the most time.",
        ("Round", "Training", "Upload", "Install", "Uncounted assignments"),
        [[name, *map(format_causes, row)] for name, row in causes.items()],
    )


def _format_phases(item: RoundTimes) -> list[str]:
    training, upload, install = (
        x.format_times() if x else "-" for x in (item.training, item.upload, item.install)
    )
    commit = f"{item.announcement_seconds - item.close_seconds:.1f}: {format_steps(item.step_seconds)}"
    server = "-"
    if item.busiest_server:
        name, use = item.busiest_server
        server = f"{name}: loop {use.loop_share:.0%}, queued {use.loop_queue_share:.0%}"
        server += f", steal {use.host_steal_share:.0%}"
    counts = (
        str(item.round),
        f"{item.period_seconds:.1f}",
        f"{item.upload.client_count if item.upload else 0:,}",
    )
    return [*counts, training, upload, f"{item.close_seconds:,.1f}", commit, install, server]


def _list_causes(item: RoundTimes) -> list[dict[str, int]]:
    phases: list[PhaseTimes | None] = [item.training, item.upload, item.install]
    return [*(phase.tail_causes if phase else {} for phase in phases), item.uncounted_causes]


def _list_shared_tables(jobs: Mapping[str, JobTimes], nodes: Mapping[str, NodeUse]) -> Iterator[Table]:
    def create_table(title: str, note: str, columns: Sequence[Mapping[str, str]]) -> Table:
        rows = [[key.replace("_", " "), *(item.get(key, "-") for item in columns)] for key in columns[0]]
        return Table(title, note, ("", *jobs), rows)

    yield create_table(
        "Single requests",
        "The median / the slowest or largest 1%.",
        [
            {
                name: " / ".join(f"{x or 0:,.{0 if 'bytes' in name else 2}f}" for x in (item.p50, item.p99))
                for name, item in job.requests.items()
            }
            for job in jobs.values()
        ],
    )
    yield create_table(
        "What invited clients did",
        "Until 90% of the last round's installs. Time counts in the first row that applies.",
        [{name: f"{share:.1%}" for name, share in job.activity_shares.items()} for job in jobs.values()],
    )
    yield create_table(
        "Invited seconds per counted update",
        "The parts of client_seconds_per_update.",
        [{name: f"{x:.1f}" for name, x in job.invited_seconds_per_update.items()} for job in jobs.values()],
    )
    yield Table(
        "What servers and the fleet's hosts did",
        "Until the same time. Loop is the share of the time that the event loop ran, and queued the share "
        "that it waited for a core. Computing and disk are the shares in which any thread was runnable or "
        "waited for the disk. In the rest, a server waits for messages. Steal time went to other machines.",
        (
            *("Node", "Cores", "In the kernel", "Loop", "Queued", "Computing", "Disk", "Host busy", "Steal"),
            *("Received MB/s", "Sent MB/s", "Written MB/s"),
        ),
        [
            [name, *(_format_rate(key, getattr(use, key)) for key in use.__struct_fields__)]
            for name, use in nodes.items()
        ],
    )


def _format_rate(key: str, value: float) -> str:
    return f"{value:.0%}" if "share" in key else f"{value / 1e6:.1f}" if "bytes" in key else f"{value:.2f}"
