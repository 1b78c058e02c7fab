"""`cluster status` names whatever keeps a job or a replica from its work. One node speaks only for itself."""

import asyncio
import contextlib
import dataclasses
import os
import tempfile
import time
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from fedlap.key_holder.envelopes import EnvelopeChecker
from fedlap.operations.cluster.diagnosis import format_report
from fedlap.operations.cluster.drain import drain_aggregator
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import UnauthenticatedError
from fedlap.runtime.config import load_node_config
from fedlap.security.tokens import TokenVerifier
from fedlap.transport.config import load_access_profile, write_access_profile
from tests.deterministic import faults
from tests.deterministic.cluster import Settings, run_simulation
from tests.deterministic.hosts import get_current_process

ONE_KEY_HOLDER = Settings(rounds=20, train_seconds=2.0)
THREE_KEY_HOLDERS = Settings(key_holder_count=3, rounds=20, train_seconds=2.0)
DAY_SECONDS = 86_400


def check_schedule(run_schedule, settings=ONE_KEY_HOLDER):
    assert not run_simulation(run_schedule, 0, settings).checker.violations


async def list_problems(cluster):
    return [(problem.code, problem.node_id) for problem in (await cluster.diagnose()).problems]


async def wait_for_commits(cluster, count=3):
    await cluster.wait_for_version(cluster.checker.get_announced_version() + count, 60)


async def restart_host(cluster, host):
    await cluster.kill_host(host)
    host.start_process()
    await asyncio.sleep(5)


def find_follower(cluster, role):
    return next(host for host in cluster.list_hosts(role) if host is not cluster.find_leader(role))


@contextlib.contextmanager
def shift_clocks():
    """Yield a dictionary of offsets in seconds by host name. Enter this before the nodes start."""
    offsets, get_true_time = {}, time.time

    def get_host_time():
        process = get_current_process()
        return get_true_time() + (offsets.get(process.host.name, 0) if process else 0)

    with (
        mock.patch("time.time", get_host_time),
        mock.patch.object(TokenVerifier.__init__, "__defaults__", (get_host_time,)),
    ):
        yield offsets


@pytest.mark.parametrize("role", ["coordinator", "key-holder"])
def test_follower_whose_writes_fail_is_named_until_it_stores_again(role):
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        follower = find_follower(cluster, role)
        async with faults.fail_fsync(cluster, follower):
            await wait_for_commits(cluster, 8)
            assert await list_problems(cluster) == [("disk_failed", follower.name)]
        await wait_for_commits(cluster)
        assert await list_problems(cluster) == []

    check_schedule(run_schedule, THREE_KEY_HOLDERS)


def test_idle_replicas_without_free_space_are_named():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(10)
        with mock.patch("shutil.disk_usage", lambda path: SimpleNamespace(total=2**40, used=2**40, free=0)):
            await asyncio.sleep(2)
            assert ("disk_failed", find_follower(cluster, "coordinator").name) in await list_problems(cluster)

    check_schedule(run_schedule)


def test_idle_leader_resigns_if_its_disk_fails_but_not_if_all_do():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(10)
        leader = cluster.find_leader()
        for host in cluster.list_hosts("coordinator"):
            host.is_disk_full = True
        await asyncio.sleep(10)
        assert cluster.find_leader() is leader
        for host in cluster.list_hosts("coordinator"):
            host.is_disk_full = host is leader
        await asyncio.sleep(10)
        assert cluster.find_leader() not in (None, leader)

    check_schedule(run_schedule)


def test_follower_that_cannot_download_is_named():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        follower = find_follower(cluster, "coordinator")
        async with faults.cut(cluster, [follower], cluster.list_hosts("coordinator")):
            await wait_for_commits(cluster, 8)
            assert await list_problems(cluster) == [("replica_behind", follower.name)]
        await wait_for_commits(cluster, 5)
        assert await list_problems(cluster) == []

    check_schedule(run_schedule)


def test_only_key_holder_that_cannot_store_its_promise_is_named():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(10)
        (host,) = cluster.list_hosts("key-holder")
        with mock.patch("fedlap.replication.state_files.write_promise", side_effect=OSError(28, "No space")):
            await restart_host(cluster, host)
            assert await list_problems(cluster) == [
                ("key_holder_no_majority", None),
                ("disk_failed", host.name),
            ]
        await asyncio.sleep(5)
        assert await list_problems(cluster) == []

    check_schedule(run_schedule)


