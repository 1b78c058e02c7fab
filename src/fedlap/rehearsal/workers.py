"""Processes that each run the shipped trainer on one core, for a share of a round's trained clients."""

import contextlib
import itertools
import logging
import math
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import Future, ProcessPoolExecutor
from dataclasses import replace
from typing import Any, NamedTuple, TypeVar

import numpy as np

from fedlap.aggregation.masking.masked import Sums
from fedlap.client.compute.blocks import compute_provisional_scale
from fedlap.client.trainer import BlockBits
from fedlap.codec.floats import add_scaled_delta
from fedlap.codec.kernels import Floats
from fedlap.codec.stripes import get_block_values
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.work import count_step_tokens
from fedlap.rehearsal.cohort_mean import compute_terms
from fedlap.rehearsal.model_state import BaseModel
from fedlap.rehearsal.participation import CountedUpdate
from fedlap.training.backend_choice import BackendOptions
from fedlap.training.chats.files import ChatFile
from fedlap.training.chats.formats import Chat
from fedlap.training.dataset import ClientDataset
from fedlap.training.evaluation.blocks import BlockEvaluator
from fedlap.training.memorisation import MemorisationGuard
from fedlap.training.step_meter import count_packed_tokens
from fedlap.training.trainer import ChatTrainer

ResultT = TypeVar("ResultT")


class ClientTask(NamedTuple):
    round: int
    update: CountedUpdate
    chat_records: bytes
    guard: MemorisationGuard
    previous_delta: Floats | None
    """It stands for the client's update of the previous round, in its provisional block."""


class ClientResult(NamedTuple):
    delta: Floats
    terms: Sums
    guard: MemorisationGuard


class _CohortTrainer(ChatTrainer):
    """One loaded model that trains for one client after another, without a clock."""

    def select_client(self, dataset: ClientDataset, guard: MemorisationGuard) -> None:
        self.dataset, self._guard = dataset, guard
        guard.select_job(self._job)

    def train_steps(self, step_count: int) -> None:
        """Under a guarantee a step can exceed its tokens, and then leaves less time for the others."""
        assert self._round is not None
        max_token_count = step_count * count_step_tokens(self._job.spec) if self._job.guarantee else math.inf
        packed_tokens = count_packed_tokens(self._job, self.backend)
        for _ in range(step_count):
            token_count = sum(len(example.token_ids) for example, _ in self._round.loss_sums)
            self._packed_tokens = min(packed_tokens, max_token_count - token_count)
            if token_count >= max_token_count or not self.train_step():
                break


