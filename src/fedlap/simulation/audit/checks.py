"""The audit's entry point."""

import statistics
from collections import Counter
from collections.abc import Container, Iterable
from dataclasses import dataclass
from itertools import chain
from pathlib import Path

from fedlap.simulation.audit import budget, counting, durability, phones, privacy
from fedlap.simulation.audit.ledger import Ledger, Violation, load_ledger
from fedlap.simulation.audit.recompute import Recomputation
from fedlap.simulation.history_files import History

_MAX_FINDINGS_PER_PROMISE = 50


@dataclass(frozen=True)
class AuditResult:
    ledger: Ledger | None
    findings: list[Violation]
    """The first ones of each promise."""
    aggregation_error: float | None = None
    rescaled_aggregation_error: float | None = None


def audit_history(
    history: History,
    initial_blob_directory: Path,
    replica_count: int,
    clock_tolerance_seconds: float = 0.0,
    unobserved_ids: Container[str] = (),
) -> AuditResult:
    """Check every promise. This blocks, and a long history takes all cores.

    clock_tolerance_seconds is the largest offset between the clocks of the hosts that wrote `history`.
    `unobserved_ids` are the phones of lost hosts.
    """
    ledger = load_ledger(history)
    majority_times = durability.find_majority_times(history, replica_count)
    checks = [
        durability.check_announcements(history, majority_times, clock_tolerance_seconds),
        durability.check_restarts(history, replica_count, clock_tolerance_seconds),
        durability.check_retention(history, ledger),
        phones.check_version_order(history),
    ]
    if ledger is None:
        return AuditResult(None, _limit_findings(chain(*checks)))
    checks += [
        counting.check_contributors(ledger, unobserved_ids),
        counting.check_answers(ledger, history, majority_times, clock_tolerance_seconds),
        phones.check_checksums(ledger, history),
        phones.check_resyncs(ledger, history),
        budget.check_budgets(ledger, history),
    ]
    if ledger.job.masking is not None:
        checks += [
            privacy.check_releases(ledger, history),
            privacy.check_mask_sums(ledger.job.masking, history),
            privacy.check_masked_bytes(history),
        ]
    with Recomputation(ledger, history, initial_blob_directory) as recomputation:
        findings = _limit_findings(chain(*checks, recomputation.check_versions()))
    errors = (recomputation.aggregation_errors, recomputation.rescaled_errors)
    return AuditResult(ledger, findings, *(statistics.fmean(items) if items else None for items in errors))


def _limit_findings(findings: Iterable[Violation]) -> list[Violation]:
    counts: Counter[str] = Counter()
    first_findings = []
    for finding in findings:
        counts[finding.promise] += 1
        if counts[finding.promise] <= _MAX_FINDINGS_PER_PROMISE:
            first_findings.append(finding)
    return first_findings
