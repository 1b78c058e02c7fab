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
    start_time = time.monotonic()
    timeouts = {
        job_id: min(
            2 * max(replies.get_last_deadline() - start_time, 0.0)
            + _COMMIT_STALL_TIMEOUTS * replies.job.stall_timeout_seconds,
            MAX_STOP_SECONDS,
        )
        for job_id, replies in check_ins.invitations.jobs.items()
    }
    for job_id, session in state.sessions.items():
        if last_round := session.find_last_held_round():
            logger.info(
                "stopping after the commit of round %d of job %s, within %.0f s; SIGINT stops at once",
                *(last_round, job_id, timeouts.get(job_id, 0.0)),
            )

    def is_commit_expected(job_id: str) -> bool:
        return time.monotonic() <= start_time + timeouts.get(job_id, 0.0) and check_ins.is_job_running(job_id)

    while held_rounds := [item for item in state.list_rounds() if item.uploads]:
        if coordinators.find_problem() or not any(
            is_commit_expected(item.job.job_id) for item in held_rounds
        ):
            upload_count = sum(len(item.uploads) for item in held_rounds)
            logger.warning("stopping without a commit, so clients must send %d uploads again", upload_count)
            return
        await asyncio.sleep(_POLL_SECONDS)
