"""P1 on the disks: from its first announcement on, only a minority may ever lack a version."""

import math
from collections.abc import Iterator
from itertools import accumulate

from benchmarks.promise_check.evidence import Evidence


def compute_announcement_times(evidence: Evidence) -> list[float]:
    """Return, per version, when a client first learned that it or a later one is committed."""
    times = [math.inf] * len(evidence.digests)
    for record in evidence.by_kind["announcement"] + evidence.by_kind["answer"]:
        version = record["version"] if "version" in record else evidence.get_implied_version(record)
        if 0 <= version < len(times):
            times[version] = min(times[version], record["time"])
    return list(accumulate(reversed(times), min))[::-1]


def check_durability(evidence: Evidence, clock_tolerance_seconds: float) -> Iterator[str]:
    """This covers an early announcement, and a write that a later power loss undoes."""
    replica_ids = sorted({record["source"] for record in evidence.by_kind["disk"]})
    if not replica_ids:
        yield "P1: the record has no coordinator's disk"
    absence_times = {replica_id: _compute_absence_times(evidence, replica_id) for replica_id in replica_ids}
    for version, announced_at in enumerate(compute_announcement_times(evidence)):
        lacking_ids = [
            replica_id
            for replica_id in replica_ids
            if absence_times[replica_id][version] > announced_at + clock_tolerance_seconds
        ]
        if len(lacking_ids) > len(replica_ids) // 2:
            yield f"P1: after version {version} was announced, {', '.join(lacking_ids)} lacked it"


def _compute_absence_times(evidence: Evidence, replica_id: str) -> list[float]:
    """Return, per version, the last time at which the disk lacked it without an injected damage."""
    times = [-math.inf] * len(evidence.digests)
    excused_version = -1
    for record in evidence.by_source[replica_id]:
        if record["kind"] == "damage":
            excused_version = max(excused_version, record["version"])
        elif record["kind"] == "disk":
            is_committed = record["version"] < 0 or evidence.get_digest(record["version"]) == record["digest"]
            first_version = max(record["version"] + is_committed, excused_version + 1)
            times[first_version:] = [record["until"]] * (len(times) - first_version)
    return times


def count_interrupted_commits(evidence: Evidence) -> int:
    """Count the crashes of an up-to-date coordinator that was writing or held an unannounced version."""
    times = [*compute_announcement_times(evidence), math.inf]
    return len(
        {
            (crash["source"], crash["crashed_at"])
            for crash in evidence.by_kind["crash"]
            if 0 < crash["version"] < len(evidence.digests)
            and times[crash["version"] + 1] > crash["crashed_at"]
            and (crash["was_writing"] or times[crash["version"]] > crash["crashed_at"])
        }
    )
