"""A late copy of an operator's command does not undo the commands after it."""

import asyncio

import pytest
from msgspec.structs import replace

from fedlap.coordinator.api.commands import apply_command
from fedlap.coordinator.state.service_state import CommandOutcome, ServiceState
from fedlap.protocol.accountability import Actor
from fedlap.protocol.errors import ConflictError, FencedError, InvalidInputError, NotFoundError
from fedlap.protocol.job import JobSpec
from tests.coordinator.fleet import run_servers, wait_for_phase
from tests.support.cluster import wait_until
from tests.support.trainer import submit_tiny_job

SPEC = JobSpec(rounds=2, clients_per_round=2)


def record_posts(operator, delayed_count=0):
    """Return a list that gets a function for each POST of `operator`, which sends that request again.

    The first `delayed_count` calls fail without sending their request.
    """
    copies, request_json = [], operator.http.request_json

    async def send_request(method, *arguments, **options):
        if method == "POST":
            copies.append(lambda: request_json(method, *arguments, **options))
            if len(copies) <= delayed_count:
                raise TimeoutError
        return await request_json(method, *arguments, **options)

    operator.http.request_json = send_request
    return copies


@pytest.mark.parametrize("is_paused", [True, False])
async def test_a_copy_of_a_resume_does_not_undo_a_later_pause(tmp_path, is_paused):
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "job")
        await wait_for_phase(operator, "job", "running")
        if is_paused:
            await operator.control_job("job", "pause")
        copies = record_posts(operator)
        await operator.control_job("job", "resume")
        await operator.control_job("job", "pause")
        audit_log = await operator.read_audit_log()
        assert (await copies[0]()).phase == "paused"
        assert await operator.read_audit_log() == audit_log
        await operator.control_job("job", "cancel")
        assert (await copies[0]()).phase == "cancelled"


async def test_a_copy_of_a_refused_command_is_refused(tmp_path):
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "first")
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "second", after_job_id="first")
        copies = record_posts(operator)
        with pytest.raises(ConflictError, match="it is queued"):
            await operator.control_job("second", "pause")
        await operator.control_job("first", "cancel")
        await wait_for_phase(operator, "second", "running")
        with pytest.raises(ConflictError, match="it is queued"):
            await copies[0]()


async def test_a_copy_of_a_drain_does_not_undo_a_later_undrain(tmp_path):
    async with run_servers(tmp_path) as operator:

        async def list_aggregators():
            (status,) = (await operator.get_node_statuses()).values()
            return getattr(status, "aggregators", ())

        node_id = (await wait_until(list_aggregators))[0].node_id
        copies = record_posts(operator)
        await operator.drain_aggregator(node_id)
        await operator.drain_aggregator(node_id, False)
        await copies[0]()
        assert not any(health.is_draining for health in await list_aggregators())


@pytest.mark.parametrize("query", ["", "?command_id=", "?command_id=a&command_count=-1"])
async def test_a_command_without_a_valid_query_is_refused(tmp_path, query):
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "job")
        await wait_for_phase(operator, "job", "running")
        (url,) = await operator.get_node_statuses()
        with pytest.raises(InvalidInputError, match="command_"):
            await operator.http.request_json(
                "POST", f"{url}/operator/v1/jobs/job/pause{query}", timeout_seconds=60
            )
        assert (await operator.get_job("job")).phase == "running"


async def test_a_first_copy_that_arrives_after_its_call_failed_does_not_undo_a_later_pause(tmp_path):
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "job")
        await wait_for_phase(operator, "job", "running")
        await operator.control_job("job", "pause")
        copies = record_posts(operator, delayed_count=1)
        with pytest.raises(TimeoutError):
            await operator.control_job("job", "resume")
        await operator.control_job("job", "pause")
        with pytest.raises(FencedError):
            await copies[0]()
        assert (await operator.get_job("job")).phase == "paused"


async def test_concurrent_commands_all_succeed(tmp_path):
    async with run_servers(tmp_path) as operator:
        job_ids = [f"job-{index}" for index in range(5)]
        for job_id in job_ids:
            await submit_tiny_job(operator, tmp_path / "model", SPEC, job_id)
        statuses = await asyncio.gather(*(operator.control_job(job_id, "cancel") for job_id in job_ids))
        assert {status.phase for status in statuses} == {"cancelled"}


async def test_a_copy_of_a_cancellation_of_an_unknown_job_does_not_undo_its_submission(tmp_path):
    async with run_servers(tmp_path) as operator:
        await operator.list_jobs()
        copies = record_posts(operator)
        with pytest.raises(NotFoundError):
            await operator.control_job("job", "cancel")
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "job")
        with pytest.raises(NotFoundError):
            await copies[0]()
        await wait_for_phase(operator, "job", "running")


async def test_a_copy_is_recognised_after_any_number_of_commands():
    class MemoryStore:
        state = ServiceState()

        async def update_state(self, transition, actor):
            self.state = transition(self.state)

    store, actor = MemoryStore(), Actor("operator", "name")
    await apply_command(store, lambda state: state, actor, {"command_id": "first"}, "target")
    outcomes = (CommandOutcome(str(index), None) for index in range(10_000))
    store.state = replace(store.state, commands=store.state.commands.append(*outcomes))
    await apply_command(
        store, lambda _: pytest.fail("applied again"), actor, {"command_id": "first"}, "target"
    )
    assert len(store.state.commands) == 10_001
