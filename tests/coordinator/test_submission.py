"""A submission has no effect before its checks, and is safe to repeat."""

import asyncio
import contextlib
import os
import shutil
import signal
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedlap.coordinator.api.disk_space import DiskSpace, estimate_working_bytes
from fedlap.coordinator.state import service_state
from fedlap.coordinator.state.store import StateStore
from fedlap.key_holder.store import KeyHolderStore
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.operations.job_control.job_file import load_job_file
from fedlap.operations.job_control.jobs import validate_continuation
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.encoding import compute_digest, decode_message
from fedlap.protocol.errors import ConflictError, InvalidInputError, NotFoundError, UnavailableError
from fedlap.protocol.job import JobDescriptor, JobSpec, create_descriptor
from fedlap.protocol.log import Log
from fedlap.protocol.operator_messages import OPERATOR_BLOB_PATH, JobSubmission, VersionReference
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.replication.storage import garbage
from fedlap.replication.storage.blob_leases import BlobLeases
from fedlap.replication.storage.damaged_blobs import ReplicaBlobStore
from fedlap.runtime.config import load_node_config
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.storage.blobs import BlobStore
from tests.coordinator.fleet import run_clients, run_servers, wait_for_phase
from tests.coordinator.jobs import create_job, create_summary
from tests.support.cluster import run_cluster, wait_until
from tests.support.disk_faults import flip_bit
from tests.support.trainer import TinyTrainer, create_tiny_model, submit_tiny_job

SPEC = JobSpec(rounds=2, clients_per_round=2, local_steps=2)


def load_coordinator_config(directory):
    return load_node_config(get_node_directory(directory, "coordinator-1"))


def list_stored_digests(directory):
    return {path.name for path in (load_coordinator_config(directory).data_directory / "blobs").iterdir()}


async def stage_bytes(operator, directory, data):
    url = load_coordinator_config(directory).url + OPERATOR_BLOB_PATH.format(digest=compute_digest(data))
    async with operator.http.request("PUT", url, data=data):
        return compute_digest(data)


@pytest.fixture
def key_tables(monkeypatch):
    """The job ids in each state that the key holder writes."""
    tables, write_state = [], KeyHolderStore.write_state

    async def record_table(store, state):
        await write_state(store, state)
        tables.append(set(state.jobs))

    monkeypatch.setattr(KeyHolderStore, "write_state", record_table)
    return tables


@pytest.fixture
def collect_garbage(monkeypatch):
    """Returns a function that collects garbage as if `seconds` had passed."""
    collectors, pin_blob = set(), garbage.GarbageCollector.pin_blob
    clock = SimpleNamespace(offset_seconds=0.0)
    clock.time = lambda: time.time() + clock.offset_seconds
    clock.monotonic = lambda: time.monotonic() + clock.offset_seconds

    def record_pin(collector, digest, seconds):
        collectors.add(collector)
        pin_blob(collector, digest, seconds)

    async def collect_after(seconds):
        clock.offset_seconds += seconds
        for collector in [*collectors, *collectors]:  # The first scan may continue an older listing.
            await collector.collect_garbage()

    monkeypatch.setattr(garbage.GarbageCollector, "pin_blob", record_pin)
    monkeypatch.setattr(garbage, "time", clock)
    return collect_after


async def test_a_reused_id_with_other_weights_is_refused(tmp_path):
    async with run_servers(tmp_path) as operator:
        model = await submit_tiny_job(operator, tmp_path / "model", SPEC, "nightly")
        await operator.submit_job(JobSubmission("nightly", SPEC, model))
        other_model = replace(model, block_digests=model.block_digests[::-1])
        with pytest.raises(ConflictError, match="another job"):
            await operator.submit_job(JobSubmission("nightly", SPEC, other_model))


