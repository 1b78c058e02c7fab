"""Evaluation jobs: a comparison of two versions on the clients' held-out chats."""

import asyncio
import logging
import secrets
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from fedlap.aggregation.fleet.eligible_clients import explain_no_eligible_client
from fedlap.operations.job_control.jobs import (
    POLL_INTERVAL_SECONDS,
    ReportProgress,
    ignore_progress,
    resolve_version,
    select_inherited_keys,
)
from fedlap.operations.job_control.origin_template import CompileTemplate, compile_missing_template
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import ConflictError, FedlapError, InvalidInputError, NotFoundError
from fedlap.protocol.job import JobSpec, WrittenJobSpec
from fedlap.protocol.operator_messages import JobStatus, JobSubmission
from fedlap.protocol.statistics import ComparisonResult
from fedlap.protocol.validation import explain_error
from fedlap.protocol.wording import format_count

DEFAULT_CLIENT_COUNT = 2000
DEFAULT_TIMEOUT_SECONDS = 6 * 3600.0
MAX_GROUP_COUNT = 16

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class GroupEvaluation:
    value: str | None
    """The group's value of the attribute `by`."""
    job_id: str | None
    result: ComparisonResult | None
    reason: str
    """The result in words, or why there is none."""
    privacy: str = ""


async def evaluate_on_clients(
    client: OperatorClient,
    baseline: str,
    candidate: str,
    by: str | None = None,
    report_progress: ReportProgress = ignore_progress,
    *,
    report_submission: Callable[[JobStatus], None] = lambda status: None,
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    compile_template: CompileTemplate | None = None,
    **settings: object,
) -> list[GroupEvaluation]:
    """Run one evaluation job, or one per value of the attribute `by`, and wait for the results.

    `settings` are keys of a job file, and `periods` and `max_length` default to the candidate's.
    `compile_template` is as in submit_job_file.
    A job that has not ended after `timeout_seconds` is cancelled, and its group has no result.
    An error or a cancellation cancels the jobs that have not ended, or else logs a warning that names them.
    """
    references = {"baseline": baseline, "candidate": candidate}
    for name, reference in references.items():
        status, version = await resolve_version(client, reference)
        references[name] = f"{status.job_id}@{version}"
    policy = await client.get_policy()
    keys = {
        "clients_per_round": DEFAULT_CLIENT_COUNT,
        **select_inherited_keys(status.spec, policy),
        **settings,
        **references,
        "kind": "evaluation",
        "rounds": 1,
    }
    try:
        spec = msgspec.convert(keys, WrittenJobSpec).get_spec()
    except msgspec.ValidationError as error:
        raise InvalidInputError(explain_error(error, WrittenJobSpec)) from error
    specs, skipped_groups = await _plan_groups(client, spec, by, policy.policy.min_sum_size)
    table = await compile_missing_template(client, status.job_id, compile_template)
    batch_id, job_ids = secrets.token_hex(8), {value: f"job-{secrets.token_hex(4)}" for value in specs}
    submissions, unended_ids = list[asyncio.Task[None]](), list[str]()

    async def submit_job(submission: JobSubmission) -> None:
        unended_ids.append(submission.job_id)
        report_submission(await client.submit_job(submission))

    try:
        for value, job_id in job_ids.items():
            submission = JobSubmission(job_id, specs[value], batch_id=batch_id, compiled_template=table)
            submissions.append(asyncio.create_task(submit_job(submission)))
            await asyncio.shield(submissions[-1])
        groups = await _wait_for_groups(client, job_ids, unended_ids, report_progress, timeout_seconds)
    finally:
        try:
            # A submission in flight could otherwise create its job after the job's cancellation.
            await asyncio.gather(*submissions, return_exceptions=True)
            await _cancel_jobs(client, unended_ids)
        finally:
            if unended_ids:
                commands = "; ".join(f"fedlap job cancel {job_id}" for job_id in unended_ids)
                logger.warning("The evaluation may still run and spend privacy budget. Run: %s", commands)
    return groups + skipped_groups


