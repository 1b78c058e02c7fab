"""Terminal output of jobs and progress. Only a progress display imports Rich, which a device may omit."""

import contextlib
import statistics
from collections.abc import Iterable, Iterator, Sequence
from typing import TYPE_CHECKING

from fedlap.protocol.fleet_messages import EligibleClients
from fedlap.protocol.job import JobDescriptor, JobSpec
from fedlap.protocol.operator_messages import JobStatus, LossDetail, RoundSummary
from fedlap.protocol.privacy import STRIPE_COUNT

if TYPE_CHECKING:
    import rich.progress

_ROUND_HEADER = "round  block  updates  refused  diverged    train loss  patch MB  unmasked  held-out"
_RECENT_ROUND_COUNT = 10


def escape_text(text: str) -> str:
    """Make a user's or a model's text safe for one line of a terminal."""
    return "".join(character if character.isprintable() else repr(character)[1:-1] for character in text)


def format_table(rows: Sequence[Sequence[str]]) -> str:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)


def _describe_masking(job: JobDescriptor) -> list[tuple[str, str]]:
    from fedlap.aggregation.sizing.planning import describe_privacy

    masking = job.get_masking()
    return [
        ("upload", f"up to {masking.ring_bits * masking.max_stripes / STRIPE_COUNT:g} bits per parameter"),
        ("clipping", f"at an RMS of {masking.clip_level * masking.scale:.3g}"),
        ("privacy", describe_privacy(job)),
    ]


def format_eligible_clients(spec: JobSpec, clients: EligibleClients | None) -> str:
    from fedlap.aggregation.fleet.eligible_clients import explain_no_eligible_client

    if clients is None or not clients.sample_size:
        text = "unknown, because " + ("no client has checked in" if clients else "the cluster did not answer")
        planned = "all enrolled clients"
    else:
        text, planned = (
            f"{clients.count:,} of {clients.fleet_size:,}",
            f"{max(clients.min_count, spec.clients_per_round):,}",
        )
        if clients.min_count < clients.max_count:
            text = f"about {text} (95% interval {clients.min_count:,} to {clients.max_count:,})"
        if cause := explain_no_eligible_client(spec.eligibility, clients):
            text += f"; {escape_text(cause)}"
        elif clients.max_count < (spec.fleet_size or spec.clients_per_round):
            text += f", fewer than {'fleet_size' if spec.fleet_size else 'clients_per_round'}"
    planned = f"fleet_size = {spec.fleet_size:,}" if spec.fleet_size else planned
    return f"Eligible clients: {text}. The job is planned for {planned}."


def format_descriptor(job: JobDescriptor) -> str:
    layout, spec = job.layout, job.spec
    if comparison := job.comparison:
        return format_table(
            [
                ("baseline", comparison.baseline),
                ("candidate", comparison.candidate),
                ("min_updates", f"{job.min_updates} of {spec.clients_per_round}"),
                ("gain_clip", f"{job.get_masking().gain_clip:g} nats"),
                _describe_masking(job)[-1],
            ]
        )
    block_size_bytes = max(block.size_bytes for block in layout.blocks)
    size_bytes = sum(item.size_bytes for item in layout.blocks) + sum(
        item.size_bytes for item in layout.assets
    )
    return format_table(
        [
            *([("continues", job.origin)] if job.origin else []),
            ("model", f"{escape_text(layout.source)} ({size_bytes / 1e6:.1f} MB)"),
            ("blocks", f"{len(layout.blocks)} of up to {block_size_bytes / 1e6:.1f} MB, {layout.dtype}"),
            ("files for clients", ", ".join(asset.file_name for asset in layout.client_assets)),
            ("rounds", f"{spec.rounds} ({spec.rounds / len(layout.blocks):.1f} passes over the blocks)"),
            ("learning_rate", f"{job.learning_rate:.3g}"),
            ("server rate", f"{job.server_learning_rate:.3g}"),
            ("min_updates", f"{job.min_updates} of {spec.clients_per_round}"),
            *_describe_masking(job),
        ]
    )


def _format_loss(loss: float | None, detail: LossDetail) -> str:
    if loss is None:
        return "diverged" if detail.has_diverged else "-"
    return f"{loss:.2f} ±{detail.error:.2f}" if detail.error else f"{loss:.3f}"


def _format_held_out(summary: RoundSummary) -> str:
    if gain := summary.gain:
        note = f", clipped at {gain.clip:.2g}" if gain.is_near_clip else ""
        return f"gain {gain.format_value()}, v{gain.version} over v{gain.reference_version}{note}"
    loss = _format_loss(summary.held_out_loss, summary.held_out_detail)
    return loss if summary.held_out_loss is None else f"loss {loss}"


