"""Compiles the chat template for a continuation or an evaluation whose source has no table."""

import asyncio
import logging
from collections.abc import Callable
from pathlib import Path

from fedlap.model.assets import CONFIG_FILE_NAME
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import FedlapError, NotFoundError
from fedlap.protocol.layout import FROZEN_FILE_NAME, TABLE_FILE_NAME
from fedlap.protocol.manifest import ManifestChain
from fedlap.storage.blobs import BlobStore
from fedlap.storage.scratch import open_scratch_directory

CompileTemplate = Callable[[Path], bytes]
"""Returns the table for a directory of assets, or raises FedlapError with the obstacle."""

logger = logging.getLogger(__name__)


async def compile_missing_template(
    client: OperatorClient, source_id: str, compile_template: CompileTemplate | None
) -> str | None:
    """Return JobSubmission.compiled_template for an origin or a candidate. Small clients need a table."""
    if compile_template is None:
        return None
    try:
        status = await client.get_job(source_id)
    except NotFoundError:
        return None  # The leader decides: an idempotent repetition needs no origin.
    with open_scratch_directory() as scratch_directory:
        store = BlobStore(scratch_directory / "blobs", is_durable=False)
        await client.download_blob(status.descriptor_digest, store)
        layout = ManifestChain(store.read_blob(status.descriptor_digest)).descriptor.layout
        digests = {
            item.file_name: item.digest for item in layout.assets if item.file_name != FROZEN_FILE_NAME
        }
        if TABLE_FILE_NAME in digests or CONFIG_FILE_NAME not in digests:
            return None
        (asset_directory := scratch_directory / "assets").mkdir()
        for file_name, digest in digests.items():
            await client.download_blob(digest, store)
            (asset_directory / file_name).write_bytes(store.read_blob(digest))
        try:
            return (await asyncio.to_thread(compile_template, asset_directory)).decode()
        except FedlapError as error:
            logger.warning(
                "only clients with the extra [train] can continue or evaluate job %s, "
                "because its chat template cannot be compiled: %s",
                source_id,
                error,
            )
            return None
