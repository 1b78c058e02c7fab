"""A job that would commit alone commits in a bounded time, whatever state the other jobs are in."""

import asyncio
import math
import random
from dataclasses import replace

import pytest

from fedlap.aggregator.upload import service as upload_service
from fedlap.coordinator.job_runner import JobRunner
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.eligibility import AttributeRange
from fedlap.protocol.errors import NotFoundError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.transport import request_body
from fedlap.transport.server import get_identity
from fedlap.transport.tls.connection import STALL_TIMEOUT_SECONDS
from tests.deterministic.clients import VirtualTimeLearner
from tests.deterministic.cluster import JOB_ID, Settings, run_simulation
from tests.deterministic.test_concurrent_jobs import OTHER_ID, control_job, ignore_planted_errors
from tests.deterministic.test_slowness import saturate_links
from tests.support import trainer

SETTINGS = Settings(rounds=3, train_seconds=4.0, client_count=4, aggregator_count=1)
FAULTS = ("load_error", "hung_load", "hung_round")
DELAYS = ("slow_load", "slow_step")
DELAY_SECONDS = 100
"""Above three of a tiny model's progress timeouts."""
TIMEOUT = {"commit_timeout_seconds": 60}
"""The default of 600 s would only lengthen these simulations. tests/coordinator covers it."""


@pytest.fixture
def client_faults(monkeypatch):
    """Return a dict from (client index, job id) to the fault or delay that the client then has."""
    faults, job_ids, deadlocked_learners = {}, {}, set()

    async def load_model(learner, job, *arguments, load_model=VirtualTimeLearner.load_model):
        job_ids[learner] = job.job_id
        match faults.get((learner._settings.index, job.job_id)):
            case "load_error":
                raise ValueError("planted")
            case "hung_load":
                await asyncio.Event().wait()
            case "slow_load":
                await asyncio.sleep(DELAY_SECONDS + learner._settings.index * 3)
        return await load_model(learner, job, *arguments)

    async def train_round(learner, plan, train_round=VirtualTimeLearner.train_round):
        match faults.get((learner._settings.index, job_ids[learner])):
            case "hung_round":
                await asyncio.Event().wait()
            case "deadlocked_round":
                deadlocked_learners.add(learner)
                await asyncio.Event().wait()
            case "slow_step":
                await asyncio.sleep(DELAY_SECONDS + learner._settings.index * 3)
        return await train_round(learner, plan)

    async def unload_model(learner, unload_model=VirtualTimeLearner.unload_model):
        """A call that ignores its cancellation blocks the trainer's thread, on which the unload runs."""
        if learner in deadlocked_learners:
            await asyncio.Event().wait()
        await unload_model(learner)

    monkeypatch.setattr(VirtualTimeLearner, "unload_model", unload_model)
    monkeypatch.setattr(VirtualTimeLearner, "load_model", load_model)
    monkeypatch.setattr(VirtualTimeLearner, "train_round", train_round)
    ignore_planted_errors(monkeypatch)
    return faults


@pytest.fixture
def withdrawals(monkeypatch):
    """Return the list of the (job id, client id) that the allocator withdraws."""

    def withdraw_client(runner, client_id, withdraw_client=JobRunner.withdraw_client):
        entries.append((runner.job_id, client_id))
        withdraw_client(runner, client_id)

    entries = []
    monkeypatch.setattr(JobRunner, "withdraw_client", withdraw_client)
    return entries


@pytest.fixture
def refuse_checks(monkeypatch):
    """Return a function that makes the key holders refuse a job's updates, and returns those requests."""

    def refuse_job(cluster, job_id):
        async def check_updates(client, request, *arguments, check_updates=KeyHolderClient.check_updates):
            if cluster.checker.get_descriptor(request.round.descriptor_digest).job_id == job_id:
                refusals.append(request)
                raise NotFoundError("planted")
            return await check_updates(client, request, *arguments)

        refusals = []
        monkeypatch.setattr(KeyHolderClient, "check_updates", check_updates)
        return refusals

    return refuse_job