async def _wait_for_groups(
    client: OperatorClient,
    job_ids: Mapping[str | None, str],
    unended_ids: list[str],
    report_progress: ReportProgress,
    timeout_seconds: float,
) -> list[GroupEvaluation]:
    """Poll all jobs together until they stop or time out, and remove those that end from `unended_ids`."""
    groups: dict[str | None, GroupEvaluation] = {}
    end_time, overdue_ids = time.monotonic() + timeout_seconds, set[str]()
    while True:
        for value, job_id in [item for item in job_ids.items() if item[0] not in groups]:
            try:
                status = await client.get_job(job_id)
            except NotFoundError:
                groups[value] = GroupEvaluation(value, job_id, None, "no result: the job no longer exists")
                unended_ids.remove(job_id)
                continue
            report_progress(f"{job_id}: {status.reason}", len(groups), len(job_ids))
            if status.phase not in ("queued", "running"):
                groups[value] = _describe_group(value, status)
            elif time.monotonic() >= end_time:
                reason = f"no result within {timeout_seconds:g} s: {status.reason}"
                groups[value] = GroupEvaluation(value, job_id, None, reason, status.privacy)
            elif job_id not in overdue_ids and (status.progress is None or status.progress.is_overdue):
                overdue_ids.add(job_id)
                logger.warning("Job %s waits, for at most %g s: %s", job_id, timeout_seconds, status.reason)
            if status.phase in ("finished", "cancelled"):
                unended_ids.remove(job_id)
        if len(groups) == len(job_ids):
            return [groups[value] for value in job_ids]
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def _cancel_jobs(client: OperatorClient, unended_ids: list[str]) -> None:
    """Remove each job that has ended from `unended_ids`. Stop at the first failure, which takes a timeout."""
    while unended_ids:
        try:
            await client.control_job(unended_ids[0], "cancel")
        except (ConflictError, NotFoundError):
            pass  # The job has finished, or its submission was refused.
        except FedlapError:
            return
        del unended_ids[0]


def _describe_group(value: str | None, status: JobStatus) -> GroupEvaluation:
    return GroupEvaluation(value, status.job_id, status.quality.comparison, status.reason, status.privacy)


async def _plan_groups(
    client: OperatorClient, spec: JobSpec, by: str | None, min_sum_size: int
) -> tuple[dict[str | None, JobSpec], list[GroupEvaluation]]:
    """Return the job of each group that can reach the minimum sum size, and the other groups."""
    clients = await client.count_eligible_clients(spec.eligibility, by)
    if not clients.sample_size:
        raise InvalidInputError("no client has checked in: start the clients first")
    if cause := explain_no_eligible_client(spec.eligibility, clients):
        raise InvalidInputError(cause)
    if by is not None and not clients.values:
        raise InvalidInputError(f"no eligible client reports the attribute {by}")
    specs, skipped_groups = dict[str | None, JobSpec](), []
    for value in clients.values or (None,):
        eligibility = spec.eligibility | ({} if by is None or value is None else {by: value})
        count = (await client.count_eligible_clients(eligibility)).checked_in_count
        if count < min_sum_size:
            size = format_count(count, "client")
            reason = f"not evaluated: it has {size}, below the minimum sum size of {min_sum_size:,}"
        elif len(specs) == MAX_GROUP_COUNT:
            reason = f"not evaluated: it is not among the {MAX_GROUP_COUNT} most common values"
        else:
            name = spec.name or f"evaluation of {spec.candidate}{f' for {by} = {value}' if by else ''}"
            client_count = min(spec.clients_per_round, max(count, spec.min_updates or 0))
            specs[value] = replace(spec, name=name, eligibility=eligibility, clients_per_round=client_count)
            continue
        skipped_groups.append(GroupEvaluation(value, None, None, reason))
    return specs, skipped_groups
