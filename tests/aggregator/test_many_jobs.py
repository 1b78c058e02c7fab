"""An aggregator serves the files and the clients of many ended, loading and related jobs."""

import asyncio
import secrets
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from fedlap.aggregator import state as aggregator_state
from fedlap.aggregator.catalog import JobCatalog, Revision
from fedlap.aggregator.coordinators import CoordinatorClient
from fedlap.aggregator.download.cache import FileCache
from fedlap.aggregator.download.revisions import RevisionBuilder
from fedlap.protocol.device_messages import BLOB_PATH, REVISION_PATH
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import FedlapError, NotFoundError, UnavailableError
from tests.aggregator.test_check_ins import exchange_reports, send_check_in
from tests.aggregator.test_concurrent_jobs import start_second_job
from tests.aggregator.test_downloads import commit_rounds
from tests.support.cluster import wait_until


async def end_jobs(leader, job_count):
    """Return the path of each ended job's descriptor. Only the last ended job stays in the view."""
    paths = {}
    for index in range(2, job_count + 2):
        paths[leader.job.job_id] = BLOB_PATH.format(digest=leader.chain.descriptor_digest)
        leader.ended_job_ids, leader.retained_job_ids = tuple(paths), set(paths)
        await leader.push_view()
        await leader.start_job(job_id=f"job-{index}")
    await exchange_reports(leader, job_id=leader.job.job_id)
    return paths


def delay_reads(monkeypatch):
    """Return the event that lets aggregators read blobs."""
    read_blob, resumed = CoordinatorClient.read_blob, asyncio.Event()

    async def read_later(client, digest):
        await resumed.wait()
        return await read_blob(client, digest)

    monkeypatch.setattr(CoordinatorClient, "read_blob", read_later)
    return resumed


async def test_build_never_waits_for_an_input_that_waits_for_a_slot(tmp_path):
    """The base of a continuation's builds is a revision that its origin builds under the same digest."""

    class Coordinators:
        async def download_blob(self, digest, store):
            store.write_blob(b"base")

    async def build_from_base():
        await resumed.wait()
        async with builder.open_blob(base_digest):
            return cache.store.write_blob(secrets.token_bytes())

    async def build_base():
        return cache.store.write_blob(b"base")

    async def read_entry(key, build):
        async with builder._open_build(key, build, client_id=key):
            pass

    cache, resumed = FileCache(tmp_path / "cache"), asyncio.Event()
    builder, base_digest = RevisionBuilder(cache, Coordinators()), compute_digest(b"base")
    requests = [asyncio.create_task(read_entry(f"jump-{index}", build_from_base)) for index in range(8)]
    requests.append(asyncio.create_task(read_entry(base_digest, build_base)))
    await asyncio.sleep(0.1)
    resumed.set()

    await asyncio.wait_for(asyncio.gather(*requests), 20)


async def test_files_of_many_ended_jobs_stay_after_the_reply_that_names_them(leader):
    paths = await end_jobs(leader, 20)
    for job_id in paths:
        assert (await send_check_in(leader, "member", job_id=job_id, is_invited=True)).job.is_finished
    for path in paths.values():
        assert await leader.download_path(path)


async def test_files_of_a_job_stay_after_it_has_left_the_view(leader):
    assert await leader.download_path((await end_jobs(leader, 3))["job-1"])


async def test_lookups_of_more_jobs_than_are_cached_all_end(leader, monkeypatch):
    async def check_in(job_id):
        try:
            return await send_check_in(leader, f"member-{job_id}", job_id=job_id, is_invited=True)
        except UnavailableError:
            return None

    async def count_answers():
        for reply in filter(None, await asyncio.gather(*map(check_in, job_ids - answered_ids))):
            answered_ids.add(reply.job.job_id)
        return answered_ids == job_ids

    async def read_slowly(client, digest):
        await asyncio.sleep(0.3)
        return await read_blob(client, digest)

    monkeypatch.setattr(aggregator_state, "MAX_LOOKED_UP_JOB_COUNT", 2)
    monkeypatch.setattr(aggregator_state, "VIEW_WAIT_SECONDS", 0.1)
    job_ids, answered_ids, read_blob = set(await end_jobs(leader, 9)), set(), CoordinatorClient.read_blob
    monkeypatch.setattr(CoordinatorClient, "read_blob", read_slowly)

    await wait_until(count_answers, 30)


async def test_member_of_a_job_that_is_loading_is_not_told_that_it_is_uninvited(leader, monkeypatch):
    resumed = delay_reads(monkeypatch)
    await start_second_job(leader, should_await_load=False)
    await exchange_reports(leader, job_id="job-2")
    with pytest.raises(UnavailableError, match="loading job job-2"):
        await send_check_in(leader, "member", job_id="job-2", is_invited=True)

    async def is_adopted():
        return not (await exchange_reports(leader, job_id="job-2")).unadopted_job_ids

    resumed.set()
    await wait_until(is_adopted)
    assert (await send_check_in(leader, "member", job_id="job-2", is_invited=True)).assignments


async def test_evaluation_serves_no_jump_whose_bytes_would_differ_from_its_jobs(leader, monkeypatch):
    def initialise(catalog, descriptor_bytes):
        initialise_catalog(catalog, descriptor_bytes)
        catalog.job = replace(catalog.job, comparison=Mock())
        catalog.revisions[baseline_digest] = Revision(0, 0, baseline_digest)

    monkeypatch.setattr("fedlap.aggregator.download.service.VIEW_WAIT_SECONDS", 0.01)
    baseline_digest, initialise_catalog = (
        leader.add_blob(leader.blocks[0][::-1].tobytes()),
        JobCatalog.__init__,
    )
    monkeypatch.setattr(JobCatalog, "__init__", initialise)
    leader.ended_job_ids = ("job-1", "evaluation")
    await leader.start_job(job_id="evaluation")
    candidate_digest = leader.chain.manifests[0].blocks[0]
    await wait_until(lambda: leader.fetch_counts[leader.chain.head_digest])

    assert await leader.download_path(REVISION_PATH.format(digest=baseline_digest, source="raw"))
    with pytest.raises(NotFoundError):
        await leader.download_path(REVISION_PATH.format(digest=candidate_digest, source=baseline_digest))


async def test_blob_that_every_coordinator_denies_is_no_problem_of_the_aggregator(leader):
    await commit_rounds(leader, 1)
    del leader.blobs[leader.chain.manifests[1].change.contributors]
    with pytest.raises(FedlapError):
        await leader.send_upload(
            "client", 1, b"", method="GET", headers={"Fedlap-Ticket": leader.create_ticket(1)}
        )
    assert (await leader.get_status(leader.urls[0])).coordinator_problem is None