class Worker:
    def __init__(
        self,
        job: JobDescriptor,
        base: BaseModel,
        held_out_chats: list[Chat],
        options: BackendOptions,
        share: slice,
    ) -> None:
        """`share` selects this worker's held-out chats and prompts for drift."""
        self.job = job
        self._blocks = [base.read_block(block) for block in range(len(job.layout.blocks))]
        self.evaluator = BlockEvaluator(job, base.asset_directory, self._blocks, held_out_chats, share)
        self._chat_path = base.asset_directory / f"chats-{share.start}.jsonl"
        self._chat_path.write_bytes(b"")
        self.trainer = _CohortTrainer(self._chat_path, backend_options=replace(options, thread_count=1))
        self.trainer.load_model(job, base.asset_directory, self._blocks.__getitem__)

    def write_block(self, block: int, bits: BlockBits) -> None:
        self._blocks[block] = bits
        self.trainer.write_block(block, bits)

    def sum_losses(self, newer_blocks: Mapping[int, BlockBits]) -> list[tuple[float, int]]:
        """Only the evaluator gets `newer_blocks`, because with overlap the trainer is one version behind."""
        return self.evaluator.sum_losses(self._merge_blocks(newer_blocks))

    def sum_divergences(self, newer_blocks: Mapping[int, BlockBits]) -> list[tuple[float, int]]:
        return self.evaluator.sum_divergences(self._merge_blocks(newer_blocks))

    def _merge_blocks(self, newer_blocks: Mapping[int, BlockBits]) -> list[BlockBits]:
        return [newer_blocks.get(block, bits) for block, bits in enumerate(self._blocks)]

    def list_example_lengths(self, chat_records: bytes, count: int) -> list[int]:
        """Return the lengths of the first `count` examples that a client with `chat_records` draws."""
        (dataset := self._create_dataset(chat_records)).start_round(self.job.spec.seed)
        return [len(example.token_ids) for example in dataset.draw_batch(count)]

    def _create_dataset(self, chat_records: bytes) -> ClientDataset:
        self._chat_path.write_bytes(chat_records)
        return ClientDataset(ChatFile(self._chat_path), self.evaluator.encoder)

    def train_client(self, task: ClientTask) -> ClientResult:
        job, trainer = self.job, self.trainer
        generator = np.random.default_rng([job.spec.seed, task.round, task.update.phone_index])
        trainer.select_client(self._create_dataset(task.chat_records), task.guard)
        if job.spec.overlap and task.round > 1:
            self._write_provisional_block(job.get_block(task.round - 1), task.previous_delta)
        trainer.start_round(job.get_block(task.round), int(generator.integers(2**32)))
        trainer.train_steps(task.update.real_step_count or task.update.step_count)
        result = trainer.finish_round()
        is_finite = np.isfinite(result.delta).all() and np.isfinite(result.train_loss or 0)
        delta = result.delta if is_finite else np.zeros_like(result.delta)
        terms = compute_terms(job, task.round, task.update, delta, generator.bytes(32))
        return ClientResult(delta, terms, task.guard)

    def _write_provisional_block(self, block: int, delta: Floats | None) -> None:
        trained, bits = get_block_values(self.job, block), self._blocks[block].copy()
        if delta is not None:
            values, scale = trained.gather(bits), compute_provisional_scale(self.job, delta)
            add_scaled_delta(values, delta, scale, self.job.layout.dtype, values)
            trained.scatter(values, bits)
        self.trainer.write_block(block, bits)


_worker: Worker


def _prepare_process() -> None:
    """The parent handles an interrupt, and reports problems of the chats. A worker ends with its parent."""

    def exit_with_parent() -> None:
        parent = multiprocessing.parent_process()
        assert parent is not None
        parent.join()
        os._exit(1)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    logging.disable(logging.WARNING)
    threading.Thread(target=exit_with_parent, daemon=True).start()


def _create_worker(*arguments: Any) -> None:
    global _worker
    _worker = Worker(*arguments)


def _call_worker(function: Callable[..., ResultT], *arguments: Any) -> ResultT:
    return function(_worker, *arguments)


class WorkerPool(contextlib.ExitStack):
    """The workers load their models in the background until the first call."""

    def __init__(
        self,
        process_count: int,
        job: JobDescriptor,
        base: BaseModel,
        held_out_chats: Sequence[Chat],
        options: BackendOptions,
    ) -> None:
        super().__init__()
        context = multiprocessing.get_context("spawn")
        self._executors = [
            self.enter_context(ProcessPoolExecutor(1, context, _prepare_process))
            for _ in range(process_count)
        ]
        self._startups: list[Future[None]] = [
            executor.submit(
                _create_worker, job, base, held_out_chats, options, slice(index, None, process_count)
            )
            for index, executor in enumerate(self._executors)
        ]

    def call_workers(self, function: Callable[..., ResultT], *arguments: Any) -> list[ResultT]:
        """Return function(worker, *arguments) of every worker."""
        return self.map_tasks(function, [arguments] * len(self._executors))

    def map_tasks(self, function: Callable[..., ResultT], tasks: Iterable[tuple[Any, ...]]) -> list[ResultT]:
        """Return function(worker, *task) for each of `tasks`, which the workers take in turn."""
        for startup in self._startups:
            startup.result()
        pairs = zip(tasks, itertools.cycle(self._executors))
        futures = [executor.submit(_call_worker, function, *task) for task, executor in pairs]
        return [future.result() for future in futures]
