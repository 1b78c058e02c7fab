"""Measurement of a trainer's steps on random tokens."""

import statistics
import timeit
from collections import deque
from collections.abc import Callable

import numpy as np

from fedlap.client.trainer import StepTimes
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.work import EXAMPLE_TOKENS, MIN_BUDGET_SHARE, count_round_tokens, count_step_tokens
from fedlap.training.backend import MAX_PASS_TOKENS, ModelBackend

MIN_STEP_TOKENS = 8
# A step that starts at a round's end may be this many steps longer, so that a typical chat is not cut.
_STEP_TOLERANCE = 1.0
# Equal steps vary by about 15%, so their mean lies this far above the shorter of two.
_MEAN_STEP_FACTOR = 1.1
# With packed steps, the working copy of a round still moves about this many times.
_MIN_STEP_COUNT = 6
# Of a step's time. A larger measurement of the part that does not grow with the tokens is an outlier.
_MAX_FIXED_SHARE = 0.3
_BENCHMARK_SIZE, _BENCHMARK_PRODUCT_COUNT = 256, 4
_BENCHMARK_HISTORY_LENGTH = 5


def count_packed_tokens(job: JobDescriptor, backend: ModelBackend) -> int:
    """Return the tokens up to which private steps are merged. See journal/packed-steps.md."""
    if not (job.guarantee and backend.packs_examples):
        return 0
    return min(MAX_PASS_TOKENS - EXAMPLE_TOKENS, count_round_tokens(job.spec) // _MIN_STEP_COUNT)


def _time_benchmark() -> float:
    """Time about 10 ms of matrix products. They need no model, so any thread may run them."""
    matrix = np.ones((_BENCHMARK_SIZE, _BENCHMARK_SIZE), np.float32)
    # Unlike matmul, einsum starts no BLAS threads, whose wait for a core would dominate the time.
    return min(
        timeit.repeat(lambda: np.einsum("ij,jk", matrix, matrix), number=_BENCHMARK_PRODUCT_COUNT, repeat=2)
    )


class StepMeter:
    """Times the model's steps once. Later measurements scale them by the speed of a short benchmark."""

    def __init__(
        self,
        job: JobDescriptor,
        time_step: Callable[[int, int], float],
        restart_seconds: float,
        packed_tokens: float,
    ) -> None:
        """`time_step` takes a block and a token count. A step may wait `restart_seconds` for its tokens."""
        self._job, self._time_step, self._restart_seconds = job, time_step, restart_seconds
        self._packed_tokens = packed_tokens
        self._benchmark_seconds: deque[float] = deque(maxlen=_BENCHMARK_HISTORY_LENGTH)
        self._relative_costs: list[float] = []
        """Of a step on each block, in benchmarks."""

    def measure_steps(self) -> StepTimes:
        self._benchmark_seconds.append(_time_benchmark())
        self._relative_costs = costs = self._relative_costs or self._measure_relative_costs()
        step_seconds = max(costs) * statistics.median(self._benchmark_seconds)
        # A restart only has to leave a round one step, so the shortest budget covers a part of it.
        min_round_seconds = (
            MIN_BUDGET_SHARE * self._job.spec.local_steps * step_seconds * min(costs) / max(costs)
        )
        longest_seconds = step_seconds + max(
            _STEP_TOLERANCE * step_seconds, self._restart_seconds - min_round_seconds
        )
        return StepTimes(step_seconds, longest_seconds, tuple(cost / max(costs) for cost in costs))

    def _measure_relative_costs(self) -> list[float]:
        """The backward pass ends at the trained block, so the time falls linearly from the first block."""
        block_count, step_tokens = len(self._job.layout.blocks), count_step_tokens(self._job.spec)
        token_count = min(step_tokens, MAX_PASS_TOKENS)
        short_seconds, durations = [], []
        for _ in range(2):
            short_seconds.append(self._time_step(0, MIN_STEP_TOKENS))  # The first is also a warm-up.
            for block in (0, block_count - 1):
                durations.append(self._time_step(block, token_count))
                self._benchmark_seconds.append(_time_benchmark())
        first_seconds, last_seconds = min(durations[::2]), min(durations[1::2])
        token_seconds = (first_seconds - min(short_seconds)) / (token_count - MIN_STEP_TOKENS)
        fixed_share = np.clip(1 - token_count * token_seconds / first_seconds, 0, _MAX_FIXED_SHARE)
        packing_factor = 1 - fixed_share * (1 - step_tokens / max(self._packed_tokens, step_tokens))
        seconds = np.linspace(first_seconds, last_seconds, block_count) * step_tokens / token_count
        seconds *= _MEAN_STEP_FACTOR * packing_factor
        return [float(item) for item in seconds / statistics.median(self._benchmark_seconds)]
