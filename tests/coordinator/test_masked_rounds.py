"""Masked jobs on real servers and clients: one release per round, whatever interrupts the seal."""

import asyncio
import dataclasses
import math
import shutil

import pytest
from msgspec.structs import replace

from fedlap import failpoints
from fedlap.aggregator.upload.rounds import OpenRound
from fedlap.coordinator.commit.preparer import VersionPreparer
from fedlap.key_holder.server import run_key_holder
from fedlap.key_holder.store import KeyHolderStore
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.operations.custody.key_holders import PolicyOptions, change_policy
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.key_holder_messages import (
    SELECTION_TAG_SIZE_BYTES,
    CheckResult,
    Release,
    create_selection,
)
from fedlap.protocol.manifest import Manifest
from fedlap.protocol.operator_messages import JobSubmission, VersionReference
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.runtime.config import load_node_config
from fedlap.runtime.key_holders import KeyHolderClient
from tests.coordinator.fleet import run_clients, run_servers, run_tasks, wait_for_phase, wait_for_status
from tests.support.cluster import wait_until
from tests.support.trainer import WEIGHT_RMS, TinyTrainer, submit_tiny_job

STEPS = [
    *(step for phase in ("seal", "release", "commit") for step in failpoints.STEPS_BY_PHASE[phase]),
    "prepared",
    "key_holder.selection_checked",
    "key_holder.release_recorded",
]


class Recorder:
    """Records each prepared version and each release, and ends the term of whoever reaches a fault's step."""

    def __init__(self, monkeypatch):
        self.versions, self.releases, self.faults, self.key_holder_store = [], [], {}, None
        prepare_version, record_release = VersionPreparer.prepare_version, KeyHolderStore.record_release

        async def prepare_and_record(preparer, seal):
            self.versions.append(await prepare_version(preparer, seal))
            await failpoints.reach_step("prepared")
            return self.versions[-1]

        async def release_and_record(store, job, request):
            self.key_holder_store, round_number = store, request.round.round
            try:
                return await record_release(store, job, request)
            finally:
                if store.state.jobs[job.job_id].released_round == round_number:
                    self.releases.append((round_number, request.selection))

        monkeypatch.setattr(VersionPreparer, "prepare_version", prepare_and_record)
        monkeypatch.setattr(KeyHolderStore, "record_release", release_and_record)
        monkeypatch.setattr(failpoints, "_handler", self._handle_step)

    def list_manifests(self):
        return [decode_message(version.manifest_bytes, Manifest) for version in self.versions]

    async def _handle_step(self, step, round_number):
        if (step, round_number) in self.faults:
            if action := self.faults.pop((step, round_number)):
                await action()
            raise OSError("injected failure")


@pytest.fixture
def recorder(monkeypatch):
    return Recorder(monkeypatch)


def create_spec(rounds, **settings):
    return JobSpec(**{"rounds": rounds, "clients_per_round": 4, "local_steps": 4} | settings)


def create_trainers():
    return [TinyTrainer(step_seconds=0.01) for _ in range(4)]


class BaseLossTrainer(TinyTrainer):
    """Reports the loss of the block before the round, which a deadline that removes steps cannot change."""

    def finish_round(self):
        loss = float(((self._start / WEIGHT_RMS) ** 2).mean())
        return dataclasses.replace(super().finish_round(), train_loss=loss)


async def test_an_interruption_at_each_step_changes_neither_the_release_nor_the_version(tmp_path, recorder):
    recorder.faults = dict.fromkeys((step, number) for number, step in enumerate(STEPS, start=1))
    trainers = [BaseLossTrainer(step_seconds=0.01) for _ in range(4)]
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, trainers):
        await submit_tiny_job(operator, tmp_path / "model", create_spec(len(STEPS)))
        status = await wait_for_phase(operator, "tiny", "finished")
        await wait_until(lambda: not recorder.key_holder_store.state.jobs)
    assert not recorder.faults
    assert [number for number, _ in recorder.releases] == list(range(1, len(STEPS) + 1))
    assert len(recorder.versions) > len(STEPS)
    for manifest, version in zip(recorder.list_manifests(), recorder.versions, strict=True):
        assert version.manifest_digest == status.manifest_digests[manifest.version]
        assert create_selection(version.contributions) == dict(recorder.releases)[manifest.version]
    blocks = {manifest.version: manifest.change.block for manifest in recorder.list_manifests()}
    for block in range(3):
        losses = [summary.train_loss for summary in status.history if blocks[summary.round] == block]
        assert 0 < losses[-1] < losses[0]
    assert max(summary.released_share for summary in status.history) == 1


