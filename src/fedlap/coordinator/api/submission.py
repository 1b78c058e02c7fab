"""Validates a job submission and writes its descriptor and version 0."""

import asyncio
import math
import time

import numpy as np

from fedlap.aggregation.budget import create_origin
from fedlap.aggregation.planning import describe_privacy
from fedlap.aggregation.statistics import estimate_loss_error
from fedlap.codec.grid import add_grid
from fedlap.coordinator.key_registration import register_job
from fedlap.coordinator.state.local_blobs import STAGING_PIN_SECONDS, LocalBlobs
from fedlap.coordinator.state.service_state import JobRecord, ServiceState
from fedlap.model.history import rebuild_revision, require_version
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import ConflictError, InvalidInputError
from fedlap.protocol.job import JobDescriptor, create_descriptor
from fedlap.protocol.log import BlobLog
from fedlap.protocol.manifest import Manifest, ManifestChain
from fedlap.protocol.operator_messages import ImportedModel, JobSubmission
from fedlap.runtime.key_holders import KeyHolderClient


async def create_job_record(
    submission: JobSubmission, state: ServiceState, blobs: LocalBlobs, key_holders: KeyHolderClient
) -> JobRecord:
    origin, continued = submission.origin, None
    if origin is not None and submission.model is None:
        chain = await blobs.load_chain(state.get_job(origin.job_id))
        model = await _rebuild_model(chain, origin.version, blobs)
        jobs = [(await _load_descriptor(job, blobs), job.phase, job.latest_version) for job in state.jobs]
        continued = create_origin(origin.job_id, jobs)
    elif origin is None and submission.model is not None:
        model = submission.model
    else:
        raise InvalidInputError("a submission needs exactly one of model and origin")
    model_digests = await asyncio.to_thread(_check_staged_blobs, model, blobs)
    for digest in model_digests:
        blobs.pin_blob(digest, STAGING_PIN_SECONDS)

    origin_name = None if origin is None else f"{origin.job_id}@{origin.version}"
    descriptor = create_descriptor(submission.job_id, submission.spec, model.layout, origin_name)
    if existing := next((job for job in state.jobs if job.job_id == submission.job_id), None):
        # A repeated submission must not create a key, which may be that of a job that has ended.
        recorded = await _load_descriptor(existing, blobs)
        if (recorded.spec, recorded.layout, recorded.origin) != (
            descriptor.spec,
            descriptor.layout,
            origin_name,
        ):
            raise ConflictError(f"another job already has the id {submission.job_id!r}")
        return existing
    descriptor = await asyncio.to_thread(
        add_grid,
        descriptor,
        lambda block: np.memmap(blobs.store.get_path(model.block_digests[block]), np.uint16, "r"),
    )
    descriptor = await register_job(descriptor, key_holders, continued)
    # The record is written only once a majority holds the model, which can take many minutes.
    descriptor_digest = await blobs.write_blob(encode_message(descriptor), STAGING_PIN_SECONDS)
    manifest = Manifest(
        job_id=submission.job_id, version=0, parent=descriptor_digest, blocks=model.block_digests
    )
    return JobRecord(
        job_id=submission.job_id,
        spec=descriptor.spec,
        submitted_unix_seconds=time.time(),
        privacy=describe_privacy(descriptor),
        loss_error=estimate_loss_error(descriptor),
        descriptor_digest=descriptor_digest,
        manifest_digests=BlobLog([await blobs.write_blob(encode_message(manifest), STAGING_PIN_SECONDS)]),
        permanent_blobs=BlobLog([descriptor_digest, *model_digests]),
    )


async def _load_descriptor(job: JobRecord, blobs: LocalBlobs) -> JobDescriptor:
    return decode_message(await blobs.read_blob(job.descriptor_digest), JobDescriptor)


def _check_staged_blobs(model: ImportedModel, blobs: LocalBlobs) -> list[str]:
    """Return the digests of the model's blobs, each of which must exist with its declared size."""
    layout = model.layout
    if len(model.block_digests) != len(layout.blocks):
        raise InvalidInputError(f"{len(model.block_digests)} block_digests for {len(layout.blocks)} blocks")
    for block in layout.blocks:
        if sum(math.prod(tensor.shape) for tensor in block.tensors) != block.parameter_count:
            raise InvalidInputError(f"the tensors of block {block.name!r} do not add up to parameter_count")
    sizes = [
        *zip(model.block_digests, (block.size_bytes for block in layout.blocks), strict=True),
        *((asset.digest, asset.size_bytes) for asset in layout.assets),
    ]
    for digest, size_bytes in sizes:
        if not blobs.store.has_blob(digest) or blobs.store.get_path(digest).stat().st_size != size_bytes:
            raise InvalidInputError(f"blob {digest} of {size_bytes} bytes is not staged")
    return [digest for digest, _ in sizes]


async def _rebuild_model(chain: ManifestChain, version: int, blobs: LocalBlobs) -> ImportedModel:
    """Store the blocks of an earlier job's version as blobs. Their digests stay, so clients reuse them."""
    require_version(chain, version)
    block_digests = chain.manifests[version].blocks
    for block, digest in enumerate(block_digests):
        if not blobs.store.has_blob(blobs.pin_blob(digest, STAGING_PIN_SECONDS)):
            bits = await asyncio.to_thread(rebuild_revision, chain, block, version, blobs.store.read_blob)
            await blobs.write_blob(bits.data.cast("B"), STAGING_PIN_SECONDS)
    return ImportedModel(chain.descriptor.layout, block_digests)
