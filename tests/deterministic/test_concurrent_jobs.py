"""Jobs that run at once keep every promise, and none delays another."""

import asyncio
import itertools
from dataclasses import replace

import pytest

from fedlap import failpoints
from fedlap.coordinator.job_runner import JobRunner
from fedlap.protocol.eligibility import AttributeRange
from tests.deterministic import faults
from tests.deterministic.clients import VirtualTimeLearner
from tests.deterministic.cluster import JOB_ID, Cluster, Settings, run_simulation
from tests.deterministic.mutations import MUTATIONS
from tests.deterministic.run import run_seed
from tests.replication.simulation.mutations import apply_mutation

OTHER_ID = "other-0"
TWO_JOBS = Settings(is_masked=True, client_count=4, clients_per_round=2, aggregator_count=2, other_jobs=({},))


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
