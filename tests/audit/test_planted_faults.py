"""The audit can fail: each test plants one bug in the real servers or client, and runs a job."""

import asyncio
import dataclasses

import pytest
from msgspec.structs import replace

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.masking.masked_format import FIRST_VALUE_SUM
from fedlap.aggregator.check_in.replies import describe_job
from fedlap.aggregator.check_in.service import CheckInService
from fedlap.client import events
from fedlap.client.state.job import JobState
from fedlap.client.state.operations import DeleteUpdate
from fedlap.client.state.uploads import Upload
from fedlap.client.upload.request import UploadRequest
from fedlap.protocol.encoding import compute_digest, decode_message
from fedlap.protocol.job import JobSpec
from fedlap.protocol.manifest import Manifest, ManifestChain
from fedlap.replication.leadership import Leadership
from fedlap.simulation.fleet import session
from fedlap.simulation.fleet.spec import Behaviour
from fedlap.simulation.history import ManifestAccepted, RoundTrained, UpdateRefused
from tests.support.cluster import wait_until
from tests.support.fleet import audit_run, open_model_store, run_fleet
from tests.support.trainer import create_tiny_model

SPEC = JobSpec(rounds=3, clients_per_round=3, min_updates=3, local_steps=4)
BEHAVIOUR = Behaviour(train_seconds=0.1)


def start_job(directory, spec=SPEC, behaviour=BEHAVIOUR, parameter_count=5000, **options):
    model = create_tiny_model(open_model_store(directory), 2, parameter_count)
    return run_fleet(directory, model, spec, behaviour, **options)


def assert_only_violation(directory, promise, text, replica_count=1):
    violations = audit_run(directory, replica_count)
    assert any(text in violation.detail for violation in violations), violations
    assert {violation.promise for violation in violations} == {promise}, violations


@pytest.mark.parametrize("parameter_count", [5000, 10_000_001])
async def test_double_count_behind_a_correct_contributor_list(tmp_path, monkeypatch, parameter_count):
    unmask_round = MaskedScheme.unmask_round

    def count_values_twice(scheme, number, contributions, sums, mask_sums):
        sums = sums.copy()
        sums[FIRST_VALUE_SUM:] += (sums - mask_sums)[FIRST_VALUE_SUM:]
        return unmask_round(scheme, number, contributions, sums, mask_sums)

    monkeypatch.setattr(MaskedScheme, "unmask_round", count_values_twice)
    async with start_job(tmp_path, replace(SPEC, rounds=1), parameter_count=parameter_count):
        pass
    assert_only_violation(tmp_path, "P2", "version 1 is not the sum of its contributors")


async def test_aggregator_that_adds_only_the_values_of_an_update_twice(tmp_path, monkeypatch):
    """The check words stay correct, so the key holders unmask the sum."""
    fold_updates = MaskedScheme.fold_updates

    def fold_first_twice(scheme, sums, start, payloads, sign=1):
        fold_updates(scheme, sums, start, payloads, sign)
        value_start = max(start, FIRST_VALUE_SUM)
        fold_updates(scheme, sums[value_start - start :], value_start, payloads[:1], sign)

    monkeypatch.setattr(MaskedScheme, "fold_updates", fold_first_twice)
    async with start_job(tmp_path, replace(SPEC, rounds=1)):
        pass
    assert_only_violation(tmp_path, "P2", "version 1 is not the sum of its contributors")


async def test_update_with_a_wrong_base(tmp_path, monkeypatch):
    start_honest_round, create_validator = JobState._start_round, MaskedScheme.create_validator

    def replace_base(terms):
        return dataclasses.replace(terms, base_digest="0" * 64)

    def start_round(job, snapshot, assignment, started_at):
        training = start_honest_round(job, snapshot, assignment, started_at)
        training.metadata = dataclasses.replace(
            training.metadata, terms=replace_base(training.metadata.terms)
        )
        return training

    def create_wrong_validator(scheme, terms, size_bytes):
        return create_validator(scheme, replace_base(terms), size_bytes)

    monkeypatch.setattr(JobState, "_start_round", start_round)
    monkeypatch.setattr(MaskedScheme, "create_validator", create_wrong_validator)
    async with start_job(tmp_path):
        pass
    assert any(item.promise == "P4" and "with a wrong base" in item.detail for item in audit_run(tmp_path))


async def test_skipped_version(tmp_path, monkeypatch):
    append_manifest = ManifestChain.append_manifest

    def omit_version_1(chain, check_in, version, is_finished):
        announcement = describe_job(chain, check_in, version, is_finished)
        manifests = announcement.manifests
        is_new_phone = check_in.manifest_version == -1 and len(manifests) > 4
        return (
            replace(announcement, manifests=manifests[:1] + manifests[2:]) if is_new_phone else announcement
        )

    def accept_gap(chain, manifest_bytes):
        manifest = decode_message(manifest_bytes, Manifest)
        if manifest.version == chain.latest_version + 2:
            chain.manifests.append(replace(manifest, version=manifest.version - 1))
            chain.digests.append(manifest.parent)
        return append_manifest(chain, manifest_bytes)

    monkeypatch.setattr("fedlap.aggregator.check_in.replies.describe_job", omit_version_1)
    monkeypatch.setattr(ManifestChain, "append_manifest", accept_gap)
    async with start_job(tmp_path, replace(SPEC, rounds=10)) as run:
        await run.wait_for_install(4)
        run.apply_fault("phone-0", "wipe_disk")
    assert_only_violation(tmp_path, "P3", "phone-0 accepted version 2 after version 0")


