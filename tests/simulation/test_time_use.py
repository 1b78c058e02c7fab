"""The report's tables of where the time went, from histories whose figures are known."""

import json

import pytest

from fedlap.protocol.encoding import encode_message
from fedlap.protocol.operator_messages import RoundSummary
from fedlap.protocol.timeline import PhaseTimes
from fedlap.simulation import history
from fedlap.simulation.report.time_use.tables import render_markdown
from fedlap.simulation.results import RoundSummarised, UsageSampled
from tests.simulation.test_report import create_report_from
from tests.support.scenarios import create_plan

ORIGIN = 1_800_000_000


def create_summary(round_number, commit_time, assigned_count=0):
    summary = RoundSummary(
        round=round_number,
        block=0,
        committed_unix_seconds=commit_time,
        commit_seconds=2.0,
        step_seconds={"grace": 0.0, "reduce": 1.5, "build": 0.5},
        train_seconds=None,
        assigned_count=assigned_count,
        counted_count=0,
        prefetching_count=0,
        patch_size_bytes=1000,
        refusal_counts={},
    )
    return RoundSummarised(commit_time, summary)


def list_version_records(plan, counted_ids):
    """Version 1 is announced at 32 s, after a commit from 30 s."""
    contributions = [
        {"client_id": name, "digest": "", "weight": 1, "step_count": 4, "bits": 4} for name in counted_ids
    ]
    change = {"block": 0, "patch": "", "master": "", "contributors": "list"}
    documents = {
        "job": encode_message(plan.create_job_descriptor()).decode(),
        "manifest-0": json.dumps({"version": 0, "parent": "job", "blocks": []}),
        "manifest-1": json.dumps({"version": 1, "parent": "job", "blocks": [], "change": change}),
        "list": json.dumps({"round": 1, "base": "", "contributions": contributions}),
    }
    return [
        history.ReplicaInspected(ORIGIN + 50, "coordinator-1", documents, ()),
        history.ManifestAccepted(ORIGIN - 5, "phone-0", 0, "manifest-0"),
        history.ManifestAccepted(ORIGIN + 32, "phone-0", 1, "manifest-1"),
    ]


def list_client_records(index, start=1, training=10, upload=4, download=2, departure=None):
    """The client is invited from 0 to 40 s, and starts its download at 33 s."""
    name, start_time = f"phone-{index}", ORIGIN + start
    trained_time, installed_time = start_time + training, ORIGIN + 33 + download
    return [
        history.AssignmentReceived(ORIGIN, name, 1),
        history.RoundTrained(trained_time, name, start_time, 1, 4, (), ""),
        history.UploadAnswered(trained_time + upload, name, trained_time, 1, "", "a", "received", 500),
        history.DownloadFinished(installed_time, name, ORIGIN + 33, 1000),
        history.VersionInstalled(installed_time, name, 1, ""),
        history.InvitationEnded(ORIGIN + 40, name, ORIGIN, "simulation"),
        *([history.PresenceChanged(ORIGIN + departure, name, False, "dropout")] if departure else []),
    ]


def measure_round(directory, unusual_clients, counted_count=20, records=()):
    """`unusual_clients` has the arguments of list_client_records for some of 20 clients."""
    plan = create_plan(directory, overrides=["fleet.population=20"])
    records = [
        *records,
        *list_version_records(plan, [f"phone-{index}" for index in range(counted_count)]),
        *(x for index in range(20) for x in list_client_records(index, **unusual_clients.get(index, {}))),
        create_summary(1, ORIGIN + 32, assigned_count=21),
    ]
    return create_report_from(plan, directory, records).time_use


def test_each_phase_has_its_percentiles_and_the_causes_of_its_tail(tmp_path):
    unusual_clients = {
        0: {"start": 9, "download": 6},
        1: {"training": 15, "download": 5, "departure": 34},
        2: {"upload": 15},
    }

    jobs = measure_round(tmp_path, unusual_clients)

    (times,) = jobs["simulation"].rounds
    assert times.training == PhaseTimes(20, 11, 11, 19, {"slow_training": 1, "late_start": 1})
    assert times.upload == PhaseTimes(20, 15, 20, 26, {"late_start": 1, "slow_upload": 1})
    assert times.install == PhaseTimes(20, 35, 35, 39, {"offline": 1, "slow_download": 1})
    assert (times.close_seconds, times.announcement_seconds) == (30, 32)
    assert "| 11.0 / 11.0 / 19.0 | 15.0 / 20.0 / 26.0 | 30.0 | 2.0: reduce 1.5," in render_markdown(jobs)


def test_uncounted_clients_have_a_cause_and_no_part_in_the_upload_phase(tmp_path):
    jobs = measure_round(
        tmp_path, {18: {"upload": 25}, 19: {"upload": 25, "departure": 12}}, counted_count=18
    )

    job = jobs["simulation"]
    assert job.rounds[0].uncounted_causes == {"late": 1, "offline": 1, "assignment_unseen": 1}
    assert (job.rounds[0].upload.client_count, job.rounds[0].upload.end_seconds) == (18, 15)
    assert job.invited_seconds_per_update["uncounted_training"] == pytest.approx(20 / 18, abs=0.01)


def test_the_parts_of_the_invited_time_are_complete_and_disjoint(tmp_path):
    unused_invitation = history.InvitationEnded(ORIGIN + 60, "phone-0", ORIGIN + 50, "simulation")

    job = measure_round(tmp_path, {}, records=[unused_invitation])["simulation"]

    expected_seconds = {"training": 10, "uploading": 4, "downloading": 2, "waiting_for_version": 1}
    expected_seconds |= {"waiting_for_commit": 17, "waiting_for_round": 1, "encoding": 0, "installing": 0}
    assert {name: round(35 * share, 1) for name, share in job.activity_shares.items()} == expected_seconds
    assert {name: seconds for name, seconds in job.invited_seconds_per_update.items() if seconds} == {
        "counted_training": 10,
        "never_trained": 0.5,
        "before_first_round": 1,
        "after_last_round": 29,
    }
    assert (job.wall_seconds, job.limit_seconds["training"]) == (35, 0.5)
    assert job.requests["upload_seconds"].p50 == 4


def test_a_round_names_the_server_whose_loop_was_least_idle(tmp_path):
    shares = {"aggregator": (0.5, 0.0), "coordinator": (0.4, 0.5), "fleet": (1.0, 0.0)}
    samples = [
        UsageSampled(
            *(ORIGIN + seconds, role, role),
            loop_seconds=loop * seconds,
            loop_queue_seconds=queue * seconds,
            host_steal_seconds=seconds / 4,
        )
        for role, (loop, queue) in shares.items()
        for seconds in (0, 100)
    ]

    jobs = measure_round(tmp_path, {}, records=samples)

    assert jobs["simulation"].nodes["aggregator"].loop_share == 0.5
    assert "| coordinator: loop 40%, queued 50%, steal 25% |" in render_markdown(jobs)
