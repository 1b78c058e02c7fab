"""Release 0.5.0 stored `--from JOB` like `--from JOB@VERSION`, with the latest version at the submission."""

import pytest
from msgspec.structs import replace

from fedlap.coordinator.leader import _describe_phase
from fedlap.coordinator.state.service_state import ServiceState, control_job, start_queued_jobs
from fedlap.coordinator.upgrade import complete_job_records
from tests.coordinator.jobs import create_job
from tests.coordinator.test_state import commit_round


class Descriptors(dict):
    async def load_descriptor(self, job):
        return self[job.job_id]


async def load_state(*continuations, **fields):
    """Job "a" runs at version 1 of 3. Each continuation is a job id and the JOB@VERSION that it awaits."""
    descriptor, job = create_job("a", rounds=3)
    descriptors, jobs = Descriptors(a=descriptor), [commit_round(job)]
    for job_id, origin in continuations:
        descriptor, job = create_job(job_id, phase="queued")
        descriptors[job_id] = replace(descriptor, origin=origin)
        stored_fields = {"source_versions": None, "awaited_job_ids": (origin.partition("@")[0],)} | fields
        jobs.append(replace(job, **stored_fields))
    return await complete_job_records(ServiceState(jobs=tuple(jobs)), descriptors)


def finish_origin(state):
    return start_queued_jobs(state.replace_job(commit_round(commit_round(state.get_job("a")))), 1.0)


def apply_action(state, job_id, action):
    return start_queued_jobs(state.replace_job(control_job(state.get_job(job_id), action)), 1.0)


def list_phases(state):
    return [job.phase for job in state.jobs]


async def test_continuation_that_would_drop_later_rounds_is_paused_until_it_is_resumed():
    state = finish_origin(await load_state(("b", "a@1")))
    assert list_phases(state) == ["finished", "paused"]
    assert list_phases(apply_action(state, "b", "resume")) == ["finished", "running"]


async def test_cancellation_of_a_paused_continuation_pauses_its_own_continuation():
    state = finish_origin(await load_state(("b", "a@1"), ("c", "b@0")))
    assert list_phases(state) == ["finished", "paused", "queued"]
    assert list_phases(apply_action(state, "b", "cancel")) == ["finished", "cancelled", "paused"]


async def test_continuation_of_the_last_version_starts():
    state = apply_action(await load_state(("b", "a@1")), "a", "cancel")
    assert list_phases(state) == ["cancelled", "running"]


@pytest.mark.parametrize("fields", [{"source_versions": ("a@1",)}, {"awaited_job_ids": ()}])
async def test_explicit_version_of_this_release_or_of_an_ended_origin_starts(fields):
    state = finish_origin(await load_state(("b", "a@1"), **fields))
    assert list_phases(state) == ["finished", "running"]


async def test_remedy_names_no_origin_that_has_only_an_early_version():
    state = finish_origin(await load_state(("b", "a@1"), ("c", "b@0"), ("d", "c@0")))
    assert "submit again --from a and cancel it" in _describe_phase(state.get_job("b"), state)[1]

    for origin_id, job_id in ("bc", "cd"):
        state = apply_action(state, origin_id, "cancel")
        reason_code, reason = _describe_phase(state.get_job(job_id), state)
        assert reason_code == "unconfirmed_origin" and f"{origin_id}@0, which is a@1" in reason
        assert f"--from the job that replaced {origin_id} (without one, --from a)" in reason
