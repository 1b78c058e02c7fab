"""One partial failure that never ends: the job goes on within two rounds, and the status names the cause."""

import asyncio
import contextlib

import pytest

from tests.deterministic import faults
from tests.deterministic.cluster import JOB_ID, Settings, run_simulation

SETTINGS = Settings(rounds=5)


def find_aggregator(cluster):
    return cluster.list_hosts("aggregator")[0]


def find_leader(cluster):
    return cluster.find_leader()


def find_key_holder_leader(cluster):
    return cluster.find_leader("key-holder")


def create_schedule(fault, find_target, problem_codes):
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        await asyncio.sleep(cluster.random.uniform(0.0, SETTINGS.train_seconds))
        start_time, host = asyncio.get_running_loop().time(), find_target(cluster)
        async with fault(cluster, host):
            await cluster.wait_for_version(4, 5 * SETTINGS.train_seconds)
            problems = (await cluster.diagnose()).problems
            if cluster.checker.violations:
                return
            await cluster.finish_job()
        assert max(cluster.checker.list_commit_gaps(start_time)) < 3 * SETTINGS.train_seconds
        assert not problem_codes or problem_codes & {problem.code for problem in problems}, problems

    return run_schedule


AGGREGATOR_CODES = {"aggregator_evicted", "aggregator_unreachable"}


@pytest.mark.parametrize(
    ("fault", "find_target", "problem_codes"),
    [
        (faults.hang_fsync, find_leader, {"disk_stalled"}),
        (faults.cut_incoming_from_peers, find_leader, {"unreachable_from_followers"}),
        (faults.cut_from_aggregators, find_leader, {"no_aggregator_reachable"}),
        (faults.cut_from_clients, find_leader, set()),
        (faults.cut_from_peer, find_leader, {"replica_cut_off"}),
        (faults.cut_from_peer, find_aggregator, set()),
        (faults.cut_outgoing, find_aggregator, {"aggregator_cut_off"}),
        (faults.slow_link, find_aggregator, AGGREGATOR_CODES),
    ],
    ids=lambda value: getattr(value, "__name__", ""),
)
def test_job_continues_through_a_partial_failure(fault, find_target, problem_codes):
    assert not run_simulation(
        create_schedule(fault, find_target, problem_codes), 0, SETTINGS
    ).checker.violations


@pytest.mark.parametrize("fault", [faults.slow_link, faults.slow_to_aggregators])
def test_leader_whose_link_carries_heartbeats_but_no_seal_is_replaced(fault):
    schedule = create_schedule(fault, find_leader, {"no_aggregator_reachable"})
    assert not run_simulation(schedule, 0, Settings(rounds=5, parameter_count=2**18)).checker.violations


@pytest.mark.parametrize(
    ("fault", "find_target", "problem_codes"),
    [
        (faults.hang_fsync, find_key_holder_leader, set()),
        (faults.cut_incoming_from_peers, find_key_holder_leader, set()),
        (faults.cut_from_aggregators, find_key_holder_leader, {"handover_requested"}),
        (faults.slow_link, find_key_holder_leader, set()),
        (faults.slow_link, find_leader, set()),
        (faults.cut_from_key_holder_leader, find_leader, {"key_holder_unreachable"}),
        (faults.slow_to_key_holder_leader, find_leader, {"handover_requested"}),
        (faults.cut_from_key_holders, find_leader, {"no_key_holder_reachable"}),
        (faults.cut_from_key_holder_leader, find_aggregator, set()),
        (faults.cut_from_key_holders, find_aggregator, set()),
    ],
    ids=lambda value: getattr(value, "__name__", ""),
)
def test_masked_job_continues_through_a_failed_or_slow_link(fault, find_target, problem_codes):
    settings = Settings(key_holder_count=3, rounds=4, parameter_count=2**16)
    assert not run_simulation(
        create_schedule(fault, find_target, problem_codes), 0, settings
    ).checker.violations


