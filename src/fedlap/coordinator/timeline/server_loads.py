"""The leader reads every node's load counters, and turns them into figures for an interval."""

import asyncio
from collections.abc import Mapping
from typing import NamedTuple

from fedlap.coordinator.aggregators.pool import AggregatorPool
from fedlap.protocol.errors import FedlapError
from fedlap.protocol.timeline import LOAD_PATH, LoadCounters, ServerLoad
from fedlap.runtime.node import NodeContext
from fedlap.transport.http_client import HttpClient

_REQUESTS_PER_SECOND = 5
_TIMEOUT_SECONDS = 10.0


class LoadReading(NamedTuple):
    role: str
    counters: LoadCounters
    previous_counters: LoadCounters


class LoadPoller:
    def __init__(self, node: NodeContext, pool: AggregatorPool) -> None:
        self._node, self._pool = node, pool
        self.readings: Mapping[str, LoadReading] = {}
        """By node id, for the nodes that answered the latest poll. Each poll replaces the mapping."""

    async def run(self) -> None:
        http, key_holders = self._node.http, self._node.key_holders
        while True:
            nodes = {peer.node_id: ("coordinator", http, peer.url) for peer in self._node.config.coordinators}
            nodes |= {key: ("aggregator", http, item.address.url) for key, item in self._pool.live.items()}
            for node_id, url in key_holders.urls.items():
                nodes[node_id] = ("key_holder", key_holders.get_http_client(), url)
            await asyncio.sleep(len(nodes) / _REQUESTS_PER_SECOND)
            readings = await asyncio.gather(*(self._read_node(key, *item) for key, item in nodes.items()))
            self.readings = {key: item for key, item in zip(nodes, readings, strict=True) if item}

    def measure_loads(self, earlier_readings: Mapping[str, LoadReading]) -> tuple[ServerLoad, ...]:
        """Return each node's load since `earlier_readings`, or else between its last two readings."""
        loads = []
        for node_id, (role, end, previous) in self.readings.items():
            earlier = earlier_readings.get(node_id)
            for start in (earlier.counters if earlier else previous, previous):
                if (
                    seconds := end.clock_seconds - start.clock_seconds
                ) > 0 and start.start_id == end.start_id:
                    busy_share = round(min((end.loop_seconds - start.loop_seconds) / seconds, 1.0), 2)
                    delay_seconds = round((end.delay_integral - start.delay_integral) / seconds, 4)
                    loads.append(ServerLoad(node_id, role, busy_share, delay_seconds))
                    break
        return tuple(sorted(loads, key=lambda load: -load.pressure))

    async def _read_node(self, node_id: str, role: str, http: HttpClient, url: str) -> LoadReading | None:
        try:
            counters = await http.request_json(
                "GET", url + LOAD_PATH, None, LoadCounters, timeout_seconds=_TIMEOUT_SECONDS
            )
        except FedlapError:
            return None
        previous = self.readings.get(node_id)
        return LoadReading(role, counters, previous.counters if previous else counters)
