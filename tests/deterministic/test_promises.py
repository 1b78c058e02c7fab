"""Random faults violate no promise, and every check catches a planted bug."""

import asyncio
from dataclasses import replace

import pytest

from fedlap.protocol.privacy import PrivacyPolicy
from tests.deterministic import faults
from tests.deterministic.cluster import JOB_ID, PRODUCTION_SETTINGS, Settings, run_simulation
from tests.deterministic.mutations import MUTATIONS
from tests.deterministic.observers import start_observers
from tests.deterministic.run import run_seed
from tests.deterministic.test_partial_failures import create_schedule, find_leader
from tests.replication.simulation.mutations import apply_mutation

TWO_ROUNDS = Settings(key_holder_count=3, rounds=2)
PARTIAL = Settings(key_holder_count=3, rounds=4, client_count=4)
NOISY_PARTIAL = replace(PARTIAL, policy=PrivacyPolicy(min_sum_size=2))
FIVE_ROUNDS = Settings(rounds=5)


@pytest.mark.parametrize("seed", range(4))
def test_random_faults_violate_no_promise(seed):
    cluster = run_seed(seed)
    assert not cluster.checker.violations
    assert sum(cluster.event_counts[fault.__name__] for fault in faults.FAULTS) > 0
    assert cluster.event_counts["status_read"] > 0


async def run_without_faults(cluster):
    await cluster.start()
    start_observers(cluster)
    await cluster.wait_for_version(2)
    await asyncio.sleep(2.0)


def test_one_seed_gives_one_execution():
    async def run_schedule(cluster):
        await cluster.start()
        await faults.FaultInjector(cluster).inject_faults(10.0)
        await cluster.finish_job()

    first, second = (run_simulation(run_schedule, 5, Settings(rounds=2)) for _ in range(2))
    assert first.checker.announcements == second.checker.announcements
    assert first.random.getstate() == second.random.getstate()


@pytest.mark.timeout(900)
def test_a_job_under_the_production_policy_commits_with_few_examples_per_client():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.finish_job()

    cluster = run_simulation(run_schedule, 0, replace(PRODUCTION_SETTINGS, rounds=3))
    assert not cluster.checker.violations
    assert cluster.checker.get_descriptor(cluster.checker.descriptor_digest).guarantee.epsilon == 8
    assert max(cluster.checker.list_commit_gaps(0.0)[1:]) < 1.5 * PRODUCTION_SETTINGS.train_seconds


def test_a_cluster_keeps_its_id_through_a_failover_and_another_has_its_own():
    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(0)
        async with faults.kill(cluster, cluster.find_leader()):
            await cluster.finish_job()

    first, second = (
        run_simulation(run_schedule, seed, Settings(rounds=1)).checker.positions for seed in (0, 1)
    )
    assert len({position.epoch for position in first}) == 2
    assert len({position.cluster_id for position in first + second}) == 2
    assert not first[0].precedes(second[-1]) and first[0].precedes(first[-1])


async def slow_all_clients_but_one(cluster):
    """Once they have measured their links, only the fast client sends the last stripes."""
    await cluster.start()
    for host in cluster.list_hosts("client")[1:]:
        host.uplink.set_rate(1500)
    await cluster.finish_job()


@pytest.mark.parametrize("settings", [PARTIAL, NOISY_PARTIAL], ids=["exact", "noisy"])
def test_stripes_below_the_minimum_sum_size_stay_masked(settings):
    cluster = run_simulation(slow_all_clients_but_one, 0, settings)
    assert not cluster.checker.violations and cluster.event_counts["withheld_stripe"] > 0


async def read_from_a_deposed_leader(cluster):
    await cluster.start()
    await cluster.wait_for_version(1)
    leader = cluster.find_leader()
    async with faults.isolate(cluster, leader):
        async with faults.pause(cluster, leader):
            await cluster.wait_for_version(2)
        start_observers(cluster)
        await asyncio.sleep(5.0)


async def send_clients_to_a_deposed_leader(cluster):
    """The deposed leader and one aggregator still run a cancelled job, and clients reach only those."""
    await cluster.start()
    await cluster.wait_for_version(1)
    leader, aggregator, clients = (
        cluster.find_leader(),
        cluster.list_hosts("aggregator")[0],
        cluster.list_hosts("client"),
    )
    others = [
        host
        for host in cluster.list_hosts("coordinator") + cluster.list_hosts("aggregator")
        if host not in (leader, aggregator)
    ]
    cluster.partition_hosts([leader, aggregator], others)
    async with faults.pause(cluster, leader), faults.pause(cluster, aggregator):
        await cluster.run_as_operator(cluster.operator.control_job(JOB_ID, "cancel"))
        await cluster.start_job("next")
        assert await cluster.wait_until(lambda: cluster.checker.get_announced_version("next") >= 1, 90.0)
        restore_links = cluster.cut_links(clients, others)
        await asyncio.sleep(12.0)
    await asyncio.sleep(10.0)
    restore_links()
    await cluster.wait_until(lambda: cluster.checker.get_announced_version("next") >= 2, 60.0)


