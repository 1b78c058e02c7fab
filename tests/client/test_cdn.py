"""Signed URLs, with deploy/cdn.conf in front of a real cluster."""

import asyncio
import collections
import contextlib
import os
import signal
import ssl
import subprocess
import sys
import time
from types import SimpleNamespace

import aiohttp
import psutil
import pytest
from aiohttp import web
from msgspec.structs import replace

from fedlap.client import events
from fedlap.operations.backups.backup import create_backup
from fedlap.operations.cluster.provisioning import load_topology
from fedlap.protocol.cdn import CDN_COMMAND_PATH, CdnCommand, CdnSettings
from fedlap.protocol.device_messages import CHECK_IN_PATH, CheckIn, CheckInReply
from fedlap.protocol.errors import ForbiddenError, UnauthenticatedError
from fedlap.security.certificates import create_certificate_authority, issue_certificate
from fedlap.security.signed_urls import create_cdn_access
from fedlap.transport.http_client import HttpClient, create_client_context
from tests.client.job import TinyJob
from tests.support.clients import run_devices
from tests.support.cluster import reserve_port, run_cluster, wait_until
from tests.support.nginx import read_access_log, requires_nginx, run_cdn

pytestmark = requires_nginx


def list_downloads(devices):
    return [event for device in devices for event in device.list_events(events.DownloadEnded)]


def open_client(cluster, role, subject):
    profile = cluster.create_profile(role, subject)
    return HttpClient(create_client_context(profile.ca_certificate), profile.token)


async def fetch_status(cluster, url):
    context = create_client_context(cluster.create_profile("device", "unused").ca_certificate)
    async with aiohttp.ClientSession() as session, session.get(url, ssl=context) as response:
        await response.read()
        return response.status


async def fetch_access(cluster, client_id):
    url = load_topology(cluster.directory).aggregators[0].url + CHECK_IN_PATH
    async with open_client(cluster, "device", client_id) as http:
        return (await http.request_json("POST", url, CheckIn(), CheckInReply, timeout_seconds=30)).cdn


async def run_cdn_command(cluster, *arguments):
    command = [sys.executable, "-m", "fedlap", "cdn", *arguments]
    command += ["--profile", cluster.directory / "operator.toml"]
    return await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)


async def test_cache_serves_90_percent_of_the_bytes_from_one_entry_per_file(tmp_path):
    async with run_cluster(tmp_path / "cluster", 1, 2) as cluster, run_cdn(cluster, tmp_path / "nginx"):
        job = TinyJob(cluster, tmp_path, "cached")
        devices = job.create_devices(16)
        await job.submit_job(4, 200_000, clients_per_round=16, min_updates=16)
        async with job.operator, run_devices(*devices):
            await job.verify_completion(*devices)

    records = read_access_log(tmp_path / "nginx")
    aggregator_urls = {peer.url for peer in load_topology(cluster.directory).aggregators}
    total_bytes = sum(event.size_bytes for event in list_downloads(devices))
    origin_bytes = sum(record.origin_bytes for record in records) + sum(
        event.size_bytes for event in list_downloads(devices) if event.server_url in aggregator_urls
    )
    print(f"clients received {total_bytes} bytes, and aggregators sent {origin_bytes}")
    assert 0 < origin_bytes <= 0.1 * total_bytes
    assert set(collections.Counter(record.path for record in records if record.origin_bytes).values()) == {1}


