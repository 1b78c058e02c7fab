"""A late copy of an operator's command does not undo the commands after it."""

import pytest

from fedlap.protocol.errors import ConflictError
from fedlap.protocol.job import JobSpec
from tests.coordinator.fleet import run_servers, wait_for_phase
from tests.support.cluster import wait_until
from tests.support.trainer import submit_tiny_job

SPEC = JobSpec(rounds=2, clients_per_round=2)


def record_posts(operator):
    """Return a list that gets a function for each POST of `operator`, which sends that request again."""
    copies, request_json = [], operator.http.request_json

    async def send_request(method, *arguments, **options):
        if method == "POST":
            copies.append(lambda: request_json(method, *arguments, **options))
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
        for job_id in ("first", "second"):
            await submit_tiny_job(operator, tmp_path / "model", SPEC, job_id)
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


async def test_an_equal_request_without_a_command_id_is_a_new_command(tmp_path, monkeypatch):
    monkeypatch.setattr("fedlap.operations.operator_client._add_command_id", lambda path: path)
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "job")
        await wait_for_phase(operator, "job", "running")
        await operator.control_job("job", "pause")
        assert (await operator.control_job("job", "resume")).phase == "running"
        assert (await operator.control_job("job", "pause")).phase == "paused"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a command_id identifies a repeated command"
)
async def test_a_copy_of_a_resume_without_a_command_id_does_not_undo_a_later_pause(tmp_path, monkeypatch):
    monkeypatch.setattr("fedlap.operations.operator_client._add_command_id", lambda path: path)
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "job")
        await wait_for_phase(operator, "job", "running")
        await operator.control_job("job", "pause")
        copies = record_posts(operator)
        await operator.control_job("job", "resume")
        await operator.control_job("job", "pause")
        phase = (await copies[0]()).phase
    assert phase == "paused"
