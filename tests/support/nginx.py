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

import pytest

from fedlap.operations.provisioning import get_node_directory, load_authority, load_topology
from fedlap.security.certificates import issue_certificate
from fedlap.security.signing_keys import KeyPair
from tests.support.cluster import wait_until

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
) -> AsyncIterator[None]:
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
    issuer = issuer or load_authority(cluster_directory).rings["certificate"].active_key
    certificate = issue_certificate(issuer, "nginx", ["127.0.0.1"])
    directory.mkdir()
    (directory / file_name).write_text(text)
    (directory / "certificate.pem").write_text(certificate.public)
    (directory / "key.pem").write_text(certificate.private)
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
        yield
    finally:
        process.terminate()
        await asyncio.to_thread(process.wait)
