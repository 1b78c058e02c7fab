"""The duration of each step from a round's deadline to its durable version. No I/O."""

from collections.abc import Mapping

from fedlap.coordinator.clock import convert_time

# Each step of RoundSummary.step_seconds, in order, with the named step at which it ends.
_END_STEPS = {
    "retries": "seal.started",
    "freeze": "seal.frozen",
    "select": "seal.selected",
    "reduce": "release.sums_collected",
    "store_sums": "release.sums_durable",
    "release": "release.recorded",
    "unmask": "release.range_unmasked",
    "build": "commit.blobs_written",
    "store": "commit.locally_durable",
    "replicate": "commit.majority_durable",
}


def compute_step_seconds(
    end_time: float, start_time: float, step_times: Mapping[str, float]
) -> dict[str, float]:
    """The uploads ended at `end_time`. The first seal attempt began at `start_time`, and the last one's
    `step_times` are monotonic.
    """
    step_seconds = {"grace": round(start_time - end_time, 3)}
    for name, end_step in _END_STEPS.items():
        if end_step in step_times:
            step_time = convert_time(step_times[end_step])
            step_seconds[name], start_time = round(step_time - start_time, 3), step_time
    return step_seconds
