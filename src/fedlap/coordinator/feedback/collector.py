"""Collects the training times that the clients have measured. No I/O."""

from collections import defaultdict
from collections.abc import Container, Sequence
from statistics import median

from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.job import JobDescriptor


class FeedbackCollector:
    def __init__(self, job: JobDescriptor) -> None:
        self._job = job
        self._train_seconds: defaultdict[int, dict[str, float]] = defaultdict(dict)

    def record_reports(
        self, reports: Sequence[ClientReport], known_ids: Container[str], version: int
    ) -> None:
        """Measurements count only from invited clients and `known_ids`, for the rounds around `version`."""
        last_round = version + self._job.open_round_count
        for report in reports:
            client_id, check_in = report.client_id, report.check_in
            is_known, pace = report.is_invited or client_id in known_ids, check_in.finished_pace
            if is_known and pace and version < pace.round <= last_round:
                self._train_seconds[pace.round][client_id] = pace.train_seconds

    def discard_reports(self, version: int) -> None:
        self._train_seconds.pop(version, None)

    def measure_train_seconds(self, round_number: int, counted_count: int) -> float | None:
        """Return the median measured time of a round, unless few of its clients have reported theirs."""
        seconds = self._train_seconds.get(round_number, {}).values()
        return median(seconds) if len(seconds) >= max(counted_count / 2, 1) else None
