"""Whole jobs on real servers and real clients."""

import asyncio
import contextlib
import dataclasses
import json
import re
import threading
import time
from types import SimpleNamespace

import psutil
import pytest

from fedlap import failpoints
from fedlap.client import ModelLoadError
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.protocol.device_messages import TICKET_HEADER, UPLOAD_PATH, Ticket
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import ForbiddenError, InvalidInputError, UnavailableError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission, RefusalSummary, VersionReference
from fedlap.replication.leadership import Leadership
from fedlap.replication.storage import garbage
from fedlap.runtime.config import load_node_config
from fedlap.storage.blobs import BlobStore
from fedlap.transport.http_client import HttpClient
from tests.coordinator.fleet import run_clients, run_servers, wait_for_phase, wait_for_status
from tests.support.cluster import create_http_client, run_cluster, wait_until
from tests.support.trainer import TinyTrainer, create_tiny_model, submit_tiny_job


def create_spec(rounds, **settings):
    return JobSpec(rounds=rounds, clients_per_round=3, local_steps=4, **settings)


def create_trainers(trainer_type=TinyTrainer):
    return [trainer_type(step_seconds=0.01) for _ in range(3)]


async def read_manifest(operator, digest, directory):
    blobs = BlobStore(directory / "downloads")
    await operator.download_blob(digest, blobs)
    return json.loads(blobs.read_blob(digest))


async def test_pause_resume_queue_and_rollback(tmp_path):
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, create_trainers()):
        await submit_tiny_job(operator, tmp_path / "model", create_spec(10_000), "first")
        await wait_for_status(operator, "first", lambda status: status.latest_version >= 3)
        paused = await operator.control_job("first", "pause")
        second = await operator.submit_job(
            JobSubmission("second", create_spec(2), origin=VersionReference("first", 2))
        )
        assert second.phase == "queued"
        assert (await operator.get_job("first")).latest_version == paused.latest_version

        await operator.control_job("first", "resume")
        await wait_for_status(
            operator, "first", lambda status: status.latest_version > paused.latest_version + 2
        )
        cancelled = await operator.control_job("first", "cancel")
        paused_rounds = [summary.round for summary in cancelled.history if summary.was_paused]
        assert paused_rounds == [paused.latest_version + 1, paused.latest_version + 2]
        second = await wait_for_phase(operator, "second", "finished")
        origin = await read_manifest(operator, paused.manifest_digests[2], tmp_path)
        start = await read_manifest(operator, second.manifest_digests[0], tmp_path)
        assert start["blocks"] == origin["blocks"]


async def test_a_submission_without_its_blobs_is_refused(tmp_path):
    async with run_servers(tmp_path) as operator:
        model = create_tiny_model(BlobStore(tmp_path / "model"))
        with pytest.raises(InvalidInputError, match="is not staged"):
            await operator.submit_job(JobSubmission("job", create_spec(2), model))


async def test_a_submission_outlasts_a_replication_that_takes_longer_than_a_commit_may(tmp_path, monkeypatch):
    collectors, pin_blob, prefetch_blobs = set(), garbage.GarbageCollector.pin_blob, Leadership.prefetch_blobs

    def record_pin(collector, digest, seconds):
        collectors.add(collector)
        pin_blob(collector, digest, seconds)

    async def prefetch_for_ten_minutes(leadership, digests):
        await prefetch_blobs(leadership, digests)
        clock = SimpleNamespace(time=lambda: time.time() + 600, monotonic=lambda: time.monotonic() + 600)
        with monkeypatch.context() as patch:
            patch.setattr(garbage, "time", clock)
            for collector in [*collectors, *collectors]:  # The first scan may continue an older listing.
                await collector.collect_garbage()
        collected.append(digests)

    collected = []
    monkeypatch.setattr(garbage.GarbageCollector, "pin_blob", record_pin)
    monkeypatch.setattr(Leadership, "prefetch_blobs", prefetch_for_ten_minutes)
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(operator, tmp_path / "model", create_spec(2), "job")
    assert len(collected) == 1


class DivergingTrainer(TinyTrainer):
    """Its held-out loss rises as the training loss falls."""

    def evaluate_held_out(self):
        return -50 * super().evaluate_held_out()


async def test_a_diverging_job_pauses_itself_with_the_reason(tmp_path):
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, create_trainers(DivergingTrainer)):
        await submit_tiny_job(operator, tmp_path / "model", create_spec(10_000))
        status = await wait_for_phase(operator, "tiny", "paused")
    assert status.reason_code == "diverged"
    assert re.search(r"rose by at least [\d.]+ nats from version 0 to version \d+;", status.reason)