@pytest.mark.parametrize("fault", ["purged", "corrupt", "stopped", "paused", "rotated"])
async def test_job_completes_after_a_fault_of_the_cache(tmp_path, fault):
    directory = tmp_path / "nginx"
    async with (
        run_cluster(tmp_path / "cluster", 1, 2) as cluster,
        run_cdn(cluster, directory) as (settings, process),
        contextlib.AsyncExitStack() as stack,
    ):
        job = TinyJob(cluster, tmp_path, "faulty")
        first, second = job.create_devices()
        await job.submit_job(3)
        async with job.operator, run_devices(first):
            await first.wait_for_event(events.VersionInstalled)
            cache_paths = list((directory / "cache").iterdir())
            assert cache_paths
            for path in cache_paths:
                if fault == "purged":
                    path.unlink()
                elif fault == "corrupt":
                    path.write_bytes(path.read_bytes()[:-64] + bytes(range(64)))
            if fault == "stopped":
                process.terminate()
                await asyncio.to_thread(process.wait)
            elif fault == "paused":
                for child in psutil.Process(process.pid).children():
                    os.kill(child.pid, signal.SIGSTOP)
                    stack.callback(os.kill, child.pid, signal.SIGCONT)
            elif fault == "rotated":
                await cluster.operator.change_cdn(CdnCommand("rotate"))
            started_at = time.monotonic()
            async with run_devices(second):
                await job.verify_completion(first, second)
            print(f"{fault}: the job took {time.monotonic() - started_at:.1f} s")

    outcomes = {event.is_complete for event in list_downloads([second]) if event.server_url == settings.url}
    if fault == "purged":
        miss_counts = collections.Counter(
            item.path for item in read_access_log(directory) if item.origin_bytes
        )
        assert outcomes == {True} and max(miss_counts.values()) == 2
    else:
        assert False in outcomes


@contextlib.asynccontextmanager
async def run_public_server(directory, monkeypatch, handler):
    """Yield the URL of a server whose authority is in the system's store, and not in the profiles."""
    authority, port = create_certificate_authority(), reserve_port()
    certificate = issue_certificate(authority, "cdn", ["127.0.0.1"])
    for name, text in (("ca", authority.public), ("chain", certificate.public), ("key", certificate.private)):
        (directory / f"{name}.pem").write_text(text)
    monkeypatch.setenv("SSL_CERT_FILE", str(directory / "ca.pem"))
    runner = web.ServerRunner(web.Server(handler))
    await runner.setup()
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(directory / "chain.pem", directory / "key.pem")
    await web.TCPSite(runner, "127.0.0.1", port, ssl_context=context).start()
    try:
        yield f"https://127.0.0.1:{port}"
    finally:
        await runner.cleanup()


@pytest.mark.parametrize("fault", ["clock ahead", "token required", "corrupt prefix"])
async def test_public_cdn_gets_no_token_and_cannot_stop_a_client(tmp_path, monkeypatch, fault):
    requests = []

    async def respond(request):
        requests.append(SimpleNamespace(headers=set(request.headers), query=set(request.query)))
        if fault == "clock ahead":
            return web.Response(status=410)
        if fault == "token required":
            return web.json_response({"code": "unauthenticated", "message": "no token"}, status=401)
        response = web.StreamResponse(headers={"Content-Length": "1000"})
        await response.prepare(request)
        await response.write(b"xx")
        await asyncio.sleep(0.05)
        request.transport.close()
        return response

    async with (
        run_cluster(tmp_path / "cluster") as cluster,
        run_public_server(tmp_path, monkeypatch, respond) as url,
    ):
        await cluster.operator.change_cdn(CdnCommand("enable", url))
        job = TinyJob(cluster, tmp_path, "refused")
        devices = job.create_devices()
        await job.submit_job(2)
        async with job.operator, run_devices(*devices):
            await job.verify_completion(*devices)

    assert requests
    assert all(item.headers <= {"Host", "Range"} and item.query == {"md5", "expires"} for item in requests)


