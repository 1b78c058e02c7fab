"""A job's timeline and metrics say where its time went, in bounded space and through a change of leader."""

import asyncio
import json
import math
import os
import subprocess
import sys
import time
from types import SimpleNamespace

import numpy as np
import pytest
from tensorboardX.proto.event_pb2 import Event

from fedlap import failpoints, operations
from fedlap.coordinator.scheduling.client_table import ClientTable
from fedlap.coordinator.scheduling.round_machine import ProgressReported
from fedlap.coordinator.timeline.histogram import PhaseHistogram
from fedlap.coordinator.timeline.recorder import TimelineRecorder
from fedlap.protocol.device_messages import CheckIn, PaceReport
from fedlap.protocol.errors import NotFoundError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.timeline import ServerLoad
from tests.coordinator.fleet import run_clients, run_servers, run_tasks, wait_for_phase, wait_for_status
from tests.coordinator.test_evaluation_jobs import run_command
from tests.support.trainer import TinyTrainer, submit_tiny_job

CLIENT_IDS = [f"client-{index}" for index in range(10)]
USUAL_REPORT = {"pace": PaceReport(1, 100.0), "upload_bytes_per_second": 1000.0}


@pytest.mark.parametrize("scale_seconds", [2, 160, 86_400])
def test_a_histogram_agrees_with_the_exact_percentiles(scale_seconds):
    times = np.sort(scale_seconds * np.random.default_rng(0).lognormal(0, 0.4, 10_000))
    histogram = PhaseHistogram(("early", "late"))
    for batch in np.array_split(times, 100):
        histogram.add_clients(batch, (batch > times[-301]).astype(int))

    phase = histogram.summarize_phase()

    expected_times = pytest.approx(np.percentile(times, (50, 90, 100)), abs=0.002 * times[-1])
    assert [phase.p50_seconds, phase.p90_seconds, phase.end_seconds] == expected_times
    assert phase.tail_causes == pytest.approx({"early": 700, "late": 300}, abs=1)


class RecordedRound:
    """Round 1 of ten clients, which opens at 0 s. Nine of them deliver at 120 s."""

    def __init__(self, **last_report):
        self.clients = ClientTable()
        for client_id in CLIENT_IDS:
            self.send_report(client_id, 0.0, **last_report if client_id == CLIENT_IDS[-1] else {})
        self.clients.record_cohorts({1: CLIENT_IDS})
        self.recorder = TimelineRecorder(self.clients, 0)
        plan = SimpleNamespace(train_seconds=100.0, transfer_seconds=20.0)
        self.round = SimpleNamespace(number=1, opened_at=0.0, client_ids=CLIENT_IDS, plan=plan)
        self.report_progress(0, 100.0, active_upload_count=9)
        self.report_progress(9, 120.0)

    def send_report(self, client_id, now, **fields):
        report = CheckIn("job", **USUAL_REPORT | fields)
        if client_id not in self.clients:
            self.clients.add_client(client_id, report, now)
        self.clients.record_report(self.clients[client_id], report, now, 30.0, math.inf)

    def report_progress(self, delivered_count, now, active_upload_count=0, check_seconds=0.0):
        self.round.progress = ProgressReported(set(CLIENT_IDS[:delivered_count]), active_upload_count)
        new_rows = np.arange(delivered_count)[::-1]
        self.recorder.record_progress(self.round, new_rows, check_seconds, now)


@pytest.mark.parametrize(
    ("report", "check_seconds", "expected_cause"),
    [
        ({}, 0.0, "late_start"),
        ({"pace": None, "upload_bytes_per_second": None}, 0.0, "late_start"),
        ({"pace": PaceReport(1, 130.0)}, 0.0, "slow_processor"),
        ({"upload_bytes_per_second": 400.0}, 0.0, "slow_link"),
        ({}, 30.0, "norm_check"),
    ],
)
def test_the_last_upload_has_the_cause_that_explains_most_of_its_delay(report, check_seconds, expected_cause):
    run = RecordedRound(**report)
    run.report_progress(10, 160.0, check_seconds=check_seconds)

    phases = run.recorder.summarize_round(run.round, ())

    assert phases.upload.tail_causes == {expected_cause: 1}
    assert (phases.training.format_times(), phases.upload.format_times()) == (
        "100 / 100 / 160",
        "120 / 120 / 160",
    )


def test_an_update_that_replaces_a_lost_one_has_that_cause():
    run = RecordedRound()
    run.report_progress(8, 130.0)
    run.report_progress(9, 160.0)

    assert run.recorder.summarize_round(run.round, ()).upload.tail_causes == {"lost_aggregator": 1}


def test_the_next_commit_adds_the_installs_and_keeps_a_bounded_number_of_servers():
    run = RecordedRound()
    servers = tuple(ServerLoad(f"aggregator-{index}", "aggregator", 0.5, 0.0) for index in range(100))
    coordinator = ServerLoad("coordinator-1", "coordinator", 0.1, 0.0)
    phases = run.recorder.summarize_round(run.round, (*servers, coordinator))
    run.recorder.record_commit(run.round, 130.0)
    # The first client never hears of the version, and the last one has a tenth of the rate.
    for client_id in CLIENT_IDS[1:]:
        rate = 100.0 if client_id == CLIENT_IDS[-1] else 1000.0
        run.send_report(
            client_id, 131.0, manifest_version=1, pending_bytes=4000, download_bytes_per_second=rate
        )
    for now in (132.0, 140.0, 150.0, 180.0, 190.0):
        run.recorder.record_installs(now)

    phases = run.recorder.complete_phases(phases)

    assert (phases.install.client_count, phases.install.format_times()) == (9, "135 / 171 / 171")
    assert phases.install.tail_causes == {"slow_download": 1}
    assert phases.servers == (*servers[:2], coordinator)


