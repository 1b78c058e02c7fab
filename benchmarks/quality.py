"""Held-out loss of federated training under different settings, in one process per run.

    python benchmarks/quality.py TRAIN.jsonl EVAL.jsonl 'seed=1' 'seed=1 overlap=false upload_bits=16'

Each quoted argument is a run: keys of `Settings` or of the job specification, over the values in
scenarios/real_training.toml. A run prints one line of JSON. It uses the shipped trainer, update
validation, quantiser, fold and patch coder; only the network and the clock are absent.
"""

import argparse
import json
import multiprocessing
import random
import tempfile
import time
import tomllib
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import torch

from fedlap.codec.floats import convert_to_float32, round_to_bits
from fedlap.codec.fold import compute_mean, fold_updates, get_fraction_bits
from fedlap.codec.patch import encode_patch
from fedlap.codec.update import UpdateHeader, UpdateValidator, encode_update
from fedlap.model.importer import import_checkpoint
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.storage.blobs import BlobStore
from fedlap.training.causal_model import compute_mean_loss, load_tokenizer
from fedlap.training.chats import list_client_ids, read_chats
from fedlap.training.dataset import ClientDataset
from fedlap.training.examples import create_examples
from fedlap.training.memorisation import MemorisationGuard
from fedlap.training.trainer import TransformersTrainer

SCENARIO = tomllib.loads((Path(__file__).parent / "scenarios" / "real_training.toml").read_text())
BASE_DIGEST = "0" * 64
# About what the client library's time budget for held-out evaluation allows at 8 steps a round.
EVALUATION_INTERVAL_ROUNDS = 5


class Settings(msgspec.Struct, frozen=True):
    model: str = SCENARIO["model"]["name"]
    population: int = SCENARIO["fleet"]["population"]
    max_chats: int | None = None
    """Chats per client."""
    guard: tuple[float, ...] = ()
    """Arguments of MemorisationGuard. [0] turns it off."""
    min_steps: int | None = None
    """Give each client a fixed step count between this and local_steps."""
    weighting: str = "examples"
    """examples, uniform, or normalised: each update scaled up to local_steps and weighted by examples."""
    evaluation_stride: int = 1
    """Evaluate on every n-th held-out chat."""