def test_an_outage_of_the_key_holders_is_named_and_changes_no_cohort():
    async def run_schedule(cluster):
        await cluster.start()
        async with faults.cut(cluster, cluster.list_hosts("aggregator"), cluster.list_hosts("key-holder")):
            await asyncio.sleep(30 * settings.train_seconds)
            assert (await cluster.get_status()).reason_code == "no_key_holder"
            assert "range_checks_overdue" in {problem.code for problem in (await cluster.diagnose()).problems}
        end_time = asyncio.get_running_loop().time()
        await cluster.finish_job()
        assert cluster.checker.announcements[JOB_ID, 1][1] < end_time + 2 * settings.train_seconds
        assert all(item.assigned_count <= 5 for item in (await cluster.get_status()).history)

    settings = Settings(key_holder_count=3, rounds=3, train_seconds=2.0, client_count=12)
    assert not run_simulation(run_schedule, 0, settings).checker.violations


@pytest.mark.parametrize("pause_seconds", [1.0, 2.5, 3.6, 6.0])
def test_an_aggregator_that_pauses_during_the_reduce_costs_no_update(pause_seconds):
    async def run_schedule(cluster):
        await cluster.start()
        _, resumed = await cluster.wait_for_step("seal.selected", 2)
        offered_count = len(cluster.checker.offered_updates[2])
        async with faults.pause(cluster, find_aggregator(cluster)):
            resumed.set()
            await asyncio.sleep(pause_seconds)
        await asyncio.sleep(1.0)
        assert not (await cluster.diagnose()).problems
        await cluster.finish_job()
        assert len(cluster.checker.get_contributors(2)["contributions"]) >= offered_count

    settings = Settings(key_holder_count=3, rounds=2, client_count=10, clients_per_round=10)
    assert not run_simulation(run_schedule, 0, settings).checker.violations


def test_command_reaches_a_successor_when_the_leader_cannot_write_its_blobs():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await cluster.start_job()
        await cluster.start_job("queued")
        async with faults.fail_fsync(cluster, cluster.find_leader()):
            status = await cluster.run_as_operator(cluster.operator.control_job("queued", "cancel"))
            assert status.phase == "cancelled"
            assert "disk_failed" in {problem.code for problem in (await cluster.diagnose()).problems}

    assert not run_simulation(run_schedule).checker.violations


def test_clients_that_never_load_do_not_keep_the_others_out():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2, 8 * SETTINGS.train_seconds)

    settings = Settings(client_count=12, hung_client_count=6)
    assert not run_simulation(run_schedule, 0, settings).checker.violations


def test_leader_stays_when_no_follower_would_do_better():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(1)
        epoch = cluster.replicas[cluster.find_leader()].get_status().promised_epoch
        for fault, role in ((faults.hang_fsync, "coordinator"), (faults.pause, "aggregator")):
            async with contextlib.AsyncExitStack() as stack:
                for host in cluster.list_hosts(role):
                    await stack.enter_async_context(fault(cluster, host))
                await asyncio.sleep(12.0)
        await cluster.wait_for_version(2)
        assert cluster.replicas[cluster.find_leader()].get_status().promised_epoch == epoch

    assert not run_simulation(run_schedule, 0, SETTINGS).checker.violations


def test_leader_of_long_rounds_stays_while_its_only_aggregator_is_busy_for_seconds():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(1, 600)
        leader, (aggregator, *others) = cluster.find_leader(), cluster.list_hosts("aggregator")
        for host in others:
            await cluster.kill_host(host)
        for tenths in range(20, 50, 2):
            await asyncio.sleep(2.0)
            assert cluster.find_leader() is leader
            async with faults.pause(cluster, aggregator):
                await asyncio.sleep(tenths / 10)

    assert not run_simulation(run_schedule, 0, Settings(rounds=4, train_seconds=80.0)).checker.violations


@pytest.mark.parametrize(
    "find_targets",
    [lambda cluster: [find_leader(cluster)], lambda cluster: cluster.list_hosts("aggregator")[1:]],
    ids=["leader", "aggregators"],
)
def test_masked_job_continues_while_a_node_reaches_only_a_minority_of_key_holders(find_targets):
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        *majority, minority = sorted(
            cluster.list_hosts("key-holder"), key=lambda host: host is not find_key_holder_leader(cluster)
        )
        cluster.partition_hosts([*find_targets(cluster), minority], majority)
        await cluster.finish_job()

    settings = Settings(key_holder_count=3, rounds=5, client_count=2, clients_per_round=2)
    assert not run_simulation(run_schedule, 0, settings).checker.violations