async def test_concurrent_copies_of_a_submission_create_one_job(tmp_path):
    async with run_servers(tmp_path) as operator:
        model = await submit_tiny_job(operator, tmp_path / "model", SPEC, "first")
        statuses = await asyncio.gather(
            *(operator.submit_job(JobSubmission("job", SPEC, model)) for _ in range(5))
        )
        assert len({status.descriptor_digest for status in statuses}) == 1


async def test_a_refused_submission_leaves_no_key_and_no_blob(tmp_path, monkeypatch, key_tables):
    monkeypatch.setattr(service_state, "MAX_QUEUED_JOBS", 1)
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "running")
        await wait_for_phase(operator, "running", "running")
        with pytest.raises(InvalidInputError, match="overlap"):
            await submit_tiny_job(
                operator, tmp_path / "model", SPEC, "invalid", block_count=1, parameter_count=100
            )
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "queued", after_job_id="running")
        with pytest.raises(ConflictError, match="already queued"):
            await submit_tiny_job(operator, tmp_path / "other", SPEC, "excess", parameter_count=4000)
    assert set().union(*key_tables) == {"running", "queued"}
    refused_model = create_tiny_model(BlobStore(tmp_path / "other"), parameter_count=4000)
    assert list_stored_digests(tmp_path).isdisjoint(refused_model.block_digests)


async def test_a_retry_succeeds_although_its_first_attempt_registered_another_plan(tmp_path, monkeypatch):
    register_job, get_policy, attempts = KeyHolderClient.register_job, KeyHolderClient.get_policy, []

    async def lose_first_reply(client, descriptor_bytes, entry_digests):
        attempts.append(descriptor_bytes)
        await register_job(client, descriptor_bytes, entry_digests)
        if len(attempts) == 1:
            raise UnavailableError("the reply is lost")

    async def enrol_between_attempts(client, *arguments):
        return replace(await get_policy(client, *arguments), enrolled_count=11 if attempts else 10)

    monkeypatch.setattr(KeyHolderClient, "register_job", lose_first_reply)
    monkeypatch.setattr(KeyHolderClient, "get_policy", enrol_between_attempts)
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, [TinyTrainer(), TinyTrainer()]):
        await submit_tiny_job(operator, tmp_path / "model", replace(SPEC, privacy_epsilon=8.0), "job")
        await wait_for_phase(operator, "job", "finished")
    assert attempts[0] != attempts[-1]


async def test_equal_submissions_to_two_histories_get_different_descriptors(tmp_path):
    digests = set()
    for name in ("first", "second"):
        async with run_servers(tmp_path / name) as operator:
            await submit_tiny_job(operator, tmp_path / "model", SPEC)
            digests.add((await operator.get_job("tiny")).descriptor_digest)
    assert len(digests) == 2


async def test_a_model_that_would_fill_the_disk_is_refused_before_it_is_stored(tmp_path, monkeypatch):
    async with run_servers(tmp_path) as operator:
        model = await submit_tiny_job(operator, tmp_path / "model", SPEC, "running")
        usage = shutil.disk_usage(tmp_path)._replace(free=5 * 2**20)
        monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
        with pytest.raises(ConflictError, match="does not fit the disk of coordinator-1"):
            await submit_tiny_job(operator, tmp_path / "large", SPEC, "large", parameter_count=2**18)
        large_model = create_tiny_model(BlobStore(tmp_path / "large"), parameter_count=2**18)
        assert list_stored_digests(tmp_path).isdisjoint(large_model.block_digests)

        usage = usage._replace(free=2**20)
        with pytest.raises(ConflictError, match="does not fit"):
            await stage_bytes(operator, tmp_path, b"blob")
        assert (await operator.submit_job(JobSubmission("stored", SPEC, model))).phase == "running"


