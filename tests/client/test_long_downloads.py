"""Downloads that outlast a round, a task or a job, and caches that are corrupt, slow or silent."""

import asyncio
import errno
import ssl
from pathlib import Path

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from msgspec.structs import replace

from fedlap.client.executor import Executor
from fedlap.client.interfaces import ClientRecord, Download, InactiveJob, StoredJob
from fedlap.client.state import operations as ops
from fedlap.client.state.links import RateMonitor
from fedlap.client.store.disk_download import FileSink
from fedlap.client.store.disk_store import DiskStore
from fedlap.protocol.device_messages import BLOB_PATH, LinkRates
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import IntegrityError, UnavailableError
from fedlap.protocol.layout import Asset
from fedlap.transport.http_client import HttpClient
from tests.client.machine import Driver, create_chain
from tests.client.test_concurrent_jobs import OPEN_JOBS, invite_client
from tests.client.test_machine import start_measured_client
from tests.support.cluster import wait_until

CONTENT = bytes(range(256)) * 4000
ASSET = Asset("model.gguf", compute_digest(CONTENT), len(CONTENT))
DOWNLOAD = Download(kind="blob", digest=ASSET.digest, max_size_bytes=ASSET.size_bytes)
CACHE_URLS = ("https://cache",)


def create_asset_chain(job_id="job"):
    job = create_chain(0, job_id=job_id).descriptor
    return create_chain(0, descriptor=replace(job, layout=replace(job.layout, assets=(ASSET,))))


def start_download(driver=None, download_urls=CACHE_URLS):
    """Start a process whose store lacks ASSET."""
    driver = driver or Driver(create_asset_chain())
    driver.manual_types += (ops.FetchBlob,)
    driver.start().announce(0, download_urls=download_urls)
    return driver


def report_progress(driver, size_bytes, total_bytes):
    download = driver.get_running(ops.FetchBlob).download
    driver.download_progress = ops.DownloadProgress(download, size_bytes, total_bytes)
    driver.announce(driver.machine.job.announced_version)
    return driver.get_running(ops.SendCheckIn).request


def test_loading_bytes_fall_within_one_file():
    driver, total_bytes = start_download(), ASSET.size_bytes
    requests = [report_progress(driver, size, total_bytes) for size in (0, 1000, total_bytes)]
    assert [request.loading_bytes for request in requests] == [total_bytes, total_bytes - 1000, 1]


