"""An operator stops the next replica once a restarted one reports `follower`. On a virtual clock."""

import asyncio
from itertools import groupby

import pytest

from tests.replication.simulation.cluster import Cluster
from tests.replication.simulation.run import run_in_virtual_time, wait_for_healing
from tests.replication.test_exclusion import wait_until


async def list_roles_after_restart(seed, down_seconds, *, restarts_leader=False, write_delays=(0.0, 0.0)):
    """`write_delays` are the seconds per record on the other replicas' disks, and on the restarted one's."""
    cluster = Cluster(seed, 3)
    assert await wait_for_healing(cluster)
    (leader,), machines = cluster.list_leaders(), list(cluster.machines.values())
    restarted = next(machine for machine in machines if (machine is leader) == restarts_leader)
    for machine in machines:
        machine.record_write_delay_seconds = write_delays[machine is restarted]
    restarted.process.kill()
    await asyncio.sleep(down_seconds)
    restarted.start_process()
    roles = []
    for _ in range(800):
        roles.append(restarted.participant.get_status().role)
        await asyncio.sleep(0.01)
    cluster.stop_machines()
    assert not cluster.violations
    return [role for role, _ in groupby(roles)]


@pytest.mark.parametrize(
    "options",
    [{}, {"restarts_leader": True}, {"write_delays": (0.5, 0.0)}, {"write_delays": (0.0, 0.5)}],
    ids=["follower", "leader", "slow_peer_disks", "slow_own_disk"],
)
def test_restarted_replica_never_returns_to_recovering(options):
    for seed in range(40):
        roles = run_in_virtual_time(list_roles_after_restart(seed, 0.08 * seed, **options))
        assert roles in (
            ["recovering", "follower"],
            ["recovering", "leader"],
            ["recovering", "follower", "leader"],
        ), f"seed {seed}"


def test_restarted_replica_that_receives_no_heartbeat_ends_its_recovery():
    """`replica_cut_off` is diagnosed only for a follower."""

    async def run_schedule():
        cluster = Cluster(0, 3)
        assert await wait_for_healing(cluster)
        (leader,) = cluster.list_leaders()
        restarted = next(machine for machine in cluster.machines.values() if machine is not leader)
        network = leader.participant.replica.network
        send_request = network.send_request

        async def drop_requests_to_restarted(peer_id, request):
            if peer_id == restarted.membership.own_id:
                await asyncio.Event().wait()
            return await send_request(peer_id, request)

        network.send_request = drop_requests_to_restarted
        await asyncio.sleep(0.1)
        restarted.process.kill()
        restarted.start_process()
        assert await wait_until(lambda: restarted.participant.get_status().role == "follower", 6.0)
        assert restarted.participant.replica.heartbeat_count == 0
        cluster.stop_machines()

    run_in_virtual_time(run_schedule())