async def test_version_altered_between_two_announcements(tmp_path, monkeypatch):
    answer_check_in = CheckInService.answer_check_in

    async def alter_last_version(service, client_id, *arguments):
        """phone-0 gets the committed manifest in every reply, because any one reply can be lost."""
        reply = await answer_check_in(service, client_id, *arguments)
        job = reply.job
        if client_id == "phone-0" or not (job and job.manifests and job.latest_version == SPEC.rounds):
            return reply
        manifests = (*job.manifests[:-1], job.manifests[-1] + " ")
        latest_digest = compute_digest(manifests[-1].encode())
        return replace(reply, job=replace(job, manifests=manifests, latest_digest=latest_digest))

    monkeypatch.setattr(CheckInService, "answer_check_in", alter_last_version)
    async with start_job(tmp_path) as run:
        await run.wait_for_install(SPEC.rounds, 3)
    assert_only_violation(tmp_path, "P1", "version 3 was altered")


async def test_version_altered_on_the_disk(tmp_path):
    async with start_job(tmp_path) as run:
        await run.wait_for_install(SPEC.rounds)
        digest = next(item.digest for item in run.list_records(ManifestAccepted) if item.version == 2)
        path = tmp_path / "cluster/nodes/coordinator-1/data/blobs" / digest
        path.write_bytes(path.read_bytes() + b" ")
    assert_only_violation(tmp_path, "P1", "version 2 is lost")


async def test_announcement_before_the_majority(tmp_path, monkeypatch):
    store_on_majority = Leadership._store_on_majority

    async def skip_followers(leadership, record, is_deferred=None):
        if leadership.is_active:
            leadership.payload = record.payload
        else:
            await store_on_majority(leadership, record)

    monkeypatch.setattr(Leadership, "_store_on_majority", skip_followers)
    async with start_job(tmp_path, coordinator_count=3):
        pass
    assert_only_violation(tmp_path, "P1", "announced before a majority held it", replica_count=3)


@pytest.mark.parametrize("is_planted", [False, True])
async def test_stale_update_whose_answer_never_arrives(tmp_path, monkeypatch, is_planted):
    send_body, delayed_requests = UploadRequest.send_body, []

    async def delay_request(request, http, url):
        """Delay every PUT of one update. A retry could arrive in time in a round that a pause prolongs."""
        update = delayed_requests[0][0]._update if delayed_requests else request._update
        if request._update != update or update.round != 3 or request._offset is None:
            return await send_body(request, http, url)
        delayed_requests.append((request, http, url))
        await asyncio.Event().wait()

    def delete_update(upload, delivery, servers, now):
        upload.unanswered_count, upload.local_operation = 0, DeleteUpdate(delivery.update)

    def has_trained_again():
        refusal = run.list_records(UpdateRefused)[0]
        spans = (item for item in run.list_records(RoundTrained) if item.client_id == refusal.client_id)
        return any(item.start_time > refusal.time and item.round >= 5 for item in spans)

    monkeypatch.setattr(UploadRequest, "send_body", delay_request)
    if is_planted:
        monkeypatch.setattr(Upload, "_settle_outcome", delete_update)
    async with start_job(tmp_path, replace(SPEC, rounds=40, min_updates=2)) as run:
        await run.wait_for_install(4)
        await run.operator.control_job("fleet", "pause")
        request, phone_http, url = delayed_requests[0]
        async with phone_http.clone() as http:  # The phone closes its own connections during the pause.
            assert (await send_body(request, http, url)).status == "stale"
        await run.operator.control_job("fleet", "resume")
        await wait_until(has_trained_again)
    if is_planted:
        assert_only_violation(tmp_path, "P4", "after an aggregator refused its update of round 3 as stale")
    else:
        assert audit_run(tmp_path) == []


async def test_stale_update_without_a_resync(tmp_path, monkeypatch):
    def skip_resync(job, reason, blocks=()):
        pass

    observe_event, deliver_late = session.Session._observe_event, session.Session._deliver_late
    versions = {}

    def record_version(self, event):
        observe_event(self, event)
        if isinstance(event, events.ManifestVerified):
            versions[self] = event.manifest.version

    async def deliver_after_commit(self, update, kind):
        """A fixed delay would be in time for a round that a busy machine prolongs."""
        await wait_until(lambda: versions.get(self, 0) >= update.round)
        await deliver_late(self, update, kind)

    monkeypatch.setattr(session.Session, "_observe_event", record_version)
    monkeypatch.setattr(session.Session, "_deliver_late", deliver_after_commit)
    monkeypatch.setattr(JobState, "_start_resync", skip_resync)
    spec = JobSpec(rounds=12, clients_per_round=12, min_updates=2, local_steps=4)
    async with start_job(
        tmp_path, spec, Behaviour(train_seconds=0.2, delayed_fraction=0.6), spare_phone_count=2
    ):
        pass
    assert_only_violation(tmp_path, "P4", "after a stale update, without a resync")