async def test_clients_whose_load_blocks_do_not_keep_working_ones_out(tmp_path):
    is_released = threading.Event()

    class BlockedTrainer(TinyTrainer):
        def load_model(self, *arguments):
            is_released.wait()
            return super().load_model(*arguments)

    async with run_servers(tmp_path) as operator, run_clients(tmp_path, create_trainers(BlockedTrainer)):
        try:
            await submit_tiny_job(operator, tmp_path / "model", JobSpec(rounds=2, clients_per_round=2))
            await wait_for_status(
                operator, "tiny", lambda status: re.search("[23] (are loading|make no)", status.reason)
            )
            async with run_clients(tmp_path, create_trainers(), first_index=3):
                await wait_for_phase(operator, "tiny", "finished")
        finally:
            is_released.set()


async def test_a_load_error_reaches_the_status(tmp_path):
    class FailingTrainer(TinyTrainer):
        def load_model(self, *arguments):
            raise ModelLoadError("unknown architecture")

    def has_all_refusals(status):
        return status.client_refusals == (RefusalSummary("load_error", 3, "unknown architecture"),)

    async with run_servers(tmp_path) as operator, run_clients(tmp_path, create_trainers(FailingTrainer)):
        await submit_tiny_job(operator, tmp_path / "model", create_spec(2))
        assert (
            await wait_for_status(operator, "tiny", has_all_refusals)
        ).reason_code == "waiting_for_clients"


class NanLossTrainer(TinyTrainer):
    def finish_round(self):
        return dataclasses.replace(super().finish_round(), train_loss=float("nan"))


@pytest.mark.parametrize("other_trainer_type", [NanLossTrainer, TinyTrainer])
async def test_a_job_of_two_clients_pauses_when_its_first_round_diverges(tmp_path, other_trainer_type):
    trainers = [NanLossTrainer(step_seconds=0.01), other_trainer_type(step_seconds=0.01)]
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, trainers):
        spec = JobSpec(rounds=5, clients_per_round=2, local_steps=4)
        await submit_tiny_job(operator, tmp_path / "model", spec)
        status = await wait_for_phase(operator, "tiny", "paused")
    assert (status.reason_code, status.latest_version) == ("diverged", 1)
    assert "of the last round reported a loss that is not finite" in status.reason


async def test_failure_case_14_a_nan_loss_leaves_the_status_valid_json(tmp_path):
    trainers = [*create_trainers()[:2], NanLossTrainer(step_seconds=0.01)]
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, trainers):
        await submit_tiny_job(operator, tmp_path / "model", create_spec(5))
        status = await wait_for_phase(operator, "tiny", "finished")
    history = json.loads(encode_message(status), parse_constant=pytest.fail)["history"]
    assert any(summary["diverged_count"] == 1 and 0 < summary["train_loss"] < 2 for summary in history)


@pytest.mark.timeout(900)
async def test_failure_case_04_resources_level_off_over_300_rounds(tmp_path):
    async def measure_servers(version):
        async def has_version():
            return (await cluster.operator.get_job("tiny")).latest_version >= version

        await wait_until(has_version, 600)
        processes = [psutil.Process(process.pid) for process in cluster.processes.values()]
        return sum(process.num_fds() for process in processes), sum(
            process.memory_info().rss for process in processes
        )

    async with (
        run_cluster(tmp_path, 1, 1) as cluster,
        run_clients(tmp_path, [TinyTrainer() for _ in range(3)]),
    ):
        await submit_tiny_job(cluster.operator, tmp_path / "model", create_spec(300))
        early_file_count, early_rss_bytes = await measure_servers(100)
        late_file_count, late_rss_bytes = await measure_servers(295)
        await wait_for_phase(cluster.operator, "tiny", "finished")

        async def is_spool_empty():
            (status,) = (await cluster.operator.get_node_statuses()).values()
            return [health.spool_bytes for health in status.aggregators] == [0]

        await wait_until(is_spool_empty)
    assert late_file_count < early_file_count + 30
    assert late_rss_bytes < 1.1 * early_rss_bytes


