"""A short run with raw clients and faults passes the audit, and each falsification of its record fails it."""

import dataclasses
import functools
import itertools
import json
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from benchmarks.promise_check.check import check_records, check_sharing
from benchmarks.promise_check.events import (
    BackupCreated,
    BackupRestored,
    BudgetExhausted,
    CommandEnded,
    EnrolmentEnded,
    SiteLost,
    StateCollected,
    read_events,
)
from benchmarks.promise_check.job import JOB_ID, list_client_ids
from benchmarks.promise_check.job_histories import JobHistory, get_party, split_history
from benchmarks.promise_check.refusals import RefusalChecker
from fedlap.protocol.privacy import DEFAULT_EPSILON
from fedlap.simulation import history as records
from fedlap.simulation.audit.ledger import load_ledger
from fedlap.simulation.history_files import History
from tests.support.cluster import reserve_base_port

ROUND_COUNT = 6
UNJUSTIFIED_REFUSAL = "the submission of next was refused, but its clients have budget left"
REPOSITORY_DIRECTORY = Path(__file__).parents[2]


@pytest.fixture(scope="module")
def record_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("promises") / "run"
    command = [sys.executable, "-m", "benchmarks.promise_check", "local", directory, "--fault-seconds=3"]
    subprocess.run(
        [*command, f"--rounds={ROUND_COUNT}", "--clients-per-round=6", f"--base-port={reserve_base_port()}"],
        cwd=REPOSITORY_DIRECTORY,
    )
    return directory / "results"


def change_record(history, record_type, selector, **changes):
    """Change the first record that has the fields of `selector`."""
    items = history.get_records(record_type)
    index = min(i for i, item in enumerate(items) if all(getattr(item, k) == v for k, v in selector.items()))
    items[index] = replace(items[index], **changes)


def change_contributions(history, change):
    """Change the first contributor list of the first job that is not empty."""
    ledger = load_ledger(split_history(history)[JOB_ID])
    number = next(number for number, listed in ledger.list_rounds() if listed.contributions)
    digest = ledger.versions[number].manifest.change.contributors
    for disk in history.get_records(records.ReplicaInspected):
        if digest in disk.documents:
            change((document := json.loads(disk.documents[digest]))["contributions"])
            disk.documents[digest] = json.dumps(document)


def count_client_twice(history):
    change_contributions(history, lambda entries: entries.append(entries[0]))


def sum_unlisted_update(history):
    change_contributions(history, list.pop)


def count_update_of_another_round(history):
    update = next(item for item in history.get_records(records.UpdateCreated) if item.round == ROUND_COUNT)
    change_contributions(
        history, lambda entries: entries[0].update(client_id=update.client_id, digest=update.digest)
    )


def count_other_stripes(history):
    change_contributions(history, lambda entries: entries[0].update(stripe_count=1))


def answer_before_the_majority(history):
    change_record(history, records.UploadAnswered, {"status": "counted"}, time=-1.0)


def lose_writes_in_a_power_loss(history):
    history.get_records(records.ReplicaDamaged).clear()
    for node_id in ("coordinator-1", "coordinator-2"):
        history.get_records(records.ReplicaRestarted).append(records.ReplicaRestarted(1e12, node_id, -1, ""))


def lose_blobs(history):
    disks = history.get_records(records.ReplicaInspected)
    disks[:] = [replace(disk, intact_digests=()) for disk in disks]


def deny_counted_update(history):
    change_record(history, records.UploadAnswered, {"status": "counted"}, status="stale")


def install_version_again(history):
    installs = history.get_records(records.VersionInstalled)
    installs.append(installs[-1])


def train_on_wrong_tensors(history):
    change_record(history, records.RoundTrained, {}, model_digest="")


def lose_release_records(history):
    history.get_records(records.ReleaseServed).clear()
    history.get_records(records.MaskSumServed).clear()


def keep_update_after_the_job(history):
    history.get_records(records.SpoolSampled).append(records.SpoolSampled(1e12, "aggregator-1", 255.0))


def return_to_the_first_job(history):
    last_job_id = list(split_history(history))[-1]
    openings = [records.JobOpened(1e12, "device-0", last_job_id), records.JobOpened(2e12, "device-0", JOB_ID)]
    history.get_records(records.JobOpened).extend(openings)


def refuse_first_update(history, status):
    """The first update of the run belongs to a running job, and its client has spent nothing."""
    update = history.get_records(records.UpdateCreated)[0]
    identity = update.client_id, update.time, update.round, update.digest
    history.get_records(records.UploadAnswered).append(
        records.UploadAnswered(update.time, *identity, "aggregator-1", status, 0)
    )


def refuse_running_job_as_ended(history):
    refuse_first_update(history, "job_ended")


def refuse_client_with_budget(history):
    refuse_first_update(history, "over_budget")