async def test_edge_and_origin_verify_signatures_and_follow_the_commands(tmp_path):
    async with (
        run_cluster(tmp_path / "cluster", 1, 2) as cluster,
        run_cdn(cluster, tmp_path / "nginx") as (settings, _),
    ):
        job = TinyJob(cluster, tmp_path, "signed")
        devices = job.create_devices()
        await job.submit_job(1)
        async with job.operator, run_devices(*devices):
            await job.verify_completion(*devices)
            change = (await job.get_manifests())[-1].change
        base_urls = settings.url, load_topology(cluster.directory).aggregators[0].url

        async def fetch_statuses(query, path=f"/v1/cdn/blobs_{change.patch}"):
            return [await fetch_status(cluster, f"{url}{path}?{query}") for url in base_urls]

        async def has_statuses(query, expected):
            return await fetch_statuses(query) == expected

        query = create_cdn_access(settings, time.time()).query
        assert await fetch_statuses(query) == [200, 200]
        expired_query = create_cdn_access(settings, time.time() - settings.lifetime_seconds - 2).query
        foreign_query = create_cdn_access(CdnSettings(settings.url, 600, ""), time.time()).query
        for invalid_query in ("", query + "0", expired_query, foreign_query, "md5=é&expires=²"):
            assert await fetch_statuses(invalid_query) == [403, 403]
        for digest in (change.master, change.contributors):
            assert await fetch_statuses(query, f"/v1/cdn/blobs_{digest}") == [404, 404]
        assert await fetch_statuses(query, f"/v1/blobs/{change.patch}") == [404, 401]

        for role in ("device", "viewer", "submitter"):
            url = f"{load_topology(cluster.directory).coordinators[0].url}{CDN_COMMAND_PATH}?command_id=1"
            async with open_client(cluster, role, role) as http:
                with pytest.raises(ForbiddenError):
                    await http.request_json("POST", url, CdnCommand("rotate"), timeout_seconds=30)
        node_directory = cluster.get_node_directory("coordinator-1")
        await asyncio.to_thread(create_backup, node_directory, tmp_path / "backup")
        for path in (*(tmp_path / "backup").rglob("*"), *(cluster.directory / "logs").iterdir()):
            assert path.is_dir() or settings.key.encode() not in path.read_bytes()

        await cluster.restart_node("coordinator-1")
        assert (await run_cdn_command(cluster, "enable", settings.url + "/")).stdout.strip() == settings.key
        new_key = (await run_cdn_command(cluster, "rotate")).stdout.strip()
        new_query = create_cdn_access(replace(settings, key=new_key), time.time()).query
        await wait_until(lambda: has_statuses(new_query, [403, 200]))
        assert await fetch_statuses(query) == [200, 403]
        await run_cdn_command(cluster, "disable")
        await wait_until(lambda: has_statuses(new_query, [403, 403]))
        assert "no key to rotate" in (await run_cdn_command(cluster, "rotate")).stderr
        details = [item.detail for item in await cluster.operator.read_audit_log() if item.action == "cdn"]
        assert [detail.split(",")[0] for detail in details] == ["new key", "new key", "disabled"]


async def test_revoked_client_downloads_for_at_most_the_lifetime(tmp_path):
    lifetime_seconds = 8
    async with (
        run_cluster(tmp_path / "cluster", 1, 2) as cluster,
        run_cdn(cluster, tmp_path / "nginx", lifetime_seconds),
    ):
        job = TinyJob(cluster, tmp_path, "revoked")
        async with job.operator:
            await job.submit_job(1)
            digest = (await job.operator.get_job(job.job_id)).descriptor_digest
        access = await wait_until(lambda: fetch_access(cluster, "phone"))
        await cluster.operator.add_revocation("subject:phone")
        revoked_at = time.time()
        base_urls = access.url, load_topology(cluster.directory).aggregators[0].url
        urls = [f"{url}/v1/cdn/blobs_{digest}?{access.query}" for url in base_urls]

        assert [await fetch_status(cluster, url) for url in urls] == [200, 200]
        with pytest.raises(UnauthenticatedError):
            await fetch_access(cluster, "phone")
        # nginx accepts a signature until the end of the second in which it expires.
        await asyncio.sleep(revoked_at + lifetime_seconds + 1 - time.time())
        assert [await fetch_status(cluster, url) for url in urls] == [403, 403]
