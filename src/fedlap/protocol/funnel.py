"""A job's funnel: the clients that reach each stage, and the reason for which each other one does not."""

from typing import Literal, NamedTuple, get_args

import msgspec

FUNNEL_PATH = "/operator/v1/funnels/{job_id}"  # GET ?by=ATTRIBUTE -> Funnel

StageName = Literal["enrolled", "online", "eligible", "loaded", "assigned", "counted"]
STAGE_NAMES: tuple[StageName, ...] = get_args(StageName)


class LossReason(NamedTuple):
    stage: StageName
    """The first one that the client does not reach."""
    predicate: str
    """It follows "2 clients"."""
    is_fault: bool = False


LOSS_REASONS = {
    "not_seen": LossReason("online", "have not checked in with a valid token in the past week"),
    "offline": LossReason("online", "are unavailable, or overdue for a check-in"),
    "token_expired": LossReason("online", "have an expired token", True),
    "revoked": LossReason("online", "have a revoked token"),
    "format": LossReason("online", "are refused for a release of another format", True),
    "ineligible": LossReason("eligible", "are excluded by the job's eligibility"),
    "policy": LossReason("eligible", "have a policy that refuses the job"),
    "no_credential": LossReason("eligible", "have no valid credential", True),
    "no_examples": LossReason("eligible", "have no usable training examples"),
    "budget_spent": LossReason("eligible", "have too little privacy budget left"),
    "other_job": LossReason("loaded", "are serving another job"),
    "job_not_running": LossReason("loaded", "are idle, because the job is not running"),
    "task_too_short": LossReason("loaded", "have a task that ends too soon for a round"),
    "not_invited": LossReason("loaded", "are waiting for an invitation"),
    "loading": LossReason("loaded", "are downloading or loading the model"),
    "load_stalled": LossReason("loaded", "are making no progress in loading the model", True),
    "load_error": LossReason("loaded", "cannot load the model", True),
    "standby": LossReason("assigned", "are ready to replace a member"),
    "training": LossReason("counted", "are in an open round"),
    "withdrawn": LossReason("counted", "became unavailable or moved to another job during a round"),
    "outage": LossReason("counted", "cannot deliver, because servers are unavailable"),
    "credential_refused": LossReason("counted", "have a credential that the key holders refuse", True),
    "trainer_error": LossReason("counted", "have exited after an error of the trainer", True),
    "dropped_out": LossReason("counted", "stopped checking in during a round (crash or lost link)", True),
    "no_update": LossReason(
        "counted", "delivered no valid update in time (hung or slow trainer, or blocked upload)", True
    ),
}
"""By reason code."""


def describe_loss(reason_code: str, client_count: int, is_estimate: bool = False) -> str:
    verb, rest = LOSS_REASONS[reason_code].predicate.split(" ", 1)
    singular_verb = {"have": "has", "are": "is"}.get(verb, verb)
    subject = f"1 client {singular_verb}" if client_count == 1 else f"{client_count:,} clients {verb}"
    return f"{'about ' * is_estimate}{subject} {rest}"


class ClientCount(msgspec.Struct, frozen=True):
    count: int
    is_estimate: bool
    by_value: dict[str, int]
    """For each of Funnel.values. The other clients have a rarer value, or none."""


class FunnelLoss(ClientCount, frozen=True):
    reason_code: str
    description: str
    is_fault: bool
    details: dict[str, int]
    """Untrusted: the clients of the most common messages, unmet conditions or other jobs."""


class FunnelStage(ClientCount, frozen=True):
    name: StageName
    losses: tuple[FunnelLoss, ...]
    """The clients of the previous stage that do not reach this one."""


class Funnel(msgspec.Struct, frozen=True, kw_only=True):
    job_id: str
    latest_version: int
    """The stage "counted" has its contributors, except those that have failed since in a running job."""
    by: str
    values: tuple[str, ...]
    """Untrusted: the values of the attribute `by` that have the most faults, and then the most clients."""
    attribute_names: tuple[str, ...]
    stages: tuple[FunnelStage, ...]
    note: str = ""
    """What the stages cannot show."""
