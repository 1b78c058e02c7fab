"""The descriptor with which a job runs under a policy. Validation and submission both decide by it."""

from msgspec.structs import replace

from fedlap.aggregation.privacy.policy import find_period_violation
from fedlap.aggregation.sizing.planning import BLANK_KEY, add_masking
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobDescriptor, create_schedule
from fedlap.protocol.key_holder_messages import PolicyReply


def plan_job(job: JobDescriptor, reply: PolicyReply, origin: JobDescriptor | None = None) -> JobDescriptor:
    """Return `job` with a blank envelope key. Raise InvalidInputError if it cannot run under `reply`."""
    _require_decodable(job)
    if origin is not None and job.origin is not None:
        job = _continue_schedule(job, origin, int(job.origin.rpartition("@")[2]))
    if violation := find_period_violation(job, reply.policy):
        raise InvalidInputError(violation)
    job = add_masking(
        job, reply.policy, BLANK_KEY, reply.enrolled_count, origin, reply.operator_holds_keys, reply.costs
    )
    _require_decodable(job)
    return job


def _continue_schedule(job: JobDescriptor, origin: JobDescriptor, version: int) -> JobDescriptor:
    """Start with the block that follows `version` of `origin`, unless the seed selects another order."""
    if job.spec.seed != origin.spec.seed:
        return job
    block_count = len(job.layout.blocks)
    order = create_schedule(block_count, block_count, job.spec.seed)
    start = order.index(origin.schedule[0]) + version
    return replace(
        job, schedule=tuple(order[(start + index) % block_count] for index in range(job.spec.rounds))
    )


def _require_decodable(job: JobDescriptor) -> None:
    """A derived value can exceed the bounds of its field, and JSON has no infinity."""
    try:
        decode_message(encode_message(job), JobDescriptor)
    except InvalidInputError as error:
        raise InvalidInputError(f"the job's settings and model give a value out of range: {error}") from None
