import pytest
from msgspec.structs import replace

from fedlap.coordinator.state.encoding import StateCodec
from fedlap.coordinator.state.service_state import (
    MAX_QUEUED_JOBS,
    MAX_STARTED_JOBS,
    Cohort,
    ServiceState,
    add_job,
    control_job,
    record_cohorts,
    record_version,
    start_queued_jobs,
)
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import ConflictError
from fedlap.protocol.log import BlobLog
from tests.coordinator.jobs import create_change, create_job, create_summary


def commit_round(job, block=0):
    number = job.latest_version + 1
    job = record_cohorts(job, [Cohort(number, ("a", "b"))])
    history = (*job.history, create_summary(number))
    return record_version(job, f"manifest-{number}", create_change(number, block), history)


def test_a_master_copy_is_released_with_its_successor():
    job = commit_round(commit_round(commit_round(create_job()[1], block=0), block=1), block=0)
    state = ServiceState(jobs=(job,))
    live_blobs = set(StateCodec(None).encode_state(state, lambda digest: False).blobs)
    assert {digest for digest in live_blobs if digest.startswith("master")} == {"master-2", "master-3"}
    assert {"patch-1", "contributors-1", "manifest-1"} <= live_blobs


def test_failure_case_05_the_last_commit_finishes_the_job_in_the_same_record():
    job = commit_round(commit_round(create_job(rounds=2)[1]))
    assert (job.phase, job.cohorts, job.masters) == ("finished", (), {})


def test_versions_cannot_skip_or_follow_a_pause():
    job = create_job()[1]
    with pytest.raises(ConflictError, match="cannot follow version 0"):
        record_version(job, "manifest", create_change(2, 0), (create_summary(2),))
    with pytest.raises(ConflictError, match="paused"):
        commit_round(control_job(job, "pause"))


def test_a_paused_job_keeps_only_the_jobs_that_await_it_queued():
    state = ServiceState()
    for job_id, awaited_job_ids in (("first", ()), ("second", ("first",))):
        job = replace(create_job(job_id, phase="queued")[1], awaited_job_ids=awaited_job_ids)
        state = start_queued_jobs(add_job(state, job, 10))
    assert [job.phase for job in state.jobs] == ["running", "queued"]
    state = state.replace_job(control_job(state.jobs[0], "pause"))
    state = start_queued_jobs(add_job(state, create_job("third", phase="queued")[1], 10))
    assert [job.phase for job in state.jobs] == ["paused", "queued", "running"]
    state = start_queued_jobs(state.replace_job(control_job(state.jobs[0], "cancel")))
    assert state.list_running_ids() == ["second", "third"]
    with pytest.raises(ConflictError, match="cannot resume"):
        control_job(state.jobs[0], "resume")


@pytest.mark.parametrize(("clients_per_round", "expected_count"), [(2, MAX_STARTED_JOBS), (50_000, 4)])
def test_jobs_beyond_the_limits_start_when_another_ends(clients_per_round, expected_count):
    job_ids = [f"job-{index}" for index in range(expected_count + 2)]
    jobs = (create_job(job_id, phase="queued", clients_per_round=clients_per_round)[1] for job_id in job_ids)
    state = start_queued_jobs(ServiceState(jobs=tuple(jobs)))
    assert state.list_running_ids() == job_ids[:-2]
    state = start_queued_jobs(state.replace_job(control_job(state.jobs[0], "cancel")))
    assert state.list_running_ids() == job_ids[1:-1]


async def test_a_record_keeps_the_order_of_started_and_other_jobs():
    async def read_blob(digest):
        return next(data for data in encoded.new_indexes if compute_digest(data) == digest)

    phases = ["running", "finished", "queued", "paused", "running", "cancelled", "running"]
    logs = {"manifest_digests": BlobLog(), "permanent_blobs": BlobLog()}
    jobs = (replace(create_job(f"job-{index}", phase=phase)[1], **logs) for index, phase in enumerate(phases))
    encoded = StateCodec(None).encode_state(state := ServiceState(jobs=tuple(jobs)), lambda digest: False)
    assert await StateCodec(read_blob).decode_state(encoded.payload) == state


def test_a_repeated_submission_adds_no_job_and_the_queue_is_bounded():
    state = ServiceState()
    for index in [0, *range(MAX_QUEUED_JOBS)]:
        state = add_job(state, create_job(f"job-{index}", phase="queued")[1], 10)
    assert len(state.jobs) == MAX_QUEUED_JOBS
    with pytest.raises(ConflictError, match="already queued"):
        add_job(state, create_job("excess", phase="queued")[1], 10)


def test_retention_deletes_untrained_imports_before_results():
    result = commit_round(create_job("result", rounds=1)[1])
    cancelled = [
        replace(create_job(f"cancelled-{index}", phase="cancelled")[1], has_imported_model=True)
        for index in range(2)
    ]
    state = add_job(ServiceState(jobs=(result, *cancelled)), create_job("new", phase="queued")[1], 2)
    assert [job.job_id for job in state.jobs] == ["result", "cancelled-1", "new"]


def test_jobs_expire_in_the_order_of_their_ends():
    state = ServiceState(jobs=(create_job("long", rounds=1)[1], create_job("short", phase="queued")[1]))
    state = state.replace_job(control_job(state.get_job("short"), "cancel"))
    state = state.replace_job(commit_round(state.get_job("long")))
    state = add_job(state, create_job("new", phase="queued")[1], 1)
    assert [job.job_id for job in state.jobs] == ["long", "new"]


def test_the_id_of_an_expired_job_is_not_given_to_another():
    state = add_job(ServiceState(), create_job("old", phase="queued")[1], 1)
    for job_id in ("old", "second", "third"):
        state = add_job(state, create_job(job_id, phase="queued")[1], 1)
        state = state.replace_job(control_job(state.get_job(job_id), "cancel"))
    assert [job.job_id for job in state.jobs] == ["second", "third"]
    with pytest.raises(ConflictError, match="expired job"):
        add_job(state, create_job("old", phase="queued")[1], 1)