def test_pending_bytes_fall_until_the_end_of_a_body_that_exceeds_its_estimate():
    driver = start_measured_client()
    driver.manual_types += (ops.FetchBlob,)
    driver.announce(5)
    total_bytes = 2 * driver.get_running(ops.FetchBlob).expected_bytes
    counts = [report_progress(driver, total_bytes * i // 10, total_bytes).pending_bytes for i in range(11)]
    assert counts == sorted(set(counts), reverse=True) and counts[-1] == 1


async def test_progress_includes_earlier_attempts_and_lasts_through_the_verification(tmp_path, monkeypatch):
    may_complete, sizes, finish_sink = asyncio.Event(), [], FileSink.finish

    async def send_body(request):
        headers = {"Content-Range": f"bytes 99-{len(CONTENT) - 1}/{len(CONTENT)}"}
        await (response := web.StreamResponse(status=206, headers=headers)).prepare(request)
        await response.write(CONTENT[99:5000])
        await may_complete.wait()
        await response.write(CONTENT[5000:])
        return response

    async def record_progress(sink):
        await finish_sink(sink)
        sizes.append(executor.get_download_progress().size_bytes)

    monkeypatch.setattr(FileSink, "finish", record_progress)
    (application := web.Application()).router.add_get(BLOB_PATH, send_body)
    async with TestServer(application) as server, HttpClient(ssl.create_default_context(), "token") as http:
        with DiskStore(tmp_path) as store:
            await (await store.open_download(DOWNLOAD)).write(CONTENT[:100])
            executor = Executor(http, store, None, None, [].append, [].append)
            fetch = ops.FetchBlob(DOWNLOAD, str(server.make_url("")).rstrip("/"), 60.0)
            task = asyncio.create_task(executor.execute(fetch))
            try:
                await wait_until(lambda: executor.get_download_progress() == (DOWNLOAD, 5000, len(CONTENT)))
            finally:
                may_complete.set()
                await task
    assert sizes == [len(CONTENT)] and executor.get_download_progress() is None


async def suspend_download(store):
    await (await store.open_download(DOWNLOAD)).write(CONTENT[:1000])
    await (await store.open_download(replace(DOWNLOAD, digest="0" * 64))).write(b"descriptor")


async def test_download_resumes_after_those_of_other_jobs_and_a_restart(tmp_path):
    with DiskStore(tmp_path) as store:
        await suspend_download(store)
        for index in range(1, 8):
            await (await store.open_download(replace(DOWNLOAD, digest=str(index) * 64))).write(b"descriptor")
    assert len(list((tmp_path / "download").glob("body.*"))) == 3
    with DiskStore(tmp_path) as store:
        await store.load_job()
        sink = await store.open_download(DOWNLOAD)
        assert sink.size_bytes == 1000
        await sink.write(CONTENT[1000:])
        await sink.finish()
        assert store.get_blob_digests() == {ASSET.digest}


@pytest.mark.parametrize("end", ["job_end", "full_disk"])
async def test_suspended_download_stays_until_its_job_ends_or_the_disk_is_full(tmp_path, end):
    def fail_to_write():
        raise OSError(errno.ENOSPC, "No space left on device")

    inactive_job = InactiveJob("first", "1" * 64, frozenset([ASSET.digest]))
    with DiskStore(tmp_path) as store:
        await suspend_download(store)
        await store.save_record(ClientRecord(inactive_jobs=(inactive_job,)))
        await store.save_job(StoredJob(create_chain(0), 0))
        (path,) = (tmp_path / "download").glob("body.*")
        if end == "job_end":
            await store.save_record(ClientRecord())
            await store.save_job(StoredJob(create_chain(1), 1))
        else:
            with pytest.raises(OSError, match="No space"):
                await store.run_in_order(fail_to_write)
    assert not path.exists()


async def test_running_download_continues_in_the_space_of_a_suspended_one(tmp_path, monkeypatch):
    def open_on_full_disk(path, mode="r", *arguments, **options):
        file = open_file(path, mode, *arguments, **options)
        if mode == "ab" and list(path.parent.glob("body.*")):
            with file:
                file.write(CONTENT[:100])
            raise OSError(errno.ENOSPC, "No space left on device")
        return file

    open_file = Path.open
    with DiskStore(tmp_path) as store:
        await (await store.open_download(replace(DOWNLOAD, digest="0" * 64))).write(b"another base")
        sink = await store.open_download(DOWNLOAD)
        assert list((tmp_path / "download").glob("body.*"))
        monkeypatch.setattr(Path, "open", open_on_full_disk)
        await sink.write(CONTENT)
        await sink.finish()
        assert store.get_blob_digests() == {ASSET.digest}


@pytest.mark.parametrize("has_restart", [False, True])
def test_job_without_an_install_lists_its_missing_asset(has_restart):
    driver, chain = Driver(other_chain := create_chain(0, job_id="second")), create_asset_chain()
    driver.manual_types += (ops.FetchBlob,)
    driver.blobs.add(chain.descriptor_digest)
    invite_client(driver.start(), chain)
    invite_client(driver.start() if has_restart else driver, other_chain)
    assert any(ASSET.digest in job.blob_digests for job in driver.record.inactive_jobs)


def test_inactive_job_lists_its_missing_asset():
    driver = start_download()
    driver.blobs.add((chain := create_chain(0, job_id="second")).descriptor_digest)
    invite_client(driver, chain)
    assert ASSET.digest in driver.record.inactive_jobs[0].blob_digests


@pytest.mark.parametrize("download_urls", [CACHE_URLS, (*CACHE_URLS, "https://second-cache")])
def test_file_with_a_wrong_digest_is_completed_from_the_aggregators_after_a_restart(download_urls, caplog):
    driver = start_download(download_urls=download_urls)
    url = driver.get_running(ops.FetchBlob).url
    driver.end(ops.FetchBlob, error=IntegrityError("another digest"))
    fetch = start_download(driver, download_urls).get_running(ops.FetchBlob)
    assert url in download_urls and not fetch.is_from_cache
    assert any(item.levelname == "WARNING" and url in item.message for item in caplog.records)
    driver.complete(fetch)
    driver.blobs.remove(ASSET.digest)
    assert start_download(driver, download_urls).get_running(ops.FetchBlob).is_from_cache


def test_failed_cache_is_not_used_for_the_same_file_in_another_job():
    driver = start_download()
    driver.end(ops.FetchBlob, error=UnavailableError("refused"))
    driver.chain, driver.now = create_asset_chain("second"), 10_000.0
    driver.blobs.add(driver.chain.descriptor_digest)
    for _ in range(2):
        driver.announce(0, download_urls=CACHE_URLS, **OPEN_JOBS)
    assert driver.machine.job.chain.descriptor.job_id == "second"
    assert not driver.get_running(ops.FetchBlob).is_from_cache


@pytest.mark.parametrize("event", [ops.ShutdownRequested(), ops.AvailabilityChanged(False)], ids=repr)
def test_task_that_ends_before_a_cache_answers_is_followed_by_one_at_an_aggregator(event):
    driver = start_download()
    for total_bytes in (ASSET.size_bytes, 0):
        assert driver.get_running(ops.FetchBlob).is_from_cache
        driver.download_progress = ops.DownloadProgress(DOWNLOAD, 0, total_bytes)
        driver.feed(event)
        start_download(driver)
    assert not driver.get_running(ops.FetchBlob).is_from_cache


@pytest.mark.parametrize("measured_rate", [None, 20])
def test_client_without_a_usable_rate_leaves_each_slow_cache(measured_rate):
    driver = Driver(create_asset_chain())
    driver.manual_types += (ops.FetchBlob,)
    driver.start()
    if measured_rate:
        driver.feed(ops.TransferMeasured(False, 100 * measured_rate, 100.0, is_from_cache=True))
    driver.announce(0, download_urls=(*CACHE_URLS, "https://second-cache"))
    for _ in range(2):
        fetch = driver.get_running(ops.FetchBlob)
        assert fetch.is_from_cache
        assert RateMonitor(fetch.usual_rate, 5.0, 0.0).is_too_slow(100, ASSET.size_bytes, 0, 5.0)
        assert not RateMonitor(fetch.usual_rate, 5.0, 0.0).is_too_slow(500_000, 10**9, 0, 5.0)
        driver.end(ops.FetchBlob, error=UnavailableError("far below the usual rate"))
    driver.end(ops.Sleep)
    assert not driver.get_running(ops.FetchBlob).is_from_cache


def test_client_that_is_as_slow_at_an_aggregator_stays_with_the_cache():
    driver = Driver(create_asset_chain())
    driver.manual_types += (ops.FetchBlob,)
    driver.start().feed(ops.TransferMeasured(False, 100_000, 10.0))
    driver.announce(0, download_urls=CACHE_URLS, fleet_rates=LinkRates(1e8, 1e8))
    fetch = driver.get_running(ops.FetchBlob)
    assert fetch.is_from_cache and fetch.usual_rate == 10_000


def test_upload_rate_derived_from_a_slow_downlink_prevents_only_three_rounds():
    driver, is_training = Driver(create_chain(12)).start(), []
    driver.feed(ops.TransferMeasured(False, 60_000, 10.0))
    for version in range(4):
        driver.announce(version, {version + 1: 10.0}, fleet_rates=LinkRates(1e8, 1e8))
        is_training.append(bool(driver.list_running(ops.TrainRound)))
    assert is_training == [False, False, False, True]
    assert driver.train_round() == 4 and driver.list_running(ops.SendUpdate)