class Experiment:
    def __init__(self, settings: Settings, spec: JobSpec, train_path: Path, directory: Path) -> None:
        self.settings, self.spec = settings, spec
        store = BlobStore(directory / "blobs", is_durable=False)
        model = import_checkpoint(settings.model, store.write_chunks)
        for asset in model.layout.assets:
            (directory / asset.file_name).symlink_to(store.get_path(asset.digest))
        self.job = create_descriptor("quality", spec, model.layout)
        self.dtype = model.layout.dtype
        self.blocks = [np.fromfile(store.get_path(digest), np.uint16) for digest in model.block_digests]
        self.masters = [convert_to_float32(bits, self.dtype) for bits in self.blocks]
        self.tokenizer = load_tokenizer(directory)
        client_ids = list_client_ids(train_path)[: settings.population]
        random.Random(spec.seed).shuffle(client_ids)
        self.trainer = TransformersTrainer(train_path, client_ids[0])
        self.trainer.load_model(self.job, directory, self.blocks.__getitem__)
        chats = read_chats(train_path)
        self.datasets = [
            ClientDataset(
                self.tokenizer,
                [chat for chat in chats if chat.client_id == client_id][: settings.max_chats],
                spec.max_length,
            )
            for client_id in client_ids
        ]
        for dataset in self.datasets:
            dataset.guard = MemorisationGuard(*settings.guard)
            self.trainer.dataset = dataset
            self.trainer.evaluate_held_out()
        self.provisional_blocks: dict[int, np.ndarray] = {}
        self.base_bits: np.ndarray | None = None
        """The previous round's block as it was before that round."""
        self.records: dict[str, list[float]] = {"patch_bits": [], "rms": [], "magnitude": [], "steps": []}

    def select_cohort(self, round_number: int) -> list[int]:
        """Rotate the cohort's slots at staggered rounds. The default tenure covers the fleet once."""
        cohort_size, population = self.spec.clients_per_round, self.settings.population
        tenure_rounds = self.spec.tenure_rounds or max(self.spec.rounds * cohort_size // population, 1)
        clients = range((round_number - 1) * cohort_size // tenure_rounds, population * self.spec.rounds)
        return [client % population for client in clients[:cohort_size]]

    def train_client(self, client: int, round_number: int) -> tuple[np.ndarray, UpdateHeader]:
        self.trainer.dataset = self.datasets[client]
        step_limit = self.spec.local_steps
        if self.settings.min_steps:
            step_limit = self.settings.min_steps + client % (step_limit - self.settings.min_steps + 1)
        seed = (self.spec.seed * 10_000 + round_number) * 10_000 + client
        self.trainer.start_round(self.job.get_block(round_number), seed)
        step_count = sum(self.trainer.train_step() for _ in range(step_limit))
        result = self.trainer.finish_round()
        if (round_number + client) % EVALUATION_INTERVAL_ROUNDS == 0:
            self.trainer.evaluate_held_out()
        is_normalised = self.settings.weighting == "normalised"
        return result.delta * (self.spec.local_steps / step_count if is_normalised else 1), UpdateHeader(
            bits=4 if self.spec.upload_bits == "auto" else self.spec.upload_bits,
            parameter_count=result.delta.size,
            base_digest=BASE_DIGEST,
            weight=1 if self.settings.weighting == "uniform" else result.example_count,
            step_count=step_count,
        )

    def run_round(self, round_number: int) -> None:
        block, previous_block = self.job.get_block(round_number), self.job.get_block(round_number - 1)
        is_overlapped = self.spec.overlap and round_number > 1
        rate, old_bits = np.float32(self.spec.server_learning_rate), self.blocks[block]
        sums, total_weight, provisional_blocks = np.zeros(old_bits.size, np.int64), 0, {}
        for client in self.select_cohort(round_number):
            if is_overlapped:
                self.trainer.write_block(previous_block, self.provisional_blocks.get(client, self.base_bits))
            delta, header = self.train_client(client, round_number)
            provisional_values = convert_to_float32(old_bits, self.dtype) + rate * delta
            provisional_blocks[client] = round_to_bits(provisional_values, self.dtype)
            payload = bytes(encode_update(delta, header, round_number * 10_000 + client))
            validator = UpdateValidator(self.job, delta.size, BASE_DIGEST, len(payload))
            validator.feed(payload)
            validator.finish()
            fold_updates(sums, 0, [payload], get_fraction_bits(self.job))
            total_weight += header.weight
            self.records["rms"].append(float(delta.std()) / self.job.max_update_rms)
            self.records["magnitude"].append(float(abs(delta).max()) / self.job.max_update_magnitude)
            self.records["steps"].append(header.step_count)
        self.masters[block] += rate * compute_mean(sums, total_weight, get_fraction_bits(self.job))
        self.blocks[block] = round_to_bits(self.masters[block], self.dtype)
        self.provisional_blocks, self.base_bits = provisional_blocks, old_bits
        for index in (previous_block, block):
            self.trainer.write_block(index, self.blocks[index])
        patch = encode_patch(old_bits, self.blocks[block], self.dtype)
        self.records["patch_bits"].append(8 * len(patch) / old_bits.size)


def parse_run(run: str) -> tuple[Settings, JobSpec]:
    values = SCENARIO["job"] | {key: SCENARIO[key] for key in ("seed", "rounds")}
    values["clients_per_round"] = SCENARIO["fleet"]["clients_per_round"]
    values |= tomllib.loads("\n".join(run.split()))
    settings = {key: values.pop(key) for key in Settings.__struct_fields__ if key in values}
    return msgspec.convert(settings, Settings), msgspec.convert(values, JobSpec)


def run_experiment(train_path: Path, eval_path: Path, run: str) -> dict[str, object]:
    torch.set_num_threads(1)
    settings, spec = parse_run(run)
    with tempfile.TemporaryDirectory() as directory:
        experiment = Experiment(settings, spec, train_path, Path(directory))
        chats = read_chats(eval_path)[:: settings.evaluation_stride]
        examples = create_examples(experiment.tokenizer, chats, spec.max_length)
        initial_loss = compute_mean_loss(experiment.trainer.model, examples)
        start_seconds = time.process_time()
        for round_number in range(1, spec.rounds + 1):
            experiment.run_round(round_number)
        cpu_seconds = time.process_time() - start_seconds
        final_loss = compute_mean_loss(experiment.trainer.model, examples)
    records = experiment.records
    figures = {
        "learning_rate": experiment.job.learning_rate,
        "initial_loss": initial_loss,
        "final_loss": final_loss,
        "mean_patch_bits": np.mean(records["patch_bits"]),
        "mean_steps": np.mean(records["steps"]),
        "max_rms_per_limit": max(records["rms"]),
        "max_magnitude_per_limit": max(records["magnitude"]),
        "cpu_seconds": cpu_seconds,
    }
    return {"run": run} | {name: float(f"{value:.5g}") for name, value in figures.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("train_path", type=Path)
    parser.add_argument("eval_path", type=Path)
    parser.add_argument("runs", nargs="+")
    parser.add_argument("--processes", type=int, default=1)
    arguments = parser.parse_args()
    run_one = partial(run_experiment, arguments.train_path, arguments.eval_path)
    with multiprocessing.get_context("spawn").Pool(arguments.processes, maxtasksperchild=1) as pool:
        for result in pool.imap_unordered(run_one, arguments.runs):
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
