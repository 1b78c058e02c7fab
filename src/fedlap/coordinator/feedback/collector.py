"""Sorts the clients' reports into measured times and refusals. No I/O."""

from collections import Counter, defaultdict
from collections.abc import Container, Sequence
from statistics import median

from fedlap.aggregation.fleet.hash_sample import ClientCounter
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.operator_messages import RefusalSummary

_MAX_MESSAGES_PER_REASON = 10_000
_SHOWN_MESSAGES_PER_REASON = 5


class FeedbackCollector:
    def __init__(self, job: JobDescriptor) -> None:
        self._job = job
        self._refusing_ids: defaultdict[str, ClientCounter] = defaultdict(ClientCounter)
        """By reason."""
        self._messages: defaultdict[str, dict[str, str]] = defaultdict(dict)
        """By reason and client."""
        self._train_seconds: defaultdict[int, dict[str, float]] = defaultdict(dict)

    def record_reports(
        self, reports: Sequence[ClientReport], known_ids: Container[str], version: int
    ) -> None:
        """Measurements count only from invited clients and `known_ids`, for the rounds around `version`."""
        last_round = version + self._job.open_round_count
        for report in reports:
            client_id, check_in = report.client_id, report.check_in
            for reason, client_ids in self._refusing_ids.items():
                client_ids.record_client(client_id, False)
                self._messages[reason].pop(client_id, None)
            if check_in.refusal is not None:
                self._record_refusal(client_id, check_in.refusal.reason, check_in.refusal.message)
            elif not check_in.has_examples:
                self._record_refusal(client_id, "no_examples", "the device has no usable training example")
            is_known, pace = report.is_invited or client_id in known_ids, check_in.finished_pace
            if is_known and pace and version < pace.round <= last_round:
                self._train_seconds[pace.round][client_id] = pace.train_seconds

    def discard_reports(self, version: int) -> None:
        self._train_seconds.pop(version, None)

    def measure_train_seconds(self, round_number: int, counted_count: int) -> float | None:
        """Return the median measured time of a round, unless few of its clients have reported theirs."""
        seconds = self._train_seconds.get(round_number, {}).values()
        return median(seconds) if len(seconds) >= max(counted_count / 2, 1) else None

    def count_load_errors(self) -> int:
        return self._refusing_ids["load_error"].estimate_count()

    def summarise_refusals(self) -> tuple[RefusalSummary, ...]:
        """Return the most common messages of each reason, and the count of its other clients."""
        summaries = []
        for reason, client_ids in self._refusing_ids.items():
            messages, other_count = self._messages[reason].values(), client_ids.estimate_count()
            for message, count in Counter(messages).most_common(_SHOWN_MESSAGES_PER_REASON):
                # Beyond _MAX_MESSAGES_PER_REASON clients, the messages are a sample.
                summaries.append(
                    RefusalSummary(reason, count * client_ids.estimate_count() // len(messages), message)
                )
                other_count -= summaries[-1].client_count
            if other_count:
                summaries.append(RefusalSummary(reason, other_count, "other causes"))
        return tuple(sorted(summaries, key=lambda summary: -summary.client_count))

    def _record_refusal(self, client_id: str, reason: str, message: str) -> None:
        self._refusing_ids[reason].record_client(client_id, True)
        if len(self._messages[reason]) < _MAX_MESSAGES_PER_REASON:
            self._messages[reason][client_id] = message
