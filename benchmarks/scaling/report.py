"""Merges the hosts' results. The measured interval runs from the first commit to the last."""

import collections
import json
from pathlib import Path

import numpy as np

from benchmarks.scaling.plan import load_plan


def summarise_usage(hosts: list[list[dict]], role: str, start: float, stop: float) -> dict[str, float]:
    """Return the total CPU time of the processes of `role`, and the extremes of their hosts."""
    rows = []
    for samples in hosts:
        window = [sample for sample in samples if start <= sample["time"] <= stop]
        first, last = window[0], window[-1]
        total_seconds = last["total_seconds"] - first["total_seconds"]
        for name in (name for name in last["processes"] if name.startswith(role)):
            series = [sample["processes"][name] for sample in window]
            cpu_seconds = series[-1]["cpu_seconds"] - series[0]["cpu_seconds"]
            rows.append(
                {
                    "cores": cpu_seconds / (last["time"] - first["time"]),
                    "host_busy": (last["busy_seconds"] - first["busy_seconds"]) / total_seconds,
                    "host_iowait": (last["iowait_seconds"] - first["iowait_seconds"]) / total_seconds,
                    "rss_megabytes": max(each["rss_bytes"] for each in series) / 1e6,
                    "disk_gigabytes": (max(each["disk_bytes"] for each in window) - samples[0]["disk_bytes"])
                    / 1e9,
                    "file_count": max(each["file_count"] for each in series),
                    "file_limit": series[-1]["file_limit"],
                }
            )
    if not rows:
        raise SystemExit(f"found no host results for role {role}")
    return {key: summarise_values([row[key] for row in rows]) for key in rows[0]}


def summarise_values(values: list[float]) -> dict[str, float]:
    return {function.__name__: round(float(function(values)), 3) for function in (np.min, np.mean, np.max)}


def create_report(directory: Path) -> dict[str, object]:
    def load_results(pattern: str) -> list:
        return [json.loads(path.read_bytes()) for path in (directory / "results").rglob(pattern)]

    plan = load_plan(directory)
    # The file exists only if every version was verified.
    (job,) = load_results("job.json")
    hosts, generators = load_results("host-*.json"), load_results("generator-*.json")
    if len(generators) != len(plan.generator_hosts):
        raise SystemExit(
            f"found results of {len(generators)} generators, expected {len(plan.generator_hosts)}"
        )
    history = job["history"][: plan.round_count]
    commit_times = [summary["committed_unix_seconds"] for summary in history]
    start, stop = commit_times[0], commit_times[-1]
    uploads = [each for generator in generators for each in generator["uploads"] if start <= each[0] <= stop]
    delays = [
        np.concatenate([generator["announced"].get(str(version), []) for generator in generators]) - time
        for version, time in enumerate(commit_times, 1)
    ]
    check_in_count = sum(
        count
        for generator in generators
        for second, count in generator["check_ins"].items()
        if start <= int(second) <= stop
    )
    upload_counts = collections.Counter(url for _, url, _ in uploads)
    return {
        "counted_per_second": round(sum(each["counted_count"] for each in history[1:]) / (stop - start), 2),
        "uploads_per_second": round(len(uploads) / (stop - start), 2),
        "uploads_per_aggregator_second": summarise_values(
            [n / (stop - start) for n in upload_counts.values()]
        ),
        "upload_statuses": collections.Counter(status for _, _, status in uploads),
        "counted_counts": [summary["counted_count"] for summary in history],
        "round_seconds": np.diff(commit_times).round(1).tolist(),
        "commit_seconds": [round(summary["commit_seconds"], 1) for summary in history],
        "announced_counts": [len(each) for each in delays],
        "last_announcement_seconds": [round(float(each.max(initial=0)), 2) for each in delays],
        "check_ins_per_second": round(check_in_count / (stop - start)),
        "errors": collections.Counter(
            message for generator in generators for time, message in generator["errors"] if time <= stop
        ),
    } | {
        role: summarise_usage(hosts, role, start, stop) for role in ("coordinator", "aggregator", "generator")
    }
