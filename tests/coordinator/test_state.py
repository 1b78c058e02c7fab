import pytest
from msgspec.structs import replace

from fedlap.coordinator.state.encoding import StateCodec
from fedlap.coordinator.state.service_state import (
    MAX_QUEUED_JOBS,
    Cohort,
    ServiceState,
    add_job,
    control_job,
    record_cohorts,
    record_version,
    start_next_job,
)
from fedlap.protocol.errors import ConflictError
from tests.coordinator.jobs import create_change, create_job, create_summary


def commit_round(job, block=0):
    number = job.latest_version + 1
    job = record_cohorts(job, [Cohort(number, ("a", "b"))])
    history = (*job.history, create_summary(number))
    return record_version(job, f"manifest-{number}", create_change(number, block), history)


def test_a_master_copy_is_released_with_its_successor():
    job = commit_round(commit_round(commit_round(create_job()[1], block=0), block=1), block=0)
    state = ServiceState(jobs=(job,), current_job_id="job")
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


def test_one_job_runs_and_a_paused_job_keeps_the_others_queued():
    state = ServiceState()
    for job_id in ("first", "second"):
        state = start_next_job(add_job(state, create_job(job_id, phase="queued")[1], 10))
    assert [job.phase for job in state.jobs] == ["running", "queued"]
    state = start_next_job(state.replace_job(control_job(state.jobs[0], "pause")))
    assert [job.phase for job in state.jobs] == ["paused", "queued"]
    state = start_next_job(state.replace_job(control_job(state.jobs[0], "cancel")))
    assert (state.current_job_id, state.jobs[1].phase) == ("second", "running")
    with pytest.raises(ConflictError, match="cannot resume"):
        control_job(state.jobs[0], "resume")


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
