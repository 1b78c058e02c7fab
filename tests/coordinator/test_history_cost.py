"""What a commit writes, and what a successor reads, do not depend on the history."""

import asyncio
import contextlib
import tracemalloc

import pytest
from msgspec.structs import replace

from fedlap.coordinator.state.encoding import StateCodec
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import ServiceState, record_version
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.log import SEGMENT_LENGTH, BlobLog, Log
from fedlap.protocol.manifest import Change, Manifest, ManifestChain
from fedlap.replication.storage import garbage, scrub
from tests.coordinator.fleet import run_tasks
from tests.coordinator.jobs import create_change, create_job, create_summary
from tests.replication.test_service import find_leader, run_services
from tests.support.cluster import wait_until


def create_digest(*parts):
    return compute_digest(repr(parts).encode())


def create_state(job_count, round_count, revocation_count):
    history = Log(map(create_summary, range(1, round_count + 1)))
    jobs = tuple(
        replace(
            create_job(f"job-{index}", rounds=10_000, phase="finished" if index else "running")[1],
            manifest_digests=BlobLog(create_digest(index, version) for version in range(round_count + 1)),
            permanent_blobs=BlobLog(create_digest(number, index, 0) for number in range(2 * round_count)),
            history=history,
        )
        for index in range(job_count)
    )
    revocations = Log(f"subject:{index:06}" for index in range(revocation_count))
    return ServiceState(jobs=jobs, revocations=revocations)


async def measure_commits(state):
    """Return the most bytes that one commit writes, and the most blobs that a follower reads for one."""
    blobs, read_digests, sizes, read_counts = {}, [], [], []

    async def read_blob(digest):
        read_digests.append(digest)
        return blobs[digest]

    leader, follower = StateCodec(read_blob), StateCodec(read_blob)
    for _ in range(SEGMENT_LENGTH + 1):
        encoded = leader.encode_state(state, blobs.__contains__)
        blobs |= {compute_digest(data): data for data in encoded.new_indexes}
        sizes.append(len(encode_message(encoded)))
        read_digests.clear()
        assert await follower.decode_state(encoded.payload) == state
        read_counts.append(len(read_digests))
        job, number = state.jobs[0], state.jobs[0].latest_version + 1
        change = replace(
            create_change(number, 0), patch=create_digest(number), contributors=create_digest(-number)
        )
        state = state.replace_job(
            record_version(job, create_digest(number, 1), change, [create_summary(number)])
        )
    return max(sizes[1:]), max(read_counts[1:])


async def test_ten_jobs_of_ten_thousand_rounds_cost_what_one_short_job_costs():
    short_size, short_read_count = await measure_commits(create_state(1, 2 * SEGMENT_LENGTH, SEGMENT_LENGTH))
    long_size, long_read_count = await measure_commits(create_state(10, 9920, 1500 * SEGMENT_LENGTH))
    assert long_size < 1.05 * short_size < 100_000
    assert long_read_count == short_read_count <= 3


@pytest.fixture
def fast_maintenance(monkeypatch):
    monkeypatch.setattr(garbage, "INTERVAL_SECONDS", 0.02)
    monkeypatch.setattr(scrub, "INTERVAL_SECONDS", 0.02)


def write_job(store, round_count):
    descriptor, job = create_job(block_count=1, rounds=1000, overlap=False)
    descriptor_digest = parent = store.write_blob(encode_message(descriptor))
    digests = []
    for version in range(round_count + 1):
        change = replace(create_change(version, 0), patch=parent, master=parent, contributors=parent)
        manifest = Manifest(
            job_id=job.job_id,
            version=version,
            parent=parent,
            blocks=(parent,),
            change=change if version else None,
        )
        digests.append(parent := store.write_blob(encode_message(manifest)))
    blobs = {"manifest_digests": BlobLog(digests), "permanent_blobs": BlobLog([descriptor_digest])}
    return replace(job, descriptor_digest=descriptor_digest, **blobs)


@pytest.mark.usefixtures("fast_maintenance")
async def test_replicas_keep_repair_and_release_a_history_and_a_successor_reads_none_of_it(
    tmp_path, monkeypatch
):
    async with run_services(tmp_path, 3) as services, contextlib.AsyncExitStack() as stack:
        replicas = {service: LocalBlobs(service) for service in services}
        await stack.enter_async_context(run_tasks(blobs.follow_records() for blobs in replicas.values()))
        leader, leadership = await find_leader(services)
        job = await asyncio.to_thread(write_job, leader.blobs, 2 * SEGMENT_LENGTH + 20)
        store = StateStore(leadership, replicas[leader], ServiceState())
        await store.update_state(lambda state: replace(state, jobs=(job,)))
        history = {
            job.manifest_digests.head.digest,
            job.manifest_digests.head.previous.digest,
            *job.manifest_digests,
        }
        await wait_until(lambda: all(history <= service.blobs.list_digests() for service in services))

        follower = next(service for service in services if service is not leader)
        for digest in (job.manifest_digests.head.previous.digest, job.manifest_digests[0]):
            follower.blobs.delete_blob(digest)
        await wait_until(lambda: history <= follower.blobs.list_digests())

        await wait_until(
            lambda: all(
                blobs._chains and not blobs._chains[job.job_id].lock.locked() for blobs in replicas.values()
            )
        )
        await leadership.resign()
        successor, leadership = await find_leader(services)
        blobs = replicas[successor]
        with monkeypatch.context() as patch:
            patch.setattr(successor.blobs, "read_blob", lambda digest: pytest.fail(f"read {digest}"))
            state = await blobs.codec.decode_state(leadership.payload)
            assert (await blobs.load_followed_chain(state.jobs[0])).digests == list(job.manifest_digests)

        await StateStore(leadership, blobs, state).update_state(lambda state: replace(state, jobs=()))
        await wait_until(lambda: not history & follower.blobs.list_digests())


def test_a_chain_of_1024_blocks_grows_by_little_and_returns_each_manifest_as_it_was_served():
    descriptor = create_job(block_count=1024, rounds=50)[0]
    chain, blocks = ManifestChain(encode_message(descriptor)), [create_digest(block) for block in range(1024)]
    chain.append_manifest(
        b" "
        + encode_message(Manifest(job_id="job", version=0, parent=chain.head_digest, blocks=tuple(blocks)))
    )
    tracemalloc.start()
    for version, block in enumerate(descriptor.schedule, start=1):
        blocks[block] = digest = create_digest(version, block)
        change = Change(block=block, patch=digest, patch_size_bytes=1, master=digest, contributors=digest)
        fields = {"version": version, "parent": chain.head_digest, "blocks": tuple(blocks), "change": change}
        chain.append_manifest(encode_message(Manifest(job_id="job", **fields)))
    size_bytes = tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    assert size_bytes / 50 < 12_000
    assert [compute_digest(chain.get_manifest_bytes(version)) for version in range(51)] == chain.digests