async def test_a_refused_selection_is_cleared_and_another_leaders_release_pauses_the_job(
    tmp_path, monkeypatch
):
    request_release, round_numbers = KeyHolderClient.request_release, []

    async def request_other_release(client, reference, contributions, check_digest, timeout_seconds):
        round_numbers.append(reference.round)
        check_digest = "0" * 64 if len(round_numbers) == 1 else check_digest
        release = await request_release(client, reference, contributions, check_digest, timeout_seconds)
        return Release(release.contributions[1:]) if reference.round == 2 else release

    async def record_step(step, round_number):
        steps.append((step, round_number))

    steps = []
    monkeypatch.setattr(failpoints, "_handler", record_step)
    monkeypatch.setattr(KeyHolderClient, "request_release", request_other_release)
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, create_trainers()):
        await submit_tiny_job(operator, tmp_path / "model", create_spec(3))
        status = await wait_for_phase(operator, "tiny", "paused")
    assert (round_numbers, steps.count(("release.sums_durable", 1))) == ([1, 1, 2], 2)
    assert (status.latest_version, status.reason_code) == (1, "key_lost")
    assert list(status.history[0].step_seconds)[:4] == ["grace", "retries", "freeze", "select"]
    assert min(status.history[0].step_seconds.values()) >= 0


async def test_updates_whose_envelopes_the_key_holders_lack_are_sent_again(tmp_path, monkeypatch, recorder):
    record_envelopes, lost_envelopes = KeyHolderStore.record_envelopes, []

    async def lose_first_batch(store, job, round_number, envelopes):
        if lost_envelopes:
            return await record_envelopes(store, job, round_number, envelopes)
        lost_envelopes.extend(envelopes)
        return [CheckResult("accepted", envelope.subject) for envelope in envelopes]

    monkeypatch.setattr(KeyHolderStore, "record_envelopes", lose_first_batch)
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, create_trainers()):
        await submit_tiny_job(operator, tmp_path / "model", create_spec(2, min_updates=4))
        await wait_for_phase(operator, "tiny", "finished")
    assert (
        lost_envelopes
        and [len(item.tags) for _, item in recorder.releases] == [4 * SELECTION_TAG_SIZE_BYTES] * 2
    )


async def test_a_job_that_the_policy_forbids_is_refused_with_the_fix(tmp_path):
    async with run_servers(tmp_path, policy=PrivacyPolicy(min_sum_size=5)) as operator:
        with pytest.raises(
            InvalidInputError, match=r"below the key holders' minimum sum size \(5\): raise it"
        ):
            await submit_tiny_job(operator, tmp_path / "model", create_spec(2))
        assert not (await operator.list_jobs()).jobs
        for _ in range(2):
            await submit_tiny_job(operator, tmp_path / "model", create_spec(2, clients_per_round=5))
            await operator.control_job("tiny", "cancel")
        assert len((await operator.list_jobs()).jobs) == 1


async def test_the_status_names_unreachable_key_holders_and_a_lost_key_pauses_the_job(tmp_path, recorder):
    tasks = {}
    async with (
        run_servers(tmp_path, lambda node_id: tasks.update({node_id: asyncio.current_task()})) as operator,
        run_clients(tmp_path, create_trainers()),
    ):
        await submit_tiny_job(operator, tmp_path / "model", create_spec(10_000))
        await wait_for_status(operator, "tiny", lambda status: status.latest_version > 1)
        tasks["key-holder-1"].cancel()
        await wait_for_status(operator, "tiny", lambda status: status.reason_code == "no_key_holder")
        directory = get_node_directory(tmp_path, "key-holder-1")
        shutil.rmtree(load_node_config(directory).data_directory)
        async with run_tasks([run_key_holder(directory)]):
            status = await wait_for_phase(operator, "tiny", "paused")
    assert status.reason_code == "key_lost" and "--from" in status.reason and "resume" in status.reason


