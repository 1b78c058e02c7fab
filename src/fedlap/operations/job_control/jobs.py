"""Submission, observation and export of jobs through the operator API."""

import asyncio
import logging
import secrets
import time
from collections.abc import AsyncIterator, Callable, Iterable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from fedlap.aggregation.sizing.planning import describe_privacy
from fedlap.model.assets import CONFIG_FILE_NAME, read_json_object
from fedlap.model.exporter import list_export_blobs, stage_export, write_export
from fedlap.model.importer import InspectModel
from fedlap.model.provenance import describe_unfinished_version, read_provenance
from fedlap.model.tensor_file import Chunk
from fedlap.operations.job_control.job_file import (
    UNSUBMITTED_JOB_ID,
    has_custom_trainer,
    import_job_model,
    list_inherited_keys,
    load_job_file,
    parse_version_reference,
    read_job_file,
    require_model,
)
from fedlap.operations.job_control.origin_model import require_origin_model
from fedlap.operations.job_control.origin_template import CompileTemplate, compile_missing_template
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import FedlapError, InvalidInputError, NotFoundError
from fedlap.protocol.job import JobDescriptor, JobSpec
from fedlap.protocol.key_holder_messages import PolicyReply
from fedlap.protocol.manifest import ManifestChain
from fedlap.protocol.operator_messages import (
    JobStatus,
    JobSubmission,
    VersionReference,
    validate_idempotency_key,
)
from fedlap.storage.blobs import BlobStore
from fedlap.storage.scratch import open_scratch_directory

ReportProgress = Callable[[str, int, int | None], None]
"""Receives a stage's name, its completed count, and its total count if that is known."""

POLL_INTERVAL_SECONDS = 0.5

logger = logging.getLogger(__name__)


class JobNotFinishedError(FedlapError):
    """The job is paused, cancelled or diverged, or has not ended within the caller's timeout."""

    code = "job_not_finished"

    def __init__(self, status: JobStatus) -> None:
        super().__init__(status)
        self.status = status

    def __str__(self) -> str:
        status = self.status
        return (
            f"job {status.job_id} has not succeeded: it is {status.phase} "
            f"at version {status.latest_version} of {status.spec.rounds}. {status.reason}"
        )


@dataclass(frozen=True)
class ExportedVersion:
    job_id: str
    version: int
    manifest_digest: str
    directory: str
    is_signed: bool
    round_count: int
    is_finished: bool
    """`version` is that of the job's last round."""


def ignore_progress(stage: str, completed_count: int, total_count: int | None) -> None:
    pass


async def resolve_version(client: OperatorClient, reference: str) -> tuple[JobStatus, int]:
    job_id, version = parse_version_reference(reference)
    status = await client.get_job(job_id)
    if status.spec.kind == "evaluation":
        raise InvalidInputError(
            f"job {job_id} is an evaluation, and has no model: name {status.spec.candidate}"
        )
    if version is not None and version > status.latest_version:
        raise NotFoundError(f"job {job_id} has versions 0 to {status.latest_version}, not {version}")
    return status, status.latest_version if version is None else version


def select_inherited_keys(candidate: JobSpec, policy: PolicyReply) -> dict[str, object]:
    """Return the keys that an evaluation takes from its candidate's job, unless it sets them."""
    periods = candidate.periods if policy.policy.budget_period else ()
    return {"periods": periods, "max_length": candidate.max_length}


async def validate_continuation(
    client: OperatorClient, path: Path, origin: str, *, compile_template: CompileTemplate | None = None
) -> JobDescriptor:
    """Return the job in `path` as it would run if it were submitted with `origin`."""
    reference = VersionReference(*parse_version_reference(origin))
    await require_origin_model(client, path, reference)
    return await _check_job_file(client, path, reference, compile_template)


async def validate_evaluation(
    client: OperatorClient, path: Path, *, compile_template: CompileTemplate | None = None
) -> JobDescriptor:
    """Return the evaluation job in `path` as it would run."""
    return await _check_job_file(client, path, None, compile_template)


async def _load_submitted_spec(client: OperatorClient, path: Path) -> JobSpec:
    spec, _ = read_job_file(path)
    if not spec.candidate:
        return spec
    try:
        status = await client.get_job(parse_version_reference(spec.candidate)[0])
    except NotFoundError:
        return spec  # The leader decides: an idempotent repetition needs no candidate.
    inherited_keys = select_inherited_keys(status.spec, await client.get_policy())
    return read_job_file(path, **inherited_keys)[0]


