"""The HTTPS server of a node: its routes, health and metrics."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from aiohttp import web
from prometheus_client import (
    CONTENT_TYPE_LATEST,
    CollectorRegistry,
    Gauge,
    Metric,
    ProcessCollector,
    generate_latest,
)
from prometheus_client.registry import Collector

from fedlap.protocol.errors import UnavailableError
from fedlap.runtime.load_meter import open_load_route
from fedlap.runtime.node import NodeContext
from fedlap.security.pem_files import read_server_chain
from fedlap.security.roles import USER_ROLES
from fedlap.transport.access import HEALTH_ONLY_KEY, PUBLIC, protect_route
from fedlap.transport.server import serve_https
from fedlap.transport.server_identity import create_identity_route
from fedlap.transport.tls.listener import SocketFilter
from fedlap.transport.tls.session import create_server_context

_HEALTH_METRIC_PREFIXES = (
    "process_",
    "fedlap_ready",
    "fedlap_leader",
    "fedlap_replication_",
    "fedlap_disk_",
    "fedlap_credential_",
    "fedlap_key_holder_reachable",
    "fedlap_key_holders_available",
    "fedlap_aggregator_corrupt_files",
    "fedlap_issuer_problems",
)

logger = logging.getLogger(__name__)


@contextlib.asynccontextmanager
async def serve_routes(
    node: NodeContext,
    routes: Iterable[web.RouteDef],
    is_ready: Callable[[], bool],
    divert_socket: SocketFilter | None = None,
) -> AsyncIterator[None]:
    """Serve `routes`, each to the roles that `protect_route` describes."""
    config, monitoring_routes = (
        node.config,
        create_monitoring_routes(node.config.node_id, node.metrics, is_ready),
    )
    with open_load_route() as load_route:
        routes = (*routes, *monitoring_routes, load_route)
        async with serve_port(node, config.port, routes, node.metrics, divert_socket):
            logger.info("listening", extra={"node_id": config.node_id, "url": config.url})
            yield


def serve_port(
    node: NodeContext,
    port: int,
    routes: Iterable[web.RouteDef],
    metrics: CollectorRegistry,
    divert_socket: SocketFilter | None = None,
) -> contextlib.AbstractAsyncContextManager[None]:
    """Serve `routes` and the machine's identity, without the monitoring routes."""
    config = node.config
    chain = read_server_chain(config.certificate_path, config.key_path)
    identity_route = create_identity_route(node.credentials.machine_key, chain[0])
    return serve_https(
        [protect_route(route, node.verifier) for route in (*routes, identity_route)],
        (config.listen_host, port),
        create_server_context(config.certificate_path, config.key_path),
        config.thread_count,
        metrics,
        divert_socket,
    )


@dataclass(eq=False)
class _HealthCollector(Collector):
    registry: Collector

    def collect(self) -> Iterable[Metric]:
        return (item for item in self.registry.collect() if item.name.startswith(_HEALTH_METRIC_PREFIXES))


def create_monitoring_routes(
    node_id: str,
    metrics: CollectorRegistry,
    is_ready: Callable[[], bool],
    divert_socket: SocketFilter | None = None,
) -> list[web.RouteDef]:
    readiness = Gauge("fedlap_ready", "1 while /readyz succeeds.", registry=metrics)
    readiness.set_function(is_ready)
    # It lists every open file, which would block a busy event loop. A stalled disk can fill the default pool.
    process, process_thread = ProcessCollector(registry=None), ThreadPoolExecutor(1, "fedlap-metrics")

    async def get_health(request: web.Request) -> web.Response:
        return web.Response(text="ok\n")

    async def get_readiness(request: web.Request) -> web.Response:
        if not is_ready():
            raise UnavailableError(f"{node_id} is not ready")
        return web.Response(text="ok\n")

    async def get_metrics(request: web.Request) -> web.Response:
        def encode_metrics(collector: Collector) -> bytes:
            return generate_latest(_HealthCollector(collector) if request[HEALTH_ONLY_KEY] else collector)

        body = await asyncio.get_running_loop().run_in_executor(process_thread, encode_metrics, process)
        return web.Response(
            body=body + encode_metrics(metrics), headers={"Content-Type": CONTENT_TYPE_LATEST}
        )

    return [
        web.get("/healthz", get_health, roles=PUBLIC),
        web.get("/readyz", get_readiness, roles=PUBLIC),
        web.get("/metrics", get_metrics, roles=USER_ROLES, has_health_fallback=True),
    ]