def test_job_that_stalls_for_an_unknown_cause_is_a_problem_also_after_a_failover():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(2)
        await cluster.wait_for_step("seal.started")
        await asyncio.sleep(20)
        assert await list_problems(cluster) == [("job_overdue", None)]
        stop = asyncio.create_task(cluster.wait_for_step("seal.started"))
        await restart_host(cluster, cluster.find_leader())
        assert await list_problems(cluster) == [("job_overdue", None)]
        (await stop)[1].set()
        await wait_for_commits(cluster)
        assert await list_problems(cluster) == []

    check_schedule(run_schedule)


@pytest.mark.parametrize("version", [None, 1])
def test_job_without_clients_is_overdue_but_does_not_stop_a_rolling_restart(version):
    async def run_schedule(cluster):
        await cluster.start_servers()
        await cluster.start_job()
        if version:
            await cluster.start_clients()
            await cluster.wait_for_version(version)
        for host in cluster.list_hosts("client"):
            await cluster.kill_host(host)
        await asyncio.sleep(40)
        report = await cluster.diagnose()
        assert "No problems" not in format_report(report)
        expected_codes = ["job_overdue", "clients_failing"] if version else ["job_overdue"]
        assert ([notice.code for notice in report.notices], report.problems) == (expected_codes, ())

    check_schedule(run_schedule)


def test_a_pause_is_no_wait_for_this_leader_or_the_next():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(3)
        async with faults.pause_job(cluster, None):
            await asyncio.sleep(100)
            assert "No problems" in format_report(await cluster.diagnose())
            for host in cluster.list_hosts("client"):
                await cluster.kill_host(host)
            stop = asyncio.create_task(cluster.wait_for_step("seal.started"))
        assert "No problems" in format_report(await cluster.diagnose())
        await restart_host(cluster, cluster.find_leader())
        assert 5 <= (await cluster.get_status()).progress.wait_seconds < 20
        stop.cancel()

    check_schedule(run_schedule)


def test_coordinator_that_refuses_the_token_blocks_no_command():
    async def run_schedule(cluster):
        with shift_clocks() as offsets:
            await cluster.start()
            await cluster.wait_for_version(1)
            offsets["coordinator-1"] = 400 * DAY_SECONDS
            await restart_host(cluster, cluster.network.hosts["coordinator-1"])
            await asyncio.sleep(10)
            await cluster.run_as_operator(cluster.operator.http.close_connections())
            cluster.operator = OperatorClient(cluster.operator_profile)
            assert (await cluster.get_status()).phase == "running"
            assert await list_problems(cluster) == [("token_refused", "coordinator-1")]

            offsets["coordinator-2"] = offsets["coordinator-3"] = offsets["coordinator-1"]
            for call in (cluster.get_status, cluster.diagnose):
                with pytest.raises(UnauthenticatedError, match="has expired"):
                    await call()

    check_schedule(run_schedule)


def test_key_holder_that_refuses_the_grant_halts_no_job():
    async def run_schedule(cluster):
        with shift_clocks() as offsets:
            await cluster.start()
            await cluster.wait_for_version(1)
            offsets["key-holder-1"] = 900 * DAY_SECONDS
            await restart_host(cluster, cluster.network.hosts["key-holder-1"])
            await restart_host(cluster, cluster.find_leader())
            await wait_for_commits(cluster)
            assert await list_problems(cluster) == [("token_refused", "key-holder-1")]

    check_schedule(run_schedule, THREE_KEY_HOLDERS)


@pytest.mark.parametrize("role", ["coordinator", "key-holder"])
def test_leader_whose_clock_is_far_from_the_majority_hands_over(role):
    async def run_schedule(cluster):
        with shift_clocks() as offsets:
            await cluster.start()
            await cluster.wait_for_version(1)
            leader = cluster.find_leader(role)
            offsets[leader.name] = (400 if role == "key-holder" else 2) * DAY_SECONDS
            await asyncio.sleep(10)
            await wait_for_commits(cluster)
            assert cluster.find_leader(role) not in (None, leader)
            assert await list_problems(cluster) == [("clock_skewed", leader.name)]

    check_schedule(run_schedule, THREE_KEY_HOLDERS)


@pytest.mark.parametrize("offset_seconds", [-3600, 240, 2 * DAY_SECONDS])
def test_aggregator_whose_clock_is_far_from_the_replicas_is_named(offset_seconds):
    async def run_schedule(cluster):
        with shift_clocks() as offsets:
            await cluster.start()
            await cluster.wait_for_version(1)
            name = cluster.list_hosts("aggregator")[0].name
            offsets[name] = offset_seconds
            await wait_for_commits(cluster)
            assert await list_problems(cluster) == [("clock_skewed", name)] * (abs(offset_seconds) > 300)
            offsets.clear()
            await wait_for_commits(cluster)
            assert await list_problems(cluster) == []

    check_schedule(run_schedule)