async def _compile_source_template(
    client: OperatorClient,
    path: Path,
    origin: VersionReference | None,
    compile_template: CompileTemplate | None,
) -> str | None:
    """Return JobSubmission.compiled_template for the job file `path`, from its origin or its candidate."""
    candidate = read_job_file(path)[0].candidate
    source_id = origin.job_id if origin else candidate and parse_version_reference(candidate)[0]
    if not source_id or has_custom_trainer(path):
        return None
    return await compile_missing_template(client, source_id, compile_template)


async def _check_job_file(
    client: OperatorClient,
    path: Path,
    origin: VersionReference | None,
    compile_template: CompileTemplate | None,
) -> JobDescriptor:
    table = await _compile_source_template(client, path, origin, compile_template)
    spec = await _load_submitted_spec(client, path)
    submission = JobSubmission(f"job-{secrets.token_hex(8)}", spec, origin=origin, compiled_template=table)
    check = await client.check_submission(submission)
    assert check.descriptor is not None
    return replace(check.descriptor, job_id=UNSUBMITTED_JOB_ID)


async def submit_job_file(
    client: OperatorClient,
    path: Path,
    origin: str | None = None,
    report_progress: ReportProgress = ignore_progress,
    inspect_model: InspectModel | None = None,
    *,
    idempotency_key: str | None = None,
    after_job_id: str | None = None,
    compile_template: CompileTemplate | None = None,
) -> JobStatus:
    """Submit the job in `path`. It starts from the version `origin` if given, else from the file's model.

    For the shipped trainer, pass fedlap.training.inspection.inspect_model as `inspect_model`, and with an
    `origin` or a candidate fedlap.training.continued_template.compile_origin_template as `compile_template`.
    A repetition with the same `idempotency_key` returns the status of the first job, and creates none.
    The job stays queued until `after_job_id` and the job of `origin` have ended.
    An `origin` without @VERSION means the job's last version, and is refused until that job has ended.
    """
    validate_idempotency_key(idempotency_key)
    # Only the leader knows whether a key is new, and so whether the rules for new jobs apply.
    spec, model = load_job_file(path) if idempotency_key is None else read_job_file(path)
    job_id = f"job-{secrets.token_hex(4)}"
    if origin is not None or spec.kind == "evaluation":
        reference = None if origin is None else VersionReference(*parse_version_reference(origin))
        if reference is not None:
            await require_origin_model(client, path, reference)
        table = await _compile_source_template(client, path, reference, compile_template)
        spec = await _load_submitted_spec(client, path)
        submission = JobSubmission(job_id, spec, None, reference, idempotency_key, after_job_id)
        return await client.submit_job(
            replace(submission, compiled_template=table, inherited_keys=list_inherited_keys(path))
        )
    require_model(path, model)
    await client.list_jobs()  # An unreachable cluster fails before the import, not after it.
    with open_scratch_directory() as directory:
        store = BlobStore(directory, is_durable=False)
        digests: list[str] = []

        def write_blob(chunks: Iterable[Chunk]) -> str:
            report_progress("Importing blobs", len(digests), None)
            digests.append(store.write_chunks(chunks))
            return digests[-1]

        def get_blob_path(digest: str) -> Path:
            report_progress("Uploading blobs", digests.index(digest), len(digests))
            return store.get_path(digest)

        imported_model = await asyncio.to_thread(import_job_model, path, write_blob, inspect_model)
        submission = JobSubmission(job_id, spec, imported_model, None, idempotency_key, after_job_id)
        return await client.submit_job(submission, get_blob_path)


async def watch_job(client: OperatorClient, job_id: str) -> AsyncIterator[JobStatus]:
    """Yield the job's status at intervals, until it is finished, cancelled or paused."""
    while True:
        status = await client.get_job(job_id)
        yield status
        if status.phase not in ("queued", "running"):
            return
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


def has_succeeded(status: JobStatus) -> bool:
    return status.phase == "finished" and status.reason_code != "finished_diverged"


async def wait_for_job(
    client: OperatorClient, job_id: str, timeout_seconds: float | None = None
) -> JobStatus:
    """Return the status of the finished job. Raise JobNotFinishedError if it stops, diverges or times out."""
    start_time = time.monotonic()
    async for status in watch_job(client, job_id):
        if has_succeeded(status):
            return status
        if timeout_seconds is not None and time.monotonic() - start_time >= timeout_seconds:
            break
    raise JobNotFinishedError(status)


