"""Runs a rehearsal: the fleet's participation first, and then the rounds' training."""

import math
import random
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import BrokenExecutor
from pathlib import Path
from statistics import fmean
from typing import Any

import numpy as np

from fedlap.aggregation.sizing.planning import describe_privacy
from fedlap.client.trainer import ModelLoadError
from fedlap.codec.kernels import Floats
from fedlap.operations.job_control.job_file import load_job_file, require_model
from fedlap.operations.job_control.jobs import ReportProgress, ignore_progress
from fedlap.operations.os_errors import wrap_os_errors
from fedlap.protocol.errors import FedlapError, InvalidInputError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.work import count_round_tokens
from fedlap.rehearsal.cohort_mean import compute_mean, compute_mean_norm_factor
from fedlap.rehearsal.harmful_clients import add_harmful_updates
from fedlap.rehearsal.model_state import BaseModel, ModelState, plan_rehearsal
from fedlap.rehearsal.participation import CountedUpdate, simulate_participation
from fedlap.rehearsal.proxy_data import ProxyData, load_proxy_data
from fedlap.rehearsal.results import CurvePoint, Rehearsal, render_results
from fedlap.rehearsal.settings import RehearsalSettings, RunSettings, list_runs
from fedlap.rehearsal.workers import ClientTask, Worker, WorkerPool
from fedlap.runtime.cpus import count_usable_cpus
from fedlap.storage.scratch import open_scratch_directory
from fedlap.training.backend_choice import BackendOptions
from fedlap.training.memorisation import MemorisationGuard

# The mean length of an example comes from at most this many clients, and this many examples of each.
_MEASURED_CLIENT_COUNT, _MEASURED_EXAMPLE_COUNT = 100, 20


class _RoundRunner:
    def __init__(
        self, model: ModelState, workers: WorkerPool, data: ProxyData, settings: RehearsalSettings
    ) -> None:
        self._model, self._workers, self._data, self._settings = model, workers, data, settings
        self._generator = random.Random(model.job.spec.seed)
        self._guards = defaultdict[int, MemorisationGuard](MemorisationGuard)
        self._previous_deltas: dict[int, Floats] = {}
        self._unwritten_blocks: list[int] = []
        self.patch_bits: list[float] = []

    def run_round(self, number: int, updates: Sequence[CountedUpdate], fleet_scale: float) -> None:
        job, harmful_share = self._model.job, self._settings.harmful_share
        if not job.spec.overlap:
            self._write_blocks()
        sample = self._generator.sample(updates, min(self._settings.trained_clients, len(updates)))
        harmful_sample = [self._generator.choice(updates)] if harmful_share else []
        norm_factor, records = compute_mean_norm_factor(updates), self._data.client_records
        tasks = [
            ClientTask(
                number,
                update._replace(norm_factor=norm_factor),
                records[update.phone_index % len(records)],
                self._guards[update.phone_index],
                self._previous_deltas.get(index),
            )
            for index, update in enumerate(sample + harmful_sample)
        ]
        results = self._workers.map_tasks(Worker.train_client, zip(tasks))
        self._previous_deltas = {index: result.delta for index, result in enumerate(results)}
        for task, result in zip(tasks, results, strict=True):
            self._guards[task.update.phone_index] = result.guard
        self._write_blocks()
        terms = [result.terms for result in results[: len(sample)]]
        mean = compute_mean(job, number, terms, updates, fleet_scale, self._data.active_share)
        if harmful_share:
            cohort_size, delta = fleet_scale * len(updates), results[-1].delta
            mean = add_harmful_updates(self._model, self._settings, number, mean, delta, cohort_size)
        self.patch_bits.append(self._model.apply_mean(job.get_block(number), mean))
        self._unwritten_blocks.append(job.get_block(number))

    def compute_loss(self) -> float:
        loss_sum, target_count = self._sum_evaluations(Worker.sum_losses)
        if not target_count:
            raise InvalidInputError("the model's chat template supports no reply of the held-out chats")
        return float(loss_sum / target_count)

    def compute_drift(self) -> float:
        return float(np.divide(*self._sum_evaluations(Worker.sum_divergences)))

    def _sum_evaluations(self, evaluate: Callable[..., list[tuple[float, int]]]) -> tuple[float, int]:
        """Evaluate the latest version. fsum makes the total independent of the workers' shares."""
        blocks = {block: self._model.blocks[block] for block in self._unwritten_blocks}
        pairs = [pair for result in self._workers.call_workers(evaluate, blocks) for pair in result]
        return math.fsum(value for value, _ in pairs), sum(count for _, count in pairs)

    def _write_blocks(self) -> None:
        while self._unwritten_blocks:
            block = self._unwritten_blocks.pop()
            self._workers.call_workers(Worker.write_block, block, self._model.blocks[block])


