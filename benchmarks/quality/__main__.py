"""Held-out loss and drift of a job whose cohort trains on new chats in every round.

    python -m benchmarks.quality DIALOGUES.json.gz 'privacy_epsilon=8 fleet_size=20000' 'reference=true'

Each quoted argument is a run: keys of a job file or of `Settings`. A run prints lines of JSON. It uses the
shipped trainer, planner, encoder, noise, master copy, grid and patch coder, but no network or deadline.
"""

import argparse
import json
import os
import tempfile
import time
import tomllib
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from benchmarks.quality.parties import Parties
from benchmarks.quality.server import DEFAULT_MODEL, Dialogues, Server, write_chats
from benchmarks.quality.workers import Worker, WorkerPool
from fedlap.protocol.job import WrittenJobSpec

DEFAULT_JOB = {"rounds": 300, "clients_per_round": 2000, "local_steps": 8, "max_length": 128}
REFERENCE_JOB = {
    "secure_aggregation": False,
    "overlap": False,
    "upload_bits": 16,
    "revision_precision": "full",
    "server_learning_rate": 1.0,
}
EVALUATION_INTERVAL_ROUNDS = 60


class Settings(msgspec.Struct, frozen=True):
    reference: bool = False
    """Train sequentially at a server rate of 1, with plain 16-bit updates and full-precision revisions."""
    trained_clients: int = 16
    """At most this many clients train. Each update stands for an equal part of the sum."""
    selection_factor: float = 1.15
    """Updates in a round's sum, over clients_per_round. See journal/privacy-budget.md."""
    planned_parameters: int = 100_000_000
    """Use the trained share, the server rate and the noise on each value of blocks of this size."""
    masking: dict = {}
    """Replaces planned values, as in masking.rate_factor=2."""


def parse_run(run):
    values = tomllib.loads("\n".join(run.split()))
    settings = Settings(**{key: values.pop(key) for key in Settings.__struct_fields__ if key in values})
    values = DEFAULT_JOB | (REFERENCE_JOB if settings.reference else {}) | values
    return settings, msgspec.convert(values, WrittenJobSpec).get_spec()


def iterate_figures(settings, server, dialogues, workers):
    job, spec = server.job, server.job.spec
    generator, patch_bits, unwritten_blocks = np.random.default_rng(spec.seed), [], []
    trained_count = min(settings.trained_clients, spec.clients_per_round)
    update_count = int(settings.selection_factor * spec.clients_per_round)

    def write_blocks():
        while unwritten_blocks:
            block = unwritten_blocks.pop()
            workers.call_all(Worker.write_block, block, server.blocks[block])

    def evaluate_version(version):
        write_blocks()
        loss_sum, target_count, drift_sum, reply_count = np.sum(workers.call_all(Worker.evaluate_model), 0)
        return {"round": version, "loss": loss_sum / target_count, "drift": drift_sum / reply_count}

    yield evaluate_version(0) | {"stripes": job.stripe_count, "server_rate": job.server_learning_rate}
    for number, block in enumerate(job.schedule, start=1):
        if not spec.overlap:
            write_blocks()
        chat_count = spec.local_steps * spec.batch_size
        chats = [dialogues.draw_chats(generator, chat_count) for _ in range(trained_count)]
        payloads, old_bits = workers.map_clients(Worker.train_client, number, chats), server.blocks[block]
        write_blocks()
        server.apply_mean(block, Parties(job).release_mean(number, payloads, update_count))
        unwritten_blocks.append(block)
        patch_bits.append(server.measure_patch(block, old_bits))
        if number % EVALUATION_INTERVAL_ROUNDS == 0 or number == spec.rounds:
            jump_bits = np.mean([server.measure_patch(*item) for item in enumerate(server.initial_blocks)])
            yield evaluate_version(number) | {"patch_bits": np.mean(patch_bits), "jump_bits": jump_bits}


def run_job(run, model_name, dialogues, process_count, directory):
    settings, spec = parse_run(run)
    server, start_seconds = Server(model_name, spec, directory, settings.planned_parameters), time.monotonic()
    if settings.masking:
        server.job = replace(server.job, masking=replace(server.job.masking, **settings.masking))
    held_out_path = write_chats(directory / "held_out.jsonl", dialogues.held_out_chats)
    with WorkerPool(process_count, server.job, directory, server.blocks, held_out_path) as workers:
        for figures in iterate_figures(settings, server, dialogues, workers):
            figures["seconds"] = time.monotonic() - start_seconds
            print(
                json.dumps({"run": run} | {key: round(value, 4) for key, value in figures.items()}),
                flush=True,
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("dialogues", type=Path, help=Dialogues.__doc__)
    parser.add_argument("runs", nargs="+")
    parser.add_argument("--model", default=DEFAULT_MODEL)
    parser.add_argument("--processes", type=int, default=min(os.cpu_count(), 8))
    arguments = parser.parse_args()
    dialogues = Dialogues(arguments.dialogues)
    for run in arguments.runs:
        with tempfile.TemporaryDirectory() as directory:
            run_job(run, arguments.model, dialogues, arguments.processes, Path(directory))


if __name__ == "__main__":
    main()
