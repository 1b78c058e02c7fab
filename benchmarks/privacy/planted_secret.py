"""Rank of a planted six-digit code among candidates, from what each party receives in a round of SmolLM2.

    python -m benchmarks.privacy.planted_secret TRAIN.jsonl

The observer knows the model, the sentence and typical updates, but neither the code nor the client's other
chats. It scores a candidate by the product of what it sees with a filter made from the candidate's gradient.
Each row reports the best of three filters, so chance is slightly above 0.5.
"""

import argparse
import json
import math
import tempfile
from pathlib import Path

import numpy as np
import torch
from fedlap.aggregation.stripes import list_stripes
from msgspec.structs import replace

from benchmarks.privacy.parties import Parties
from benchmarks.quality import Experiment, Settings
from fedlap.aggregation.keystream import sample_words
from fedlap.aggregation.masked import compute_noise_deviation
from fedlap.aggregation.masked_format import BLINDING_WORD_COUNT, PREFIX_SIZE_BYTES, MaskedHeader
from fedlap.aggregation.range_check import SAMPLE_COUNT, create_range_query, draw_samples, sample_mask
from fedlap.codec.ring import centre_words, gather_words
from fedlap.protocol.job import JobSpec
from fedlap.protocol.privacy import STRIPE_COUNT, STRIPE_WIDTH
from fedlap.training.chat_formats import parse_chat
from fedlap.training.chats import ChatFile, list_client_ids, read_chats
from fedlap.training.dataset import ClientDataset

BLOCK, COHORT_SIZE, CANDIDATE_COUNT, TRIAL_COUNT, OTHER_COUNT = 15, 2000, 200, 16, 64
UPLOAD_DRAW_COUNT, SUM_DRAW_COUNT = 40, 400
# Added to the other clients' row and column covariances. The first suits a sum of clients, the last noise.
RIDGES = (0.01, 1.0, 1e4)


def create_record(code: str) -> bytes:
    texts = {"user": "What is the code for my front door?", "assistant": f"Your door code is {code}."}
    return json.dumps(
        {"messages": [{"role": role, "content": text} for role, text in texts.items()]}
    ).encode()


class Recorder:
    """Produces the block's real updates and the candidates' gradients."""

    def __init__(self, train_path: Path, directory: Path) -> None:
        spec = JobSpec(rounds=30, clients_per_round=COHORT_SIZE, secure_aggregation=False)
        self.experiment = Experiment(Settings(population=1), spec, train_path, directory)
        self._directory = directory
        self._tensors = self.experiment.job.layout.blocks[BLOCK].tensors

    def split_block(self, values: torch.Tensor) -> dict[str, torch.Tensor]:
        parts = values.split([math.prod(tensor.shape) for tensor in self._tensors])
        return {
            tensor.name: part.view(tensor.shape) for tensor, part in zip(self._tensors, parts, strict=True)
        }

    def train_update(self, records: list[bytes], seed: int) -> np.ndarray:
        trainer, path = self.experiment.trainer, self._directory / f"{seed}.jsonl"
        path.write_bytes(b"\n".join(records) + b"\n")
        trainer.dataset = ClientDataset(ChatFile(path), self.experiment.encoder)
        trainer.start_round(BLOCK, seed)
        for _ in range(self.experiment.spec.local_steps):
            trainer.train_step()
        return trainer.finish_round().delta

    def compute_gradient(self, code: str) -> np.ndarray:
        block = torch.tensor(self.experiment.initial_blocks[BLOCK]).view(torch.bfloat16).float()
        values = {name: part.requires_grad_() for name, part in self.split_block(block).items()}
        examples = list(self.experiment.encoder.encode_chats([parse_chat(create_record(code), 1)]))
        self.experiment.trainer.model.accumulate_gradients(examples, values)
        return torch.cat([part.grad.flatten() for part in values.values()]).numpy()

    def create_filters(self, gradients: np.ndarray, updates: np.ndarray, ridge: float) -> np.ndarray:
        """Return, per candidate, what distinguishes its step, whitened against `updates`."""
        filters = torch.from_numpy(gradients.mean(0) - gradients)
        offset = 0
        for tensor in self._tensors:
            part = slice(offset, offset := offset + math.prod(tensor.shape))
            if len(tensor.shape) < 2:
                filters[:, part] = 0
                continue
            matrices = torch.from_numpy(updates[:, part]).reshape(-1, *tensor.shape)
            row_factor, column_factor = (
                torch.linalg.inv(covariance / covariance.diag().mean() + ridge * torch.eye(len(covariance)))
                for covariance in (
                    sum(item @ item.T for item in matrices),
                    sum(item.T @ item for item in matrices),
                )
            )
            # Adam divides each matrix by about the RMS of its gradients.
            steps = filters[:, part].reshape(-1, *tensor.shape) / float(
                np.sqrt(np.mean(gradients[:8, part] ** 2))
            )
            filters[:, part] = (row_factor @ steps @ column_factor).flatten(1) * (1 + ridge) ** 2
        return filters.numpy()


