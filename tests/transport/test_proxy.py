"""Commands and clients follow HTTPS_PROXY and NO_PROXY."""

import asyncio
import base64
import contextlib

import pytest
from msgspec.structs import replace
from yarl import URL

from fedlap.operations import OperatorClient, export_job, verify_export, wait_for_job
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.job import JobSpec
from fedlap.transport.config import load_access_profile
from fedlap.transport.proxy import ProxySettings
from tests.coordinator.fleet import run_clients, run_servers
from tests.support.cluster import reserve_port, run_cluster
from tests.support.trainer import TinyTrainer, submit_tiny_job

AUTHORIZATION = b"Proxy-Authorization: Basic " + base64.b64encode(b"ann:p@ss")


@pytest.fixture(autouse=True)
def clear_variables(monkeypatch):
    for name in ("https_proxy", "all_proxy", "no_proxy"):
        monkeypatch.delenv(name, raising=False)
        monkeypatch.delenv(name.upper(), raising=False)


@contextlib.asynccontextmanager
async def run_proxy():
    """Yield its address, and the targets of its tunnels. Every host name stands for loopback."""
    targets = []

    async def copy_bytes(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(2**16):
                writer.write(data)

    async def serve_connection(reader, writer):
        head = await reader.readuntil(b"\r\n\r\n")
        if AUTHORIZATION not in head or b"Bearer" in head:
            writer.write(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
            return writer.close()
        targets.append(head.split()[1].decode())
        upstream = await asyncio.open_connection("127.0.0.1", int(targets[-1].rpartition(":")[2]))
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        await asyncio.gather(copy_bytes(reader, upstream[1]), copy_bytes(upstream[0], writer))

    with contextlib.closing(await asyncio.start_server(serve_connection, "127.0.0.1")) as server:
        yield f"127.0.0.1:{server.sockets[0].getsockname()[1]}", targets


@pytest.mark.parametrize(
    ("exclusions", "host", "is_proxied"),
    [
        ("", "a.example", True),
        ("other.example, .EXAMPLE", "a.example", False),
        ("*.example", "a.example", False),
        ("ample", "a.example", True),
        ("localhost,*", "a.example", False),
        ("a.example:7400", "a.example", False),
        ("a.example:443", "a.example", True),
        ("192.0.2.0/24", "192.0.2.7", False),
        ("192.0.2.0/30 2001:db8::/32", "192.0.2.7", True),
        ("2001:db8::1", "[2001:db8::1]", False),
        ("[2001:db8::1]", "[2001:db8::1]", False),
    ],
)
def test_no_proxy_has_names_domains_and_networks(exclusions, host, is_proxied):
    settings = ProxySettings({"https": "proxy.example:3128", "no": exclusions})
    assert settings.covers_url(URL(f"https://{host}:7400")) == is_proxied


def test_an_error_says_that_an_unsupported_proxy_is_not_used():
    route = ProxySettings({"all": "socks5://ann:secret@proxy.example"}).describe_route("https://a.example")
    assert "ALL_PROXY is not used" in route and "secret" not in route


async def test_a_job_runs_with_its_clients_and_operator_behind_a_proxy(tmp_path, monkeypatch):
    async with run_cluster(tmp_path / "cluster") as cluster, run_proxy() as (address, targets):
        monkeypatch.setenv("https_proxy", f"ann:p%40ss@{address}")
        monkeypatch.setattr("fedlap.transport.proxy._is_loopback", lambda host: False)
        await cluster.reconnect_operator()
        await submit_tiny_job(cluster.operator, tmp_path / "model", JobSpec(rounds=3, clients_per_round=2))
        async with run_clients(tmp_path / "cluster", [TinyTrainer(), TinyTrainer()]):
            await wait_for_job(cluster.operator, "tiny", 120)
        await export_job(cluster.operator, "tiny", tmp_path / "export")
    assert verify_export(tmp_path / "export").is_finished and len(set(targets)) == 2


async def test_a_local_server_is_reached_directly_and_a_refusal_names_the_proxy(tmp_path, monkeypatch):
    async with run_proxy() as (address, _):
        monkeypatch.setenv("HTTPS_PROXY", f"http://ann:wrong@{address}/")
        async with run_servers(tmp_path) as operator:
            await operator.get_policy()
        profile = load_access_profile(tmp_path / "operator.toml")
        profile = replace(profile, coordinator_urls=(f"https://127.0.0.1:{reserve_port()}",))
        async with OperatorClient(profile, retry_seconds=0) as operator:
            with pytest.raises(UnavailableError, match=f"407.*{address} of HTTPS_PROXY") as caught:
                await operator.list_jobs()
    assert "wrong" not in str(caught.value)
