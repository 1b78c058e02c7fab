"""The invited clients, what they last reported, and whether they make progress. No I/O."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field

from fedlap.protocol.device_messages import CheckIn, PaceReport

# Above 1, because a current client still lacks a patch when two commits follow each other at once.
_READY_PATCH_COUNT = 1.25
_MAX_SUSPENSION_SECONDS = 3600.0
# One for a lost base model, and one for a corrupt download of it.
_MAX_RESTART_COUNT = 2


def get_task_end(report: CheckIn, reported_at: float) -> float:
    return math.inf if report.task_end_seconds is None else reported_at + report.task_end_seconds


@dataclass(slots=True)
class InvitedClient:
    client_id: str
    report: CheckIn
    reported_at: float
    present_until: float
    """Its next report is due before this time."""
    progress_at: float
    """When it last had fewer bytes to download than before, was ready and unassigned, or delivered."""
    invited_at: float
    token_id: str = ""
    load_progress_at: float = -math.inf
    """When its first load last advanced or ended. An absence does not reset it."""
    failure_count: int = 0
    """Its recent invitations that ended without an update. Clients with fewer have priority."""
    load_seconds: float | None = None
    """From its invitation until it first had nothing to download."""
    min_missing_bytes: float = math.inf
    was_assigned: bool = False
    has_delivered: bool = False
    pace: PaceReport | None = None
    first_download_rate: float | None = None
    """The last one that it reported without an upload rate. Downloads just after a commit are slower."""
    offset: float | None = None
    """Logarithm of its training time / the block's cost."""
    task_end: float = math.inf
    idle_at: float = -math.inf
    """When it could start the first of its open rounds."""
    step_share: float = 1.0
    """The share of a round's steps that its processor can train between the median client's transfers."""
    capacity: float = 1.0
    """The share of the rounds that it can serve, from the first that a new invitation could fill."""
    restart_count: int = 0
    """The calls of restart_download that had an effect since its last delivery."""

    def restart_download(self, report: CheckIn, max_growth_bytes: float) -> None:
        """Measure progress from `report` on, if the missing bytes have grown by over `max_growth_bytes`."""
        missing_bytes = report.loading_bytes if report.pending_bytes is None else report.pending_bytes
        has_grown = (missing_bytes or 0) > self.min_missing_bytes + max_growth_bytes
        has_missed_versions = report.manifest_version > self.report.manifest_version + 1
        if has_grown and not has_missed_versions and self.restart_count < _MAX_RESTART_COUNT:
            self.min_missing_bytes, self.restart_count = math.inf, self.restart_count + 1

    def record_report(self, report: CheckIn, reported_at: float, report_timeout_seconds: float) -> None:
        missing_bytes = report.loading_bytes if report.pending_bytes is None else report.pending_bytes
        was_absent = reported_at > self.present_until + report_timeout_seconds
        if was_absent or report.manifest_version > self.report.manifest_version + 1:
            # Its earlier reports did not include the versions that it missed.
            self.progress_at, self.min_missing_bytes = reported_at, math.inf
        if missing_bytes is not None and missing_bytes < self.min_missing_bytes:
            if self.min_missing_bytes < math.inf and self.load_seconds is None:
                self.load_progress_at = reported_at
            self.progress_at, self.min_missing_bytes = reported_at, missing_bytes
        if report.pending_bytes == 0 and self.load_seconds is None:
            self.load_progress_at, self.load_seconds = reported_at, max(reported_at - self.invited_at, 0.0)
        self.report, self.reported_at = report, reported_at
        self.present_until = reported_at + report_timeout_seconds
        self.pace = report.pace or self.pace
        if report.upload_bytes_per_second is None:
            self.first_download_rate = report.download_bytes_per_second
        self.task_end = get_task_end(report, reported_at)

    def record_delivery(self, round_number: int, elapsed_seconds: float | None) -> None:
        """Take the fastest delivery as the pace of a client that reports none."""
        self.has_delivered, self.restart_count = True, 0
        if self.report.pace is None and elapsed_seconds is not None:
            seconds = min(elapsed_seconds, self.pace.train_seconds if self.pace else math.inf)
            self.pace = PaceReport(round_number, max(seconds, 1e-3))

    @property
    def suspension_seconds(self) -> float:
        return min(self.report.suspension_seconds, _MAX_SUSPENSION_SECONDS)

    @property
    def expected_until(self) -> float:
        """When its absence begins, which an announced suspension delays."""
        return self.present_until + self.suspension_seconds

    def is_ready(self, latest_version: int, patch_size_bytes: float, now: float) -> bool:
        """Predict whether the client is present and within about one patch of `latest_version`."""
        report = self.report
        if report.pending_bytes is None or now > min(self.present_until, self.task_end):
            return False
        pending_bytes = report.pending_bytes + (latest_version - report.manifest_version) * patch_size_bytes
        pending_bytes -= (report.download_bytes_per_second or 0.0) * (now - self.reported_at)
        return pending_bytes <= _READY_PATCH_COUNT * patch_size_bytes


@dataclass
class ClientReadiness:
    """The invited clients by state."""

    ready: list[InvitedClient] = field(default_factory=list)
    catching_up: list[InvitedClient] = field(default_factory=list)
    stalled: list[InvitedClient] = field(default_factory=list)
    """Present, but without progress for the progress timeout."""
    absent: list[InvitedClient] = field(default_factory=list)

    def retain_clients(self, clients: Mapping[str, InvitedClient]) -> None:
        for group in (self.ready, self.catching_up, self.stalled, self.absent):
            group[:] = [client for client in group if clients.get(client.client_id) is client]