@pytest.mark.parametrize("seed", range(3))
def test_clients_ignore_the_job_of_a_deposed_leader_with_the_default_lease(seed):
    checker = run_simulation(send_clients_to_a_deposed_leader, seed, FIVE_ROUNDS).checker
    assert not checker.violations and checker.get_announced_version("next") >= 2


def keep_revocations_confirmed(monkeypatch):
    """A deposed leader otherwise refuses every token first, which hides the checks behind that one."""
    monkeypatch.setattr("fedlap.runtime.revocations.owner.MIN_LEASE_SECONDS", 3600.0)


def test_clients_ignore_the_job_of_a_deposed_leader_and_would_follow_it_without_the_check(monkeypatch):
    """A client meets the deposed leader before it withdraws in about five of six executions."""
    keep_revocations_confirmed(monkeypatch)
    violations = []
    for seed in range(3):
        checker = run_simulation(send_clients_to_a_deposed_leader, seed, FIVE_ROUNDS).checker
        assert not checker.violations and checker.get_announced_version("next") >= 2
        if not violations:
            with apply_mutation(MUTATIONS["client_ignores_the_order"]):
                violations = run_simulation(
                    send_clients_to_a_deposed_leader, seed, FIVE_ROUNDS
                ).checker.violations
    assert violations and violations[0][0] == "P3", violations


def create_release_schedule(fault):
    """After a release, the key holders' leader fails, and so do the coordinators' leader and one client."""

    async def run_schedule(cluster):
        await cluster.start()
        leader, resumed = await cluster.wait_for_step("release.recorded", 1)
        (contributions,) = cluster.checker.releases.values()
        victims = [
            leader,
            cluster.network.hosts[contributions[0]["client_id"]],
            *cluster.list_hosts("aggregator"),
        ]
        for host in victims:
            await cluster.kill_host(host)
        resumed.set()
        start_observers(cluster)
        # The observers' request for another selection must precede the next leader's for the same one.
        links = cluster.list_hosts("coordinator"), cluster.list_hosts("key-holder")
        async with faults.cut(cluster, *links), fault(cluster, cluster.find_leader("key-holder")):
            for host in victims:
                if not host.name.startswith("client"):
                    host.start_process()
            await asyncio.sleep(5.0)
        await cluster.finish_job()
        # No aggregator holds the lost client's update, so only the stored sums can count it.
        expected = [{key: item[key] for key in item.keys() - {"envelope_digest"}} for item in contributions]
        assert cluster.checker.violations or cluster.checker.get_contributors(1)["contributions"] == expected

    return run_schedule


@pytest.mark.parametrize("fault", [faults.pause, faults.empty_disk])
def test_round_has_one_release_when_all_who_know_of_it_fail(fault):
    assert not run_simulation(create_release_schedule(fault), 0, TWO_ROUNDS).checker.violations


@pytest.mark.parametrize(
    ("name", "promise", "run_schedule", "settings"),
    [
        ("commit_without_majority", "P1", run_without_faults, FIVE_ROUNDS),
        ("contributors_omit_a_counted_update", "P2", run_without_faults, FIVE_ROUNDS),
        ("client_skips_a_manifest", "P3", run_without_faults, FIVE_ROUNDS),
        ("contributors_name_another_base", "P4", run_without_faults, FIVE_ROUNDS),
        ("second_release", "P5", run_without_faults, TWO_ROUNDS),
        ("release_below_the_minimum", "P5", run_without_faults, TWO_ROUNDS),
        ("stripe_below_the_minimum", "P5", slow_all_clients_but_one, PARTIAL),
        ("stripe_below_the_minimum", "P5", slow_all_clients_but_one, NOISY_PARTIAL),
        ("release_is_not_durable", "P5", create_release_schedule(faults.empty_disk), TWO_ROUNDS),
        ("unconfirmed_reads", "current reads", read_from_a_deposed_leader, FIVE_ROUNDS),
        (
            "leader_ignores_its_progress",
            "progress",
            create_schedule(faults.hang_fsync, find_leader, set()),
            FIVE_ROUNDS,
        ),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_check_catches_its_planted_bug(name, promise, run_schedule, settings, monkeypatch):
    if name == "unconfirmed_reads":
        keep_revocations_confirmed(monkeypatch)
        assert not run_simulation(run_schedule, 0, settings).checker.violations
    with apply_mutation(MUTATIONS[name]):
        violations = run_simulation(run_schedule, 0, settings).checker.violations
    assert violations and violations[0][0] == promise, violations


def test_sum_that_omits_a_contributor_is_never_unmasked_or_announced():
    async def run_schedule(cluster):
        await cluster.start()
        await asyncio.sleep(20.0)

    assert run_simulation(run_schedule, 0, TWO_ROUNDS).checker.get_announced_version() == 2
    with apply_mutation(MUTATIONS["sum_omits_a_contributor"]):
        cluster = run_simulation(run_schedule, 0, TWO_ROUNDS)
    assert any("check_digest shows" in line for line in cluster.log_lines)
    assert not cluster.checker.violations and cluster.checker.get_announced_version() == 0