def run_checked_simulation(run_schedule, seed=0, **settings):
    cluster = run_simulation(run_schedule, seed, replace(SETTINGS, **settings))
    assert not cluster.checker.violations, "\n".join(cluster.log_lines[-20:])


@pytest.mark.parametrize("seed", [*range(12), 16])
def test_every_viable_job_finishes_among_random_jobs_and_clients(seed, client_faults, refuse_checks):
    """Clients 0 to 3 are reliable in the viable jobs. The checker reports a client that is in two jobs."""
    generator, client_count = random.Random(seed), 8
    kinds = ["viable", *generator.choices(["viable", "too_large", "refused_updates", *FAULTS], k=3)]
    generator.shuffle(kinds)

    async def restart_client_repeatedly(cluster, host):
        while True:
            await asyncio.sleep(generator.uniform(10, 120))
            await cluster.kill_host(host)
            await asyncio.sleep(generator.uniform(1, 120))
            host.start_process()

    async def run_schedule(cluster):
        await cluster.start_servers()
        await cluster.start_clients()
        hosts = cluster.list_hosts("client")[4:]
        tasks = [asyncio.create_task(restart_client_repeatedly(cluster, host)) for host in hosts]
        for job_index, kind in enumerate(kinds):
            job_id = f"{kind.replace('_', '-')}-{job_index}"
            for index in range(client_count):
                fault = generator.choice([None, *FAULTS]) if index >= 4 else None
                client_faults[index, job_id] = kind if kind in FAULTS else fault
            if kind == "refused_updates":
                refuse_checks(cluster, job_id)
            min_updates = client_count + 1 if kind == "too_large" else generator.randint(2, 4)
            await cluster.start_concurrent_job(
                job_id,
                priority=generator.choice([0.01, 1, 100]),
                min_updates=min_updates,
                clients_per_round=min_updates + generator.randint(0, 4),
                **TIMEOUT,
            )
            await asyncio.sleep(generator.uniform(0, 20))
        end_time = asyncio.get_running_loop().time() + 600
        for job_id in (key for key in cluster.job_ids if key.startswith("viable")):
            await cluster.wait_for_version(3, end_time - asyncio.get_running_loop().time(), job_id)
        for task in tasks:
            task.cancel()

    run_checked_simulation(run_schedule, seed, client_count=client_count)


@pytest.mark.parametrize("cause", ["refused_updates", "hung_round", "hung_load"])
def test_a_job_that_cannot_commit_gives_up_its_clients(cause, client_faults, refuse_checks):
    async def run_schedule(cluster):
        await cluster.start_servers()
        refusals = refuse_checks(cluster, JOB_ID) if cause == "refused_updates" else None
        await cluster.start_job(rounds=1000, priority=100, min_updates=3, **TIMEOUT)
        await cluster.start_clients()
        await asyncio.sleep(15)
        await cluster.start_concurrent_job(OTHER_ID, min_updates=3)
        await cluster.wait_for_version(1, 90, OTHER_ID)
        assert "exceeded its commit_timeout_seconds" in (await cluster.get_status()).reason
        await cluster.wait_for_version(3, 30, OTHER_ID)
        assert refusals != []

    client_faults |= {(0, JOB_ID): cause, (1, JOB_ID): cause}
    run_checked_simulation(run_schedule)


def test_a_job_keeps_its_clients_through_an_outage_of_the_key_holders(withdrawals):
    async def run_schedule(cluster):
        await start_competing_jobs(cluster, **TIMEOUT)
        await cluster.kill_host(key_holder := cluster.list_hosts("key-holder")[0])
        await asyncio.sleep(100)
        key_holder.start_process()
        await cluster.wait_for_version(cluster.checker.get_announced_version() + 3, 90)

    run_checked_simulation(run_schedule)
    assert not withdrawals


