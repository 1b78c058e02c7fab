"""Rank of a planted six-digit code among candidates, from all that each party receives in a private job.

    python -m benchmarks.privacy.planted_secret DIALOGUES.json.gz --clients 2000

Each target client trains the code, with its few other chats, in every round that its budget pays for. The
observer knows the versions, the sentence and other clients' chats. Its filter for a candidate is the update
that those clients would send if they held the candidate, which is the best one when noise dominates.
"""

import argparse
import itertools
import math
import os
import tempfile
from pathlib import Path
from statistics import NormalDist

import numpy as np

from benchmarks.privacy.parties import Parties, open_mask_seed, plan_masking
from benchmarks.quality import DEFAULT_MODEL, Dialogues, encode_chats
from fedlap.aggregation.masking.keystream import generate_words
from fedlap.aggregation.masking.masked_format import FIRST_VALUE_SUM, PREFIX_SIZE_BYTES, MaskedHeader
from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.aggregation.privacy.allowance import Allowance
from fedlap.aggregation.privacy.noise import compute_draw_deviation
from fedlap.codec.ring import centre_words, unpack_words
from fedlap.codec.stripes import get_block_values
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.privacy import FULL_NORM_FACTOR
from fedlap.rehearsal.model_state import BaseModel, ModelState
from fedlap.rehearsal.workers import Worker, WorkerPool
from fedlap.training.backend_choice import BackendOptions
from fedlap.training.chats.formats import parse_chat
from fedlap.training.update_rules import GradientRoot

# Every candidate is the code of one trial, and trial i has the other chats of target i mod TARGET_COUNT.
CANDIDATE_COUNT, TARGET_COUNT, BACKGROUND_COUNT = 96, 16, 8
UPLOAD_DRAW_COUNT, SUM_DRAW_COUNT = 6, 2000
FLEET_FACTOR = 10


def create_chat(code):
    texts = {"user": "What is the code for my front door?", "assistant": f"Your door code is {code:06d}."}
    return [{"role": role, "content": text} for role, text in texts.items()]


def list_norm_factors(job):
    """Return them by round, for a client that stays from round 1 for as long as it can pay."""
    allowance, norm_factors = Allowance(job, compute_max_cost(job.guarantee.epsilon)), {}
    for number in range(1, allowance.count_remaining_rounds() + 1):
        allowance, norm_factors[number] = allowance.charge_round(number)
    return norm_factors


def compute_gradient(worker, block, chats):
    """Return the summed gradient of all of `chats` for the block's trained values."""
    examples = list(
        worker.evaluator.encoder.encode_chats(parse_chat(encode_chats([chat]), 1) for chat in chats)
    )
    values = worker.trainer.backend.read_trained_values(block)
    worker.trainer.backend.accumulate_gradients(examples, block, values, gradient := np.zeros_like(values))
    return gradient


def compute_updates(job, block, gradients):
    """Return the update for each summed gradient, by the shipped trainer's rule for heavy noise."""
    updates = []
    for gradient in gradients:
        rule = GradientRoot(job, block, np.zeros_like(gradient, np.float32))
        rule.apply_gradient(gradient, 1.0)
        updates.append(rule.compute_update())
    return np.array(updates)


def receive_upload(payload):
    """Return the values that an aggregator sees, alone and with the key holders, in upload order."""
    header = MaskedHeader.parse(payload)
    words = unpack_words(payload[PREFIX_SIZE_BYTES:], header.sum_count, header.ring_bits)[FIRST_VALUE_SUM:]
    mask = generate_words(open_mask_seed(payload), FIRST_VALUE_SUM, words.size, words.dtype)
    return np.array([centre_words(item, header.ring_bits) for item in (words, words - mask)], np.float32)