async def test_the_timeline_shows_a_stalled_commit_and_survives_a_change_of_leader(tmp_path):
    failures = []

    async def inject_fault(step, round_number):
        if (step, round_number) == ("seal.frozen", 6):
            await asyncio.sleep(1)
        elif (step, round_number) == ("commit.announced", 3) and not failures:
            failures.append(step)
            raise OSError("injected failure, which ends the leader's epoch")

    failpoints.install_handler(inject_fault)
    try:
        async with run_servers(tmp_path) as operator:
            await submit_tiny_job(operator, tmp_path / "model", JobSpec(rounds=8, clients_per_round=3))
            assert (
                "No round has a timeline" in (await run_command(tmp_path, "job", "timeline", "tiny")).stdout
            )
            async with run_clients(tmp_path, [TinyTrainer(step_seconds=0.01) for _ in range(3)]):
                status = await wait_for_phase(operator, "tiny", "finished")
            rounds = await operations.fetch_timeline(operator, "tiny")
            table, detail, document = [
                (await run_command(tmp_path, "job", "timeline", "tiny", *options)).stdout
                for options in ([], ["--round", 6], ["--round", 6, "--json"])
            ]
            with pytest.raises(NotFoundError, match="rounds 1 to 8 have one"):
                await operations.fetch_timeline(operator, "tiny", 9)
    finally:
        failpoints.install_handler(None)

    assert failures and [item.round for item in rounds if item.is_inherited][:2] == [4, 5]
    for item, summary in zip(rounds, status.history, strict=True):
        assert 0 < item.upload.end_seconds <= item.close_seconds + item.commit_seconds + 0.02
        assert 0 < item.upload.client_count <= item.training.client_count <= summary.assigned_count
    assert rounds[5].commit_seconds > 1 and json.loads(document)[0]["step_seconds"]["select"] >= 1
    assert len(table.splitlines()) == 10 and "new leader" in table
    assert detail.startswith("Round 6") and f"select {rounds[5].step_seconds['select']:.2f}" in detail


async def test_installs_are_timed_and_every_role_reports_the_queue_delay_of_a_blocked_loop(tmp_path):
    async def block_loop():
        while True:
            time.sleep(0.05)
            await asyncio.sleep(0.01)

    def has_delays(status):
        servers = status.history[-1].phases.servers if status.history else ()
        delayed_roles = {server.role for server in servers if server.queue_delay_seconds > 0.005}
        return delayed_roles == {"coordinator", "aggregator", "key_holder"} or status.phase == "finished"

    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(operator, tmp_path / "model", JobSpec(rounds=1000, clients_per_round=3))
        async with run_clients(tmp_path, [TinyTrainer(step_seconds=0.01) for _ in range(3)]):
            await wait_for_status(
                operator, "tiny", lambda status: any(x.phases.install for x in status.history)
            )
            async with run_tasks([block_loop()]):
                status = await wait_for_status(operator, "tiny", has_delays)

    assert status.phase == "running"
    assert all(0 < server.busy_share < 1 for server in status.history[-1].phases.servers)


def read_tensorboard_values(directory, tag):
    """A record is its length, a checksum of 4 bytes, the event, and another checksum."""
    data, values = next(directory.glob("events.*")).read_bytes(), {}
    while data:
        end = 12 + int.from_bytes(data[:8], "little")
        event, data = Event.FromString(data[12:end]), data[end + 4 :]
        values.update((event.step, item.simple_value) for item in event.summary.value if item.tag == tag)
    return values


async def test_metrics_stream_each_round_once_to_every_output(tmp_path):
    mlflow_directory = tmp_path / "mlflow"
    command = [
        sys.executable,
        "-m",
        "fedlap",
        "job",
        "metrics",
        "tiny",
        "--profile",
        tmp_path / "operator.toml",
    ]
    command += ["--tensorboard", tmp_path / "events", "--mlflow", mlflow_directory.as_uri()]
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(operator, tmp_path / "model", JobSpec(rounds=6, clients_per_round=3))
        environment = os.environ | {"MLFLOW_ALLOW_FILE_STORE": "true"}
        process = await asyncio.create_subprocess_exec(*command, stdout=subprocess.PIPE, env=environment)
        async with run_clients(tmp_path, [TinyTrainer(step_seconds=0.01) for _ in range(3)]):
            output, _ = await process.communicate()
        history = (await operator.get_job("tiny")).history

    expected_counts = {summary.round: summary.counted_count for summary in history}
    rows = [json.loads(line) for line in output.splitlines()]
    assert process.returncode == 0 and len(rows) == 6
    assert {row["round"]: row["counted_count"] for row in rows} == expected_counts
    assert ["period_seconds" in row for row in rows] == [False, *[True] * 5]
    assert read_tensorboard_values(tmp_path / "events", "counted_count") == expected_counts
    lines = next(mlflow_directory.rglob("counted_count")).read_text().splitlines()
    assert {int(line.split()[2]): float(line.split()[1]) for line in lines} == expected_counts