def omit_one_replay(history):
    _, listed = load_ledger(split_history(history)[JOB_ID]).list_rounds()[0]
    state = next(event for event in read_events(history.directory) if isinstance(event, StateCollected))
    answers, digest = history.get_records(records.UploadAnswered), listed.contributions[0].digest
    answers[:] = [item for item in answers if item.digest != digest or item.start_time < state.time]


def omit_answers(history, party):
    answers = history.get_records(records.UploadAnswered)
    answers[:] = [item for item in answers if get_party(item.client_id) != party]


def test_run_keeps_every_promise_and_each_falsified_record_is_caught(record_directory):
    findings, statistics = check_records(History(record_directory))
    assert findings == []
    assert statistics["versions"] >= ROUND_COUNT and statistics["counted_updates"] > ROUND_COUNT
    assert (
        statistics["answered_commands"]["submit"] and statistics["restores"] == statistics["lost_sites"] == 1
    )
    assert statistics["evaluations"] and statistics["enrolments"][True] and statistics["token_answers"][403]
    assert statistics["hashed_rounds"]

    for falsify_history, expected_text in [
        (count_client_twice, "2 times"),
        (sum_unlisted_update, "is not the sum of its contributors"),
        (count_update_of_another_round, "that belongs to round"),
        (count_other_stripes, "another weight, step_count or stripe_count"),
        (answer_before_the_majority, "before a majority held its version"),
        (lose_writes_in_a_power_loss, "started without it"),
        (lose_blobs, "is lost"),
        (deny_counted_update, "but its version lists it"),
        (install_version_again, "installed version"),
        (train_on_wrong_tensors, "on another model"),
        (return_to_the_first_job, "returned to the earlier job"),
        (keep_update_after_the_job, "holds an update after"),
        (lose_release_records, "evidence: no key holder recorded"),
        (refuse_running_job_as_ended, "before the job ended"),
        (refuse_client_with_budget, "but the client can pay for it"),
        (omit_one_replay, "1 counted updates of promises@1 have no replay"),
        (functools.partial(omit_answers, party="device"), "no device client delivered updates in two jobs"),
        (functools.partial(omit_answers, party="raw"), "no raw client delivered updates in two jobs"),
    ]:
        falsify_history(history := History(record_directory))
        assert any(expected_text in finding for finding in check_records(history)[0]), falsify_history

    for event_type in (BackupCreated, BackupRestored):
        events = read_events(record_directory)
        next(event for event in events if isinstance(event, event_type)).chains[0].append("0" * 64)
        findings, _ = check_records(History(record_directory), events=events)
        assert any("differs from a backup" in finding for finding in findings), event_type

    findings, _ = check_records(
        History(record_directory), events=[create_refusal(0.0), *read_events(record_directory)]
    )
    assert findings == [f"refusal: {UNJUSTIFIED_REFUSAL}"]


def create_refusal(start_time, periods=(), origin_id=JOB_ID):
    spec = {"privacy_epsilon": None, "periods": periods, "fleet_size": 24, "clients_per_round": 6}
    identity = start_time + 1, start_time, "subject", "url", "submit", "next"
    return CommandEnded(*identity, 400, message="also covers", origin_id=origin_id, spec=spec)


def copy_ledger(ledger, periods=(), eligibility=None, **guarantee):
    spec = replace(ledger.job.spec, periods=periods, eligibility=eligibility or {})
    masking = replace(ledger.job.masking, guarantee=replace(ledger.job.guarantee, **guarantee))
    return dataclasses.replace(ledger, job=replace(ledger.job, spec=spec, masking=masking))


@pytest.mark.parametrize(
    ("cancellation_time", "job_periods", "refused_periods", "is_justified"),
    [
        (1.0, (), (), False),
        (2.5, (), (), True),
        (2.5, ("2000-01",), ("2000-01", "2000-02"), True),
        (2.5, ("2000-01",), ("2000-02",), False),
    ],
)
def test_only_an_open_job_with_the_same_budget_justifies_a_refusal_before_any_update(
    record_directory, cancellation_time, job_periods, refused_periods, is_justified
):
    history = History(record_directory)
    ledger = copy_ledger(load_ledger(split_history(history)[JOB_ID]), job_periods, epsilon=DEFAULT_EPSILON)
    ledger = dataclasses.replace(ledger, versions=ledger.versions[:1], updates={})
    events = [
        CommandEnded(cancellation_time, 0.0, "other", "url", "cancel", JOB_ID, 200, "cancelled", 0),
        create_refusal(2.0, refused_periods, "" if refused_periods else JOB_ID),
    ]
    findings = RefusalChecker({JOB_ID: ledger}, {JOB_ID: JobHistory(history)}, events).check_refusals(3, 0.0)
    assert list(findings) == ([] if is_justified else [UNJUSTIFIED_REFUSAL])


