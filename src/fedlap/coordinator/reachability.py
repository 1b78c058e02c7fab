"""A leader whose links to all aggregators are down or too slow resigns, if a follower's links work."""

import asyncio
import contextlib

from aiohttp import web
from msgspec.structs import replace

from fedlap.coordinator.aggregators.monitor import AggregatorMonitor
from fedlap.coordinator.aggregators.pool import AggregatorPool
from fedlap.coordinator.aggregators.registry import AggregatorRegistry
from fedlap.protocol.device_messages import AggregatorAddress
from fedlap.protocol.errors import FedlapError
from fedlap.protocol.operator_messages import Resignation
from fedlap.protocol.seal_messages import ProbeRequest, SampleRequest
from fedlap.replication.service import Leadership
from fedlap.runtime.link_probe import fetch_sample, measure_request
from fedlap.runtime.node import NodeContext
from fedlap.transport.server import create_response, read_message

REACHABILITY_PATH = "/node/v1/reachability"
"""POST ProbeRequest -> list of AggregatorAddress: the registered aggregators that sent the sample in time."""

_CHECK_INTERVAL_SECONDS = 0.25
_CONNECTION_PROBE = ProbeRequest({}, SampleRequest(0), 1.0)
# A follower must be this much faster than the probe that the leader failed, so that leaders do not rotate.
_MIN_FOLLOWER_SPEEDUP = 2


class ReachabilityCheck:
    def __init__(self, node: NodeContext, registry: AggregatorRegistry) -> None:
        self._node = node
        self._registry = registry
        self.routes = [web.post(REACHABILITY_PATH, self._answer_probe)]

    async def watch_leader(
        self, leadership: Leadership, pool: AggregatorPool, monitor: AggregatorMonitor
    ) -> None:
        """Return after resigning. Aggregators that are down or slow for everyone cause no election."""
        while True:
            await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
            probe, monitor.failed_leader_probe = monitor.failed_leader_probe, None
            if not pool.live and await self._is_cut_off(leadership):
                probe = _CONNECTION_PROBE
            if probe is None:
                continue
            probe = replace(probe, timeout_seconds=probe.timeout_seconds / _MIN_FOLLOWER_SPEEDUP)
            if peer_ids := await self._ask_followers(leadership, probe):
                message = f"its links to all aggregators were down or slow, unlike those of {min(peer_ids)}"
                return await leadership.resign(Resignation("no_aggregator_reachable", message))

    async def _is_cut_off(self, leadership: Leadership) -> bool:
        """Return whether the followers reach aggregators and this node reaches none of them."""
        replies = await self._ask_followers(leadership, _CONNECTION_PROBE)
        addresses = list(
            {address.node_id: address for reply in replies.values() for address in reply}.values()
        )
        reached_addresses = await self._probe_aggregators(addresses, _CONNECTION_PROBE)
        # An aggregator that the leader reaches may be unable to connect to the leader, and so to register.
        for address in reached_addresses:
            if self._registry.get_address(address.node_id) is None:
                self._registry.register_aggregator(address)
        return bool(addresses) and not reached_addresses

    async def _ask_followers(
        self, leadership: Leadership, probe: ProbeRequest
    ) -> dict[str, list[AggregatorAddress]]:
        """Return the followers that pass `probe` with some aggregators, with those aggregators."""
        replies = {}

        async def ask_follower(peer_id: str, url: str) -> None:
            with contextlib.suppress(FedlapError):
                replies[peer_id] = await self._node.http.request_json(
                    "POST",
                    url + REACHABILITY_PATH,
                    probe,
                    list[AggregatorAddress],
                    timeout_seconds=probe.timeout_seconds + _CONNECTION_PROBE.timeout_seconds,
                )

        silent_ids = leadership.list_unresponsive_peers()
        peers = [peer for peer in self._node.config.other_coordinators if peer.node_id not in silent_ids]
        await asyncio.gather(*(ask_follower(peer.node_id, peer.url) for peer in peers))
        return {peer_id: addresses for peer_id, addresses in replies.items() if addresses}

    async def _answer_probe(self, request: web.Request) -> web.Response:
        probe = await read_message(request, ProbeRequest)
        return create_response(await self._probe_aggregators(self._registry.list_addresses(), probe))

    async def _probe_aggregators(
        self, addresses: list[AggregatorAddress], probe: ProbeRequest
    ) -> list[AggregatorAddress]:
        downloads = (fetch_sample(self._node.http, address.url, probe.sample) for address in addresses)
        results = await asyncio.gather(*(measure_request(item, probe.timeout_seconds) for item in downloads))
        return [address for address, result in zip(addresses, results, strict=True) if result.error is None]