class Observer:
    """Scores are linear in the updates, so it keeps only their inner products over the rounds."""

    def __init__(self, job, generator):
        self._job, self._generator = job, generator
        self._gram = 0.0
        """Of the filters, the trials' updates and the background's, after the noise is decorrelated."""
        self._earlier_rows = {}
        self._upload_scores = np.zeros((2, CANDIDATE_COUNT, UPLOAD_DRAW_COUNT, CANDIDATE_COUNT))

    def record_round(self, number, background, targets, candidates):
        """The arrays hold the summed gradients of each client's chats, and of each candidate's chat."""
        job, block = self._job, self._job.get_block(number)
        masking, trained = job.masking, get_block_values(job, block)

        def convert_to_levels(updates):
            levels = np.array([trained.arrange_for_upload(update, job.stripe_count) for update in updates])
            return (levels / np.float32(masking.scale)).clip(-masking.max_level, masking.max_level)

        expected = sum(
            convert_to_levels(compute_updates(job, block, item + candidates)) for item in background
        )
        expected /= BACKGROUND_COUNT
        filters, others = (
            expected - expected.mean(0),
            convert_to_levels(compute_updates(job, block, background)),
        )
        updates = compute_updates(job, block, np.resize(targets, candidates.shape) + candidates)
        rows = np.concatenate(
            (filters, convert_to_levels(updates) - expected.mean(0), others - others.mean(0))
        )
        norm_factor = list_norm_factors(job)[number]
        rows *= (norm := norm_factor / FULL_NORM_FACTOR)
        earlier_rows = self._earlier_rows.get(block, np.zeros_like(rows))
        products = rows @ (rows / 2 + earlier_rows).T
        self._gram += np.float64(products + products.T)
        self._earlier_rows[block] = job.guarantee.noise_correlation * (earlier_rows + rows)
        for trial, update in enumerate(updates):
            payloads = [
                Parties(job).encode_update(number, update, self._generator, norm_factor)
                for _ in range(UPLOAD_DRAW_COUNT)
            ]
            views = np.stack([receive_upload(payload) for payload in payloads], 1)
            views[1] -= norm * expected.mean(0)
            self._upload_scores[:, trial] += norm * (views.reshape(-1, views.shape[2]) @ filters.T).reshape(
                2, UPLOAD_DRAW_COUNT, -1
            )

    def print_results(self):
        job, count, shape = self._job, CANDIDATE_COUNT, (CANDIDATE_COUNT, SUM_DRAW_COUNT)
        filter_gram, own_scores, other_scores = np.split(self._gram[:, :count], [count, 2 * count])
        deviation = compute_draw_deviation(job.masking, job.count_parameters(1))
        noise = deviation * self._generator.multivariate_normal(
            np.zeros(count), filter_gram, shape, check_valid="ignore"
        )
        # The other clients are Gaussian, with the background's covariance and a known mean.
        cohort = self._generator.standard_normal((*shape, BACKGROUND_COUNT)) @ other_scores
        cohort *= math.sqrt((job.spec.clients_per_round - 1) / (BACKGROUND_COUNT - 1))
        for view, scores in {
            "The operator: the masked uploads": self._upload_scores[0],
            "The operator: the sums": own_scores[:, None] + cohort + noise,
            "The same, and all other updates": own_scores[:, None] + noise,
            "Control: the sums without noise": own_scores[:, None] + cohort,
            "Control: the unmasked uploads": self._upload_scores[1],
        }.items():
            scores = scores / np.sqrt(filter_gram.diagonal())
            ranks = (scores >= scores.diagonal(0, 0, 2).T[..., None]).sum(2)
            print_areas(view, 1 - (ranks.mean(1) - 1) / (count - 1), f"first in {np.mean(ranks == 1):.1%}")
        print_areas("Any observer of the sums: the limit", self._compute_best_areas(deviation))

    def _compute_best_areas(self, deviation):
        """An observer that knows all other chats picks the nearer of two codes' updates."""
        gram, areas = self._gram[CANDIDATE_COUNT:, CANDIDATE_COUNT:], []
        for first in range(CANDIDATE_COUNT):
            second = (first + TARGET_COUNT) % CANDIDATE_COUNT
            distance = math.sqrt(gram[first, first] + gram[second, second] - 2 * gram[first, second])
            areas.append(NormalDist().cdf(distance / deviation / 2))
        return np.array(areas)


def print_areas(view, areas, suffix=""):
    """Trials of one target share its chats, so the standard error is that of the targets' means."""
    means = areas.reshape(-1, TARGET_COUNT).mean(0)
    print(f"{view:38} AUC {means.mean():.3f} +- {means.std(ddof=1) / math.sqrt(TARGET_COUNT):.3f} {suffix}")


def observe_job(arguments, directory):
    generator, dialogues = np.random.default_rng(1), Dialogues(arguments.dialogues)
    spec = JobSpec(
        rounds=300,
        clients_per_round=arguments.clients,
        fleet_size=FLEET_FACTOR * arguments.clients,
        privacy_epsilon=8,
    )
    base = BaseModel(arguments.model, directory)
    job = plan_masking(create_descriptor("benchmark", spec, base.layout))
    server, observer = ModelState(base, job), Observer(job, generator)
    clients = dialogues.list_clients(lambda _: arguments.chats)
    chats = [item for item in clients if len(item) == arguments.chats][: BACKGROUND_COUNT + TARGET_COUNT]
    chats += [[create_chat(code)] for code in generator.choice(10**6, CANDIDATE_COUNT, replace=False)]
    numbers = list(itertools.islice(list_norm_factors(job), arguments.max_rounds))
    print(f"Noise multiplier {job.masking.noise_multiplier:.3g}, {len(numbers)} rounds", flush=True)
    with WorkerPool(arguments.processes, job, base, [], BackendOptions()) as workers:
        for number in numbers:
            block, parties = job.get_block(number), Parties(job)
            gradients = np.array(workers.map_tasks(compute_gradient, [(block, item) for item in chats]))
            background, targets, candidates = np.split(gradients, [BACKGROUND_COUNT, -CANDIDATE_COUNT])
            observer.record_round(number, background, targets, candidates)
            updates = compute_updates(job, block, background)
            payloads = [parties.encode_update(number, update, generator) for update in updates]
            server.apply_mean(block, parties.release_mean(number, payloads, arguments.clients))
            workers.call_workers(Worker.write_block, block, server.blocks[block])
    observer.print_results()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("dialogues", type=Path, help=Dialogues.__doc__)
    parser.add_argument("--clients", type=int, default=2000, help="clients per round")
    parser.add_argument("--chats", type=int, default=8, help="a client's chats beside the code")
    parser.add_argument("--max-rounds", type=int)
    parser.add_argument("--model", default=DEFAULT_MODEL)
    parser.add_argument("--processes", type=int, default=min(os.cpu_count(), 8))
    with tempfile.TemporaryDirectory() as directory:
        observe_job(parser.parse_args(), Path(directory))


if __name__ == "__main__":
    main()