@pytest.mark.parametrize(
    ("fresh_ids", "eligibility", "is_justified"),
    [
        ((), {}, True),
        (("device-0", "device-1"), {}, True),
        (("device-0", "device-1", "raw-0"), {}, True),
        (("device-0", "device-1", "synthetic-8"), {}, False),
        (("device-0", "device-1", "synthetic-8"), {"half": 0}, True),
        (("device-0", "device-2", "synthetic-8"), {"half": 0}, False),
    ],
)
@pytest.mark.parametrize("spending_job_id", [JOB_ID, "origin"])
def test_job_may_wait_for_budget_only_while_fewer_than_min_updates_clients_can_pay(
    record_directory, spending_job_id, fresh_ids, eligibility, is_justified
):
    """The other clients spent their budgets on rounds 1 to 5, of the job or of another in its account."""
    history = History(record_directory)
    ledger = copy_ledger(load_ledger(split_history(history)[JOB_ID]), eligibility=eligibility)
    assert (ledger.job.min_updates, ledger.job.spec.rounds) == (3, 6)
    ledgers = {job_id: dataclasses.replace(ledger, updates={}) for job_id in (JOB_ID, "origin")}
    histories = {job_id: JobHistory(history) for job_id in ledgers}
    spent_ids = set(list_client_ids(6)).difference(fresh_ids)
    for client_id, number in itertools.product(spent_ids, range(1, 6)):
        histories[spending_job_id].add_record(records.AssignmentReceived(1.0, client_id, number))
    checker = RefusalChecker(ledgers, histories, [BudgetExhausted(2.0, JOB_ID, 5)])
    finding = f"{JOB_ID} waited for privacy budget at version 5, but 3 clients can pay for its next round"
    assert [item.partition(", such as")[0] for item in checker.check_refusals(3, 0.0)] == (
        [] if is_justified else [finding]
    )


def test_jobs_that_share_clients_accounts_or_periods_are_checked_together(record_directory):
    history = History(record_directory)
    ledger = load_ledger(job_history := split_history(history)[JOB_ID])

    def describe_findings(*ledgers):
        histories = dict.fromkeys(range(len(ledgers)), job_history)
        return str(list(check_sharing(history, dict(enumerate(ledgers)), histories)))

    names = [str(year) for year in range(2000, 2020)]
    assert describe_findings(*(copy_ledger(ledger, (name,)) for name in names)) == "[]"
    assert describe_findings(*(copy_ledger(ledger, account=name) for name in names)) == "[]"
    assert "in account" in describe_findings(*(ledger for _ in names))
    assert "over all jobs of 1999" in describe_findings(
        *(copy_ledger(ledger, ("1999", name), account=name) for name in names)
    )
    assert "was assigned with half = 1" in describe_findings(copy_ledger(ledger, eligibility={"half": 0}))
    spans = history.get_records(records.RoundTrained)
    spans.append(replace(spans[0], job_id="other"))
    assert "at once" in describe_findings()


def test_falsified_evaluations_sites_and_queues_are_caught(record_directory):
    history, events = History(record_directory), read_events(record_directory)
    job_ids = next(event for event in events if isinstance(event, StateCollected)).chains
    submissions = {x.job_id: x for x in events if isinstance(x, CommandEnded) and len(x.sources) == 2}
    submission = submissions[job_id := next(key for key in job_ids if key in submissions)]
    history.get_records(records.EvaluationPublished).append(
        records.EvaluationPublished(1e12, job_id, 6, 9.0, 0.5)
    )
    updates = load_ledger(split_history(history)[job_id]).updates.values()
    digest = next(update.digest for update in updates if update.loss_difference is not None)
    change_record(history, records.UpdateCreated, {"digest": digest}, loss_difference=0.123)
    last_id = [*[event for event in events if isinstance(event, StateCollected)][-1].chains][-1]
    events += [
        *(replace(submission, time=0.0, sources=(f"{JOB_ID}@{version}",)) for version in (0, 1)),
        replace(submission, time=0.0, job_id=JOB_ID, sources=(), after_job_id=last_id),
        SiteLost(1e12, 1e12, 1e12, ("coordinator-1",), ("key-holder-2",)),
        replace(next(x for x in events if isinstance(x, EnrolmentEnded) and x.subject), subject="other"),
        CommandEnded(0.0, 0.0, "subject", "url", "resume", job_id, 409, message="spent or reserved"),
    ]
    findings = str(check_records(history, events=events)[0])
    for expected_text in [
        f"version 0 of {job_id} is not",
        f"{JOB_ID} started before {last_id} had ended",
        "coordinator-1 were down, and were not excluded",
        "no version followed the restarts",
        "key-holder-2 did not recover",
        "got a token of other",
        "compared other models",
        "the evaluation's difference is 9",
        "no later job shares its budget",
    ]:
        assert expected_text in findings
