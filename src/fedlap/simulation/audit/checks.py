"""The audit's entry point."""

import statistics
from collections import Counter
from collections.abc import Callable, Container, Iterable, Mapping
from dataclasses import dataclass, field, replace
from itertools import chain
from pathlib import Path

from fedlap.simulation.audit import across_jobs, budget, counting, durability, phones, privacy
from fedlap.simulation.audit.ledger import Ledger, Violation, load_ledger
from fedlap.simulation.audit.recompute import Recomputation
from fedlap.simulation.history_files import History
from fedlap.simulation.scenario import JOB_ID, Scenario

_MAX_FINDINGS_PER_PROMISE = 50


@dataclass(frozen=True)
class AuditResult:
    ledger: Ledger | None
    findings: list[Violation]
    """The first ones of each promise."""
    aggregation_error: float | None = None
    rescaled_aggregation_error: float | None = None
    other_ledgers: Mapping[str, Ledger | None] = field(default_factory=dict)
    """By job id. The fields above are those of the main job, except that `findings` covers all jobs."""


def audit_jobs(
    scenario: Scenario,
    history: History,
    audit_job: Callable[[History], AuditResult],
    get_attributes: Callable[[str], Mapping[str, object]],
) -> AuditResult:
    """Call `audit_job` with the records of each job of `scenario`, and check what the jobs share."""
    results, jobs, findings = {}, [], list(across_jobs.check_exclusive_training(history))
    for job_id in scenario.list_job_ids():
        job_history = history.select_records("job_id", job_id)
        results[job_id] = audit_job(job_history)
        job_findings = list(results[job_id].findings)
        if ledger := results[job_id].ledger:
            jobs.append((ledger, job_history))
            job_findings += across_jobs.check_eligibility(ledger, job_history, get_attributes)
        suffix = f" (job {job_id})" if scenario.other_jobs else ""
        findings += [Violation(item.promise, item.detail + suffix) for item in job_findings]
    findings += across_jobs.check_shared_budgets(jobs, scenario.create_policy().total_epsilon)
    main_result = results.pop(JOB_ID)
    other_ledgers = {job_id: result.ledger for job_id, result in results.items()}
    return replace(main_result, findings=_limit_findings(findings), other_ledgers=other_ledgers)


def audit_history(
    history: History,
    initial_blob_directory: Path,
    replica_count: int,
    clock_tolerance_seconds: float = 0.0,
    unobserved_ids: Container[str] = (),
) -> AuditResult:
    """Check every promise for one job. This blocks, and a long history takes all cores.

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
    history = history.select_records("descriptor_digest", ledger.versions[0].manifest.parent)
    checks += [
        counting.check_contributors(ledger, unobserved_ids),
        counting.check_answers(ledger, history, majority_times, clock_tolerance_seconds),
        phones.check_checksums(ledger, history),
        phones.check_resyncs(ledger, history),
        phones.check_refused_updates(ledger, history, clock_tolerance_seconds),
        budget.check_budgets(ledger, history),
        privacy.check_releases(ledger, history),
        privacy.check_mask_sums(ledger.job.masking, history),
        privacy.check_masked_bytes(history),
    ]
    with Recomputation(ledger, history, initial_blob_directory) as recomputation:
        findings = _limit_findings(chain(*checks, recomputation.check_versions()))
    errors = (recomputation.aggregation_errors, recomputation.rescaled_errors)
    error, rescaled_error = (statistics.fmean(items) if items else None for items in errors)
    return AuditResult(ledger, findings, error, rescaled_error)


def _limit_findings(findings: Iterable[Violation]) -> list[Violation]:
    counts: Counter[str] = Counter()
    first_findings = []
    for finding in findings:
        counts[finding.promise] += 1
        if counts[finding.promise] <= _MAX_FINDINGS_PER_PROMISE:
            first_findings.append(finding)
    return first_findings
