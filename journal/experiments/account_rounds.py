"""Print where the seconds and the assignments of a simulation's rounds went. See million-phones.md.

Usage: python account_rounds.py RUN_DIRECTORY [JOB_ID[,JOB_ID] [ROUNDS_PER_LINE]]
"""

import bisect
import itertools
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from fedlap.simulation import history as records
from fedlap.simulation.audit.ledger import find_announcements, load_ledger
from fedlap.simulation.history_files import History
from fedlap.simulation.report.jobs import list_round_summaries
from fedlap.simulation.results import FaultStarted, JobSubmitted
from fedlap.simulation.scenario import JOB_ID

CAUSES = ("unseen", "left", "idle", "cut", "held", "late")
"""Of an uncounted assignment: its phone never saw it, left before training, stayed and did not train,
left before the delivery, delayed the upload as the scenario asks, or missed the seal."""
HEADER = f"round end period commit work|invited assigned counted new|{' '.join(CAUSES)}|start upload slack"
ROW = (
    "{} {:.0f} {:.1f} {:.1f} {:.0f}|{:.0f} {:.0f} {:.0f} {:.0f}|" + "{:.0f} " * 5 + "{:.0f}|" + "{:.1f} " * 3
)
FIGURES = (
    *("effective_ratio", "counted_work", "client_seconds_per_update", "discarded_work"),
    *("slow_link_share", "slow_compute_share", "server_cpu_seconds_per_update"),
)


def group_records(history, record_type):
    groups = defaultdict(lambda: defaultdict(list))
    for record in history.get_records(record_type):
        groups[record.round][record.client_id].append(record)
    return groups


def print_invited_seconds(history, ledger):
    counted = {
        (item.client_id, number) for number, part in ledger.list_rounds() for item in part.contributions
    }
    trainings, seconds = defaultdict(list), Counter()
    for record in history.get_records(records.RoundTrained):
        trainings[record.client_id].append(record)
    for span in history.get_records(records.InvitationEnded):
        rounds = [
            item for item in trainings[span.client_id] if span.start_time <= item.start_time < span.time
        ]
        if not rounds:
            seconds["unused"] += span.time - span.start_time
            continue
        seconds["before"] += rounds[0].start_time - span.start_time
        seconds["between"] += sum(
            second.start_time - first.time for first, second in itertools.pairwise(rounds)
        )
        seconds["after"] += span.time - rounds[-1].time
        for item in rounds:
            name = "counted" if (item.client_id, item.round) in counted else "uncounted"
            seconds[name] += item.time - item.start_time
    print("invited s/update:", *(f"{name} {value / len(counted):.1f}" for name, value in seconds.items()))


def print_rounds(history, origin, rounds_per_line):
    ledger, summaries = load_ledger(history), {item.round: item for item in list_round_summaries(history)}
    spec, announced = ledger.job.spec, {key: item.time for key, item in find_announcements(history).items()}
    announced[0], departures = history.get_records(records.AssignmentReceived)[0].time, defaultdict(list)
    for record in history.get_records(records.PresenceChanged):
        if not record.is_online:
            departures[record.client_id].append(record.time)
    kinds = (records.AssignmentReceived, records.RoundTrained, records.UploadAnswered)
    groups, rows, previous_ids = [group_records(history, kind) for kind in kinds], [], set()
    spans = np.array([(item.start_time, item.time) for item in history.get_records(records.InvitationEnded)])
    print(HEADER)
    for number, contributors in ledger.list_rounds()[: len(summaries)]:
        summary, (assigned, trained, uploads) = summaries[number], (group[number] for group in groups)
        steps = {
            item.client_id: ledger.updates[item.client_id, item.digest].step_count / spec.local_steps
            for item in contributors.contributions
        }
        end_time, close_time = announced[number], summary.committed_unix_seconds - summary.commit_seconds
        causes = Counter(unseen=summary.assigned_count - len(assigned))
        for key in assigned.keys() - steps.keys():
            times = departures[key]
            has_left = bisect.bisect(times, assigned[key][0].time) < bisect.bisect(times, close_time)
            if any(item.misbehaviour == "held_back" for item in uploads.get(key, ())):
                causes["held"] += 1
            else:
                causes[(("idle", "left"), ("late", "cut"))[key in trained][has_left]] += 1
        ids = [key for key in steps if key in trained and key in uploads]
        receipts = ((item.time for item in uploads[key] if item.status == "received") for key in ids)
        delivered = np.array([next(times, close_time) for times in receipts])
        starts, ends = np.array([(trained[key][-1].start_time, trained[key][-1].time) for key in ids]).T
        work = sum(sorted(steps.values())[-spec.clients_per_round :]) / spec.clients_per_round
        invited_count = np.sum((spans[:, 0] < end_time) & (end_time < spans[:, 1]))
        delays = (starts - announced[max(number - 2, 0)], delivered - ends, close_time - delivered)
        rows.append(
            (
                *(end_time - announced[number - 1], end_time - close_time, 100 * work, invited_count),
                *(summary.assigned_count, len(steps), len(steps.keys() - previous_ids)),
                *(causes[name] for name in CAUSES),
                *map(np.median, delays),
            )
        )
        previous_ids |= steps.keys()
        if len(rows) == rounds_per_line or number == len(summaries):
            print(ROW.format(number, end_time - origin, *np.mean(rows, axis=0)))
            rows = []
    print_invited_seconds(history, ledger)


def print_summary(directory, run_history, origin):
    report = json.loads(
        (directory / "report.json").read_text(), parse_float=lambda x: float(f"{float(x):.4g}")
    )
    print(*(f"{name[:11]} {report[name]}" for name in FIGURES))
    print("commit", *(f"{name} {item['p50']:.2f}" for name, item in report["commit_step_seconds"].items()))
    for role, usage in report["usage"].items():
        cores = usage["cpu_seconds"] / report["wall_seconds"]
        print(role, f"{cores:.1f} cores {usage['peak_rss_bytes'] >> 20} MiB", end="; ")
    print("start delay", *report["start_delay_seconds"].values())
    fault_times = {item.index: item.time - origin for item in reversed(run_history.get_records(FaultStarted))}
    for fault in report["faults"]:
        print(f"fault at {fault_times[fault['index']]:.0f} s: delay {fault['max_delay_periods']}", end="; ")
    print(str(report["errors"])[:200])
    for record in (item for item in run_history.get_records(JobSubmitted) if item.job_id != JOB_ID):
        history, job = run_history.select_records("job_id", record.job_id), report["jobs"][record.job_id]
        times = [item.start_time for item in history.get_records(records.InvitationEnded)]
        assignments = history.get_records(records.AssignmentReceived)
        print(
            f"{record.job_id}: invites after {min(times, default=np.inf) - record.time:.0f} s, assigns after",
            f"{assignments[0].time - record.time if assignments else np.inf:.0f} s,",
            f"ratio {job['effective_ratio']},",
            f"work {job['counted_work']}, {job['rounds_committed']} of {job['rounds_allowed']} rounds",
        )


if __name__ == "__main__":
    directory, job_ids, rounds_per_line = (
        Path(sys.argv[1]),
        *[*sys.argv[2:], *[JOB_ID, 1][len(sys.argv) - 2 :]],
    )
    run_history = History(directory / "results")
    origin = run_history.get_records(records.AssignmentReceived)[0].time
    for job_id in job_ids.split(","):
        print_rounds(run_history.select_records("job_id", job_id), origin, int(rounds_per_line))
    print_summary(directory, run_history, origin)
