"""A job submission: first every check, then the model's replication, the job's key and its record."""

import asyncio
import math
import secrets
import time
from dataclasses import dataclass
from importlib import metadata

from msgspec.structs import replace

from fedlap.aggregation.fleet.eligible_clients import require_eligible_clients
from fedlap.aggregation.privacy.bounds import compute_cost_limits
from fedlap.aggregation.sizing.planning import describe_privacy
from fedlap.codec.grid import choose_grid
from fedlap.coordinator.api.disk_space import DiskSpace
from fedlap.coordinator.api.incoming_models import IncomingModels
from fedlap.coordinator.api.planning_inputs import (
    Admission,
    fetch_eligible_clients,
    plan_admission,
    require_fleet_sample,
)
from fedlap.coordinator.api.retention import Retention
from fedlap.coordinator.api.staging import BlobStaging
from fedlap.coordinator.key_registration import register_job
from fedlap.coordinator.leader import Leader
from fedlap.coordinator.state.local_blobs import STAGING_PIN_SECONDS
from fedlap.coordinator.state.service_state import (
    JobRecord,
    ServiceState,
    add_job,
    list_source_versions,
    require_queue_slot,
)
from fedlap.coordinator.state.store import StateStore
from fedlap.model.history import create_comparison, create_continued_model, find_delta_chain, rebuild_revision
from fedlap.protocol.accountability import Actor
from fedlap.protocol.encoding import compute_digest, decode_message, encode_message
from fedlap.protocol.errors import ConflictError, InvalidInputError, NotFoundError, UnavailableError
from fedlap.protocol.job import JobDescriptor, create_descriptor, resolve_spec
from fedlap.protocol.layout import FROZEN_FILE_NAME, TABLE_FILE_NAME, Asset
from fedlap.protocol.log import BlobLog
from fedlap.protocol.manifest import Manifest, ManifestChain
from fedlap.protocol.operator_messages import ImportedModel, JobSubmission, VersionReference, list_blob_sizes
from fedlap.replication.storage.pin_scope import hold_pins
from fedlap.runtime.tasks import run_all


@dataclass(frozen=True)
class _CheckedJob:
    descriptor: JobDescriptor
    """Without the policy's terms."""
    planned_descriptor: JobDescriptor
    model: ImportedModel
    sources: list[tuple[ManifestChain, int]]
    """The versions of other jobs whose blocks it needs."""
    added_table: bytes | None
    """The content of an asset of `model` that its origin lacks."""

    def list_blob_sizes(self) -> dict[str, int]:
        comparison, blocks = self.descriptor.comparison, self.model.layout.blocks
        pairs = zip(comparison.baseline_blocks if comparison else (), blocks, strict=False)
        return dict(list_blob_sizes(self.model)) | {digest: block.size_bytes for digest, block in pairs}


def _is_same_model(model: ImportedModel, recorded: ImportedModel, recorded_release: str) -> bool:
    """Compare the blobs. The layout's sensitivities are measured at each import, and vary with the processor.

    Another release may derive other tokenizer files from one checkpoint, so then only the weights count.
    """

    def list_blobs(item: ImportedModel) -> list[tuple[str, int]]:
        if recorded_release == metadata.version("fedlap"):
            return list_blob_sizes(item)
        assets = tuple(asset for asset in item.layout.assets if asset.file_name == FROZEN_FILE_NAME)
        return list_blob_sizes(replace(item, layout=replace(item.layout, assets=assets)))

    return list_blobs(model) == list_blobs(recorded)


def _derive_account(store: StateStore, idempotency_key: str) -> str:
    return f"job-{compute_digest(encode_message((store.state.cluster_id, idempotency_key)))[:16]}"


def derive_job_id(store: StateStore, idempotency_key: str) -> str:
    """Return the id of the key's job. That of a job which a restore has dropped is not used again."""
    prefix = _derive_account(store, idempotency_key)
    known_ids = (*(job.job_id for job in store.state.jobs), *store.state.ended_job_ids)
    return next((item for item in known_ids if item.startswith(prefix)), f"{prefix}-{store.lineage_id[:8]}")


