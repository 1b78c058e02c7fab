"""Jobs that run at once keep every promise, and none delays another."""

import asyncio
import itertools
from dataclasses import replace
from unittest import mock

import pytest
from msgspec import structs

from fedlap import failpoints
from fedlap.aggregator.disk_probe import DiskProbe
from fedlap.aggregator.upload.rounds import OpenRound
from fedlap.client import events
from fedlap.coordinator.job_runner import JobRunner
from fedlap.coordinator.links.prober import Prober
from fedlap.operations.cluster.drain import drain_aggregator
from fedlap.protocol.eligibility import AttributeRange
from tests.deterministic import faults
from tests.deterministic.clients import VirtualTimeLearner
from tests.deterministic.cluster import JOB_ID, Cluster, Settings, run_simulation
from tests.deterministic.mutations import MUTATIONS
from tests.deterministic.run import run_seed
from tests.replication.simulation.mutations import apply_mutation

OTHER_ID = "other-0"
TWO_JOBS = Settings(
    key_holder_count=3, client_count=4, clients_per_round=2, aggregator_count=2, other_jobs=({},)
)


def list_commit_times(cluster, job_id=JOB_ID):
    items = cluster.checker.announcements.items()
    return [time for (key, version), (_, time) in items if key == job_id and version]


def get_longest_period(cluster, job_id=JOB_ID):
    times = list_commit_times(cluster, job_id)
    return max(after - before for before, after in itertools.pairwise(times)) / cluster.settings.train_seconds


def list_contributor_ids(cluster, job_id, version):
    return sorted(
        item["client_id"] for item in cluster.checker.get_contributors(version, job_id)["contributions"]
    )


def ignore_planted_errors(monkeypatch):
    def report_other_error(cluster, description, error, report_error=Cluster.report_error):
        if str(error) != "planted":
            report_error(cluster, description, error)

    monkeypatch.setattr(Cluster, "report_error", report_other_error)


def control_job(cluster, job_id, action):
    return cluster.run_as_operator(cluster.operator.control_job(job_id, action))


@pytest.mark.parametrize("seed", range(2))
def test_random_faults_violate_no_promise_of_three_jobs(seed):
    cluster = run_seed(seed, has_other_jobs=True)
    assert not cluster.checker.violations
    assert sum(cluster.event_counts[fault.__name__] for fault in faults.FAULTS) > 0


def test_sixteen_jobs_run_at_once_and_keep_their_clients_through_a_failover():
    async def run_schedule(cluster):
        await cluster.start()
        for job_id in cluster.job_ids:
            await cluster.wait_for_version(1, job_id=job_id)
        async with faults.kill(cluster, cluster.find_leader()):
            for job_id in cluster.job_ids:
                await cluster.finish_job(job_id)

    cluster = run_simulation(
        run_schedule, 0, replace(TWO_JOBS, rounds=3, client_count=32, other_jobs=({},) * 15)
    )
    assert not cluster.checker.violations
    assert (
        max(list_commit_times(cluster, job_id)[0] for job_id in cluster.job_ids)
        < list_commit_times(cluster)[1]
    )
    for job_id in cluster.job_ids:
        assert get_longest_period(cluster, job_id) < 1.3
        assert list_contributor_ids(cluster, job_id, 1) == list_contributor_ids(cluster, job_id, 3)


@pytest.mark.parametrize("cause", ["pause", "hung commit", "error"])
def test_a_stopped_job_delays_no_other(cause, monkeypatch):
    async def hang_commit(host, step, round_number):
        if step == "seal.frozen" and failpoints.current_job_id.get() == OTHER_ID:
            await asyncio.Event().wait()

    def fail_announcement(runner, create_announcement=JobRunner.create_announcement):
        if runner.job_id == OTHER_ID:
            raise ValueError("planted")
        return create_announcement(runner)

    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(1, job_id=OTHER_ID)
        if cause == "pause":
            await control_job(cluster, OTHER_ID, "pause")
        elif cause == "error":
            monkeypatch.setattr(JobRunner, "create_announcement", fail_announcement)
        else:
            cluster.step_handlers.append(hang_commit)
        await cluster.finish_job()
        status = await cluster.get_status(OTHER_ID)
        expected_code = {"pause": "paused", "error": "failed", "hung commit": "sealing"}[cause]
        assert status.latest_version <= 2 and status.reason_code == expected_code

    ignore_planted_errors(monkeypatch)
    cluster = run_simulation(run_schedule, 0, replace(TWO_JOBS, rounds=4))
    assert not cluster.checker.violations and get_longest_period(cluster) < 1.1


