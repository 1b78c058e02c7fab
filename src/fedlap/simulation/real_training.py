"""What a run with a real model adds: chats per phone, the measurement of T, export and evaluation."""

import contextlib
import math
import multiprocessing
import os
import statistics
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from fedlap.client.trainer import Trainer
from fedlap.operations.jobs import export_job
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobDescriptor, create_descriptor
from fedlap.protocol.operator_messages import ImportedModel
from fedlap.simulation.host.processes import SINGLE_THREAD_ENVIRONMENT
from fedlap.simulation.run_directory import RunDirectory
from fedlap.simulation.scenario import Scenario
from fedlap.simulation.scenario.plan import JOB_ID, get_client_id
from fedlap.training.chats import read_chats

_WHOLE_FLEET = "all-phones"
_SOLO_BLOCK_COUNT = 3

_trainer: Trainer


def split_chats(scenario: Scenario, run: RunDirectory) -> None:
    """Give each phone a file with the chats of one of the first `population` client ids."""
    train_path, population = Path(str(scenario.data.train)), scenario.fleet.population
    records_by_client: defaultdict[str, list[bytes]] = defaultdict(list)
    for chat in read_chats(train_path):
        if chat.client_id is not None:
            records_by_client[chat.client_id].append(chat.record + b"\n")
    if len(records_by_client) < population:
        raise InvalidInputError(
            f"fleet.population ({population}) exceeds the {len(records_by_client)} ids in {train_path}"
        )
    files = [b"".join(lines) for lines in records_by_client.values()][:population]
    run.get_chat_path(_WHOLE_FLEET).parent.mkdir(parents=True)
    run.get_chat_path(_WHOLE_FLEET).write_bytes(b"".join(files))
    for index, content in enumerate(files):
        run.get_chat_path(get_client_id(index)).write_bytes(content)


def measure_train_seconds(
    scenario: Scenario, model: ImportedModel, run: RunDirectory
) -> tuple[tuple[float, ...], float]:
    """Return T of each block, and the share of it that a trainer needs when it runs alone.

    T is the median over a cohort of trainers that run at once, each on one thread. A block that the job does
    not train gets the mean.
    """
    job = create_descriptor(JOB_ID, scenario.create_job_spec(), model.layout)
    asset_directory = run.scratch_directory / "assets"
    asset_directory.mkdir()
    for asset in model.layout.client_assets:
        (asset_directory / asset.file_name).symlink_to(run.initial_blob_directory / asset.digest)
    trainer_count = min(scenario.fleet.clients_per_round, scenario.fleet.population)
    blocks = sorted(set(job.schedule))
    solo_blocks = blocks[len(blocks) // 6 :: math.ceil(len(blocks) / _SOLO_BLOCK_COUNT)]
    with contextlib.ExitStack() as stack:
        context = multiprocessing.get_context("spawn")
        pools = [stack.enter_context(ProcessPoolExecutor(1, context)) for _ in range(trainer_count)]
        loads = [pool.submit(_load_trainer, job, model, run, asset_directory) for pool in pools]
        if not all(load.result() for load in loads):
            raise InvalidInputError(f"{scenario.data.train} has no assistant reply to train on")
        futures = [pool.submit(_time_rounds, blocks, job.spec.local_steps) for pool in pools]
        timings = [future.result() for future in futures]
        solo_seconds = pools[0].submit(_time_rounds, solo_blocks, job.spec.local_steps).result()
    seconds = {block: statistics.median(timing[block] for timing in timings) for block in blocks}
    mean_seconds = statistics.mean(seconds.values())
    solo_share = sum(solo_seconds.values()) / sum(seconds[block] for block in solo_blocks)
    return tuple(seconds.get(block, mean_seconds) for block in range(len(model.block_digests))), solo_share


def _load_trainer(job: JobDescriptor, model: ImportedModel, run: RunDirectory, asset_directory: Path) -> int:
    """Create the trainer of this process, and return its number of examples."""
    os.environ.update(SINGLE_THREAD_ENVIRONMENT)
    from fedlap.training.trainer import TransformersTrainer

    global _trainer
    _trainer = TransformersTrainer(run.get_chat_path(_WHOLE_FLEET))
    block_paths = [run.initial_blob_directory / digest for digest in model.block_digests]
    return _trainer.load_model(job, asset_directory, lambda block: np.fromfile(block_paths[block], np.uint16))


def _time_rounds(blocks: list[int], step_count: int) -> dict[int, float]:
    from fedlap.training.timing import measure_round_seconds

    return measure_round_seconds(_trainer, blocks, step_count)


async def export_models(operator: OperatorClient, run: RunDirectory) -> None:
    """Export the first and the latest version, as `fedlap job export` does."""
    for reference, directory in ((f"{JOB_ID}@0", _get_initial_directory(run)), (JOB_ID, run.model_directory)):
        await export_job(operator, reference, directory, lambda *_: None)


def evaluate_models(scenario: Scenario, run: RunDirectory) -> tuple[float | None, float | None]:
    """Return the held-out loss of the two exported versions."""
    if scenario.data.eval is None or not run.model_directory.exists():
        return None, None
    from fedlap.training.evaluation import compute_held_out_loss

    initial_loss, final_loss = (
        compute_held_out_loss(directory, Path(scenario.data.eval), scenario.create_job_spec().max_length)
        for directory in (_get_initial_directory(run), run.model_directory)
    )
    return initial_loss, final_loss


def _get_initial_directory(run: RunDirectory) -> Path:
    return run.scratch_directory / "initial-model"