@pytest.mark.parametrize("fault", FAULTS)
def test_an_urgent_job_replaces_faulty_idle_clients_with_those_of_another_job(fault, client_faults):
    async def run_schedule(cluster):
        await cluster.start_servers()
        await cluster.start_job(rounds=1000, priority=0.01, eligibility={"index": AttributeRange(max=4)})
        await cluster.start_clients()
        await cluster.wait_for_version(1)
        await cluster.start_concurrent_job(OTHER_ID, priority=100, min_updates=3, **TIMEOUT)
        await cluster.wait_for_version(3, 180, OTHER_ID)

    client_faults |= {(index, OTHER_ID): fault for index in range(5, 9)}
    run_checked_simulation(run_schedule, client_count=9)


def test_an_urgent_job_with_one_working_client_leaves_a_healthy_job_its_minimum(client_faults):
    async def run_schedule(cluster):
        await cluster.start_servers()
        eligibility = {"index": AttributeRange(max=3)}
        await cluster.start_job(rounds=1000, min_updates=3, clients_per_round=4, eligibility=eligibility)
        await cluster.start_clients()
        await cluster.wait_for_version(5)
        await cluster.start_concurrent_job(
            OTHER_ID, priority=100, min_updates=3, clients_per_round=3, **TIMEOUT
        )
        await asyncio.sleep(150)
        await cluster.wait_for_version(cluster.checker.get_announced_version(JOB_ID) + 2, 120)

    client_faults |= {(index, OTHER_ID): "deadlocked_round" for index in range(5)}
    run_checked_simulation(run_schedule, client_count=6)


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("seed", [0, 2])
def test_two_jobs_exchange_the_clients_that_fail_in_only_one(seed, fault, client_faults):
    async def run_schedule(cluster):
        await cluster.start_servers()
        await cluster.start_job(rounds=1000, min_updates=3, clients_per_round=3 + seed)
        await cluster.start_clients()
        await cluster.wait_for_version(1)
        await cluster.start_concurrent_job(
            OTHER_ID, rounds=6, min_updates=3, clients_per_round=3 + seed, **TIMEOUT
        )
        await cluster.wait_for_version(6, 400, OTHER_ID)

    client_faults |= {(index, OTHER_ID): fault for index in random.Random(seed).sample(range(6), 3)}
    run_checked_simulation(run_schedule, seed, client_count=6)


@pytest.mark.parametrize("delay", DELAYS)
@pytest.mark.parametrize("client_count", [6, 10])
def test_a_slow_job_starts_beside_a_healthy_one(client_count, delay, client_faults):
    check_start_of_slow_job(client_count, delay, client_faults)


def test_a_job_with_slow_steps_starts_beside_a_healthy_one_in_another_schedule(client_faults):
    check_start_of_slow_job(10, "slow_step", client_faults, seed=3)


def check_start_of_slow_job(client_count, delay, client_faults, seed=0):
    async def run_schedule(cluster):
        await cluster.start_servers()
        await cluster.start_job(rounds=1000, min_updates=3, clients_per_round=client_count)
        await cluster.start_clients()
        await cluster.wait_for_version(1)
        await cluster.start_concurrent_job(OTHER_ID, min_updates=3, clients_per_round=3)
        await cluster.wait_for_version(1, 1.8 * DELAY_SECONDS, OTHER_ID)

    client_faults |= {(index, OTHER_ID): delay for index in range(client_count)}
    run_checked_simulation(run_schedule, seed, client_count=client_count)


@pytest.mark.parametrize("delay", DELAYS)
def test_two_slow_jobs_start_together(delay, client_faults):
    async def run_schedule(cluster):
        await cluster.start_servers()
        for job_id in (JOB_ID, OTHER_ID):
            await cluster.start_concurrent_job(job_id, min_updates=3, clients_per_round=3)
        await cluster.start_clients()
        await cluster.wait_for_version(1, 1.5 * DELAY_SECONDS)
        await cluster.wait_for_version(1, 0.3 * DELAY_SECONDS, OTHER_ID)

    client_faults |= {(index, job_id): delay for index in range(6) for job_id in (JOB_ID, OTHER_ID)}
    run_checked_simulation(run_schedule, client_count=6)