def test_key_holder_with_a_fast_clock_refuses_no_credential():
    async def run_schedule(cluster):
        with shift_clocks() as offsets:
            await cluster.start()
            await cluster.wait_for_version(1)
            offsets[cluster.find_leader("key-holder").name] = 400 * DAY_SECONDS
            # The others cannot outvote it while one of them is down.
            async with faults.kill(cluster, find_follower(cluster, "key-holder")):
                await asyncio.sleep(20)
            await wait_for_commits(cluster)
        assert not any("invalid (envelope)" in line for line in cluster.log_lines)

    check_schedule(run_schedule, THREE_KEY_HOLDERS)


def test_invalid_envelope_stalls_no_round_while_the_key_holders_clocks_disagree():
    check_envelope, invalid_digests = EnvelopeChecker.check_envelope, {}

    def refuse_first_envelope(checker, query):
        is_invalid = invalid_digests.setdefault(checker, query.update_digest) == query.update_digest
        return None if is_invalid else check_envelope(checker, query)

    async def run_schedule(cluster):
        with shift_clocks() as offsets:
            await cluster.start()
            await cluster.wait_for_version(1)
            async with faults.kill(cluster, find_follower(cluster, "key-holder")):
                await asyncio.sleep(5)
                offsets[cluster.find_leader("key-holder").name] = 600
                with mock.patch.object(EnvelopeChecker, "check_envelope", refuse_first_envelope):
                    await wait_for_commits(cluster)
        assert any("invalid (envelope)" in line for line in cluster.log_lines)

    check_schedule(run_schedule, THREE_KEY_HOLDERS)


def test_aggregator_that_reaches_no_coordinator_is_named():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(10)
        host = cluster.list_hosts("aggregator")[0]
        async with faults.cut(cluster, [host], cluster.list_hosts("coordinator")):
            await asyncio.sleep(4)
            assert await list_problems(cluster) == [("aggregator_cut_off", host.name)]
        await asyncio.sleep(10)
        assert await list_problems(cluster) == []

    check_schedule(run_schedule)


@pytest.mark.parametrize("fault", [faults.hang_fsync, faults.fail_fsync])
def test_idle_aggregator_whose_disk_hangs_or_fails_is_named(fault):
    create_file = tempfile.TemporaryFile

    def create_synced_file(**options):
        """The simulated disks fail only in fsync."""
        os.fsync(0)
        return create_file(**options)

    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(10)
        host = cluster.list_hosts("aggregator")[0]
        with mock.patch("tempfile.TemporaryFile", create_synced_file):
            async with fault(cluster, host):
                await asyncio.sleep(10)
                assert await list_problems(cluster) == [("aggregator_disk_failed", host.name)]
        await asyncio.sleep(5)
        assert await list_problems(cluster) == []

    check_schedule(run_schedule)


def test_leader_whose_grant_is_refused_hands_over_and_is_named():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(1)
        host = find_follower(cluster, "coordinator")
        path = load_node_config(get_node_directory(cluster.directory, host.name)).key_holder_profile_path
        profile = load_access_profile(path)
        write_access_profile(path, replace(profile, token=cluster.operator_profile.token[:-8] + "A" * 8))
        await restart_host(cluster, host)
        problems_as_follower = await list_problems(cluster)
        # The follower with the lowest index campaigns first.
        async with faults.kill(cluster, cluster.find_leader()):
            assert await cluster.wait_until(lambda: cluster.find_leader() is host, 10)
        await wait_for_commits(cluster)
        assert problems_as_follower == await list_problems(cluster) == [("grant_refused", host.name)]

        write_access_profile(path, profile)
        await restart_host(cluster, host)
        assert await list_problems(cluster) == []

    check_schedule(run_schedule, THREE_KEY_HOLDERS)


@pytest.mark.parametrize("expected_code", ["grant_refused", "aggregator_cut_off"])
def test_aggregator_with_an_outdated_grant_is_named_without_a_job(expected_code):
    async def run_schedule(cluster):
        await cluster.start_servers()
        host = cluster.list_hosts("aggregator")[0]
        path = load_node_config(get_node_directory(cluster.directory, host.name)).key_holder_profile_path
        profile = load_access_profile(path)
        outdated_profiles = {
            "grant_refused": replace(profile, token=profile.token[:-8] + "A" * 8),
            "aggregator_cut_off": replace(profile, coordinator_urls=(f"https://{host.name}:1",)),
        }
        write_access_profile(path, outdated_profiles[expected_code])
        await restart_host(cluster, host)
        await asyncio.sleep(30)
        assert await list_problems(cluster) == [(expected_code, host.name)]

        write_access_profile(path, profile)
        await restart_host(cluster, host)
        assert await list_problems(cluster) == []

    check_schedule(run_schedule, THREE_KEY_HOLDERS)


