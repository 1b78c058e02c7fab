"""The nginx configurations of deploy/, with only their addresses replaced."""

import asyncio
import contextlib
import os
import pwd
import re
import shutil
import socket
import subprocess
from collections.abc import AsyncIterator
from pathlib import Path
from types import SimpleNamespace

import pytest

from fedlap.operations.cluster.provisioning import get_node_directory, load_authority, load_topology
from fedlap.protocol.cdn import DEFAULT_LIFETIME_SECONDS, CdnCommand
from fedlap.security.certificates import issue_certificate
from fedlap.security.signing_keys import KeyPair
from tests.support.cluster import reserve_port, wait_until

_NGINX = shutil.which("nginx", path=f"{os.defpath}:/usr/sbin")

requires_nginx = pytest.mark.skipif(_NGINX is None, reason="nginx is not installed")


@contextlib.asynccontextmanager
async def run_nginx(
    file_name: str,
    directory: Path,
    cluster_directory: Path,
    port: int,
    issuer: KeyPair | None = None,
    dns_port: int | None = None,
    cdn_key: str = "",
    max_body_bytes: int = 0,
) -> AsyncIterator[subprocess.Popen[bytes]]:
    """`issuer` signs nginx's own certificate. The default is the cluster's authority.

    With `dns_port` the nodes keep their names, which a DNS server at that loopback port must resolve.
    """
    ports = {peer.node_id: peer.port for peer in load_topology(cluster_directory).peers}
    text = (Path(__file__).parents[2] / "deploy" / file_name).read_text()
    text = re.sub(
        r"(([\w-]+)\.example):\d+",
        lambda match: f"{match[1] if dns_port else '127.0.0.1'}:{ports[match[2]]}",
        text,
    )
    # nginx would ask the system's resolver for these at its start. No node listens at this address.
    text = re.sub(r"server [\w-]+\.example:", "server 127.0.0.2:", text)
    text = re.sub(r"resolver [\d.]+;", f"resolver 127.0.0.1:{dns_port} ipv6=off;" if dns_port else "", text)
    text = text.replace("listen 443", f"listen 127.0.0.1:{port}").replace("processes auto", "processes 1")
    text = text.replace("client_max_body_size 0;", f"client_max_body_size {max_body_bytes};")
    issuer = issuer or load_authority(cluster_directory).rings["certificate"].active_key
    certificate = issue_certificate(issuer, "nginx", ["127.0.0.1"])
    directory.mkdir()
    (directory / file_name).write_text(text)
    (directory / "certificate.pem").write_text(certificate.public)
    (directory / "key.pem").write_text(certificate.private)
    (directory / "cdn-key.conf").write_text(f"set $cdn_key {cdn_key};")
    shutil.copy(get_node_directory(cluster_directory, "aggregator-1") / "ca.pem", directory)
    directives = f"daemon off; user {pwd.getpwuid(os.getuid()).pw_name};"
    process = subprocess.Popen(
        [_NGINX, "-e", "stderr", "-p", directory, "-c", directory / file_name, "-g", directives]
    )

    def is_listening() -> bool:
        assert process.poll() is None, "nginx exited"
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    try:
        await wait_until(is_listening)
        yield process
    finally:
        process.terminate()
        await asyncio.to_thread(process.wait)


@contextlib.asynccontextmanager
async def run_cdn(cluster, directory, lifetime_seconds=DEFAULT_LIFETIME_SECONDS):
    """Enable signed URLs, and yield their settings and the process of deploy/cdn.conf."""
    port = reserve_port()
    command = CdnCommand("enable", f"https://127.0.0.1:{port}", lifetime_seconds)
    settings = await cluster.operator.change_cdn(command)
    async with run_nginx("cdn.conf", directory, cluster.directory, port, cdn_key=settings.key) as process:
        yield settings, process


def read_access_log(directory):
    rows = [line.split() for line in (directory / "access.log").read_text().splitlines()]
    return [
        SimpleNamespace(
            cache_status=row[1], origin_bytes=int(row[3]) if row[3].isdecimal() else 0, path=row[-1]
        )
        for row in rows
    ]