async def export_job(
    client: OperatorClient,
    reference: str,
    output_directory: Path,
    report_progress: ReportProgress = ignore_progress,
    *,
    include_history: bool = False,
) -> ExportedVersion:
    """Download, verify and export `reference`, which is JOB or JOB@VERSION. Warn if it is unfinished."""
    export = await download_version(
        client, reference, output_directory, report_progress, include_history=include_history
    )
    warn_if_unfinished(export.version, export.round_count)
    warn_if_diverged(await client.get_job(export.job_id))
    config = read_json_object(output_directory / CONFIG_FILE_NAME)
    # Earlier releases wrote that key for a GGUF file. Any other config.json is the user's own.
    if "rope_parameters" in config and read_provenance(output_directory).descriptor.layout.base_file:
        logger.warning(
            "load this export with Transformers 5 or later: release 4 ignores `rope_parameters` in the "
            "job's config.json, and silently computes other results"
        )
    return export


def warn_if_unfinished(version: int, round_count: int) -> None:
    if version != round_count:
        logger.warning(describe_unfinished_version(version, round_count))


def warn_if_diverged(status: JobStatus) -> None:
    if status.quality.divergence:
        logger.warning("job %s has diverged: %s", status.job_id, status.quality.divergence)


async def download_chain(
    client: OperatorClient,
    status: JobStatus,
    version: int,
    store: BlobStore,
    list_blobs: Callable[[ManifestChain, int], list[str]],
    report_progress: ReportProgress,
) -> ManifestChain:
    """Leave in `store` exactly the job's chain up to `version`, and the blobs that `list_blobs` names."""
    unused_digests = store.list_digests()

    async def download_blobs(stage: str, digests: list[str]) -> None:
        for index, digest in enumerate(digests):
            report_progress(stage, index, len(digests))
            unused_digests.discard(digest)
            if not await asyncio.to_thread(store.verify_blob, digest):
                await client.download_blob(digest, store)

    manifest_digests = status.manifest_digests[: version + 1]
    await download_blobs("Downloading manifests", [status.descriptor_digest, *manifest_digests])
    chain = ManifestChain(store.read_blob(status.descriptor_digest))
    for digest in manifest_digests:
        chain.append_manifest(store.read_blob(digest))
    await download_blobs("Downloading blobs", list_blobs(chain, version))
    for digest in unused_digests:
        store.delete_blob(digest)
    return chain


async def download_version(
    client: OperatorClient,
    reference: str,
    output_directory: Path,
    report_progress: ReportProgress = ignore_progress,
    *,
    include_history: bool = False,
    cache: BlobStore | None = None,
) -> ExportedVersion:
    """Write an export of the version `reference`.

    Blobs in `cache` are not downloaded again. Afterwards it holds only the blobs of this export.
    """
    with stage_export(output_directory) as directory:
        status, version = await resolve_version(client, reference)
        signature = await client.get_signature(status.job_id, version)
        store = cache or BlobStore(directory.parent / "blobs", is_durable=False)
        list_blobs = partial(list_export_blobs, include_history=include_history)
        chain = await download_chain(client, status, version, store, list_blobs, report_progress)
        report_progress("Rebuilding blocks", 0, None)
        await asyncio.to_thread(
            write_export,
            chain,
            version,
            store.get_path,
            directory,
            include_history=include_history,
            signature=signature,
            privacy=describe_privacy(chain.descriptor),
        )
    return ExportedVersion(
        job_id=status.job_id,
        version=version,
        manifest_digest=chain.head_digest,
        directory=str(output_directory),
        is_signed=signature is not None,
        round_count=status.spec.rounds,
        is_finished=version == status.spec.rounds,
    )


async def fetch_models(
    client: OperatorClient, references: list[str], parent_directory: Path, report_progress: ReportProgress
) -> dict[str, Path]:
    """Export each of `references` below `parent_directory`, and return the directories."""
    directories = {reference: parent_directory / str(index) for index, reference in enumerate(references)}
    cache = BlobStore(parent_directory / "blobs", is_durable=False)
    for reference, directory in directories.items():
        await download_version(client, reference, directory, report_progress, cache=cache)
    return directories