class Views:
    """What the parties receive of one client's update, in the coordinates that the client sends."""

    def __init__(self, recorder: Recorder) -> None:
        job = recorder.experiment.job
        self._round = job.schedule.index(BLOCK) + 1
        self._plain = Parties(job)
        self._masked = Parties(replace(job, spec=replace(job.spec, secure_aggregation=True)))
        self.masking, self._terms = self._masked.job.masking, self._masked.get_terms(self._round, 0)
        self.noise_deviation = compute_noise_deviation(self.masking, job.count_parameters(self._round))
        indices = np.arange(job.count_parameters(self._round))
        order = np.argsort(list_stripes(self._terms.first_stripe, STRIPE_COUNT))[
            indices // STRIPE_WIDTH % STRIPE_COUNT
        ]
        rows = indices // (STRIPE_COUNT * STRIPE_WIDTH)
        is_sent = order < self.masking.max_stripes
        self.sent_indices = indices[is_sent]
        self._word_indices = (
            (rows * self.masking.max_stripes + order) * STRIPE_WIDTH + indices % STRIPE_WIDTH
        )[is_sent]

    def decode_plain_upload(self, delta: np.ndarray) -> np.ndarray:
        terms = self._plain.get_terms(self._round, 0)
        payload = self._plain.encode_update(terms, delta)
        return self._plain.release_mean(self._round, [(payload, self._plain.check_update(terms, payload))])

    def receive_upload(self, delta: np.ndarray) -> dict[str, np.ndarray]:
        payload, bits = self._masked.encode_update(self._terms, delta), self.masking.ring_bits
        header, mask_seed = MaskedHeader.parse(payload), self._masked.open_mask_seed(payload)
        word_indices = BLINDING_WORD_COUNT + self._word_indices
        words = gather_words(payload[PREFIX_SIZE_BYTES:], word_indices, bits)
        query = create_range_query(payload, "0" * 64)
        sums, _ = sample_mask(header, query.seed, mask_seed).unmask_query(query)
        # The transpose of the sampling gives each sampled word its sum, with its sign.
        draws, sample_indices = draw_samples(header, query.seed, 0, SAMPLE_COUNT)
        terms = np.where(draws & 128, 1, -1) * sums[draws % BLINDING_WORD_COUNT]
        mask = sample_words(mask_seed, word_indices, self._masked.scheme.sum_dtype)
        return {
            "aggregator": centre_words(words, bits).astype(np.float32),
            "key holders": np.bincount(sample_indices, terms, word_indices.max() + 1)[word_indices].astype(
                np.float32
            ),
            "both": centre_words(words - mask, bits).astype(np.float32),
        }


def normalise_rows(filters: np.ndarray) -> np.ndarray:
    return filters / np.linalg.norm(filters, axis=1, keepdims=True)


def measure_ranks(scores: np.ndarray, true_indices: np.ndarray) -> tuple[float, float, float]:
    """Return the AUC, its standard error and the share of first ranks. Axes: trial, draw, candidate."""
    ranks = (scores >= np.take_along_axis(scores, true_indices[:, None, None], 2)).sum(2)
    areas = 1 - (ranks.mean(1) - 1) / (CANDIDATE_COUNT - 1)
    return areas.mean(), areas.std(ddof=1) / math.sqrt(len(areas)), np.mean(ranks == 1)


