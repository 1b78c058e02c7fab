"""A planned stop, which waits for the commit of the updates in the spool. See journal/planned-restart.md."""

import asyncio
import logging
import time

from fedlap.aggregator.check_in.service import CheckInService
from fedlap.aggregator.coordinators import CoordinatorClient
from fedlap.aggregator.state import AggregatorState

MAX_STOP_SECONDS = 600.0
"""The files in deploy/ allow slightly more."""
# For the grace after a deadline, and the commit.
_COMMIT_STALL_TIMEOUTS = 4
_POLL_SECONDS = 0.2

logger = logging.getLogger(__name__)


async def drain_on_request(
    stop_requested: asyncio.Event,
    state: AggregatorState,
    check_ins: CheckInService,
    coordinators: CoordinatorClient,
) -> None:
    """Return once a stop is requested, and no upload is held or no commit of them can be expected."""
    await stop_requested.wait()
    state.is_stopping = True
    if not (last_round := state.find_last_held_round()):
        return
    start_time = time.monotonic()
    due_seconds = max(check_ins.last_deadline - start_time, 0.0)
    timeout_seconds = min(
        2 * due_seconds + _COMMIT_STALL_TIMEOUTS * check_ins.stall_timeout_seconds, MAX_STOP_SECONDS
    )
    logger.info(
        "stopping after the commit of round %d, within %.0f s; SIGINT stops at once",
        last_round,
        timeout_seconds,
    )
    while state.find_last_held_round():
        is_overdue = time.monotonic() > start_time + timeout_seconds
        if is_overdue or not check_ins.is_job_running() or coordinators.find_problem():
            upload_count = sum(len(open_round.uploads) for open_round in state.rounds.values())
            logger.warning("stopping without a commit, so clients must send %d uploads again", upload_count)
            return
        await asyncio.sleep(_POLL_SECONDS)
