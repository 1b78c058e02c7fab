"""Refuses a continuation whose job file names another model than its origin has."""

import asyncio
from pathlib import Path

from fedlap.model.assets import TEMPLATE_FILE_NAME
from fedlap.model.importer import compute_model_digests
from fedlap.operations.job_control.job_file import read_job_file
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import InvalidInputError, NotFoundError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.manifest import Manifest
from fedlap.protocol.operator_messages import VersionReference
from fedlap.storage.blobs import BlobStore
from fedlap.storage.scratch import open_scratch_directory


async def require_origin_model(client: OperatorClient, path: Path, origin: VersionReference) -> None:
    """Accept a `model` with the job's template, and the blocks of its base, its version 0 or `origin`."""
    if not (model := read_job_file(path)[1]):
        return
    try:
        status = await client.get_job(origin.job_id)
    except NotFoundError:
        return  # The leader decides: an idempotent repetition needs no origin.
    version = status.latest_version if origin.version is None else min(origin.version, status.latest_version)
    digests = (status.descriptor_digest, status.manifest_digests[0], status.manifest_digests[version])
    with open_scratch_directory() as directory:
        store = BlobStore(directory, is_durable=False)
        for digest in set(digests):
            await client.download_blob(digest, store)
        layout = decode_message(store.read_blob(digests[0]), JobDescriptor).layout
        known_blocks = [decode_message(store.read_blob(digest), Manifest).blocks for digest in digests[1:]]
    # A job file that was submitted earlier stays valid without the model's files, and without a download.
    if not Path(model).exists() and (
        Path(model).name == layout.source or f"{layout.source}@".startswith(f"{model}@")
    ):
        return
    blocks, template = await asyncio.to_thread(compute_model_digests, model, layout)
    origin_template = next(
        (item.digest for item in layout.assets if item.file_name == TEMPLATE_FILE_NAME), None
    )
    if blocks not in (*known_blocks, layout.base and layout.base.blocks):
        difference = "other weights"
    elif template and origin_template and template != origin_template:
        difference = "another chat template"
    else:
        return
    raise InvalidInputError(
        f"{path}: `model` {model!r} has {difference} than job {origin.job_id}, which started from "
        f"{layout.source!r}. To continue that job, remove `model`; to train this model, omit --from"
    )
