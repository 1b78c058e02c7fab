import asyncio
import contextlib
import dataclasses
from pathlib import Path

import pytest

from fedlap.operations.cluster.provisioning import get_node_directory, load_authority
from fedlap.runtime.node import NodeContext, open_node
from fedlap.runtime.server import serve_routes
from fedlap.transport.http_client import HttpClient, create_client_context
from tests.support.cluster import create_http_client, provision_cluster


@dataclasses.dataclass
class ServerFixture:
    """Starts in-process servers of one cluster, and clients for them. All close with the test."""

    directory: Path
    stack: contextlib.AsyncExitStack

    async def start_node(self, routes, node_id="coordinator-1", is_ready=lambda: True) -> NodeContext:
        node = await self.stack.enter_async_context(open_node(get_node_directory(self.directory, node_id)))
        await self.stack.enter_async_context(serve_routes(node, routes, is_ready))
        return node

    async def open_client(self, role="device") -> HttpClient:
        return await self.stack.enter_async_context(create_http_client(self.directory, role, "subject-1"))

    async def send_header(self, node, request_line, *header_lines):
        """Open a raw TLS connection, and send a request header with a device token."""
        context = create_client_context(node.config.ca_path.read_text())
        reader, writer = await asyncio.open_connection("127.0.0.1", node.config.port, ssl=context)
        self.stack.callback(writer.transport.abort)
        token = load_authority(self.directory).create_token_issuer().issue_token("device", "subject-1")
        lines = [
            f"{request_line} HTTP/1.1",
            "Host: localhost",
            f"Authorization: Bearer {token}",
            *header_lines,
        ]
        writer.write("".join(f"{line}\r\n" for line in lines).encode())
        return reader, writer


@pytest.fixture
async def servers(tmp_path):
    provision_cluster(tmp_path / "cluster", coordinator_count=3)
    async with contextlib.AsyncExitStack() as stack:
        yield ServerFixture(tmp_path / "cluster", stack)