def test_a_job_whose_model_does_not_load_gives_its_clients_to_another(monkeypatch):
    async def load_other_model(learner, job, *arguments, load_model=VirtualTimeLearner.load_model):
        if job.job_id != OTHER_ID:
            raise ValueError("planted")
        return await load_model(learner, job, *arguments)

    async def run_schedule(cluster):
        await cluster.start()
        await cluster.finish_job(OTHER_ID)
        assert [item.reason for item in (await cluster.get_status()).client_refusals] == ["load_error"]

    monkeypatch.setattr(VirtualTimeLearner, "load_model", load_other_model)
    ignore_planted_errors(monkeypatch)
    settings = replace(TWO_JOBS, client_count=2, rounds=5, other_jobs=({}, {"priority": 2}))
    cluster = run_simulation(run_schedule, 0, settings)
    assert not cluster.checker.violations and get_longest_period(cluster, OTHER_ID) < 1.1


async def resume_job_whose_clients_have_moved(cluster):
    await cluster.start()
    await cluster.wait_for_version(1)
    await control_job(cluster, JOB_ID, "pause")
    await cluster.start_concurrent_job(OTHER_ID, priority=2)
    await cluster.wait_for_version(1, job_id=OTHER_ID)
    await control_job(cluster, JOB_ID, "resume")
    await asyncio.sleep(1.0)
    async with faults.kill(cluster, cluster.find_leader()):
        await cluster.finish_job(OTHER_ID)
    await cluster.finish_job()


def test_a_canary_runs_beside_a_paused_job_and_keeps_its_clients_through_its_resumption_and_a_failover():
    settings = replace(TWO_JOBS, client_count=2, rounds=4, other_jobs=())
    cluster = run_simulation(resume_job_whose_clients_have_moved, 0, settings)
    assert not cluster.checker.violations and get_longest_period(cluster, OTHER_ID) < 1.3
    with apply_mutation(MUTATIONS["resumed_job_keeps_its_members"]):
        violations = run_simulation(resume_job_whose_clients_have_moved, 0, settings).checker.violations
    assert violations and violations[0][0] == "one job"


@pytest.mark.parametrize("ending", [None, "cancelled before the submission", "completed by the client"])
def test_checker_reports_a_return_to_a_concurrent_job_only_if_it_has_ended(ending):
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(1)
        if ending == "cancelled before the submission":
            await control_job(cluster, JOB_ID, "cancel")
        await cluster.start_concurrent_job(OTHER_ID)
        completions = [events.JobCompleted(JOB_ID, 4)] * (ending == "completed by the client")
        openings = [events.JobOpened(job_id, 0, 0) for job_id in (OTHER_ID, JOB_ID)]
        for event in (*completions, *openings):
            cluster.checker.observe_client_event("planted", event)

    violations = run_simulation(
        run_schedule, 0, replace(TWO_JOBS, rounds=4, other_jobs=())
    ).checker.violations
    assert ["planted went back" in message for _, message in violations] == [True] * bool(ending)


def test_a_job_gets_its_only_eligible_clients_from_one_that_can_use_any():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await cluster.start_job(rounds=1000, priority=10)
        await cluster.start_clients()
        await cluster.wait_for_version(1)
        client_ids = list_contributor_ids(cluster, JOB_ID, 1)
        indexes = [client_id.removeprefix("client-") for client_id in client_ids]
        await cluster.start_concurrent_job(
            OTHER_ID, eligibility={"index": indexes, "release": AttributeRange("0.5")}
        )
        await cluster.finish_job(OTHER_ID)
        assert all(list_contributor_ids(cluster, OTHER_ID, version) == client_ids for version in (1, 2, 3))

    cluster = run_simulation(run_schedule, 0, replace(TWO_JOBS, rounds=6, other_jobs=()))
    first_time, *_, last_time = list_commit_times(cluster, OTHER_ID)
    assert not cluster.checker.violations
    assert any(first_time < time < last_time for time in list_commit_times(cluster))


