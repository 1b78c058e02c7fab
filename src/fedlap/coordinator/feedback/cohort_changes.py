"""Detects the rounds whose losses come from other clients than those of their neighbours. No I/O."""

import itertools
from collections.abc import Sequence, Set

from fedlap.aggregation.statistics import is_evaluation_version
from fedlap.coordinator.feedback.loss_curve import LATEST_COUNT, list_held_out_losses
from fedlap.coordinator.feedback.losses import count_reports
from fedlap.coordinator.state.service_state import Cohort, JobRecord
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import RoundSummary

# One planned replacement sets is_cohort_changing at its planning, in the next round, and in its first.
_MAX_FLAGS_PER_CHANGE = 3


def list_change_rounds(summaries: Sequence[RoundSummary]) -> list[int]:
    """Return the last flagged round of each change that is certainly distinct from the next one."""
    rounds: list[int] = []
    for item in reversed(summaries):
        if item.is_cohort_changing and (not rounds or item.round <= rounds[-1] - _MAX_FLAGS_PER_CHANGE):
            rounds.append(item.round)
    return rounds[::-1]


def find_reporter_change(history: Sequence[RoundSummary]) -> int | None:
    """Return the last version before the held-out loss had its latest reporting clients.

    A member stops or starts reporting with its held-out chat. Single reports may be missing or late, so the
    latest clients are the most among LATEST_COUNT values. Privacy noise hides them, and one member's effect.
    """
    reporters = [
        (version, count, detail.reporter_digest)
        for version, loss, detail in list_held_out_losses(history)
        if loss is not None and (count := count_reports(detail))
    ]
    if not reporters:
        return None
    _, latest_count, latest_digest = max(reversed(reporters[-LATEST_COUNT:]), key=lambda item: item[1])
    change_version, has_latest_clients, incomplete_count = None, False, 0
    for version, count, digest in reporters:
        if count == latest_count and (digest == latest_digest or not (digest and latest_digest)):
            has_latest_clients, incomplete_count = True, 0
        else:
            incomplete_count += 1
            # Without a digest, the client that restores the number after a longer gap may be another one.
            may_be_missing = count < latest_count and (bool(latest_digest) or incomplete_count < LATEST_COUNT)
            has_latest_clients &= may_be_missing
        if not has_latest_clients:
            change_version = version
    return change_version


def find_last_absence(spec: JobSpec, history: Sequence[RoundSummary], reporter_digest: str) -> int:
    """Return the last version that lacks a client of `reporter_digest` and precedes a loss with it, or -1.

    A digest does not list its clients, so a larger set of reporters is assumed to include them.
    """
    details = {version: detail for version, loss, detail in list_held_out_losses(history) if loss is not None}
    versions = [number for number, item in details.items() if item.reporter_digest == reporter_digest]
    reporter_count = count_reports(details[versions[-1]])
    for end, start in itertools.pairwise(reversed(versions)):
        for version in reversed(range(start + 1, end)):
            count = count_reports(details[version]) if version in details else 0
            if count <= reporter_count and (
                count == reporter_count
                or is_evaluation_version(spec, version)
                or history[version - 1].counted_count < reporter_count
            ):
                return version
    return -1


class CohortTracker:
    """A member is absent once it has missed two rounds in a row.

    One missed round is too short for a rise, but is a change if that round alone could be a rise's reference.
    """

    def __init__(self, job: JobRecord) -> None:
        # After a pause or a failover, the oldest open round's recorded cohort stands for the previous one.
        self._member_ids = set(job.cohorts[0].client_ids) if job.cohorts else None
        self._inherited_count = job.history[-1].counted_count if job.history else None
        """The previous round's contributors, while only their number is known."""
        self._missing_ids: set[str] = set()
        self._absent_ids: set[str] = set()
        self._is_reference_round = True
        """Whether the next round is the first after a start, a resume or a change."""

    def record_round(
        self, client_ids: Sequence[str], contributor_ids: Set[str], next_cohorts: Sequence[Cohort]
    ) -> bool:
        """Return is_cohort_changing for the round with the cohort `client_ids`."""
        member_ids = set(client_ids)
        missing_ids = member_ids - contributor_ids
        absent_ids = missing_ids & self._missing_ids
        is_changing = (
            # Replacements also change a cohort, between two commits.
            self._member_ids not in (None, member_ids)
            or any(set(item.client_ids) != member_ids for item in next_cohorts)
            or absent_ids != self._absent_ids
            or self._inherited_count not in (None, len(contributor_ids))
            or (self._is_reference_round and missing_ids != absent_ids)
        )
        self._member_ids, self._missing_ids, self._absent_ids = member_ids, missing_ids, absent_ids
        self._inherited_count, self._is_reference_round = None, is_changing
        return is_changing