@pytest.mark.parametrize(
    ("free_mebibytes", "queued_count", "model_mebibytes", "is_refused"),
    [
        (500, 0, 10, False),
        (900, 0, 10, True),
        (1000, 0, 10, False),
        (500, 0, 120, False),
        (500, 0, 130, True),
        (500, 2, 120, True),
    ],
)
async def test_a_model_may_not_take_the_space_of_the_current_jobs_later_patches(
    tmp_path, monkeypatch, free_mebibytes, queued_count, model_mebibytes, is_refused
):
    """The job needs about 893 MiB. A disk of 500 MiB is too small anyway, and keeps three quarters."""
    descriptor, job = create_job(rounds=100, upload_bits=16)
    summary = replace(create_summary(1), patch_size_bytes=10 * 2**20)
    job = replace(job, phase="running", history=Log([summary]))

    async def load_descriptors(jobs):
        return [(item, descriptor) for item in jobs]

    usage = shutil.disk_usage(tmp_path)._replace(free=free_mebibytes * 2**20)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
    disk_space = DiskSpace(
        SimpleNamespace(config=SimpleNamespace(node_id="coordinator-1", coordinators=["coordinator-1"])),
        SimpleNamespace(store=BlobStore(tmp_path), load_descriptors=load_descriptors),
        BlobLeases(),
    )
    queued_jobs = [create_job(f"queued-{index}", phase="queued")[1] for index in range(queued_count)]
    state = service_state.ServiceState(jobs=(job, *queued_jobs))
    with pytest.raises(ConflictError, match="does not fit") if is_refused else contextlib.nullcontext():
        await disk_space.require_local_space(state, model_mebibytes * 2**20)


@pytest.mark.parametrize(
    ("free_bytes", "expected_id"),
    [
        ((200, 200, 200), None),
        ((140, 200, 200), "a"),
        ((200, 140, 200), "b"),
        ((200, 0, 200), None),
        ((200, 0, 0), "b"),
    ],
)
def test_only_a_minority_of_followers_that_is_already_full_is_tolerated(free_bytes, expected_id):
    from fedlap.coordinator.api.disk_space import SpaceReply, find_space_shortage

    replies = {node_id: SpaceReply(size, 100) for node_id, size in zip("abc", free_bytes, strict=True)}
    assert find_space_shortage(replies, "a", 3, reserve_bytes=50) == expected_id


async def test_staged_blobs_outlast_a_long_upload_but_not_a_refusal(tmp_path, collect_garbage):
    store = BlobStore(tmp_path / "model")
    model = create_tiny_model(store, block_count=4)
    async with run_servers(tmp_path) as operator:
        await operator.list_jobs()
        for digest in model.block_digests:
            await stage_bytes(operator, tmp_path, store.read_blob(digest))
            await collect_garbage(2000)
        assert list_stored_digests(tmp_path).issuperset(model.block_digests)
        with pytest.raises(InvalidInputError, match="is not staged"):
            await operator.submit_job(JobSubmission("job", SPEC, model))
        await collect_garbage(125)
        assert list_stored_digests(tmp_path).isdisjoint(model.block_digests)


async def test_a_corrupt_staged_blob_is_uploaded_again(tmp_path):
    store = BlobStore(tmp_path / "model")
    digest = create_tiny_model(store).block_digests[0]
    async with run_servers(tmp_path) as operator:
        await operator.list_jobs()
        await stage_bytes(operator, tmp_path, data := store.read_blob(digest))
        path = load_coordinator_config(tmp_path).data_directory / "blobs" / digest
        path.write_bytes(data[::-1])
        await submit_tiny_job(operator, tmp_path / "model", SPEC)
        assert path.read_bytes() == data


async def test_followers_receive_the_staged_blobs_before_the_submission(tmp_path):
    store = BlobStore(tmp_path / "model")
    model = create_tiny_model(store, parameter_count=2**20)
    async with run_cluster(tmp_path, 3) as cluster:
        stage_blob = cluster.operator._stage_blob

        async def stage_and_wait_for_copy(url, path):
            await stage_blob(url, path)
            await wait_until(lambda: len(list(tmp_path.glob(f"nodes/*/data/blobs/{path.name}"))) >= 2)

        cluster.operator._stage_blob = stage_and_wait_for_copy
        status = await cluster.operator.submit_job(JobSubmission("job", SPEC, model), store.get_path)
        assert status.phase == "running"