def test_drain_waits_for_a_running_job_beside_a_paused_one_but_not_for_a_starved_one():
    async def drain_holder(cluster, lines):
        await cluster.wait_for_version(cluster.checker.get_announced_version() + 1)
        _, resumed = await cluster.wait_for_step("seal.started")
        node_id = max((await cluster.diagnose()).aggregators, key=lambda item: item.held_update_count).node_id
        command = cluster.run_as_operator(drain_aggregator(cluster.operator, node_id, lines.append))
        await asyncio.sleep(1)
        resumed.set()
        await asyncio.wait_for(command, 120)
        await cluster.run_as_operator(cluster.operator.drain_aggregator(node_id, is_draining=False))

    async def run_schedule(cluster):
        await cluster.start()
        await cluster.start_concurrent_job(OTHER_ID, priority=0.01)
        await control_job(cluster, OTHER_ID, "pause")
        await drain_holder(cluster, lines := [])
        assert "holds no updates" in lines[-1]

        await cluster.kill_host(cluster.list_hosts("client")[0])
        await asyncio.sleep(60)
        node_id = max((await cluster.diagnose()).aggregators, key=lambda item: item.held_update_count).node_id
        await asyncio.wait_for(
            cluster.run_as_operator(drain_aggregator(cluster.operator, node_id, lines.append)), 120
        )
        assert f"{JOB_ID} lacks clients" in lines[-1]

    assert not run_simulation(
        run_schedule, 0, replace(TWO_JOBS, rounds=50, client_count=2, other_jobs=())
    ).checker.violations


def test_probe_has_the_size_of_the_jobs_that_set_its_timeout(monkeypatch):
    sizes, get_progress, probe_links = [], OpenRound.get_progress, Prober.probe_links

    def enlarge_sums(open_round, *arguments):
        progress = get_progress(open_round, *arguments)
        return (
            structs.replace(progress, sum_size_bytes=10**7) if open_round.job.job_id == OTHER_ID else progress
        )

    def record_size(prober, request, *arguments):
        sizes.append(request.size_bytes)
        return probe_links(prober, request, *arguments)

    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(1, job_id=OTHER_ID)
        await control_job(cluster, OTHER_ID, "pause")
        await cluster.wait_for_version(2)
        monkeypatch.setattr(OpenRound, "get_progress", enlarge_sums)
        monkeypatch.setattr(Prober, "probe_links", record_size)
        async with faults.cut(cluster, [cluster.find_leader()], cluster.list_hosts("key-holder")):
            await cluster.wait_until(lambda: any(sizes), 60)

    run_simulation(run_schedule, 0, TWO_JOBS)
    assert 0 < max(sizes) < 10**6


def test_aggregator_with_a_hung_disk_gets_no_new_uploads(monkeypatch):
    async def hang_or_write(probe, executor):
        if "aggregator-1" not in str(probe._directory):
            return await probe_disk(probe, executor)
        with mock.patch.object(asyncio.get_running_loop(), "run_in_executor", lambda *_: asyncio.Future()):
            task = asyncio.ensure_future(probe_disk(probe, executor))
            await asyncio.sleep(0)
        await task

    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        held_counts = set()
        while cluster.checker.get_announced_version() < 6:
            await asyncio.sleep(0.2)
            held_counts |= {
                (item.node_id, item.held_update_count) for item in (await cluster.diagnose()).aggregators
            }
        assert {node_id for node_id, count in held_counts if count} == {"aggregator-2"}

    probe_disk = DiskProbe._probe_disk
    monkeypatch.setattr(DiskProbe, "_probe_disk", hang_or_write)
    run_simulation(
        run_schedule, 0, Settings(key_holder_count=3, client_count=8, clients_per_round=8, aggregator_count=2)
    )
