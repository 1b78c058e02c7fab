"""How long one server of the cluster may be silent before another acts. No I/O."""

from collections.abc import Sequence
from typing import NamedTuple

from fedlap.coordinator.scheduling.planner import UNMEASURED_SECONDS, compute_stall_timeout

# Followers wait this share of the failure timeout for a leader that is silent, but whose port is open.
_LEADER_TIMEOUT_SHARE = 2 / 3
_MAX_LEADER_TIMEOUT_SECONDS = 5.0
# With short rounds, a large cohort's commit needs more: it occupies the leader, and would occupy a successor.
_LEADER_TIMEOUT_SECONDS_PER_CLIENT = 5e-4


class FailureTimeouts(NamedTuple):
    node_seconds: float
    leader_seconds: float
    """0 is the shortest that the replicas use."""


def compute_failure_timeouts(
    configured_seconds: float | None, periods: Sequence[float], distance_seconds: float, client_count: int
) -> FailureTimeouts:
    """Without `configured_seconds`, follow the longest of the running jobs' measured `periods`.

    The timeout of a job with shorter rounds would fail the seals of the others.
    """
    seconds = configured_seconds or (compute_stall_timeout(max(periods)) if periods else None)
    node_seconds = max(seconds or UNMEASURED_SECONDS, distance_seconds)
    leader_seconds = max(
        _LEADER_TIMEOUT_SHARE * node_seconds if seconds else 0.0,
        _LEADER_TIMEOUT_SECONDS_PER_CLIENT * client_count,
    )
    return FailureTimeouts(node_seconds, min(leader_seconds, _MAX_LEADER_TIMEOUT_SECONDS))