def _measure_round_tokens(job: JobDescriptor, workers: WorkerPool, data: ProxyData) -> float:
    """Return the mean tokens of local_steps steps. Without a guarantee a step has whole examples."""
    if job.guarantee:
        return count_round_tokens(job.spec)
    tasks = [(records, _MEASURED_EXAMPLE_COUNT) for records in data.client_records[:_MEASURED_CLIENT_COUNT]]
    if not (means := [fmean(item) for item in workers.map_tasks(Worker.list_example_lengths, tasks) if item]):
        raise InvalidInputError("the model's chat template supports no reply of the trained chats")
    return job.spec.local_steps * job.spec.batch_size * fmean(means)


def _rehearse_run(
    run: RunSettings,
    job: JobDescriptor,
    base: BaseModel,
    data: ProxyData,
    process_count: int,
    report_progress: ReportProgress,
) -> Rehearsal:
    model, settings, round_count = ModelState(base, job), run.rehearsal, job.spec.rounds
    task_count = min(settings.trained_clients, job.max_cohort_size) + bool(settings.harmful_share)
    evaluated_rounds = set(np.linspace(0, round_count, settings.evaluation_count + 1).round().tolist())
    process_count, options = min(process_count, task_count), BackendOptions(settings.backend)
    with WorkerPool(process_count, model.job, base, data.held_out_chats, options) as workers:
        report_progress("Scheduling the modelled fleet", 0, round_count)
        fleet = simulate_participation(job, run, _measure_round_tokens(job, workers, data))
        report_progress("Evaluating version 0", 0, round_count)
        runner = _RoundRunner(model, workers, data, settings)
        curve = [CurvePoint(0, 0.0, runner.compute_loss())]
        for number, updates in enumerate(fleet.rounds, start=1):
            report_progress(
                f"Loss {curve[-1].loss:.4f} after round {curve[-1].round} of {round_count}",
                number - 1,
                round_count,
            )
            runner.run_round(number, updates, fleet.fleet_scale)
            if number in evaluated_rounds:
                curve.append(
                    CurvePoint(number, fleet.commit_seconds[number - 1] / 3600, runner.compute_loss())
                )
        drift = runner.compute_drift()
    download_bytes = fleet.download_bytes
    if job.spec.download == "patch":
        download_bytes += fleet.revision_bytes * (fmean(runner.patch_bits) / fleet.patch_bits - 1)
    return Rehearsal(
        settings=run.swept_values,
        initial_loss=curve[0].loss,
        final_loss=curve[-1].loss,
        drift=drift,
        hours=curve[-1].hours,
        phone_hours=fleet.phone_seconds / 3600,
        phone_count=round(fleet.phone_count),
        upload_bytes_per_phone=round(fleet.upload_bytes / fleet.phone_count),
        download_bytes_per_phone=round(download_bytes / fleet.phone_count),
        privacy=describe_privacy(job),
        curve=curve,
    )


@wrap_os_errors
def rehearse_job(
    job_path: Path | str,
    data_path: Path | str,
    *,
    eval_path: Path | str | None = None,
    overrides: Mapping[str, Any] | None = None,
    sweep: Mapping[str, Sequence[Any]] | None = None,
    page_path: Path | str | None = None,
    process_count: int | None = None,
    report_progress: ReportProgress = ignore_progress,
) -> list[Rehearsal]:
    """Rehearse the job file on the chats of `data_path`, once for each combination of the values in `sweep`.

    The page is written after every run. Training spawns processes, so a script needs a `__main__` guard.
    """
    spec, model_name = load_job_file(Path(job_path))
    runs, results = list_runs(spec, overrides or {}, sweep or {}), list[Rehearsal]()
    if page_path is not None and not (Path(page_path).suffix == ".html" and Path(page_path).parent.is_dir()):
        raise InvalidInputError(f"the page {page_path} must end in .html, and be in an existing directory")
    data_by_periods = {
        periods: load_proxy_data(Path(data_path), Path(eval_path) if eval_path else None, periods)
        for periods in dict.fromkeys(run.spec.periods for run in runs)
    }
    process_count = process_count or count_usable_cpus()

    def report_run(stage: str, completed_count: int, total_count: int | None) -> None:
        prefix = f"Run {len(results) + 1} of {len(runs)}: " if len(runs) > 1 else ""
        report_progress(prefix + stage, completed_count, total_count)

    with open_scratch_directory() as directory:
        report_progress("Importing the model", 0, None)
        base = BaseModel(require_model(Path(job_path), model_name), directory)
        jobs = [plan_rehearsal(run.spec, base.layout, run.rehearsal.block_parameters) for run in runs]
        for run, job in zip(runs, jobs, strict=True):
            data = data_by_periods[run.spec.periods]
            try:
                results.append(_rehearse_run(run, job, base, data, process_count, report_run))
            except ModelLoadError as error:
                raise InvalidInputError(str(error)) from None
            except BrokenExecutor as error:
                raise FedlapError(
                    "a training process ended, possibly for lack of memory: lower --processes"
                ) from error
            if page_path is not None:
                Path(page_path).write_text(render_results(results), encoding="utf-8")
    return results
