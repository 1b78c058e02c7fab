"""The key holders' health as a coordinator sees it. The operator may have no access to them."""

import asyncio
import math
import time

from msgspec.structs import replace
from prometheus_client import CollectorRegistry, Gauge

from fedlap.protocol.operator_messages import AggregatorHealth, ReplicaReport
from fedlap.runtime.key_holders import KeyHolderClient

# Below the 6 s after which an aggregator reports an outage, so that a probe falls into each such outage.
_PROBE_INTERVAL_SECONDS = 5.0
# An outage ends within one probe of this node, and an aggregator notices that within one of its own.
_OUTDATED_REPORT_SECONDS = 15.0
# Below the timeout of the status request that waits for it.
_PROBE_TIMEOUT_SECONDS = 1.5


class KeyHolderMonitor:
    def __init__(self, client: KeyHolderClient, metrics: CollectorRegistry) -> None:
        self._client = client
        self._unreachable_at = -math.inf
        # A cluster without key holders exports no series.
        registry = metrics if client.is_configured else None
        self._available = Gauge("fedlap_key_holders_available", "1 if a key holder leads.", registry=registry)
        self._reachable = Gauge(
            "fedlap_key_holder_reachable", "1 if the key holder answers.", ["node"], registry=registry
        )

    async def run(self) -> None:
        while True:
            await self.probe_nodes()
            await asyncio.sleep(_PROBE_INTERVAL_SECONDS)

    async def probe_nodes(self) -> tuple[ReplicaReport, ...]:
        reports = await self._client.get_reports(_PROBE_TIMEOUT_SECONDS)
        replicas = [report.replica for report in reports if report.replica]
        self._available.set(any(replica.role == "leader" and not replica.load_error for replica in replicas))
        if not replicas:
            self._unreachable_at = time.monotonic()
        for report in reports:
            self._reachable.labels(report.node_id).set(report.replica is not None)
        return reports

    def omit_outdated_problem(self, health: AggregatorHealth) -> AggregatorHealth:
        """After an outage of the key holders, `key_holder_problem` may still describe that outage."""
        is_outdated = time.monotonic() < self._unreachable_at + _OUTDATED_REPORT_SECONDS
        return replace(health, key_holder_problem=None) if is_outdated else health
