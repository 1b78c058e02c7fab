"""The duration of each step from a round's deadline to its durable version. No I/O."""

from collections.abc import Mapping

# Each step of RoundSummary.step_seconds, in order, with the named step at which it ends.
_END_STEPS = {
    "retries": "seal.started",
    "freeze": "seal.frozen",
    "select": "seal.selected",
    "reduce": "release.sums_collected",
    "release": "release.recorded",
    "build": "commit.blobs_written",
    "store": "commit.locally_durable",
    "replicate": "commit.majority_durable",
}


def compute_step_seconds(
    grace_seconds: float, start_time: float, step_times: Mapping[str, float]
) -> dict[str, float]:
    """`start_time` is that of the round's first seal attempt, and `step_times` are those of its last."""
    step_seconds = {"grace": round(grace_seconds, 3)}
    for name, end_step in _END_STEPS.items():
        if (end_time := step_times.get(end_step)) is not None:
            step_seconds[name], start_time = round(end_time - start_time, 3), end_time
    return step_seconds