async def test_staged_blobs_of_models_that_fit_only_alone_are_not_replicated(tmp_path, monkeypatch, caplog):
    store, prefetched_digests = BlobStore(tmp_path / "model"), []
    models = [create_tiny_model(store, 8, 2**21 + 64 * index) for index in range(2)]

    async def record_prefetch(store, digests):
        prefetched_digests.extend(digests)

    async def check_and_stage(model):
        await operator.check_submission(JobSubmission("job", SPEC, model))
        return await stage_bytes(operator, tmp_path, store.read_blob(model.block_digests[0]))

    descriptor = create_descriptor("job", SPEC, models[0].layout)
    usage = shutil.disk_usage(tmp_path)._replace(free=estimate_working_bytes(descriptor, {}) + 48 * 2**20)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
    monkeypatch.setattr(StateStore, "prefetch_blobs", record_prefetch)
    caplog.set_level("INFO")
    async with run_servers(tmp_path) as operator:
        first_digest = await check_and_stage(models[0])
        await wait_until(lambda: prefetched_digests)
        await check_and_stage(models[1])
        await wait_until(lambda: "left to their submission: the model does not fit" in caplog.text)
    assert set(prefetched_digests) == {first_digest}


async def test_a_held_model_is_read_again_only_if_its_file_has_changed(tmp_path, monkeypatch):
    read_digests, quanta = [], set()

    def record_reads(read_blob):
        return lambda store, digest: read_digests.append(digest) or read_blob(store, digest)

    async def submit_model(job_id):
        read_digests.clear()
        status = await operator.submit_job(JobSubmission(job_id, SPEC, model), store.get_path)
        quanta.add(decode_message((directory / status.descriptor_digest).read_bytes(), JobDescriptor).quanta)
        return set(read_digests).intersection(model.block_digests)

    monkeypatch.setattr(ReplicaBlobStore, "read_blob", record_reads(ReplicaBlobStore.read_blob))
    monkeypatch.setattr(ReplicaBlobStore, "verify_blob", record_reads(ReplicaBlobStore.verify_blob))
    model = create_tiny_model(store := BlobStore(tmp_path / "model"), parameter_count=2**20)
    async with run_servers(tmp_path) as operator:
        directory = load_coordinator_config(tmp_path).data_directory / "blobs"
        assert await submit_model("first") == set(model.block_digests)
        assert await submit_model("second") == set()
        flip_bit(path := directory / model.block_digests[0], 1001, 0x40)
        os.utime(path, (1, 1))
        assert await submit_model("third") == {path.name}
        assert compute_digest(path.read_bytes()) == path.name
    assert len(quanta) == 1


async def test_a_submission_moves_on_from_a_silent_leader(tmp_path):
    store = BlobStore(tmp_path / "model")
    model = create_tiny_model(store)
    async with run_cluster(tmp_path, 3) as cluster:
        leader = cluster.processes[await cluster.find_leader_id()]
        stage_blob, staged_urls = cluster.operator._stage_blob, []

        async def pause_leader_after_last_blob(url, path):
            await stage_blob(url, path)
            staged_urls.append(url)
            if len(staged_urls) == len(model.block_digests) + 1:
                leader.send_signal(signal.SIGSTOP)

        cluster.operator._stage_blob = pause_leader_after_last_blob
        async with asyncio.timeout(120):
            await cluster.operator.submit_job(JobSubmission("job", SPEC, model), store.get_path)
        assert len(staged_urls) > len(model.block_digests) + 1


