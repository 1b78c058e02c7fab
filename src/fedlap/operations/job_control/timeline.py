"""A job's rounds for operators and their tools: where the time went, and one row of metrics for each."""

from collections.abc import AsyncIterator

from msgspec.structs import asdict

from fedlap.operations.job_control.jobs import watch_job
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import NotFoundError
from fedlap.protocol.operator_messages import RoundSummary
from fedlap.protocol.timeline import RoundTimeline

MetricRow = dict[str, float]


async def fetch_timeline(
    client: OperatorClient, job_id: str, round_number: int | None = None
) -> list[RoundTimeline]:
    """Return the committed rounds, or only `round_number`. Those of earlier releases are omitted."""
    status = await client.get_job(job_id)
    rounds = [timeline for summary in status.history if (timeline := summary.create_timeline())]
    selected_rounds = [item for item in rounds if round_number in (None, item.round)]
    if round_number is not None and not selected_rounds:
        known = f"rounds {rounds[0].round} to {rounds[-1].round} have one" if rounds else "no round has one"
        raise NotFoundError(f"round {round_number} of job {job_id} has no timeline; {known}")
    return selected_rounds


async def watch_metrics(client: OperatorClient, job_id: str) -> AsyncIterator[MetricRow]:
    """Yield a row for each round from the first, until the job is finished, cancelled or paused."""
    row_count = 0
    async for status in watch_job(client, job_id):
        for index in range(row_count, len(status.history)):
            yield _create_row(status.history[index], status.history[index - 1] if index else None)
            row_count = index + 1


def _create_row(summary: RoundSummary, previous: RoundSummary | None) -> MetricRow:
    """A figure that the round lacks has no key."""
    row = {key: value for key, value in asdict(summary).items() if type(value) in (int, float)}
    row["refused_count"] = sum(summary.refusal_counts.values())
    if previous and not summary.was_paused:
        row["period_seconds"] = summary.committed_unix_seconds - previous.committed_unix_seconds
    if gain := summary.gain:
        name = "step_gain" if gain.reference_version else "gain"
        row |= {name: gain.value, f"{name}_error": gain.error, f"{name}_version": gain.version}
    for name in ("training", "upload"):
        if phase := getattr(summary.phases, name, None):
            row |= {f"{name}_{key}": value for key, value in asdict(phase).items() if key.endswith("seconds")}
    return row
