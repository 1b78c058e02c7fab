"""The descriptor with which a job runs under a policy. Validation and submission both decide by it."""

from msgspec.structs import replace

from fedlap.aggregation.budget import Origin
from fedlap.aggregation.planning import BLANK_KEY, add_masking, require_min_sum_size
from fedlap.aggregation.policy import find_policy_violation
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.key_holder_messages import PolicyReply


def plan_job(job: JobDescriptor, reply: PolicyReply | None, origin: Origin | None = None) -> JobDescriptor:
    """Return `job` with a blank envelope key. Raise InvalidInputError if it cannot run under `reply`.

    `reply` is None for a cluster without key holders.
    """
    _require_decodable(job)
    if reply is None:
        if job.spec.secure_aggregation:
            raise InvalidInputError(
                "secure aggregation needs key holders, and the cluster has none; "
                "add key holders to the cluster, or set secure_aggregation = false"
            )
        return job
    if job.spec.secure_aggregation:
        job = add_masking(
            job, reply.policy, BLANK_KEY, reply.enrolled_count, origin, reply.operator_holds_keys
        )
        _require_decodable(job)
        return job
    if violation := find_policy_violation(job, reply.policy, ()):
        raise InvalidInputError(
            f"{violation}: remove that setting, or use a cluster made with --allow-plain-updates"
        )
    require_min_sum_size(job, reply.policy)
    return replace(job, min_updates=max(job.min_updates, reply.policy.min_sum_size))


def _require_decodable(job: JobDescriptor) -> None:
    """A derived value can exceed the bounds of its field, and JSON has no infinity."""
    try:
        decode_message(encode_message(job), JobDescriptor)
    except InvalidInputError as error:
        raise InvalidInputError(f"the job's settings and model give a value out of range: {error}") from None
