import json

import msgspec
import pytest

from fedlap.protocol.encoding import encode_message
from fedlap.protocol.operator_messages import RoundSummary
from fedlap.simulation.audit.checks import AuditResult
from fedlap.simulation.audit.ledger import MISSING_EVIDENCE, Violation, load_ledger
from fedlap.simulation.history import (
    AssignmentReceived,
    InvitationEnded,
    ManifestAccepted,
    ReplicaInspected,
    RoundTrained,
    VersionInstalled,
)
from fedlap.simulation.history_files import History, HistoryWriter
from fedlap.simulation.report.figures import create_report
from fedlap.simulation.report.html_report import render_report
from fedlap.simulation.results import (
    FaultObserved,
    FaultStarted,
    HostFinished,
    HostReady,
    LeaderObserved,
    RoundSummarised,
)
from tests.support.scenarios import create_plan, format_fault


def test_report_measures_times_from_the_history(tmp_path):
    plan = create_plan(tmp_path)
    with HistoryWriter(tmp_path / "history", "worker") as writer:
        # The first phone has two tenures, and idles for one second inside the first.
        for client_id, round_number, start_time in [("a", 1, 10), ("a", 2, 13), ("b", 1, 10), ("b", 3, 15)]:
            writer.write_record(AssignmentReceived(start_time, client_id, round_number))
            writer.write_record(RoundTrained(start_time + 2, client_id, start_time, round_number, 4, (), ""))
        for client_id, install_time in (("b", 19), ("c", 20), ("d", None)):
            writer.write_record(AssignmentReceived(15, client_id, 3))
            if install_time:
                writer.write_record(VersionInstalled(install_time, client_id, 3, ""))
        for version, time in enumerate([9, 13, 16, 18]):
            writer.write_record(ManifestAccepted(time, "a", version, ""))
            writer.write_record(ManifestAccepted(time + 0.5, "b", version, ""))
        for index in range(3):
            writer.write_record(HostReady(0, index))
            writer.write_record(LeaderObserved(index, "coordinator-1", 4 + index // 2))
        writer.write_record(HostFinished(21, 0, ("<script>",)))
        writer.write_record(HostFinished(21, 1, ("<script>",)))
    history = History(tmp_path / "history")

    report = create_report(plan, history, AuditResult(None, []), (None, None))

    assert (report.wall_seconds, report.rounds_committed) == (10, 3)
    assert report.time_ratio == pytest.approx(10 / (3 * plan.train_seconds))
    assert (report.round_seconds.p50, report.round_seconds.max) == (2.5, 3)
    assert report.training_duty == pytest.approx(8 / 9)
    assert (report.max_selection_factor, report.discarded_work, report.effective_ratio) == (0.75, 1, None)
    assert (report.lost_hosts, report.leader_changes) == (["127.0.0.4"], 1)
    assert report.errors == ["<script>"]
    assert "<script>" not in render_report(report, plan, history)


def create_report_from(plan, directory, records, findings=()):
    HistoryWriter(directory / "history", "test").flush_records(*records)
    history = History(directory / "history")
    return create_report(plan, history, AuditResult(load_ledger(history), findings), (None, None))


def test_counted_work_is_the_share_of_steps_in_the_largest_updates(tmp_path):
    plan = create_plan(tmp_path)
    documents = {"job": encode_message(plan.create_job_descriptor()).decode()}
    # 3 rounds of 4 clients with 4 steps. Round 2 has a fifth update, and round 3 is missing.
    for version, step_counts in enumerate([None, [4, 4, 3], [4, 1, 4, 2, 4]]):
        manifest = {"version": version, "parent": "job", "blocks": []}
        if step_counts:
            manifest["change"] = {"block": 0, "patch": "", "master": "", "contributors": f"list-{version}"}
            contributions = [
                {
                    "client_id": f"phone-{index}",
                    "digest": "",
                    "weight": 1,
                    "step_count": step_count,
                    "bits": 4,
                }
                for index, step_count in enumerate(step_counts)
            ]
            documents[f"list-{version}"] = json.dumps(
                {"round": version, "base": "", "contributions": contributions}
            )
        documents[f"manifest-{version}"] = json.dumps(manifest)
    records = [
        ReplicaInspected(9, "coordinator-1", documents, ()),
        RoundTrained(2, "phone-0", 1, 1, 52, (), ""),
        InvitationEnded(9, "phone-0", 1, "simulation"),
        InvitationEnded(8, "phone-5", 4, "simulation"),
        *(ManifestAccepted(version, "phone-0", version, f"manifest-{version}") for version in range(3)),
    ]

    report = create_report_from(plan, tmp_path, records)

    assert (report.counted_work, report.participation) == ((11 + 14) / 48, (3 + 4) / 12)
    assert (report.counted_updates, report.discarded_work, report.coverage) == (8, 0.5, 5 / 6)
    assert report.client_seconds_per_update == (8 + 4) / 8


def test_report_gives_the_delay_of_each_fault_that_had_an_effect(tmp_path):
    faults = [format_fault(number, "seal", "pause", "leader", 5) for number in (3, 7, 9)]
    plan = create_plan(tmp_path, "".join(faults), ["rounds=9"])
    times = [0, 2, 4, 11, 14, 16, 18, 21, 23, 25]
    records = [
        *(ManifestAccepted(time, "phone-0", version, "") for version, time in enumerate(times)),
        *(
            FaultStarted(time, index, "seal.started", ("coordinator-1",))
            for index, time in enumerate([5, 19, 24])
        ),
        *(FaultObserved(30, index, effect_count) for index, effect_count in enumerate([1, 7, 0])),
    ]

    report = create_report_from(plan, tmp_path, records)

    assert [(fault.max_delay_periods, fault.total_delay_periods) for fault in report.faults] == [
        (2.5, 3),
        (0.5, 0.5),
    ]
    assert (report.faults_injected, report.max_fault_delay_periods) == (2, 2.5)
    assert "faults[2] (pause leader, round 9) did not fire" in report.errors


@pytest.mark.parametrize(
    ("start_time", "duration_seconds", "times", "expected_cost"),
    [
        (1, 15, [0, 17, 19, 21, 23, 25, 27], "15.0 s"),
        (7, 0, [0, 2, 4, 6, 15, 24, 33, 42, 51], "35.0 s"),
    ],
    ids=["in_round_1", "in_most_rounds"],
)
def test_cost_of_a_fault_is_relative_to_the_rounds_without_it(
    tmp_path, start_time, duration_seconds, times, expected_cost
):
    fault = format_fault(1, "upload", "kill", "aggregator", duration_seconds)
    plan = create_plan(tmp_path, fault, [f"rounds={len(times) - 1}"])
    records = [
        AssignmentReceived(0, "phone-0", 1),
        *(ManifestAccepted(time, "phone-0", version, "") for version, time in enumerate(times)),
        FaultStarted(start_time, 0, "upload.body_started", ("aggregator-1",)),
        FaultObserved(60, 0, 1),
    ]
    report = create_report_from(plan, tmp_path, records)
    assert f"<td>{expected_cost}, or" in render_report(report, plan, History(tmp_path / "history"))


def test_commit_steps_run_from_the_deadline_to_the_announcement(tmp_path):
    def summarise_round(time, number, step_seconds):
        fields = {field.name: 0 for field in msgspec.structs.fields(RoundSummary) if field.required}
        fields |= {"round": number, "committed_unix_seconds": 10 * number, "step_seconds": step_seconds}
        return RoundSummarised(time, RoundSummary(**fields | {"refusal_counts": {}}))

    records = [
        *(ManifestAccepted(10 * version + 2, "phone-0", version, "") for version in range(3)),
        summarise_round(11, 1, {"grace": 1}),
        summarise_round(21, 1, {"grace": 1, "store": 0.5, "replicate": 0.25}),
        summarise_round(21, 2, {"grace": 3}),
    ]
    steps = create_report_from(create_plan(tmp_path), tmp_path, records).commit_step_seconds
    assert {name: (step.p50, step.max) for name, step in steps.items()} == {
        "grace": (2, 3),
        "store": (0.5, 0.5),
        "replicate": (0.25, 0.25),
        "announce": (1.25, 1.25),
    }


def test_missing_evidence_is_an_error_and_no_violation(tmp_path):
    findings = [Violation(MISSING_EVIDENCE, "no phone verified block 1")]
    report = create_report_from(create_plan(tmp_path), tmp_path, [], findings)
    assert (report.violations, report.missing_evidence) == ([], ["no phone verified block 1"])
    assert report.errors[-1] == "the audit lacks evidence for 1 checks, first: no phone verified block 1"


def test_concurrent_faults_have_one_cost(tmp_path):
    faults = [format_fault(3, "seal", "pause", target, 5) for target in ("leader", "follower")]
    plan = create_plan(tmp_path, "".join(faults), ["rounds=6"])
    records = [
        *(
            ManifestAccepted(time, "phone-0", version, "")
            for version, time in enumerate([0, 2, 4, 11, 13, 15, 17])
        ),
        *(FaultStarted(5, index, "seal.started", (f"coordinator-{index + 1}",)) for index in range(2)),
        *(FaultObserved(30, index, 1) for index in range(2)),
    ]

    report = create_report_from(plan, tmp_path, records)

    page = render_report(report, plan, History(tmp_path / "history"))
    assert page.count("5.0 s, or 2.50 periods") == 1
    assert "for faults 0, 1 together" in page
    assert "Included in fault 0" in page


@pytest.mark.parametrize(("round_count", "expected_cost"), [(2, "Delayed no round"), (3, "Not measured")])
def test_fault_after_the_last_commit_has_an_unknown_cost_only_if_rounds_remain(
    tmp_path, round_count, expected_cost
):
    plan = create_plan(
        tmp_path, format_fault(2, "download", "pause", "aggregator", 5), [f"rounds={round_count}"]
    )
    records = [
        AssignmentReceived(0, "phone-0", 1),
        *(ManifestAccepted(2 * version, "phone-0", version, "") for version in range(3)),
        FaultStarted(4.1, 0, "download.started", ("aggregator-1",)),
        FaultObserved(10, 0, 1),
    ]
    report = create_report_from(plan, tmp_path, records)
    assert f"<td>{expected_cost}" in render_report(report, plan, History(tmp_path / "history"))