@pytest.mark.parametrize("step", [*failpoints.STEPS_BY_PHASE["seal"], *failpoints.STEPS_BY_PHASE["commit"]])
async def test_failure_case_05_the_last_round_survives_an_interruption_at_each_step(tmp_path, step):
    interruptions = []

    async def fail_once(reached_step, round_number):
        if (reached_step, round_number) == (step, 3) and not interruptions:
            interruptions.append(reached_step)
            raise OSError("injected failure, which ends the leader's epoch")

    failpoints.install_handler(fail_once)
    try:
        async with run_servers(tmp_path) as operator, run_clients(tmp_path, create_trainers()):
            await submit_tiny_job(operator, tmp_path / "model", create_spec(3))
            await wait_until(lambda: interruptions)
            status = await wait_for_phase(operator, "tiny", "finished")
            manifests = [
                await read_manifest(operator, digest, tmp_path) for digest in status.manifest_digests
            ]
    finally:
        failpoints.install_handler(None)
    assert [summary.round for summary in status.history] == [1, 2, 3]
    assert [manifest["parent"] for manifest in manifests[1:]] == list(status.manifest_digests[:-1])


@pytest.mark.parametrize("is_reply_lost", [False, True])
async def test_failure_case_08_each_kind_of_message_is_dropped_once(tmp_path, monkeypatch, is_reply_lost):
    dropped_kinds = set()
    send_request = HttpClient.request

    @contextlib.asynccontextmanager
    async def drop_first_request(self, method, url, **options):
        kind = re.sub(r"^https://[^/]+|/[0-9a-f]{64}", "", url)
        if kind in dropped_kinds or kind.startswith("/operator"):
            async with send_request(self, method, url, **options) as response:
                yield response
            return
        dropped_kinds.add(kind)
        if is_reply_lost:
            async with send_request(self, method, url, **options):
                pass
        raise UnavailableError(f"{kind} was dropped")

    monkeypatch.setattr(HttpClient, "request", drop_first_request)
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(operator, tmp_path / "model", create_spec(4))
        await wait_for_status(operator, "tiny", lambda status: status.reason_code == "waiting_for_clients")
        async with run_clients(tmp_path, create_trainers()):
            await wait_for_phase(operator, "tiny", "finished")
    seal_kinds = {f"/node/v1/seal/{name}" for name in ("freeze", "select", "reduce", "unfreeze")}
    node_kinds = {"/node/v1/exchange", "/node/v1/aggregators"}
    assert seal_kinds | node_kinds | {"/v1/check-in", "/v1/uploads"} <= dropped_kinds


async def test_failure_case_09_a_recovering_coordinator_says_retry_later(tmp_path):
    async with (
        run_cluster(tmp_path, 3, 1) as cluster,
        create_http_client(tmp_path, "operator", "operator") as http,
    ):
        await submit_tiny_job(cluster.operator, tmp_path / "model", create_spec(2))
        for number in (1, 2, 3):
            cluster.kill_node(f"coordinator-{number}")
        cluster.start_node("coordinator-1")
        url = cluster.create_profile("device", "phone").coordinator_urls[0]

        async def is_refused_as_recovering():
            with pytest.raises(UnavailableError) as refusal:
                await http.request_json("GET", url + "/operator/v1/jobs", timeout_seconds=10)
            return "recovering" in str(refusal.value) and refusal.value.retry_after_seconds > 0

        await wait_until(is_refused_as_recovering)
        await asyncio.to_thread(lambda: [cluster.start_node(f"coordinator-{number}") for number in (2, 3)])
        assert (await cluster.operator.get_job("tiny")).phase == "running"


async def test_the_leader_reports_a_dead_follower_between_commits(tmp_path):
    async with run_cluster(tmp_path, 3, 1) as cluster:
        leader_id = await cluster.find_leader_id()
        follower_id = next(
            f"coordinator-{number}" for number in (1, 2) if f"coordinator-{number}" != leader_id
        )
        cluster.kill_node(follower_id)

        async def is_reported():
            statuses = (await cluster.operator.get_node_statuses()).values()
            return any(
                status.replica.silent_peer_ids == (follower_id,)
                for status in statuses
                if not isinstance(status, UnavailableError)
            )

        await wait_until(is_reported)


async def test_the_ticket_of_an_expired_job_is_refused_for_good(tmp_path):
    async with (
        run_servers(tmp_path, retained_job_count=1) as operator,
        create_http_client(tmp_path, "device", "phone") as http,
    ):
        for job_id in ("expired", "second", "third", "fourth"):
            await submit_tiny_job(operator, tmp_path / "model", create_spec(2), job_id)
            await wait_for_phase(operator, job_id, "running")
            await operator.control_job(job_id, "cancel")
        assert "expired" not in [job.job_id for job in (await operator.list_jobs()).jobs]
        url = load_node_config(get_node_directory(tmp_path, "aggregator-1")).url + UPLOAD_PATH.format(
            digest="0" * 64
        )
        with pytest.raises(ForbiddenError, match="expired has ended"):
            async with http.request(
                "GET", url, headers={TICKET_HEADER: Ticket("expired", 1, "phone").encode()}
            ):
                pass
