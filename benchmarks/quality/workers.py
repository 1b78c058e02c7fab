"""Processes that each run the shipped trainer, on one core, for a share of a round's clients."""

import contextlib
import itertools
import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import torch

from benchmarks.quality.parties import Parties
from benchmarks.quality.server import write_chats
from fedlap.client.compute.blocks import compute_provisional_scale
from fedlap.codec.floats import add_scaled_delta
from fedlap.codec.stripes import get_block_values
from fedlap.training.chats.files import ChatFile, read_chats
from fedlap.training.dataset import ClientDataset
from fedlap.training.evaluation.drift import compute_divergences, record_baseline
from fedlap.training.evaluation.general_prompts import GENERAL_PROMPTS
from fedlap.training.memorisation import MemorisationGuard
from fedlap.training.pytorch.causal_model import load_encoder
from fedlap.training.pytorch.loss import compute_total_loss
from fedlap.training.trainer import ChatTrainer

_worker = None


class Worker:
    def __init__(self, job, directory, blocks, held_out_path, share):
        """`share` is this worker's slice of the held-out chats and of the prompts for drift."""
        self._job, self._directory, self._blocks = job, directory, blocks
        self._trainer = ChatTrainer(held_out_path)
        self._trainer.load_model(job, directory, blocks.__getitem__)
        self._encoder = load_encoder(directory, job.spec.max_length)
        self._examples = list(self._encoder.encode_chats(read_chats(held_out_path)[share]))
        self._baseline = record_baseline(
            self._trainer.backend.model.module, self._encoder, GENERAL_PROMPTS[share]
        )
        self._provisional_blocks = {}

    def write_block(self, block, bits):
        self._blocks[block] = bits
        self._trainer.write_block(block, bits)

    def compute_gradient(self, round_number, client, chats):
        """Return the summed gradient of all of `chats` for the round's trained values."""
        backend, block = self._trainer.backend, self._job.get_block(round_number)
        path = write_chats(self._directory / f"client{client}.jsonl", chats)
        examples, values = (
            list(self._encoder.encode_chats(read_chats(path))),
            backend.read_trained_values(block),
        )
        backend.accumulate_gradients(examples, block, values, gradient := np.zeros_like(values))
        return gradient

    def evaluate_model(self):
        """Return the summed held-out loss and drift, each with its token count."""
        divergences = torch.cat(compute_divergences(self._trainer.backend.model.module, self._baseline))
        loss_sum, target_count = compute_total_loss(self._trainer.backend.model.module, self._examples)
        return loss_sum, target_count, divergences.sum().item(), len(divergences)

    def train_client(self, round_number, client, chats):
        """Return the payload of a client that trains on `chats`."""
        job, trainer, block = self._job, self._trainer, self._job.get_block(round_number)
        generator = np.random.default_rng([job.spec.seed, round_number, client])
        path = write_chats(self._directory / f"client{client}.jsonl", chats)
        chat_file = ChatFile(path)
        chat_file.index["is_held_out"] = False  # Every client trains the same number of chats.
        trainer.dataset = ClientDataset(chat_file, self._encoder)
        trainer._guard = MemorisationGuard()  # Each call stands for a new client.
        if client in self._provisional_blocks:
            trainer.write_block(*self._provisional_blocks[client])
        trainer.start_round(block, int(generator.integers(2**32)))
        for _ in range(job.spec.local_steps):
            trainer.train_step()
        delta = trainer.finish_round().delta
        if job.spec.overlap:
            self._provisional_blocks[client] = block, self._create_provisional_block(block, delta)
        return Parties(job).encode_update(round_number, delta, generator)

    def _create_provisional_block(self, block, delta):
        trained, bits = get_block_values(self._job, block), self._blocks[block].copy()
        values, scale = trained.gather(bits), compute_provisional_scale(self._job, delta)
        add_scaled_delta(values, delta, scale, self._job.layout.dtype, values)
        trained.scatter(values, bits)
        return bits


def _start_worker(*arguments):
    global _worker
    torch.set_num_threads(1)
    _worker = Worker(*arguments)


def _call_worker(method, *arguments):
    return method(_worker, *arguments)


class WorkerPool(contextlib.ExitStack):
    def __init__(self, process_count, job, directory, blocks, held_out_path):
        super().__init__()
        context = multiprocessing.get_context("spawn")
        self._executors = [self.enter_context(ProcessPoolExecutor(1, context)) for _ in range(process_count)]
        self._shares = [slice(index, None, process_count) for index in range(process_count)]
        self._run_all(lambda share: (_start_worker, job, directory, blocks, held_out_path, share))

    def call_all(self, method, *arguments):
        return self._run_all(lambda _: (_call_worker, method, *arguments))

    def map_clients(self, method, round_number, client_chats):
        """Return the result of the Worker's `method` for each client. A client keeps its worker."""
        pairs = zip(enumerate(client_chats), itertools.cycle(self._executors))
        futures = [pool.submit(_call_worker, method, round_number, *item) for item, pool in pairs]
        return [future.result() for future in futures]

    def _run_all(self, create_call):
        pairs = zip(self._executors, self._shares, strict=True)
        return [future.result() for future in [pool.submit(*create_call(share)) for pool, share in pairs]]