@pytest.mark.parametrize("outage_seconds", [9.5, 20.0])
def test_no_aggregator_is_named_when_the_key_holders_return(outage_seconds):
    async def run_schedule(cluster):
        await cluster.start_servers()
        await asyncio.sleep(2.0)
        async with contextlib.AsyncExitStack() as stack:
            for host in cluster.list_hosts("key-holder"):
                await stack.enter_async_context(faults.kill(cluster, host))
            await asyncio.sleep(outage_seconds)
        for _ in range(40):
            await asyncio.sleep(0.5)
            assert "aggregator_cut_off" not in dict(await list_problems(cluster))

    check_schedule(run_schedule, THREE_KEY_HOLDERS)


async def start_drain(cluster, hold_seconds=0):
    """Hold a round before its seal, and drain an aggregator with its updates. Return the command's lines."""
    await cluster.start()
    await cluster.wait_for_version(1)
    _, resumed = await cluster.wait_for_step("seal.started")
    # The next round's updates arrive meanwhile, and that round has the other reducer.
    await asyncio.sleep(hold_seconds)
    node_id = max((await cluster.diagnose()).aggregators, key=lambda item: item.held_update_count).node_id
    lines = []
    command = cluster.run_as_operator(drain_aggregator(cluster.operator, node_id, lines.append))
    await asyncio.sleep(1)
    assert lines
    return SimpleNamespace(host=cluster.network.hosts[node_id], resumed=resumed, command=command, lines=lines)


def test_drain_waits_through_a_failover_and_a_pause_of_its_aggregator():
    async def run_schedule(cluster):
        drain, list_jobs = await start_drain(cluster), cluster.operator.list_jobs
        stop = asyncio.create_task(cluster.wait_for_step("seal.started"))

        async def list_jobs_and_kill_leader():
            cluster.operator.list_jobs, jobs = list_jobs, await list_jobs()
            await cluster.kill_host(cluster.find_leader())
            return jobs

        cluster.operator.list_jobs = list_jobs_and_kill_leader
        _, resumed = await stop
        async with faults.pause(cluster, drain.host):
            await asyncio.sleep(6)
            assert not drain.command.done()
        resumed.set()
        await drain.command
        assert drain.lines[-1] == f"{drain.host} holds no updates and can be stopped."

    check_schedule(run_schedule)


def test_drain_says_that_an_aggregator_is_unreachable_instead_of_empty():
    async def run_schedule(cluster):
        drain = await start_drain(cluster)
        await cluster.kill_host(drain.host)
        await drain.command
        assert "does not answer the leader" in drain.lines[-1]

    check_schedule(run_schedule)


def test_cut_towards_a_draining_aggregator_blocks_no_round():
    async def run_schedule(cluster):
        drain = await start_drain(cluster, hold_seconds=5)
        async with faults.cut(cluster, cluster.list_hosts("aggregator"), [drain.host]):
            drain.resumed.set()
            await wait_for_commits(cluster)
        await drain.command

    check_schedule(
        run_schedule,
        dataclasses.replace(THREE_KEY_HOLDERS, aggregator_count=2, client_count=10, clients_per_round=10),
    )


def test_aggregator_that_damages_every_spool_file_is_named():
    async def run_schedule(cluster):
        def read_damaged_bytes(*arguments):
            data = os.pread(*arguments)
            return bytes(len(data)) if get_current_process().host is host else data

        await cluster.start()
        await cluster.wait_for_version(1)
        host = cluster.list_hosts("aggregator")[0]
        with mock.patch("fedlap.aggregator.upload.checksums.os", SimpleNamespace(pread=read_damaged_bytes)):
            await wait_for_commits(cluster)
            assert await list_problems(cluster) == [("aggregator_disk_failed", host.name)]
        with mock.patch("fedlap.aggregator.upload.spool._DAMAGE_WINDOW_SECONDS", 1.0):
            await asyncio.sleep(3)
            assert await list_problems(cluster) == []

    check_schedule(run_schedule, dataclasses.replace(ONE_KEY_HOLDER, client_count=24, clients_per_round=20))
