"""The trainer's calls of one round. They block, and belong on the trainer's thread."""

import contextlib
import logging
import math
import threading
from collections.abc import Iterator, Mapping
from dataclasses import replace

import numpy as np

from fedlap.client.compute.blocks import TrainerBlocks
from fedlap.client.compute.round_output import RoundOutput
from fedlap.client.compute.worker_thread import WorkerThread
from fedlap.client.interfaces import RoundPlan, WorkShares
from fedlap.client.revision import Revision
from fedlap.client.trainer import RoundResult
from fedlap.codec.stripes import get_block_values
from fedlap.protocol.errors import IntegrityError, InvalidInputError, NotFoundError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.work import TARGET_SHARE, count_round_tokens

logger = logging.getLogger(__name__)


def run_round(
    blocks: TrainerBlocks,
    check_thread: WorkerThread,
    references: Mapping[int, Revision],
    plan: RoundPlan,
    cancel_event: threading.Event,
) -> RoundOutput:
    """Return an output without a result unless the trainer held the plan's base."""
    blocks.prepare_training(plan.block)
    try:
        with blocks.ignore_errors_while_shared(), _share_cancel_event(blocks, cancel_event):
            output = _train_block(blocks, references, plan, cancel_event)
        if not blocks.has_base(plan):
            cause = "an abandoned call of the trainer was running" if blocks.is_shared else "a check failed"
            logger.error("round %d is not known to have used its base, because %s", plan.round, cause)
            return RoundOutput(plan)
        check = blocks.start_check()
        if blocks.job.spec.overlap and output.is_finite and output.step_count > 0:
            blocks.write_provisional_block(plan.block, output.delta)
    except BaseException as error:
        blocks.record_failed_call()
        if not isinstance(error, IntegrityError | NotFoundError):
            blocks.repair_tensors()  # Otherwise a resync would show the failure of an in-place trainer.
        raise
    return replace(output, corrupt_blocks=check_thread.submit(check.check_all_blocks))


@contextlib.contextmanager
def _share_cancel_event(blocks: TrainerBlocks, event: threading.Event) -> Iterator[None]:
    """The calls after the round get another event, which is never set."""
    set_cancel_event = getattr(blocks.trainer, "set_cancel_event", lambda _: None)
    set_cancel_event(event)
    try:
        yield
    finally:
        set_cancel_event(threading.Event())


def _train_block(
    blocks: TrainerBlocks, references: Mapping[int, Revision], plan: RoundPlan, cancel_event: threading.Event
) -> RoundOutput:
    trainer, job = blocks.trainer, blocks.job
    if hasattr(trainer, "set_round_number"):
        trainer.set_round_number(plan.round)
    losses = None if plan.reference_blocks is None else blocks.evaluate_pair(references)
    if job.comparison:
        return RoundOutput(plan, held_out_losses=losses)
    trainer.start_round(plan.block, plan.seed)
    step_count = 0
    while not cancel_event.is_set() and plan.should_continue(step_count) and trainer.train_step():
        step_count += 1
    result = trainer.finish_round()
    delta = np.ascontiguousarray(result.delta, np.float32).reshape(-1)
    trained = get_block_values(job, plan.block)
    expected_size = trained.count if result.is_trained_only else trained.parameter_count
    if delta.size != expected_size:
        raise InvalidInputError(f"finish_round returned {delta.size} values, expected {expected_size}")
    # The trainer may reuse its array in the next round, while this round's update is still encoded.
    delta = delta.copy() if result.is_trained_only or trained.is_whole_block else trained.gather(delta)
    train_loss = None if result.train_loss is None else float(result.train_loss)
    return RoundOutput(
        plan,
        step_count=step_count,
        weight=max(int(result.example_count), 0),
        work=_compute_work_shares(job, result, step_count),
        train_loss=train_loss,
        held_out_losses=losses,
        # The minimum and the maximum propagate NaN, and need no temporary array.
        is_finite=all(map(math.isfinite, (train_loss or 0.0, delta.min(initial=0), delta.max(initial=0)))),
        delta=delta,
    )


def _compute_work_shares(job: JobDescriptor, result: RoundResult, step_count: int) -> WorkShares:
    """Under a guarantee a step is a number of tokens, however many calls train them."""
    round_tokens, step_share = count_round_tokens(job.spec), step_count / job.spec.local_steps
    token_share = step_share if result.token_count is None else int(result.token_count) / round_tokens
    target_share = token_share
    if result.target_count is not None:
        target_share = int(result.target_count) / (TARGET_SHARE * round_tokens)
    return WorkShares(token_share if job.guarantee else step_share, token_share, target_share)
