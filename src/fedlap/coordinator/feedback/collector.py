"""Sorts the clients' reports into losses, measured times and refusals. No I/O."""

from collections import Counter, defaultdict
from collections.abc import Container, Sequence
from statistics import median

from msgspec.structs import replace

from fedlap.coordinator.feedback.loss_curve import list_held_out_losses
from fedlap.coordinator.feedback.losses import REPORT_WINDOW_ROUNDS, LossReportStore
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import LossReport
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.operator_messages import RefusalSummary, RoundSummary

_MAX_MESSAGES_PER_REASON = 10_000


class FeedbackCollector:
    def __init__(self, job: JobDescriptor, history: Sequence[RoundSummary] = ()) -> None:
        self._job = job
        self._recorded_train_rounds = {item.round for item in history if item.train_loss is not None}
        self._recorded_held_out_versions = {
            version
            for version, loss, detail in list_held_out_losses(history)
            if loss is not None or detail.has_diverged
        }
        self._refusing_ids: defaultdict[str, set[str]] = defaultdict(set)
        """By reason."""
        self._messages: defaultdict[str, dict[str, str]] = defaultdict(dict)
        """By reason and client."""
        self._train_seconds: defaultdict[int, dict[str, float]] = defaultdict(dict)
        self.losses = LossReportStore(job)

    def inherit_losses(self, previous: "FeedbackCollector") -> None:
        """`previous` has all reports of the medians that it recorded, so later reports may revise those."""
        self.losses = previous.losses
        self._recorded_train_rounds = previous._recorded_train_rounds
        self._recorded_held_out_versions = previous._recorded_held_out_versions

    def record_reports(
        self, reports: Sequence[ClientReport], known_ids: Container[str], version: int
    ) -> None:
        """Measurements count only from invited clients and `known_ids`, for the rounds around `version`."""
        last_round = version + self._job.open_round_count
        for report in reports:
            client_id, check_in = report.client_id, report.check_in
            for reason, client_ids in self._refusing_ids.items():
                client_ids.discard(client_id)
                self._messages[reason].pop(client_id, None)
            if check_in.refusal is not None:
                self._record_refusal(client_id, check_in.refusal.reason, check_in.refusal.message)
            elif not check_in.has_examples:
                self._record_refusal(client_id, "no_examples", "the device has no usable training example")
            if report.is_invited or client_id in known_ids:
                for loss in check_in.losses:
                    if version - REPORT_WINDOW_ROUNDS <= loss.round <= last_round:
                        self.losses.add_report(client_id, self._omit_recorded_losses(loss))
                if (pace := check_in.finished_pace) and version < pace.round <= last_round:
                    self._train_seconds[pace.round][client_id] = pace.train_seconds

    def discard_reports(self, version: int) -> None:
        self._train_seconds.pop(version, None)
        self.losses.discard_reports(version)

    def measure_train_seconds(self, round_number: int, counted_count: int) -> float | None:
        """Return the median measured time of a round, unless few of its clients have reported theirs."""
        seconds = self._train_seconds.get(round_number, {}).values()
        return median(seconds) if len(seconds) >= max(counted_count / 2, 1) else None

    def summarise_refusals(self) -> tuple[RefusalSummary, ...]:
        """Return each reason with its most common message, which one client cannot choose."""
        summaries = []
        for reason, client_ids in self._refusing_ids.items():
            if client_ids:
                counts = Counter(self._messages[reason].values())
                message = max(counts, key=counts.__getitem__, default="")
                summaries.append(RefusalSummary(reason, len(client_ids), message))
        return tuple(sorted(summaries, key=lambda summary: -summary.client_count))

    def _omit_recorded_losses(self, loss: LossReport) -> LossReport:
        """A new leader may receive only some of the reports from which its predecessor took a median."""
        if loss.round in self._recorded_train_rounds:
            loss = replace(loss, train_loss=None)
        if loss.round in self._recorded_held_out_versions:
            loss = replace(loss, held_out_loss=None, is_held_out_diverged=False)
        return loss

    def _record_refusal(self, client_id: str, reason: str, message: str) -> None:
        self._refusing_ids[reason].add(client_id)
        if len(self._messages[reason]) < _MAX_MESSAGES_PER_REASON:
            self._messages[reason][client_id] = message
