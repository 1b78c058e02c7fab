"""The loop of `fedlap job watch`."""

import asyncio
import contextlib
import tempfile
from pathlib import Path
from typing import TYPE_CHECKING

from fedlap.cli.display import format_headline, open_progress_display
from fedlap.operations.job_control import jobs
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import ConflictError
from fedlap.storage.blobs import BlobStore
from fedlap.storage.scratch import open_scratch_directory

if TYPE_CHECKING:
    from fedlap.training.evaluation.monitor import VersionEvaluation, VersionMonitor


def _print_json(value: object) -> None:
    print(encode_message(value).decode(), flush=True)


def _print_evaluation(evaluation: "VersionEvaluation", as_json: bool) -> None:
    if as_json:
        return _print_json({"evaluation": evaluation})
    line = f"version {evaluation.version}: loss {evaluation.loss:.4f}, drift {evaluation.drift:.4f}"
    if evaluation.violation:
        line += f". Limit exceeded: {evaluation.violation}. The best version is {evaluation.best_version}."
    print(line, flush=True)


async def follow_job(
    client: OperatorClient, job_id: str, monitor: "VersionMonitor | None", as_json: bool
) -> bool:
    """Print a job's progress until it stops, and return whether it finished within the monitor's limits.

    The monitor evaluates version 0 and then always the latest version, so it skips versions if it is slow.
    """
    printed_position, evaluation = None, None
    with open_scratch_directory() as scratch, open_progress_display() as display:
        cache = BlobStore(scratch / "blobs", is_durable=False)

        async def evaluate_version(monitor: "VersionMonitor", version: int) -> "VersionEvaluation":
            with tempfile.TemporaryDirectory(dir=scratch) as directory:
                reference = f"{job_id}@{version}"
                await jobs.download_version(
                    client, reference, Path(directory), display.show_stage, cache=cache
                )
                display.show_stage(f"Evaluating version {version}")
                result = await asyncio.to_thread(monitor.evaluate_version, version, Path(directory))
            _print_evaluation(result, as_json)
            return result

        async for status in jobs.watch_job(client, job_id):
            position = (status.phase, status.latest_version)
            if not as_json:
                display.show_job(status)
            elif position != printed_position:
                _print_json(status)
            printed_position = position
            if monitor is None:
                continue
            evaluation = evaluation or await evaluate_version(monitor, 0)
            if evaluation.version < status.latest_version:
                evaluation = await evaluate_version(monitor, status.latest_version)
            if evaluation.violation:
                with contextlib.suppress(ConflictError):  # The job has stopped already.
                    await client.control_job(job_id, "pause")
                status = await client.get_job(job_id)
                if as_json:
                    _print_json(status)
                break
    if not as_json:
        print(format_headline(status))
    return jobs.has_succeeded(status) and not (evaluation and evaluation.violation)
