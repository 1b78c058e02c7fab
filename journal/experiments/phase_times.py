"""Print the phase times of a short synthetic run with one job. See where-the-time-goes.md.

Usage: python phase_times.py RUN_DIRECTORY

sample_server_states.py must have started the run. Times are seconds since the first assignment.
A phase's line has its machine count, and the times by which 50%, 90% and all of them had finished. Then come
the causes of the last 10%, their median processor and link factors, and all clients' median step durations.
"""

import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from fedlap.simulation import history as records
from fedlap.simulation.audit.ledger import find_announcements, load_ledger
from fedlap.simulation.history_files import History
from fedlap.simulation.report.jobs import list_round_summaries
from fedlap.simulation.run_directory import RunDirectory

TCP_PAYLOAD_SHARE = 0.956
RESOLUTION_SECONDS = 0.05
STATES = ("other", "start", "commit", "notice", "install", "encode", "send", "train", "both", "offline")
"""Of overlapping states, the later one counts. `send` is a request in either direction, and `both` one during
training. `start`, `commit` and `notice` wait for the first training, the announcement and the download."""


def format_counts(counts):
    return " ".join(f"{name} {count}" for name, count in counts.most_common())


def format_percentiles(values, percentiles, digit_count=1):
    results = np.percentile(values, percentiles, method="inverted_cdf") if len(values) else ()
    return f"n{len(values)} " + "/".join(f"{value:.{digit_count}f}" for value in results)


