"""Faults, each of which lasts until its context ends, and a random schedule of them."""

import asyncio
import contextlib
import logging
import math

from fedlap.protocol.errors import ConflictError, UnavailableError
from tests.deterministic.hosts import Link

logger = logging.getLogger("fedlap.faults")

SLOW_LINK_BYTES_PER_PARAMETER_SECOND = 0.18
"""Seconds for one update, and several rounds for a block's sums or its master copy."""
PATH_MTU_BYTES = 1420
STEPS = (
    "seal.frozen",
    "seal.selected",
    "seal.range_reduced",
    "commit.blobs_written",
    "commit.locally_durable",
    "commit.majority_durable",
    "upload.validated",
)
MASKED_STEPS = (
    "release.sums_collected",
    "release.sums_durable",
    "release.recorded",
    "release.range_unmasked",
    "key_holder.selection_checked",
    "key_holder.release_recorded",
)


@contextlib.asynccontextmanager
async def kill(cluster, host):
    await cluster.kill_host(host)
    yield
    host.start_process()


@contextlib.asynccontextmanager
async def stop(cluster, host):
    """As SIGTERM does."""
    host.process.main_task.cancel()
    await asyncio.wait([host.process.main_task], timeout=10.0)
    async with kill(cluster, host):
        yield


@contextlib.asynccontextmanager
async def reset_connections(cluster, host):
    for connection in list(host.process.connections):
        connection.abort()
    yield


@contextlib.asynccontextmanager
async def fail_fsync(cluster, host):
    host.is_disk_full = True
    yield
    host.is_disk_full = False


@contextlib.asynccontextmanager
async def pause_job(cluster, host):
    async def control_job(action):
        while True:
            with contextlib.suppress(UnavailableError):
                return await cluster.run_as_operator(
                    cluster.operator.control_job(cluster.job_ids[-1], action)
                )

    with contextlib.suppress(ConflictError):
        await control_job("pause")
    yield
    with contextlib.suppress(ConflictError):
        await control_job("resume")


@contextlib.asynccontextmanager
async def pause(cluster, host):
    process = host.process
    process.is_paused = True
    yield
    process.resume()


@contextlib.asynccontextmanager
async def empty_disk(cluster, host):
    async with kill(cluster, host):
        cluster.replace_disk(host)
        yield


@contextlib.asynccontextmanager
async def old_disk(cluster, host):
    async with kill(cluster, host):
        cluster.replace_disk(host, cluster.random.choice(cluster.snapshots.get(host, [None])[-3:]))
        yield


@contextlib.asynccontextmanager
async def hang_fsync(cluster, host):
    host.is_fsync_hung = True
    yield
    host.is_fsync_hung = False


@contextlib.asynccontextmanager
async def slow_link(cluster, host):
    for link in (host.uplink, host.downlink):
        link.set_rate(SLOW_LINK_BYTES_PER_PARAMETER_SECOND * cluster.settings.parameter_count)
    yield
    for link in (host.uplink, host.downlink):
        link.set_rate(math.inf)


@contextlib.asynccontextmanager
async def slow_paths(cluster, host, other_hosts):
    """Limit only the traffic between `host` and `other_hosts`, which share one rate in each direction."""
    outgoing, incoming = Link(), Link()
    for link in (outgoing, incoming):
        link.set_rate(SLOW_LINK_BYTES_PER_PARAMETER_SECOND * cluster.settings.parameter_count)
    for other in other_hosts:
        cluster.network.paths |= {(host, other): outgoing, (other, host): incoming}
    yield
    for link in (outgoing, incoming):
        link.set_rate(math.inf)


@contextlib.asynccontextmanager
async def drop_large_packets(cluster, senders, receivers, mtu_bytes=PATH_MTU_BYTES):
    """As a failed path MTU discovery does, on the connections of either side."""
    network = cluster.network
    network.path_mtus = {(sender, receiver): mtu_bytes for sender in senders for receiver in receivers}
    yield
    network.path_mtus = {}
    assert network.oversized_segment_count, f"no segment exceeded {mtu_bytes} bytes"


def slow_to_aggregators(cluster, host):
    return slow_paths(cluster, host, cluster.list_hosts("aggregator"))


def slow_to_key_holder_leader(cluster, host):
    return slow_paths(cluster, host, _list_key_holder_leader(cluster, host))


@contextlib.asynccontextmanager
async def cut(cluster, clients, servers, *, is_mutual=False):
    restore_links = (cluster.partition_hosts if is_mutual else cluster.cut_links)(clients, servers)
    yield
    restore_links()


def isolate(cluster, host):
    """The operator still reaches `host`, so that a deposed leader can be asked."""
    others = [other for other in cluster.list_hosts("") if other.name != "operator"]
    return cut(cluster, [host], others, is_mutual=True)


def cut_from_peer(cluster, host):
    peers = [other for other in _list_peers(cluster, host) if other is not host]
    return cut(cluster, [host], [cluster.random.choice(peers)] if peers else [], is_mutual=True)


