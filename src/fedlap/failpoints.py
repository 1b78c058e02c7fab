"""Named steps at which tests and scenarios inject faults, and by which the leader times a commit.

A step injects nothing unless the process installs a handler. No production entry point installs one.
"""

import time
from collections.abc import Awaitable, Callable
from contextvars import Context, ContextVar, copy_context

Handler = Callable[[str, int | None], Awaitable[None]]

STEPS_BY_PHASE: dict[str, tuple[str, ...]] = {
    # Reached by aggregators.
    "upload": ("upload.body_started", "upload.validated"),
    # Reached by the leader.
    "seal": ("seal.started", "seal.frozen", "seal.selected", "seal.range_reduced"),
    # Reached by the leader after the seal of a masked round.
    "release": (
        "release.sums_collected",
        "release.sums_durable",
        "release.recorded",
        "release.range_unmasked",
    ),
    # Reached by the key holders' leader in the same phase.
    "key_holder_release": ("key_holder.selection_checked", "key_holder.release_recorded"),
    # Reached by the leader.
    "commit": (
        "commit.blobs_written",
        "commit.locally_durable",
        "commit.majority_durable",
        "commit.announced",
    ),
    # Reached by aggregators, for the patch of the round's version.
    "download": ("download.requested",),
    # Reached by clients.
    "install": ("install.block_verified", "install.blocks_durable", "install.version_durable"),
}

current_round: ContextVar[int | None] = ContextVar("current_round", default=None)
"""Round number for steps in code that does not know rounds, such as replication."""
current_job_id: ContextVar[str | None] = ContextVar("current_job_id", default=None)
"""The job of the step's round."""
step_times: ContextVar[dict[str, float] | None] = ContextVar("step_times", default=None)
"""Receives the monotonic time at which this context last reached each step."""

_handler: Handler | None = None


def install_handler(handler: Handler | None) -> None:
    """Call `handler(step, round_number)` at every step of this process. None removes the handler."""
    global _handler
    _handler = handler


def create_unlabelled_context() -> Context:
    """Return a copy of the current context whose steps belong to no round, and are not timed."""
    context = copy_context()
    context.run(current_round.set, None)
    context.run(step_times.set, None)
    return context


async def reach_step(step: str, round_number: int | None = None, job_id: str | None = None) -> None:
    """Mark that execution reached `step`. The handler may wait, raise or end the process."""
    if (times := step_times.get()) is not None:
        times[step] = time.monotonic()
    if _handler is not None:
        current_job_id.set(job_id or current_job_id.get())
        await _handler(step, current_round.get() if round_number is None else round_number)