class Submission:
    """One request. It has no effect if it is refused, or if it repeats the submission of an existing job."""

    def __init__(
        self, message: JobSubmission, leader: Leader, space: DiskSpace, models: IncomingModels
    ) -> None:
        if message.spec.kind == "evaluation":
            if message.model or message.origin or not (message.spec.baseline and message.spec.candidate):
                raise InvalidInputError("an evaluation needs baseline and candidate, and no model or origin")
        elif (message.model is None) == (message.origin is None):
            raise InvalidInputError("a submission needs exactly one of model and origin")
        elif message.batch_id is not None:
            raise InvalidInputError("only an evaluation can have a batch_id")
        if message.compiled_template is not None and message.model is not None:
            raise InvalidInputError("only a continuation or an evaluation can have a compiled_template")
        self._message = message
        self._leader = leader
        self._store = leader.store
        self._blobs = leader.blobs
        self._space = space
        self._models = models

    async def check_job(self, retention: Retention) -> _CheckedJob | None:
        """Make every check that needs no staged blob. Return None if the job exists."""
        async with self._leader.submission_lock:
            if await self._is_repeated():
                return None
        message = self._message
        origin_name = self._resolve_origin()
        names = filter(None, (origin_name, message.spec.baseline, message.spec.candidate))
        sources = [await self._load_version(name) for name in names]
        model = create_continued_model(*sources[-1]) if sources else message.model
        assert model is not None
        added_table, assets = None, model.layout.assets
        if message.compiled_template and all(asset.file_name != TABLE_FILE_NAME for asset in assets):
            added_table = message.compiled_template.encode()
            table_asset = Asset(TABLE_FILE_NAME, compute_digest(added_table), len(added_table))
            model = replace(model, layout=replace(model.layout, assets=(*assets, table_asset)))
        _check_layout(model)
        if eligibility := message.spec.eligibility:
            if message.spec.fleet_size is None:
                require_fleet_sample(self._leader)
            require_eligible_clients(message.spec, await fetch_eligible_clients(self._leader, eligibility))
        descriptor = create_descriptor(message.job_id, message.spec, model.layout, origin_name)
        if message.spec.kind == "evaluation":
            descriptor = replace(descriptor, comparison=create_comparison(*sources[0], *sources[1]))
        planned = (await self._plan_job(descriptor)).job
        job = _CheckedJob(descriptor, planned, model, sources, added_table)
        state, blob_sizes = self._store.state, job.list_blob_sizes()
        with retention.track_submission(message):
            surplus_jobs = retention.list_surplus_jobs(state, message.spec.kind)
        await self._space.require_cluster_space(state, planned, blob_sizes, surplus_jobs)
        return job

    def _resolve_origin(self) -> str | None:
        """Return JOB@VERSION. The descriptor fixes version 0, so it cannot await an origin's last version."""
        if (origin := self._message.origin) is None:
            return None
        job = self._store.state.get_job(origin.job_id)
        if origin.version is None and not job.has_ended and job.spec.kind == "training":
            raise ConflictError(
                f"job {job.job_id} is {job.phase}, so its last version is not known yet. Submit again once "
                f"it has ended: `fedlap job watch {job.job_id}` waits, and `fedlap job cancel {job.job_id}` "
                f"ends it now. To start without its later rounds, name {job.job_id}@{job.latest_version}"
            )
        return f"{job.job_id}@{job.latest_version if origin.version is None else origin.version}"

    async def _load_version(self, name: str) -> tuple[ManifestChain, int]:
        job_id, _, version = name.partition("@")
        chain = await self._blobs.load_chain(self._store.state.get_job(job_id))
        return chain, int(version or chain.latest_version)

    async def submit_job(self, staging: BlobStaging, actor: Actor, retention: Retention) -> None:
        with (
            retention.track_submission(self._message),
            retention.report_deletions(actor.subject),
            hold_pins(),
        ):
            await self._create_job(staging, actor, retention)

    async def _create_job(self, staging: BlobStaging, actor: Actor, retention: Retention) -> None:
        if (job := await self.check_job(retention)) is None:
            return
        digests = job.list_blob_sizes()

        async def require_space() -> None:
            await self._space.require_cluster_space(self._store.state, job.planned_descriptor, digests)

        async def replicate_model() -> None:
            async with self._space.replication_lock:
                # A majority has stored the blobs of the current record.
                if not all(map(self._blobs.is_live, digests)):
                    await require_space()
                    await self._store.prefetch_blobs(digests)

        with staging.hold_blobs(actor.subject, digests):
            await retention.free_space(self._store, actor, self._message.spec.kind, require_space)
            await self._store_model(job)
            descriptor, _ = await run_all(self._add_grid(job), replicate_model())
            # A caller that disconnects must not leave a key without its job.
            task = asyncio.create_task(self._record_job(descriptor, job.model, actor, retention))
            task.add_done_callback(lambda _: task.cancelled() or task.exception())
            await asyncio.shield(task)

    async def _add_grid(self, job: _CheckedJob) -> JobDescriptor:
        blocks = (
            () if job.descriptor.spec.revision_precision == "full" else range(len(job.model.block_digests))
        )
        return choose_grid(
            job.descriptor, [await self._models.estimate_statistics(job.model, x) for x in blocks]
        )

    async def _is_repeated(self) -> bool:
        """Raise ConflictError if another job has the id, or if the queue is full."""
        message, state = self._message, self._store.state
        if (existing := next((job for job in state.jobs if job.job_id == message.job_id), None)) is None:
            require_queue_slot(state, message.job_id)
            return False
        recorded = await self._blobs.load_descriptor(existing)
        manifest = decode_message(await self._blobs.read_blob(existing.manifest_digests[0]), Manifest)
        recorded_model = ImportedModel(recorded.layout, manifest.blocks)
        origin, (origin_id, _, version) = message.origin, (recorded.origin or "").partition("@")
        after_jobs = state.list_unended_jobs(filter(None, [message.after_job_id]))
        inherited_values = {key: getattr(recorded.spec, key) for key in message.inherited_keys}
        if (
            origin_id != (origin.job_id if origin else "")
            or (origin is not None and not _names_version(state, origin, int(version), existing.release))
            # Releases until 0.5.0 recorded only awaited_job_ids.
            or existing.after_job_id not in (None, message.after_job_id)
            or any(job.job_id not in existing.awaited_job_ids for job in after_jobs)
            or (
                message.model is not None
                and not _is_same_model(message.model, recorded_model, existing.release)
            )
            or recorded.spec != resolve_spec(replace(message.spec, **inherited_values))
        ):
            if message.idempotency_key is None:
                raise ConflictError(f"another job already has the id {message.job_id!r}")
            raise ConflictError(
                f"idempotency_key {message.idempotency_key!r} belongs to job {message.job_id}, "
                "which has other settings, another model or another origin; use a new key for a new job"
            )
        return True

    async def _plan_job(self, descriptor: JobDescriptor) -> Admission:
        origin = await self._load_origin()
        # The key holders keep the account of a job that a restore has dropped, and its repetition shares it.
        key = self._message.idempotency_key
        account = descriptor.job_id if key is None else _derive_account(self._store, key)
        account = origin.guarantee.account if origin and origin.guarantee else account
        return await plan_admission(self._leader, descriptor, origin, account, self._message.after_job_id)

    async def _load_origin(self) -> JobDescriptor | None:
        if (origin := self._message.origin) is None:
            return None
        return await self._blobs.load_descriptor(self._store.state.get_job(origin.job_id))

    async def _store_model(self, job: _CheckedJob) -> None:
        """Verify each blob. An origin's blocks keep their digests, so clients reuse them."""
        blobs = self._blobs
        if job.added_table is not None:
            await blobs.write_blob(job.added_table, STAGING_PIN_SECONDS)
        for chain, version in job.sources:
            for block, digest in enumerate(chain.manifests[version].blocks):
                if not await asyncio.to_thread(blobs.store.verify_if_changed, digest):
                    for source in find_delta_chain(chain, block, version).list_digests():
                        await blobs.ensure_blob(source)
                    bits = await asyncio.to_thread(
                        rebuild_revision, chain, block, version, blobs.store.read_blob
                    )
                    await blobs.write_blob(bits.data.cast("B"), STAGING_PIN_SECONDS)
        for digest, size_bytes in list_blob_sizes(job.model):
            if blobs.store.get_path(digest).exists() or blobs.is_live(digest):
                try:
                    if not await asyncio.to_thread(blobs.store.verify_if_changed, digest):
                        await blobs.ensure_blob(digest)
                except NotFoundError as error:
                    if job.sources:
                        raise
                    # The corrupt copy is deleted, so the caller's retry stages the blob again.
                    raise UnavailableError(f"blob {digest} is corrupt, and must be staged again") from error
            path = blobs.store.get_path(digest)  # A repair can rename the file.
            if not path.exists() or path.stat().st_size != size_bytes:
                raise InvalidInputError(f"blob {digest} of {size_bytes} bytes is not staged")

    async def _record_job(
        self, descriptor: JobDescriptor, model: ImportedModel, actor: Actor, retention: Retention
    ) -> None:
        """Check and plan again: other jobs may have taken the id, the queue or the privacy budget."""
        blobs, store = self._blobs, self._store
        async with self._leader.submission_lock:
            if await self._is_repeated():
                return
            descriptor = replace(descriptor, nonce=secrets.token_hex(8))
            descriptor, entry_digests, awaited_ids = await self._plan_job(descriptor)
            descriptor = await register_job(
                descriptor, self._leader.key_holders, store.lineage_id, entry_digests
            )
            descriptor_digest = await blobs.write_blob(encode_message(descriptor))
            manifest = Manifest(
                job_id=descriptor.job_id, version=0, parent=descriptor_digest, blocks=model.block_digests
            )
            baseline_blocks = descriptor.comparison.baseline_blocks if descriptor.comparison else ()
            job = JobRecord(
                job_id=descriptor.job_id,
                spec=descriptor.spec,
                submitted_unix_seconds=time.time(),
                submitter=actor.subject,
                release=metadata.version("fedlap"),
                has_imported_model=descriptor.origin is None,
                awaited_job_ids=awaited_ids,
                after_job_id=self._message.after_job_id,
                batch_id=self._message.batch_id,
                source_versions=list_source_versions(descriptor),
                privacy=describe_privacy(descriptor),
                descriptor_digest=descriptor_digest,
                origin_entry_digests=entry_digests,
                cost_limits=compute_cost_limits(descriptor.guarantee) if descriptor.guarantee else None,
                manifest_digests=BlobLog([await blobs.write_blob(encode_message(manifest))]),
                permanent_blobs=BlobLog([descriptor_digest, *dict(list_blob_sizes(model)), *baseline_blocks]),
            )
            job = replace(job, expired_job_ids=retention.unreported_ids.get(actor.subject, ()))
            await store.update_state(
                lambda state: add_job(state, job, retention.job_count, retention.list_named_ids()), actor
            )
            retention.unreported_ids.pop(actor.subject, None)


def _names_version(state: ServiceState, reference: VersionReference, version: int, release: str) -> bool:
    """A `reference` without a version names its job's last one, unless nothing records that any more."""
    if reference.version is not None:
        return reference.version == version
    if not release:
        return True  # Releases until 0.5.0 chose the version that was the latest at the submission.
    job = state.find_job(reference.job_id)
    # A damaged backup can lower the last version.
    versions = [
        item.latest_version
        for item in (job, *state.ended_job_evidence)
        if item and item.job_id == reference.job_id
    ]
    return (job is None or job.has_ended) and version in (versions or [version])


def _check_layout(model: ImportedModel) -> None:
    layout = model.layout
    if len(model.block_digests) != len(layout.blocks):
        raise InvalidInputError(f"{len(model.block_digests)} block_digests for {len(layout.blocks)} blocks")
    for block in layout.blocks:
        if sum(math.prod(tensor.shape) for tensor in block.tensors) != block.parameter_count:
            raise InvalidInputError(f"the tensors of block {block.name!r} do not add up to parameter_count")
