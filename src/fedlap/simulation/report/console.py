"""Terminal output of `fedlap simulate`."""

import sys
import time

from fedlap.protocol.errors import FedlapError
from fedlap.simulation.progress import Progress
from fedlap.simulation.report.figures import Report
from fedlap.simulation.run_directory import RunDirectory


class ProgressPrinter:
    """Prints a line to standard error for each stage and each committed round."""

    def __init__(self) -> None:
        self._start_time = time.monotonic()
        self._stage = ""
        self._last_round = 0

    def __call__(self, progress: Progress) -> None:
        if progress.stage != self._stage:
            self._stage = progress.stage
            self._print_line(progress.stage)
        if (status := progress.status) is not None:
            for summary in status.history:
                if summary.round > self._last_round:
                    self._last_round = summary.round
                    self._print_line(
                        f"round {summary.round}/{status.spec.rounds}: {summary.counted_count} of "
                        f"{summary.assigned_count} updates, {summary.scheduled_steps} scheduled steps, "
                        f"commit {summary.commit_seconds:.2f} s"
                    )

    def _print_line(self, text: str) -> None:
        print(f"{time.monotonic() - self._start_time:7.1f} s  {text}", file=sys.stderr, flush=True)


def print_outcome(report: Report, run: RunDirectory) -> None:
    """Print the main figures. Raise FedlapError if the run failed."""
    if report.effective_ratio is not None:
        print(
            f"effective_ratio {report.effective_ratio:.3f} = time_ratio {report.time_ratio:.3f} / "
            f"counted_work {report.counted_work:.3f}"
        )
    print(
        f"{report.rounds_committed} rounds, {report.faults_injected} faults, "
        f"{len(report.violations)} violations, shaping: {report.shaping}"
    )
    for job_id, job in report.jobs.items():
        ratio = f", effective_ratio {job.effective_ratio:.3f}" if job.effective_ratio else ""
        print(f"job {job_id}: {job.rounds_committed} of {job.rounds_allowed} rounds{ratio}")
    for fault in report.faults:
        if fault.max_delay_periods is not None and all(
            fault.index < other for other in fault.concurrent_indexes
        ):
            indexes = ", ".join(map(str, (fault.index, *fault.concurrent_indexes)))
            print(f"faults[{indexes}] delayed a round by at most {fault.max_delay_periods:.2f} periods")
    for address in report.lost_hosts:
        print(f"Host {address} did not finish. The figures include the records that it had sent.")
    print(f"Report: {run.report_path} and report.html. report.md shows where the time went.")
    if report.errors:
        raise FedlapError("; ".join(report.errors))
