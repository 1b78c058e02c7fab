"""Where the time of a real-training run went: python round_timeline.py RUN_DIRECTORY [FIRST_ROUND LAST_ROUND]

Per round, in hundredths of a second and as the median over the phones: calibrated T, training time for all
steps, pause before the round, end of training to upload, upload, last upload to announcement, download.
"""

import sys
from collections import defaultdict
from pathlib import Path
from statistics import fmean, median

from fedlap.simulation import history as records
from fedlap.simulation.run_directory import RunDirectory

run = RunDirectory(Path(sys.argv[1]))
plan, history = run.load_plan(), records.History(run.results_directory)
step_count = plan.scenario.create_job_spec().local_steps
schedule = plan.create_job_descriptor().schedule
columns = defaultdict(lambda: defaultdict(list))
training_ends, announcements, upload_ends = {}, {}, {}
for record in history.get_records(records.ManifestAccepted):
    announcements.setdefault(record.version, record.time)
for record in history.get_records(records.RoundTrained):
    row = columns[record.round]
    training_ends[record.client_id, record.round] = record.time
    row["steps"].append(record.step_count / 100)
    if record.step_count:
        row["train"].append((record.time - record.start_time) * step_count / record.step_count)
    if previous_end := training_ends.get((record.client_id, record.round - 1)):
        row["pause"].append(record.start_time - previous_end)
for record in history.get_records(records.UploadAnswered):
    if record.sent_bytes and (end := training_ends.get((record.client_id, record.round))):
        columns[record.round]["encode"].append(record.start_time - end)
        columns[record.round]["upload"].append(record.time - record.start_time)
        if record.time < announcements[record.round]:
            upload_ends[record.round] = record.time
            columns[record.round]["ends"].append(record.time)
for record in history.get_records(records.VersionInstalled):
    if record.version and (record.client_id, record.version + 2) in training_ends:
        columns[record.version]["download"].append(record.time - announcements[record.version])
table = []
for number in range(1, plan.scenario.rounds + 1):
    row = columns[number]
    row["T"] = [plan.block_train_seconds[schedule[number - 1]]]
    row["commit"] = [announcements[number] - upload_ends[number]]
    row["spread"] = [upload_ends[number] - median(row["ends"])]
    row["period"] = [announcements[number] - announcements[number - 1]] if number > 1 else []
    row["phones"] = [len(row["steps"]) / 100]
    row["steps"] = [fmean(row["steps"]) * 10]
    names = (
        "T",
        "train",
        "pause",
        "encode",
        "upload",
        "spread",
        "commit",
        "download",
        "period",
        "steps",
        "phones",
    )
    table.append([100 * median(row[name] or [0]) for name in names])
print("round", *names)
first_round, last_round = map(int, sys.argv[2:] or (1, 0))
for number in range(first_round, last_round + 1):
    print(number, *(f"{value:.0f}" for value in table[number - 1]))
print("mean", *(f"{fmean(column):.1f}" for column in zip(*table, strict=True)))