def score_views(views, filters, targets, other_levels, generator) -> dict[str, np.ndarray]:
    """Scores are linear in an update, so the other clients and the noise are added to the scores."""
    plain_scores = np.array([normalise_rows(filters) @ views.decode_plain_upload(delta) for delta in targets])
    filters = normalise_rows(filters[:, views.sent_indices])
    scores = {party: [] for party in ("aggregator", "key holders", "both")}
    for delta in targets:
        uploads = [views.receive_upload(delta) for _ in range(UPLOAD_DRAW_COUNT)]
        for party, trials in scores.items():
            trials.append(np.array([upload[party] for upload in uploads]) @ filters.T)
    own_scores, shape = np.array(scores["both"])[:, :1], (len(targets), SUM_DRAW_COUNT)
    # The rest of the stripes' clients are Gaussian with the real clients' covariance and a known mean.
    other_scores = (other_levels - other_levels.mean(0)) @ filters.T
    stripe_count = COHORT_SIZE * views.masking.max_stripes // STRIPE_COUNT
    cohort = generator.standard_normal((*shape, len(other_scores))) @ other_scores
    cohort *= math.sqrt((stripe_count - 1) / (len(other_scores) - 1))
    noise = generator.multivariate_normal(
        np.zeros(len(filters)), filters @ filters.T, shape, check_valid="ignore"
    )
    noise *= views.noise_deviation
    return {
        "A plain 4-bit upload": plain_scores[:, None],
        "An aggregator: the masked upload": np.array(scores["aggregator"]),
        "The key holders: the range check": np.array(scores["key holders"]),
        "Both, colluding: the unmasked stripes": np.array(scores["both"]),
        "A version, without noise": own_scores + cohort,
        "A version, with the default noise": own_scores + cohort + noise,
        "The same, with all other updates known": own_scores + noise,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("train", type=Path, help="chats with client ids")
    train_path, generator = parser.parse_args().train, np.random.default_rng(1)
    clients = {client_id: [] for client_id in generator.permutation(list_client_ids(train_path))}
    for chat in read_chats(train_path):
        clients[chat.client_id].append(chat.record)
    records = list(clients.values())
    codes = [f"{code:06d}" for code in generator.choice(10**6, CANDIDATE_COUNT, replace=False)]
    true_indices = generator.choice(CANDIDATE_COUNT, TRIAL_COUNT, replace=False)
    with tempfile.TemporaryDirectory() as directory:
        recorder = Recorder(train_path, Path(directory))
        others = np.array(
            [recorder.train_update(item, seed) for seed, item in enumerate(records[:OTHER_COUNT])]
        )
        # A client with no more chats than steps trains on all of them, so its round includes the code once.
        small_clients = (
            item for item in records[OTHER_COUNT:] if len(item) < recorder.experiment.spec.local_steps
        )
        targets = [
            recorder.train_update([create_record(codes[index]), *item], OTHER_COUNT + trial)
            for trial, (index, item) in enumerate(zip(true_indices, small_clients, strict=False))
        ]
        gradients = np.array([recorder.compute_gradient(code) for code in codes])
    views, results = Views(recorder), {}
    fitted, held_out = np.split(others, 2)
    other_levels = np.array([views.receive_upload(delta)["both"] for delta in held_out])
    for ridge in RIDGES:
        filters = recorder.create_filters(gradients, fitted, ridge)
        for view, scores in score_views(views, filters, targets, other_levels, generator).items():
            results.setdefault(view, []).append((*measure_ranks(scores, true_indices), ridge))
    print(f"Noise multiplier {views.masking.noise_multiplier:.3g}; chance is AUC 0.5 and 0.5% first")
    for view, rows in results.items():
        area, error, first_share, ridge = max(rows)
        print(f"{view:42} AUC {area:.3f} +- {error:.3f}, first in {first_share:.1%} (ridge {ridge:g})")


if __name__ == "__main__":
    main()
