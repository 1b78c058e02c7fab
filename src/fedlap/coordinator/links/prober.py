"""The leader's probes: it asks aggregators and followers to measure their links, and measures its own."""

import asyncio
import contextlib
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from fedlap.coordinator.aggregators.pool import AggregatorPool
from fedlap.coordinator.links.verdict import LEADER_ID, Link, Probe, find_loaded_ids, is_unreachable
from fedlap.protocol.errors import FedlapError
from fedlap.protocol.node_messages import REGISTER_PATH, Registration
from fedlap.protocol.probe_messages import PROBE_PATH, LinkResult, ProbeReply, ProbeRequest
from fedlap.replication.service import Leadership
from fedlap.runtime.link_probe import measure_links
from fedlap.runtime.node import NodeContext
from fedlap.runtime.signals import ChangeSignal
from fedlap.runtime.tasks import run_until_first_exit

# A follower must be this much faster than the probe that the leader failed, so that leaders do not rotate.
_MIN_FOLLOWER_SPEEDUP = 2
_REPLY_TIMEOUT_FACTOR = 1.5


class Prober:
    def __init__(self, node: NodeContext, leadership: Leadership, pool: AggregatorPool) -> None:
        self._pool = pool
        self._node = node
        self._leadership = leadership

    async def probe_links(
        self, own_request: ProbeRequest, requests: Mapping[str, ProbeRequest], urls: Mapping[str, str]
    ) -> Probe:
        """Measure all links at once. `requests` and `urls` are by aggregator."""
        results: dict[Link, LinkResult] = {}
        changed = ChangeSignal()
        initial_bytes = {key: item.status.transferred_bytes for key, item in self._pool.connected.items()}

        async def probe_from_leader() -> None:
            for target_id, result in (await measure_links(self._node, own_request)).items():
                results.setdefault((LEADER_ID, target_id), result)
            changed.notify()

        async def probe_from(source_id: str) -> None:
            try:
                reply = await self._request_probe(urls[source_id], requests[source_id])
            except FedlapError as error:
                if own_request.aggregator_urls is not None:
                    results[LEADER_ID, source_id] = LinkResult(own_request.timeout_seconds, str(error))
            else:
                results.update({(source_id, target_id): item for target_id, item in reply.results.items()})
            changed.notify()

        async def wait_until_unreachable(node_id: str) -> None:
            """The reply of such an aggregator would change no verdict, and would only time out."""
            await changed.wait_until(lambda: is_unreachable(node_id, results, len(requests)))

        replies = (run_until_first_exit(probe_from(key), wait_until_unreachable(key)) for key in requests)
        await asyncio.gather(probe_from_leader(), *replies)
        transferred_bytes = {
            node_id: item.status.transferred_bytes
            - initial_bytes.get(node_id, item.initial_transferred_bytes)
            for node_id, item in self._pool.connected.items()
        }
        return Probe(results, own_request.timeout_seconds, find_loaded_ids(transferred_bytes))

    async def find_better_follower(
        self, failed_request: ProbeRequest, probe: Probe, min_link_count: int = 1
    ) -> tuple[str, float] | None:
        """Return the follower that passes `min_link_count` links fastest, and its duration in seconds."""
        request = replace(
            failed_request, timeout_seconds=failed_request.timeout_seconds / _MIN_FOLLOWER_SPEEDUP
        )

        async def probe_from(peer_id: str, url: str) -> tuple[str, float] | None:
            with contextlib.suppress(FedlapError):
                reply = await self._request_probe(url, request)
                durations = sorted(
                    item.seconds
                    for item in reply.results.values()
                    if probe.has_passed(item) and item.seconds < request.timeout_seconds
                )
                if len(durations) >= min_link_count:
                    return peer_id, durations[min_link_count - 1]
            return None

        results = await asyncio.gather(*(probe_from(*item) for item in self._get_follower_urls().items()))
        return min(filter(None, results), key=lambda result: result[1], default=None)

    async def fetch_registrations(self, timeout_seconds: float) -> Collection[Registration]:
        """Return the aggregators that have registered with followers. They may not reach the leader."""
        registrations: list[Registration] = []

        async def fetch_from(url: str) -> None:
            with contextlib.suppress(FedlapError):
                registrations.extend(
                    await self._node.http.request_json(
                        "GET",
                        url + REGISTER_PATH,
                        None,
                        list[Registration],
                        timeout_seconds=timeout_seconds,
                    )
                )

        await asyncio.gather(*map(fetch_from, self._get_follower_urls().values()))
        return registrations

    async def _request_probe(self, url: str, request: ProbeRequest) -> ProbeReply:
        timeout_seconds = _REPLY_TIMEOUT_FACTOR * request.timeout_seconds
        return await self._node.http.request_json(
            "POST", url + PROBE_PATH, request, ProbeReply, timeout_seconds=timeout_seconds
        )

    def _get_follower_urls(self) -> dict[str, str]:
        excluded_ids, peers = self._leadership.list_unresponsive_peers(), self._node.config.other_coordinators
        return {peer.node_id: peer.url for peer in peers if peer.node_id not in excluded_ids}