async def test_a_job_keeps_the_minimum_sum_size(tmp_path):
    policy = PrivacyPolicy(min_sum_size=8, max_epsilon="inf")
    async with run_servers(tmp_path, policy=policy) as operator:
        with pytest.raises(InvalidInputError, match="minimum sum size"):
            await submit_tiny_job(operator, tmp_path / "model", SPEC)
        await submit_tiny_job(operator, tmp_path / "model", replace(SPEC, clients_per_round=10))
        digest, store = (await operator.get_job("tiny")).descriptor_digest, BlobStore(tmp_path / "model")
        await operator.download_blob(digest, store)
    assert decode_message(store.read_blob(digest), JobDescriptor).min_updates == 8


@pytest.mark.parametrize(
    "settings",
    [
        "divergence_factor = inf",
        f"privacy_epsilon = 8\nfleet_size = {10**18}",
    ],
)
async def test_validation_refuses_what_a_submission_refuses(tmp_path, settings):
    (path := tmp_path / "job.toml").write_text(f"rounds = 2\nclients_per_round = 2\n{settings}\n")
    async with run_servers(tmp_path, policy=PrivacyPolicy(min_sum_size=2, max_epsilon="inf")) as operator:
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "first")
        with pytest.raises(InvalidInputError):
            spec = load_job_file(path)[0]
            await operator.submit_job(JobSubmission("second", spec, origin=VersionReference("first", 0)))
        with pytest.raises(InvalidInputError):
            await validate_continuation(operator, path, "first@0")


async def test_drain_and_undrain_refuse_an_unknown_aggregator(tmp_path):
    async with run_servers(tmp_path) as operator:
        for is_draining in (True, False):
            with pytest.raises(NotFoundError, match="aggregator-9"):
                await operator.drain_aggregator("aggregator-9", is_draining)


@pytest.mark.parametrize("is_checked_first", [True, False])
async def test_a_refusal_does_not_fail_another_submission_of_the_same_model(
    tmp_path, monkeypatch, collect_garbage, is_checked_first
):
    store = BlobStore(tmp_path / "model")
    model, stage_blob, refusals = create_tiny_model(store), OperatorClient._stage_blob, []

    async def refuse_after_first_blob(operator, url, path):
        await stage_blob(operator, url, path)
        if not refusals:
            with pytest.raises(InvalidInputError, match="fleet_size") as refusal:
                refused = JobSubmission("refused", replace(SPEC, fleet_size=10**12), model)
                await operator.submit_job(refused, store.get_path if is_checked_first else None)
            refusals.append(refusal)
            await collect_garbage(200)

    monkeypatch.setattr(OperatorClient, "_stage_blob", refuse_after_first_blob)
    async with run_servers(tmp_path) as operator:
        status = await operator.submit_job(JobSubmission("slow", SPEC, model), store.get_path)

    assert status.job_id == "slow" and refusals


async def test_of_two_concurrent_models_that_fit_only_alone_one_is_refused(tmp_path, monkeypatch):
    """The replaced methods stand for followers with space for one model."""
    stored_models, checked_ids = [], set()

    async def require_space(space, state, job, blob_sizes, surplus_jobs=()):
        checked_ids.add(job.job_id)
        if stored_models and set(blob_sizes) not in stored_models:
            raise ConflictError("the model does not fit")

    async def replicate_slowly(store, digests):
        await wait_until(lambda: len(checked_ids) == 2)
        await asyncio.sleep(2)
        stored_models.append(set(digests))

    monkeypatch.setattr(DiskSpace, "require_cluster_space", require_space)
    monkeypatch.setattr(StateStore, "prefetch_blobs", replicate_slowly)
    async with run_servers(tmp_path) as operator:
        submissions = [
            submit_tiny_job(operator, tmp_path / name, SPEC, name, parameter_count=parameter_count)
            for name, parameter_count in (("first", 5000), ("second", 6000))
        ]
        results = await asyncio.gather(*submissions, return_exceptions=True)

    assert (len(stored_models), sum(isinstance(item, ConflictError) for item in results)) == (1, 1)
