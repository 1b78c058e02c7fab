"""Fills a client's store from a local checkpoint, so that it need not download version 0."""

from pathlib import Path

from fedlap.client.store.disk_store import DiskStore
from fedlap.client.store.seed_link import SeedLink
from fedlap.model.gguf.checkpoint import read_gguf_checkpoint
from fedlap.model.importer import InspectModel, import_checkpoint
from fedlap.protocol.operator_messages import ImportedModel


def seed_store(
    directory: Path, checkpoint: str | Path, inspect_model: InspectModel | None = None
) -> ImportedModel:
    """Import `checkpoint` (a hub name or a directory) into the client directory `directory`.

    Blobs are stored under their digests, so the client uses exactly those that a job's manifest or
    descriptor names. It downloads the rest, and deletes what does not match.
    """
    with DiskStore(directory) as store:
        return import_checkpoint(checkpoint, store.add_blob, inspect_model)


def seed_base_file(directory: Path, path: Path) -> None:
    """Make the client read the GGUF file `path` in place, in every job whose base has the same bytes."""
    # The client uses only the assets that a job names, and the job's submission has checked the file.
    assets = read_gguf_checkpoint(path, checks_settings=False).assets
    with DiskStore(directory) as store:
        for content in assets.values():
            store.add_blob([content])
        SeedLink(directory).set_target(path)