class Timeline:
    def __init__(self, directory):
        self.history = history = History(directory / "results")
        self.plan = RunDirectory(directory).load_plan()
        self.profiles = {profile.client_id: profile for profile in self.plan.create_phone_profiles()}
        self.origin = history.get_records(records.AssignmentReceived)[0].time
        self.announcements = {version: item.time for version, item in find_announcements(history).items()}
        self.client_records = defaultdict(list)
        for record_type in (
            *(records.AssignmentReceived, records.RoundTrained, records.UpdateCreated),
            *(records.UploadAnswered, records.DownloadFinished, records.VersionInstalled),
            records.PresenceChanged,
        ):
            for record in history.get_records(record_type):
                self.client_records[record.client_id, record_type].append(record)
        self.rounds = defaultdict(dict)
        for record in history.get_records(records.AssignmentReceived):
            if record.client_id not in self.rounds[record.round]:
                self.rounds[record.round][record.client_id] = self.collect_events(record)

    def select_records(self, client_id, record_type, **fields):
        items = self.client_records[client_id, record_type]
        return [item for item in items if all(getattr(item, key) == fields[key] for key in fields)]

    def collect_events(self, assignment):
        """Return the times of the events that the client reached in the round of `assignment`."""
        client_id, number = assignment.client_id, assignment.round
        events = {"assigned": assignment.time, "announced": self.announcements[number]}
        trainings = self.select_records(client_id, records.RoundTrained, round=number)
        updates = self.select_records(client_id, records.UpdateCreated, round=number)
        uploads = self.select_records(client_id, records.UploadAnswered, round=number)
        if trainings and updates:
            events.update(start=trainings[-1].start_time, train=trainings[-1].time, encode=updates[-1].time)
            if receipts := [item.time for item in uploads if item.status in ("received", "counted")]:
                events["upload"] = receipts[0]
        if any(item.misbehaviour in ("cut", "held_back") for item in uploads):
            events["fault"] = uploads[0].time
        if installs := self.select_records(client_id, records.VersionInstalled, version=number):
            downloads = self.select_records(client_id, records.DownloadFinished)
            if downloads := [x for x in downloads if events["announced"] < x.time <= installs[0].time]:
                events.update(notice=downloads[0].start_time, download=downloads[-1].time)
                events["install"] = installs[0].time
        return events

    def list_offline_spans(self, client_id):
        changes = self.select_records(client_id, records.PresenceChanged)
        end_times = [*(item.time for item in changes[1:]), math.inf]
        return [(item.time, end) for item, end in zip(changes, end_times, strict=False) if not item.is_online]

    def was_offline(self, client_id, start_time, end_time):
        return any(start < end_time and start_time < end for start, end in self.list_offline_spans(client_id))

    def print_phase(self, cohort, steps, has_tail=True):
        """Print the phase `steps[-1]`. A late client's cause is its step of most excess over the median."""
        client_ids = sorted((x for x in cohort if steps[-1] in cohort[x]), key=lambda x: cohort[x][steps[-1]])
        times = np.array([[cohort[x][step] for step in steps] for x in client_ids]) - self.origin
        line = f"{steps[-1]} {format_percentiles(times[:, -1], (50, 90, 100))}"
        if has_tail:
            durations = np.diff(times, prepend=0)
            excess, causes = durations - np.median(durations, axis=0), []
            tail_index = math.ceil(0.9 * len(client_ids))
            for client_id, row in zip(client_ids[tail_index:], excess[tail_index:], strict=True):
                events = cohort[client_id]
                has_fault = steps[-1] == "upload" and "fault" in events
                has_fault |= self.was_offline(client_id, events["assigned"], events[steps[-1]])
                causes.append("fault" if has_fault else steps[row.argmax()])
            tail = [self.profiles[client_id] for client_id in client_ids[tail_index:]]
            speed, link = np.median([(item.speed, item.link_factor) for item in tail], axis=0)
            line += f" {format_counts(Counter(causes))} last {causes[-1]} cpu {speed:.2f} link {link:.2f}"
            line += " steps " + "/".join(f"{seconds:.1f}" for seconds in np.median(durations, axis=0)[1:])
        print(line)

    def print_round(self, summary, contributors):
        cohort, number = self.rounds[summary.round], summary.round
        counted = {item.client_id: cohort[item.client_id] for item in contributors.contributions}
        close_time = summary.committed_unix_seconds - summary.commit_seconds
        losses = Counter(
            "fault"
            if "fault" in events or self.was_offline(client_id, events["assigned"], close_time)
            else ("late" if "train" in events else "idle")
            for client_id, events in cohort.items()
            if client_id not in counted
        )
        print(f"R{number} of {summary.assigned_count} uncounted {format_counts(losses)}")
        self.print_phase(counted, ("start", "train"))
        self.print_phase(counted, ("start", "train", "encode", "upload"))
        replicas = [x for x in self.history.get_records(records.ReplicaObserved) if number in x.versions]
        print(
            f"close {close_time - self.origin:.1f} durable",
            format_percentiles([item.time - self.origin for item in replicas], (50, 90, 100)),
            *(f"{name} {seconds:.1f}" for name, seconds in summary.step_seconds.items() if seconds >= 0.1),
        )
        self.print_phase(cohort, ("download",), has_tail=False)
        self.print_phase(cohort, ("notice", "download", "install"))

    def count_states(self, client_id, end_time):
        """Count samples from the client's first assignment to its last round's install, or to `end_time`."""
        rounds = [cohort[client_id] for _, cohort in sorted(self.rounds.items()) if client_id in cohort]
        stop_time = min(rounds[-1].get("install", end_time), end_time)
        times = np.arange(rounds[0]["assigned"], stop_time, RESOLUTION_SECONDS)

        def compute_mask(spans):
            mask = np.zeros(len(times), bool)
            for span in spans:
                mask[slice(*times.searchsorted(span))] = True
            return mask

        def list_spans(*record_types):
            return [(x.start_time, x.time) for y in record_types for x in self.select_records(client_id, y)]

        def list_gaps(first, second):
            return [(item[first], item[second]) for item in rounds if first in item and second in item]

        trainings = list_spans(records.RoundTrained)
        is_training = compute_mask(trainings)
        is_sending = compute_mask(list_spans(records.UploadAnswered, records.DownloadFinished))
        masks = [
            np.ones(len(times), bool),
            times < (trainings[0][0] if trainings else math.inf),
            compute_mask(list_gaps("upload", "announced")),
            compute_mask(list_gaps("announced", "notice")),
            compute_mask(list_gaps("download", "install")),
            compute_mask(list_gaps("train", "encode")),
            *(is_sending, is_training, is_sending & is_training),
            compute_mask(self.list_offline_spans(client_id)),
        ]
        return np.bincount(np.select(masks[::-1], range(len(STATES))[::-1]), minlength=len(STATES))

    def print_shares(self, report, server_samples):
        """Print percentages of the time until 90% of the last version's installs."""
        installs = [item["install"] for item in self.rounds[max(self.rounds)].values() if "install" in item]
        end_time = np.percentile(installs, 90, method="inverted_cdf")
        counts = sum(self.count_states(x, end_time) for x in set().union(*self.rounds.values()))
        print(*(f"{name} {100 * n / counts.sum():.1f}" for name, n in zip(STATES, counts, strict=True)))
        print("R/D/S% cpu_s disk_GB", end="")
        for role, usage in report["usage"].items():
            states = Counter(x[2] for x in server_samples if x[1] == role and self.origin <= x[0] < end_time)
            shares = "/".join(f"{100 * states[x] / states.total():.1f}" for x in "RDS") if states else "-"
            print(f" {role[:3]} {shares} {usage['cpu_seconds']:.0f}", end="")
            print(f" {usage['disk_written_bytes'] / 1e9:.1f}", end="")
        print()

    def print_requests_and_limit(self, report, summaries):
        """The limit is all training, then the last update and patch on the median client's link."""
        uploads = [x for x in self.history.get_records(records.UploadAnswered) if x.status == "received"]
        downloads = self.history.get_records(records.DownloadFinished)
        patch_size_bytes = summaries[-1].patch_size_bytes
        for name, items in (
            ("PUT", [item for item in uploads if item.sent_bytes]),
            ("GET", [item for item in downloads if item.time > self.announcements[1]]),
        ):
            print(name, format_percentiles([x.time - x.start_time for x in items], (50, 99), 2), end=" ")
        slowdowns = [
            (x.time - x.start_time) * self.profiles[x.client_id].uplink_bytes_per_second / x.sent_bytes
            for x in uploads
            if x.sent_bytes
        ]
        print("PUT/link", format_percentiles(TCP_PAYLOAD_SHARE * np.array(slowdowns), (50, 99), 2), end=" ")
        updates = self.history.get_records(records.UpdateCreated)
        update_size_bytes = np.median([item.size_bytes for item in updates if item.round == len(summaries)])
        rate = TCP_PAYLOAD_SHARE * np.median([x.downlink_bytes_per_second for x in self.profiles.values()])
        print(
            f"limit {report['wall_seconds'] / report['time_ratio']:.0f}",
            f"+{update_size_bytes / rate / self.plan.scenario.fleet.uplink_factor:.1f}",
            f"+{patch_size_bytes / rate:.1f} MB {update_size_bytes / 1e6:.2f} {patch_size_bytes / 1e6:.2f}",
        )


def print_costs(report):
    keys = ("wall_seconds", "effective_ratio", "counted_work", "server_cpu_seconds_per_update")
    print(
        *(f"{key[:6]} {report[key]:.4g}" for key in keys),
        "commit {p50:.2f}/{max:.2f}".format(**report["commit_seconds"]),
        f"unmask {report['commit_step_seconds']['unmask']['p50']:.2f}",
        f"eps {report['privacy_epsilon']} {report['shaping']} lag {report['start_delay_seconds']['max']:.1f}",
        f"errors {len(report['errors'])}",
    )


if __name__ == "__main__":
    directory = Path(sys.argv[1])
    report = json.loads((directory / "report.json").read_text())
    print_costs(report)
    timeline = Timeline(directory)
    summaries = list_round_summaries(timeline.history)
    timeline.print_requests_and_limit(report, summaries)
    timeline.print_shares(report, json.loads((directory / "server_states.json").read_text()))
    for summary, (_, listed) in zip(summaries, load_ledger(timeline.history).list_rounds(), strict=True):
        timeline.print_round(summary, listed)