@pytest.mark.parametrize("priority", [1, 2])
def test_a_job_whose_steps_hang_leaves_a_healthy_job_its_minimum(priority, client_faults, withdrawals):
    async def run_schedule(cluster):
        await cluster.start_servers()
        await cluster.start_job(rounds=1000, priority=priority, min_updates=3, clients_per_round=3, **TIMEOUT)
        await cluster.start_concurrent_job(OTHER_ID, rounds=1000, min_updates=3, clients_per_round=3)
        await cluster.start_clients()
        for job_id in (JOB_ID, OTHER_ID):
            await cluster.wait_for_version(2, 60, job_id)
        withdrawals.clear()
        client_faults.update({(index, JOB_ID): "hung_round" for index in range(6)})
        await cluster.wait_until(lambda: OTHER_ID in dict(withdrawals), 100)

    run_checked_simulation(run_schedule, client_count=6)
    assert OTHER_ID not in dict(withdrawals)


def test_a_slow_job_with_a_higher_priority_starts_beside_a_healthy_one(client_faults, withdrawals):
    async def run_schedule(cluster):
        await cluster.start_servers()
        await cluster.start_job(rounds=1000, min_updates=3, clients_per_round=3)
        await cluster.start_clients()
        await cluster.wait_for_version(1)
        await cluster.start_concurrent_job(OTHER_ID, priority=2, min_updates=3, clients_per_round=3)
        assert not await cluster.wait_until(lambda: OTHER_ID in dict(withdrawals), DELAY_SECONDS)
        await cluster.wait_for_version(1, 0.8 * DELAY_SECONDS, OTHER_ID)

    client_faults |= {(index, OTHER_ID): "slow_load" for index in range(6)}
    run_checked_simulation(run_schedule, client_count=6)


def test_two_slow_jobs_start_if_the_first_has_invited_all_clients(client_faults, withdrawals):
    async def run_schedule(cluster):
        await cluster.start_servers()
        await cluster.start_clients()
        for job_id in (JOB_ID, OTHER_ID):
            await cluster.start_concurrent_job(job_id, rounds=1000, min_updates=3, clients_per_round=6)
            await asyncio.sleep(20)
        await cluster.wait_for_version(1, DELAY_SECONDS)
        assert not withdrawals
        # The first job releases clients at its commit, and they then need one load of the second.
        await cluster.wait_for_version(1, 1.5 * DELAY_SECONDS, OTHER_ID)

    client_faults |= {(index, job_id): "slow_load" for index in range(8) for job_id in (JOB_ID, OTHER_ID)}
    run_checked_simulation(run_schedule, client_count=8)


def test_dead_clients_do_not_make_a_job_feasible(withdrawals):
    async def run_schedule(cluster):
        await cluster.start_servers()
        await cluster.start_job(rounds=1000, min_updates=2)
        await cluster.start_clients()
        await cluster.wait_for_version(2)
        await cluster.kill_host(cluster.list_hosts("client")[0])
        await cluster.start_concurrent_job(OTHER_ID, priority=2, min_updates=4)
        await cluster.wait_for_version(20, 120)

    run_checked_simulation(run_schedule)
    assert not withdrawals


def test_a_client_that_moves_while_its_cohort_is_recorded_serves_one_job(monkeypatch, withdrawals):
    async def delay_first_cohort(store, job_id, transition, update_job=StateStore.update_job):
        while job_id == JOB_ID and not withdrawals:
            await asyncio.sleep(0.1)
        return await update_job(store, job_id, transition)

    async def run_schedule(cluster):
        await cluster.start_servers()
        await cluster.start_job(**TIMEOUT)
        await cluster.start_clients()
        await asyncio.sleep(5)
        await cluster.start_concurrent_job(OTHER_ID, priority=10, min_updates=4)
        await cluster.wait_for_version(3, 120, OTHER_ID)

    monkeypatch.setattr(StateStore, "update_job", delay_first_cohort)
    run_checked_simulation(run_schedule)


