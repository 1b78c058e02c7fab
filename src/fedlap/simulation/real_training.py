"""What a run with a real model adds: chats per phone, the measurement of T, export and evaluation."""

import contextlib
import math
import multiprocessing
import os
import statistics
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from fedlap.coordinator.scheduling.planner import compute_first_cohort_size
from fedlap.operations.job_control.jobs import download_version, export_job
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.operator_messages import ImportedModel
from fedlap.protocol.work import count_round_tokens
from fedlap.simulation.host.processes import SINGLE_THREAD_ENVIRONMENT
from fedlap.simulation.run_directory import RunDirectory
from fedlap.simulation.scenario import JOB_ID, Scenario
from fedlap.simulation.scenario.plan import create_job_descriptor, get_client_id
from fedlap.training.chats.files import read_chats

if TYPE_CHECKING:
    from fedlap.training.timing import StepSample
    from fedlap.training.trainer import ChatTrainer

# Steps vary by about a sixth, so the mean of this many has an error of 1 to 2%.
_MIN_SAMPLE_COUNT = 120
_WHOLE_FLEET = "all-phones"
_SOLO_BLOCK_COUNT = 3

_trainer: "ChatTrainer"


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

    T is the time of the gradients on a round's tokens of chats, while a cohort of trainers runs, each on
    one thread. A block that the job does not train gets the mean.
    """
    job = create_job_descriptor(scenario, model)
    asset_directory = run.scratch_directory / "assets"
    asset_directory.mkdir()
    for asset in model.layout.client_assets:
        (asset_directory / asset.file_name).symlink_to(run.initial_blob_directory / asset.digest)
    trainer_count = min(compute_first_cohort_size(job), scenario.fleet.population)
    blocks = sorted(set(job.schedule))
    solo_blocks = blocks[len(blocks) // 6 :: math.ceil(len(blocks) / _SOLO_BLOCK_COUNT)]
    with contextlib.ExitStack() as stack:
        context = multiprocessing.get_context("spawn")
        pools = [stack.enter_context(ProcessPoolExecutor(1, context)) for _ in range(trainer_count)]
        loads = [pool.submit(_load_trainer, job, model, run, asset_directory) for pool in pools]
        if not all(load.result() for load in loads):
            raise InvalidInputError(f"{scenario.data.train} has no assistant reply to train on")
        order = blocks * math.ceil(_MIN_SAMPLE_COUNT / trainer_count / len(blocks))
        futures = [pool.submit(_sample_steps, order[i:] + order[:i], i) for i, pool in enumerate(pools)]
        samples = [sample for future in futures for sample in future.result()]
        solo_samples = pools[0].submit(_sample_steps, 2 * solo_blocks, 0).result()
    token_seconds = {
        block: sum(item.seconds for item in samples if item.block == block)
        / sum(item.token_count for item in samples if item.block == block)
        for block in blocks
    }
    round_tokens: float = count_round_tokens(job.spec)
    if job.guarantee is None:  # A step has batch_size examples of any length.
        round_tokens = job.spec.local_steps * statistics.fmean(item.token_count for item in samples)
    seconds = {block: round_tokens * token_seconds[block] for block in blocks}
    mean_seconds = statistics.mean(seconds.values())
    solo_share = sum(item.seconds for item in solo_samples) / sum(
        item.token_count * token_seconds[item.block] for item in solo_samples
    )
    return tuple(seconds.get(block, mean_seconds) for block in range(len(model.block_digests))), solo_share


def _load_trainer(job: JobDescriptor, model: ImportedModel, run: RunDirectory, asset_directory: Path) -> int:
    """Create the trainer of this process, and return its number of examples."""
    os.environ.update(SINGLE_THREAD_ENVIRONMENT)
    from fedlap.training.trainer import ChatTrainer

    global _trainer
    _trainer = ChatTrainer(run.get_chat_path(_WHOLE_FLEET))
    block_paths = [run.initial_blob_directory / digest for digest in model.block_digests]
    return _trainer.load_model(job, asset_directory, lambda block: np.fromfile(block_paths[block], np.uint16))


def _sample_steps(blocks: list[int], seed: int) -> "list[StepSample]":
    from fedlap.training.timing import sample_steps

    return sample_steps(_trainer, blocks, seed)


async def export_models(operator: OperatorClient, run: RunDirectory) -> None:
    """Export the first and the latest version, as `fedlap job export` does."""
    await download_version(operator, f"{JOB_ID}@0", _get_initial_directory(run), lambda *_: None)
    await export_job(operator, JOB_ID, run.model_directory)


def evaluate_models(scenario: Scenario, run: RunDirectory) -> tuple[float | None, float | None]:
    """Return the held-out loss of the two exported versions."""
    if scenario.data.eval is None or not run.model_directory.exists():
        return None, None
    from fedlap.training.evaluation.models import compute_held_out_loss

    initial_loss, final_loss = (
        compute_held_out_loss(directory, Path(scenario.data.eval), scenario.create_job_spec().max_length)
        for directory in (_get_initial_directory(run), run.model_directory)
    )
    return initial_loss, final_loss


def _get_initial_directory(run: RunDirectory) -> Path:
    return run.scratch_directory / "initial-model"