def cut_incoming_from_peers(cluster, host):
    return cut(cluster, _list_peers(cluster, host), [host])


def cut_outgoing(cluster, host):
    return cut(cluster, [host], cluster.list_hosts(""))


def cut_from_aggregators(cluster, host):
    return cut(cluster, [host], cluster.list_hosts("aggregator"), is_mutual=True)


def cut_from_key_holders(cluster, host):
    return cut(cluster, [host], cluster.list_hosts("key-holder"), is_mutual=True)


def cut_from_key_holder_leader(cluster, host):
    return cut(cluster, [host], _list_key_holder_leader(cluster, host), is_mutual=True)


def cut_from_clients(cluster, host):
    return cut(cluster, cluster.list_hosts("client"), [host])


def _list_key_holder_leader(cluster, host):
    return [leader for leader in [cluster.find_leader("key-holder")] if leader not in (None, host)]


def _list_peers(cluster, host):
    return cluster.list_hosts(host.name.rpartition("-")[0])


DISK_FAULTS = (empty_disk, old_disk)
FAULTS = (
    kill,
    stop,
    pause,
    pause_job,
    reset_connections,
    fail_fsync,
    hang_fsync,
    slow_link,
    isolate,
    cut_from_peer,
    cut_incoming_from_peers,
    cut_outgoing,
    cut_from_aggregators,
    cut_from_key_holders,
    cut_from_key_holder_leader,
    slow_to_key_holder_leader,
    cut_from_clients,
    *DISK_FAULTS,
)


class FaultInjector:
    """Each seed enables its own subset of the faults. At most one disk per replica group is damaged."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._random = cluster.random
        self._faults = self._random.sample(FAULTS, self._random.choice([2, 4, len(FAULTS)]))
        self._steps = STEPS + 2 * MASKED_STEPS
        self._affected_hosts = set()

    async def inject_faults(self, duration_seconds):
        """Return once every fault has ended."""
        cluster, loop = self._cluster, asyncio.get_running_loop()
        end_time, period_seconds = loop.time() + duration_seconds, cluster.settings.train_seconds
        async with asyncio.TaskGroup() as tasks:
            while loop.time() < end_time and not cluster.checker.violations:
                for host in self._list_replicas():
                    cluster.snapshots.setdefault(host, []).append(cluster.take_snapshot(host))
                host, resumed = await self._choose_target(period_seconds)
                seconds = self._random.expovariate(1 / period_seconds) * self._random.choice([0.1, 1.0])
                tasks.create_task(
                    self._inject_fault(self._random.choice(self._faults), host, seconds, resumed)
                )
                await asyncio.sleep(0)

    def _list_replicas(self):
        return self._cluster.list_hosts("coordinator") + self._cluster.list_hosts("key-holder")

    async def _choose_target(self, period_seconds):
        """Half of the faults hit while a host stands at a named step: that host, or another."""
        cluster, generator = self._cluster, self._random
        host, resumed = None, asyncio.Event()
        if generator.random() < 0.5:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(1.5 * period_seconds):
                    host, resumed = await cluster.wait_for_step(generator.choice(self._steps))
        else:
            await asyncio.sleep(generator.expovariate(3 / period_seconds))
        leaders = [cluster.find_leader(), cluster.find_leader("key-holder")]
        groups = [
            [host],
            [host],
            leaders,
            self._list_replicas(),
            cluster.list_hosts("aggregator"),
            cluster.list_hosts("client"),
        ]
        groups = [members for group in groups if (members := [each for each in group if each is not None])]
        return generator.choice(generator.choice(groups)), resumed

    async def _inject_fault(self, fault, host, seconds, resumed):
        if host in self._affected_hosts or (fault in DISK_FAULTS and not self._may_damage_disk(host)):
            return resumed.set()
        self._affected_hosts.add(host)
        self._cluster.event_counts[fault.__name__] += 1
        logger.info("%s of %s for %.1f s", fault.__name__, host, seconds)
        if fault in DISK_FAULTS:
            self._cluster.checker.damaged_hosts.add(host)
        # A fault that has to wait for the host, such as a command to it, must not hold it at its step.
        asyncio.get_running_loop().call_later(0.5, resumed.set)
        async with fault(self._cluster, host):
            resumed.set()
            await asyncio.sleep(seconds)
        self._affected_hosts.remove(host)

    def _may_damage_disk(self, host):
        cluster, damaged_hosts = self._cluster, self._cluster.checker.damaged_hosts
        for each in damaged_hosts & cluster.replicas.keys():
            status = cluster.replicas[each].get_status()
            if (
                status.role != "recovering"
                and not status.missing_blob_count
                and each not in self._affected_hosts
            ):
                damaged_hosts.remove(each)
        return host in self._list_replicas() and not damaged_hosts.intersection(
            _list_peers(cluster, host)
        ) - {host}
