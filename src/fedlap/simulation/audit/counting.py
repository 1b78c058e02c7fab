"""P2 and the servers' part of P4: what the contributor lists count, and what uploads were told."""

from collections import Counter
from collections.abc import Container, Iterable, Iterator

from fedlap.simulation.audit.documents import ContributionDocument
from fedlap.simulation.audit.ledger import MISSING_EVIDENCE, Ledger, Violation
from fedlap.simulation.history import UpdateCreated, UploadAnswered
from fedlap.simulation.history_files import History

# Only the key holders find these, which may be after the aggregator's answer.
_HIDDEN_DEFECTS = ("envelope", "random_values")


def check_contributors(ledger: Ledger, unobserved_ids: Container[str]) -> Iterator[Violation]:
    """The records of the phones `unobserved_ids` may end early."""
    for number, contributors in ledger.list_rounds():
        base_digest = ledger.versions[ledger.job.get_base_version(number)].digest
        if (contributors.round, contributors.base) != (number, base_digest):
            yield Violation("P4", f"the contributor list of version {number} names another round or base")
        client_counts = Counter(item.client_id for item in contributors.contributions)
        if len(client_counts) < ledger.job.min_updates:
            yield Violation("P2", f"version {number} has {len(client_counts)} clients, below min_updates")
        for client_id, count in client_counts.items():
            if count > 1:
                yield Violation("P2", f"version {number} counts {client_id} {count} times")
        for contribution in contributors.contributions:
            client_id = contribution.client_id
            if client_id in unobserved_ids and (client_id, contribution.digest) not in ledger.updates:
                yield Violation(
                    MISSING_EVIDENCE, f"the round {number} update of {client_id} was lost with its host"
                )
            else:
                yield from _check_contribution(ledger, number, base_digest, contribution)


def _check_contribution(
    ledger: Ledger, number: int, base_digest: str, contribution: ContributionDocument
) -> Iterator[Violation]:
    subject = f"version {number} counts an update of {contribution.client_id}"
    update = ledger.updates.get((contribution.client_id, contribution.digest))
    if update is None:
        yield Violation("P2", f"{subject} that the phone never created")
    elif update.round != number:
        yield Violation("P2", f"{subject} that belongs to round {update.round}")
    elif update.base_digest != base_digest or update.defect == "base":
        yield Violation("P4", f"{subject} with a wrong base")
    elif update.defect:
        yield Violation("P2", f"{subject} with the defect {update.defect!r}")
    elif (contribution.weight, contribution.step_count, contribution.stripe_count) != (
        1,
        _count_allowed_steps(ledger, update),
        update.width,
    ):
        yield Violation("P2", f"{subject} with another weight, step_count or stripe_count than it has")


def _count_allowed_steps(ledger: Ledger, update: UpdateCreated) -> int:
    return max(round(ledger.job.spec.local_steps * update.masking.time_share / 16), 1)


def _may_hold_valid_update(ledger: Ledger, answers: Iterable[UploadAnswered], answer: UploadAnswered) -> bool:
    """An aggregator that holds an update of the client answers "received" without reading another."""
    return any(
        (item.client_id, item.round, item.aggregator_id)
        == (answer.client_id, answer.round, answer.aggregator_id)
        and item.start_time < answer.time
        and (update := ledger.updates.get((item.client_id, item.digest)))
        and update.defect in (None, *_HIDDEN_DEFECTS)
        for item in answers
    )


def check_answers(
    ledger: Ledger, history: History, majority_times: dict[str, float], clock_tolerance_seconds: float
) -> Iterator[Violation]:
    """Check every final answer to an upload against the contributor lists and the versions of its time."""
    counted = {
        (number, item.client_id, item.digest)
        for number, contributors in ledger.list_rounds()
        for item in contributors.contributions
    }
    answers = history.get_records(UploadAnswered)
    for answer in answers:
        subject = f"the round {answer.round} update of {answer.client_id} was answered {answer.status!r}"
        update = ledger.updates.get((answer.client_id, answer.digest))
        is_counted = (answer.round, answer.client_id, answer.digest) in counted
        if answer.status == "counted" and not is_counted and answer.round < len(ledger.versions):
            yield Violation("P2", f"{subject}, but its version does not list it")
        elif answer.status == "counted" and is_counted:
            if answer.time + clock_tolerance_seconds < majority_times[ledger.versions[answer.round].digest]:
                yield Violation("P1", f"{subject} before a majority held its version")
        elif answer.status in ("stale", "round_closed") and is_counted:
            yield Violation("P2", f"{subject}, but its version lists it")
        elif (
            answer.status == "received"
            and update
            and update.defect not in (None, *_HIDDEN_DEFECTS)
            and not _may_hold_valid_update(ledger, answers, answer)
        ):
            yield Violation("P4" if update.defect == "base" else "P2", f"{subject} despite {update.defect!r}")
        stale_version = ledger.job.get_base_version(answer.round) + 2
        if answer.status == "stale" and stale_version < len(ledger.versions):
            commit_time = majority_times[ledger.versions[stale_version].digest]
            if answer.time + clock_tolerance_seconds < commit_time:
                yield Violation("P4", f"{subject} before version {stale_version} was committed")