async def test_key_holder_that_has_lost_its_latest_release_pauses_the_job(tmp_path, monkeypatch):
    tasks, stores, write_state = {}, [], KeyHolderStore.write_state
    directory = tmp_path / "key-holders" / "nodes" / "key-holder-1"

    async def record_store(store, state):
        await write_state(store, state)
        stores.append(store)

    monkeypatch.setattr(KeyHolderStore, "write_state", record_store)
    async with run_servers(
        tmp_path, lambda node_id: tasks.update({node_id: asyncio.current_task()})
    ) as operator:
        await submit_tiny_job(operator, tmp_path / "model", create_spec(10_000))
        async with run_clients(tmp_path, create_trainers()):
            await wait_for_status(operator, "tiny", lambda status: status.latest_version >= 1)
        store, version = stores[-1], (await operator.get_job("tiny")).latest_version
        tasks["key-holder-1"].cancel()
        await asyncio.wait([tasks["key-holder-1"]])
        job = replace(store.state.jobs["tiny"], released_round=version - 1, rounds={})
        monkeypatch.setattr("fedlap.key_holder.store.decode_state", lambda _: store.state.put_job(job))
        async with run_tasks([run_key_holder(directory)]):
            status = await wait_for_phase(operator, "tiny", "paused")
    assert status.reason_code == "key_lost"


async def test_stricter_policy_pauses_a_running_job_until_it_is_relaxed(tmp_path):
    tasks, holders = {}, tmp_path / "key-holders"
    directory = holders / "nodes" / "key-holder-1"
    async with (
        run_servers(tmp_path, lambda node_id: tasks.update({node_id: asyncio.current_task()})) as operator,
        run_clients(tmp_path, create_trainers()),
    ):
        await submit_tiny_job(operator, tmp_path / "model", create_spec(10_000))
        await wait_for_status(operator, "tiny", lambda status: status.latest_version > 1)
        tasks["key-holder-1"].cancel()
        await asyncio.wait([tasks["key-holder-1"]])
        change_policy(holders, PolicyOptions(max_epsilon=8))
        async with run_tasks([run_key_holder(directory)]):
            paused = await wait_for_phase(operator, "tiny", "paused")
        assert "requires a privacy_epsilon of at most 8" in paused.reason
        change_policy(holders, PolicyOptions(max_epsilon=math.inf))
        async with run_tasks([run_key_holder(directory)]):
            await operator.control_job("tiny", "resume")
            await wait_for_status(
                operator, "tiny", lambda item: item.latest_version > paused.latest_version + 2
            )


async def test_uploads_of_a_job_that_the_key_holders_refuse_show_no_failed_link(tmp_path, monkeypatch):
    delays, get_progress = [], OpenRound.get_progress

    async def refuse_job(*arguments):
        raise InvalidInputError("the policy forbids the job")

    def record_delay(open_round, *arguments):
        progress = get_progress(open_round, *arguments)
        delays.extend([progress.check_delay_seconds] * bool(open_round.unchecked))
        return progress

    monkeypatch.setattr(KeyHolderClient, "check_updates", refuse_job)
    monkeypatch.setattr(OpenRound, "get_progress", record_delay)
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, create_trainers()):
        await submit_tiny_job(operator, tmp_path / "model", create_spec(2))
        await wait_until(lambda: delays[-3:] == [0.0] * 3)


async def test_concurrent_continuations_of_one_job_are_not_both_planned_with_its_remaining_budget(tmp_path):
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(
            operator, tmp_path / "model", JobSpec(rounds=4, clients_per_round=4, privacy_epsilon=1)
        )
        spec, origin = JobSpec(rounds=4, clients_per_round=4, privacy_epsilon=8), VersionReference("tiny", 0)
        results = await asyncio.gather(
            *(operator.submit_job(JobSubmission(name, spec, origin=origin)) for name in ("left", "right")),
            return_exceptions=True,
        )
        (error,) = (result for result in results if isinstance(result, Exception))
        assert isinstance(error, InvalidInputError) and "its other continuations" in str(error)
