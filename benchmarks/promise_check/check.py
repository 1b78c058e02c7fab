"""Runs every check on a record, and counts what the run exercised."""

from collections import Counter

from benchmarks.promise_check import clients, durability, versions
from benchmarks.promise_check.evidence import Evidence


def check_records(records: list[dict], clock_tolerance_seconds: float = 0.0) -> tuple[list[str], dict]:
    """Return the violations and the run's statistics."""
    failures = [
        f"liveness: {record['source']}: {record['detail']}"
        for record in records
        if record["kind"] == "failure"
    ]
    try:
        evidence = Evidence(records)
    except (KeyError, IndexError) as error:
        return [*failures, f"P1: the final history is incomplete: {error!r}"], {}
    violations = [
        *failures,
        *versions.check_chain(evidence),
        *durability.check_durability(evidence, clock_tolerance_seconds),
        *versions.check_contributors(evidence),
        *versions.check_arithmetic(evidence),
        *clients.check_answers(evidence),
        *clients.check_staleness(evidence),
        *clients.check_order(evidence),
        *clients.check_tensors(evidence),
        *clients.check_resyncs(evidence),
        *clients.check_downloads(evidence),
    ]
    return violations, _compute_statistics(evidence)


def _compute_statistics(evidence: Evidence) -> dict:
    by_kind = evidence.by_kind
    live_answers = [answer for answer in by_kind["answer"] if answer["source"] != "operator"]
    return {
        "versions": len(evidence.digests) - 1,
        "updates": len(evidence.payloads),
        "counted_updates": len(evidence.counted_keys),
        "answers": Counter(answer["status"] for answer in live_answers),
        "final_replays": len(by_kind["answer"]) - len(live_answers),
        "stale_answers_to_devices": sum(
            answer["status"] == "stale" and answer["source"].startswith("device") for answer in live_answers
        ),
        "trained_rounds": len(by_kind["tensors"]),
        "faults": Counter(fault["action"] for fault in by_kind["fault"]),
        "coordinator_crashes": len(by_kind["crash"]),
        "crashes_during_a_commit": durability.count_interrupted_commits(evidence),
    }