@pytest.mark.parametrize(
    ("block_count", "bytes_per_second", "train_seconds"),
    [
        pytest.param(2, math.inf, 150.0, id="round"),
        pytest.param(16, 1000, 4.0, id="download of small blobs"),
        pytest.param(2, 1000, 4.0, id="download of large blobs"),
    ],
)
def test_a_slow_job_that_moves_keeps_its_clients(
    block_count, bytes_per_second, train_seconds, monkeypatch, withdrawals
):
    def create_model(blobs, _, parameter_count, create_tiny_model=trainer.create_tiny_model):
        return create_tiny_model(blobs, block_count, parameter_count)

    async def run_schedule(cluster):
        await cluster.start_servers()
        await cluster.start_job(priority=2, min_updates=4)
        await cluster.start_clients()
        saturate_links(cluster.list_hosts("client"), bytes_per_second)
        await asyncio.sleep(2)
        await cluster.start_concurrent_job(OTHER_ID, min_updates=4)
        while not (withdrawals or (await cluster.get_status()).open_rounds):
            await asyncio.sleep(1)
        saturate_links(cluster.list_hosts("client"), math.inf)
        await cluster.wait_until(lambda: withdrawals or cluster.checker.get_announced_version() > 0, 1000)
        assert not withdrawals and cluster.checker.get_announced_version() == 1
        assert asyncio.get_running_loop().time() > 90

    monkeypatch.setattr(trainer, "create_tiny_model", create_model)
    run_checked_simulation(run_schedule, train_seconds=train_seconds, parameter_count=2**16 // block_count)


async def start_competing_jobs(cluster, **spec_fields):
    """JOB_ID needs all four clients, and OTHER_ID waits for them."""
    await cluster.start_servers()
    await cluster.start_job(rounds=1000, priority=100, min_updates=4, **spec_fields)
    await cluster.start_clients()
    await cluster.wait_for_version(2)
    await cluster.start_concurrent_job(OTHER_ID, min_updates=2)


def test_a_job_keeps_its_clients_during_an_upload_that_saturates_its_link(withdrawals):
    async def run_schedule(cluster):
        await start_competing_jobs(cluster)
        cluster.list_hosts("client")[3].uplink.set_rate(2000)
        start_time = asyncio.get_running_loop().time()
        await cluster.wait_until(lambda: withdrawals or cluster.checker.get_announced_version() > 2, 1000)
        assert not withdrawals and cluster.checker.get_announced_version() > 2
        assert asyncio.get_running_loop().time() > start_time + 70

    run_checked_simulation(run_schedule, parameter_count=2**18, coordinator_count=1)


def test_a_job_whose_upload_gains_no_byte_gives_up_its_clients(monkeypatch):
    async def receive_body(request, *arguments):
        if is_stalled and get_identity(request).subject == "client-3":
            stalled_requests.append(request)
            await asyncio.sleep(STALL_TIMEOUT_SECONDS)
        else:
            await request_body.receive_body(request, *arguments)

    async def run_schedule(cluster):
        nonlocal is_stalled
        await start_competing_jobs(cluster, **TIMEOUT)
        is_stalled = True
        await cluster.wait_for_version(1, 200, OTHER_ID)

    is_stalled, stalled_requests = False, []
    monkeypatch.setattr(upload_service, "receive_body", receive_body)
    run_checked_simulation(run_schedule, coordinator_count=1)
    assert stalled_requests


def test_a_job_with_hung_clients_gives_them_up_when_its_slow_upload_ends(client_faults):
    async def run_schedule(cluster):
        await start_competing_jobs(cluster, **TIMEOUT)
        client_faults.update({(0, JOB_ID): "hung_round", (1, JOB_ID): "hung_round"})
        await cluster.wait_for_version(3)  # Its training began before the fault.
        cluster.list_hosts("client")[3].uplink.set_rate(2000)
        await cluster.wait_for_version(1, 300, OTHER_ID)
        assert cluster.checker.get_announced_version() == 3

    run_checked_simulation(run_schedule, parameter_count=2**18, coordinator_count=1)


@pytest.mark.parametrize("bytes_per_second", [math.inf, 2000])
def test_a_job_with_hung_clients_gives_them_up_during_a_long_upload(
    bytes_per_second, client_faults, withdrawals
):
    async def run_schedule(cluster):
        await start_competing_jobs(cluster, **TIMEOUT)
        client_faults.update({(0, JOB_ID): "hung_round", (1, JOB_ID): "hung_round"})
        await cluster.wait_for_version(3)  # Its training began before the fault.
        cluster.list_hosts("client")[3].uplink.set_rate(bytes_per_second)
        assert await cluster.wait_until(lambda: withdrawals, 200)
        await cluster.wait_for_version(1, 200, OTHER_ID)

    run_checked_simulation(run_schedule, parameter_count=2**20, coordinator_count=1)


async def start_incomplete_evaluation(cluster, **spec_fields):
    """Start JOB_ID and the evaluation OTHER_ID, and wait until all clients but client-0 have delivered."""
    await cluster.start_servers()
    await cluster.start_job(rounds=1000, min_updates=3, clients_per_round=4)
    await cluster.start_clients()
    await cluster.wait_for_version(2)
    await control_job(cluster, JOB_ID, "pause")  # A running job keeps its minimum.
    spec_fields |= {"kind": "evaluation", "baseline": f"{JOB_ID}@0", "candidate": f"{JOB_ID}@2"}
    spec = JobSpec(rounds=1, min_updates=4, clients_per_round=4, priority=5, **TIMEOUT, **spec_fields)
    cluster.job_ids.append(OTHER_ID)
    cluster.concurrent_job_ids |= {JOB_ID, OTHER_ID}
    cluster.checker.record_submission(OTHER_ID)
    await cluster.run_as_operator(cluster.operator.submit_job(JobSubmission(OTHER_ID, spec)))
    async with asyncio.timeout(DELAY_SECONDS):
        while "3 of 4 updates" not in (await cluster.get_status(OTHER_ID)).reason:
            await asyncio.sleep(1)


def test_a_resumed_evaluation_withholds_no_delivered_client_from_an_urgent_job(client_faults):
    async def run_schedule(cluster):
        await start_incomplete_evaluation(cluster)
        await control_job(cluster, OTHER_ID, "pause")
        await asyncio.sleep(3)
        await control_job(cluster, OTHER_ID, "resume")
        await asyncio.sleep(20)
        await cluster.start_concurrent_job("urgent", priority=100, min_updates=3, clients_per_round=3)
        await cluster.wait_for_version(1, 90, "urgent")

    client_faults[0, OTHER_ID] = "hung_round"
    run_checked_simulation(run_schedule, key_holder_count=3)


def test_a_private_evaluation_with_a_silent_client_regains_an_aggregator_s_lost_updates(client_faults):
    async def run_schedule(cluster):
        await start_incomplete_evaluation(cluster, privacy_epsilon=8.0, fleet_size=4)
        await asyncio.sleep(60)
        (aggregator,) = cluster.list_hosts("aggregator")
        await cluster.kill_host(aggregator)
        aggregator.start_process()
        await asyncio.sleep(60)
        assert "3 of 4 updates" in (await cluster.get_status(OTHER_ID)).reason

    client_faults[0, OTHER_ID] = "hung_round"
    run_checked_simulation(run_schedule, key_holder_count=3)