def format_round(summary: RoundSummary) -> str:
    train_loss = _format_loss(summary.train_loss, summary.train_detail)
    released_share = "-" if summary.released_share is None else f"{summary.released_share:.0%}"
    return (
        f"{summary.round:>5}  {summary.block:>5}  {summary.counted_count:>7}  "
        f"{sum(summary.refusal_counts.values()):>7}  {summary.diverged_count:>8}  {train_loss:>12}  "
        f"{summary.patch_size_bytes / 1e6:>8.2f}  {released_share:>8}  {_format_held_out(summary)}"
    )


def format_headline(status: JobStatus) -> str:
    position = f"version {status.latest_version} of {status.spec.rounds}"
    return f"{status.job_id}: {status.phase}, {position}. {escape_text(status.reason)}"


def format_status(status: JobStatus) -> str:
    lines = [format_headline(status), f"Privacy: {escape_text(status.privacy)}"]
    if status.phase != "finished":  # A finished job's reason has them.
        lines += [f"Evaluation: {clause}" for clause in status.quality.list_clauses()]
    lines += map(escape_text, status.describe_targeting())
    lines += [f"Damaged: {loss}" for loss in status.losses]
    if status.origin:
        lines.append(f"Continues: {status.origin}")
    if status.submitter:
        lines.append(f"Submitted by: {status.submitter}")
    if status.manifest_digests:
        lines.append(f"Manifest digest: {status.manifest_digests[-1]}")
    for item in status.open_rounds:
        deadline = (
            "no deadline yet" if item.deadline_seconds is None else f"due in {item.deadline_seconds:.1f} s"
        )
        lines.append(
            f"Round {item.round} (block {item.block}): "
            f"{item.delivered_count} of {item.assigned_count} updates delivered, {deadline}"
        )
    lines += [f"Plan: {escape_text(reason)}" for reason in status.plan_reasons]
    lines += [escape_text(refusal.describe_refusal()) for refusal in status.client_refusals]
    if status.client_faults:
        lines.append(f"Faults: {'; '.join(status.client_faults)}. See `fedlap fleet funnel {status.job_id}`.")
    shares = [item.released_share or 1.0 for item in status.history[-_RECENT_ROUND_COUNT:]]
    if shares and (share := statistics.median(shares)) < 1:
        lines.append(
            f"Recent rounds unmask only {share:.0%} of the trained values: slow links send fewer, and each "
            "needs the minimum sum size. Raise clients_per_round, or lower upload_bits."
        )
    if status.history and status.spec.kind == "training":
        lines += ["", _ROUND_HEADER, *map(format_round, status.history[-_RECENT_ROUND_COUNT:])]
    return "\n".join(lines)


def list_expiry_lines(status: JobStatus) -> list[str]:
    return [
        f"Deleted job {job_id} and its versions, because of retained_job_count."
        for job_id in status.expired_job_ids
    ]


def format_jobs(jobs: Iterable[JobStatus]) -> str:
    rows = [
        (
            job.job_id,
            job.reason_code if job.reason_code == "finished_diverged" else job.phase,
            f"{job.latest_version}/{job.spec.rounds}",
            escape_text(job.spec.name),
        )
        for job in jobs
    ]
    return format_table([("job", "phase", "version", "name"), *rows]) if rows else "No jobs."


class ProgressDisplay:
    """One progress bar on standard error, below one line per committed round on standard output."""

    def __init__(self, progress: "rich.progress.Progress") -> None:
        self._progress = progress
        self._printed_round = 0

    def show_stage(self, stage: str, completed_count: int = 0, total_count: int | None = None) -> None:
        for task in self._progress.tasks:
            if task.total != total_count:
                self._progress.remove_task(task.id)
        task_id = next(iter(self._progress.task_ids), None)
        if task_id is None:
            task_id = self._progress.add_task(stage, total=total_count)
        self._progress.update(task_id, description=escape_text(stage), completed=completed_count)

    def announce_stage(self, stage: str) -> None:
        """Show a stage of unknown length, and leave a line for it."""
        if stage not in (task.description for task in self._progress.tasks):
            print(f"{stage}...", flush=True)
        self.show_stage(stage)

    def show_job(self, status: JobStatus) -> None:
        self.show_stage(status.reason, status.latest_version, status.spec.rounds)
        for summary in status.history if status.spec.kind == "training" else ():
            if self._printed_round < summary.round:
                if not self._printed_round:
                    print(_ROUND_HEADER)
                print(format_round(summary), flush=True)
                self._printed_round = summary.round


@contextlib.contextmanager
def open_progress_display() -> Iterator[ProgressDisplay]:
    import rich.progress
    from rich.console import Console

    console = Console(stderr=True)
    with rich.progress.Progress(
        rich.progress.BarColumn(bar_width=20),
        rich.progress.TaskProgressColumn(),
        rich.progress.TimeElapsedColumn(),
        rich.progress.TextColumn("{task.description}", markup=False),
        console=console,
        transient=True,
        disable=not console.is_terminal,
        redirect_stdout=Console().is_terminal,
    ) as progress:
        yield ProgressDisplay(progress)
