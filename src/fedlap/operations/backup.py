"""Backup of a running coordinator's state, and its restoration after the loss of all coordinators.

A backup has the layout of a data directory. Every job in it has ended: clients may have seen versions
that are newer than the backup, and a restored job would give those version numbers other content.
"""

import os
import socket
import time
from pathlib import Path

import psutil
from msgspec.structs import replace

from fedlap.coordinator.state.migration import create_record, read_state
from fedlap.coordinator.state.service_state import ServiceState, control_job
from fedlap.model.tensor_file import read_file_chunks
from fedlap.protocol.accountability import Actor, AuditEntry
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import ConflictError, IntegrityError, InvalidInputError, NotFoundError
from fedlap.replication import state_files
from fedlap.replication.messages import EMPTY_RECORD, Record
from fedlap.replication.participant import create_fresh_epoch
from fedlap.replication.storage.blob_graph import Links
from fedlap.runtime.config import NodeConfig, load_node_config
from fedlap.runtime.node import lock_data_directory
from fedlap.storage.blobs import BlobStore
from fedlap.storage.durable import sync_directory

COMMIT_WAIT_SECONDS = 2.0
"""How long a backup waits for the coordinator to learn that its latest record is committed."""


def create_backup(node_directory: Path, backup_directory: Path) -> ServiceState:
    """Create or update a backup, and return its state. An interrupted update keeps the previous backup."""
    config = _load_coordinator_config(node_directory)
    _check_backup_directory(backup_directory)
    while True:
        record = _read_committed_record(config)
        if record.position < state_files.read_record(backup_directory).position:
            raise ConflictError(f"{backup_directory} holds a later record than {config.data_directory}")
        try:
            state, ended_record, live_blobs = _copy_ended_state(
                record, config.data_directory, backup_directory
            )
            break
        except NotFoundError:
            # A later record may have expired the job that references the blob.
            if _read_committed_record(config) == record:
                raise
    state_files.write_record(backup_directory, ended_record)
    store = BlobStore(backup_directory / state_files.BLOB_DIRECTORY_NAME)
    for digest in store.list_digests() - live_blobs:
        store.delete_blob(digest)
    return state


def restore_backup(backup_directory: Path, node_directory: Path) -> ServiceState:
    """Fill the empty data directory of a stopped coordinator, and return the restored state."""
    config = _load_coordinator_config(node_directory)
    record = _require_state(state_files.read_record(backup_directory), backup_directory)
    with lock_data_directory(config):
        if state_files.read_record(config.data_directory) != EMPTY_RECORD:
            raise ConflictError(f"{config.data_directory} holds a record; move that directory away first")
        state, record, _ = _copy_ended_state(record, backup_directory, config.data_directory, config.node_id)
        # The record keeps its position, so it outranks exactly the surviving disks that are older.
        restore_epoch = max(record.epoch + 1, create_fresh_epoch())
        state_files.write_record(config.data_directory, replace(record, restore_epoch=restore_epoch))
    return state


def format_jobs(state: ServiceState) -> str:
    return "\n".join(f"{job.job_id}@{job.latest_version}" for job in state.jobs) or "(no jobs)"


def _load_coordinator_config(node_directory: Path) -> NodeConfig:
    config = load_node_config(node_directory)
    if config.role != "coordinator":
        raise InvalidInputError(f"{config.node_id} is not a coordinator, and has no durable state")
    return config


def _check_backup_directory(directory: Path) -> None:
    names = (
        {name for name in os.listdir(directory) if not name.startswith(".")} if directory.exists() else set()
    )
    if names - {state_files.RECORD_FILE_NAME, state_files.BLOB_DIRECTORY_NAME}:
        raise ConflictError(f"{directory} is neither empty nor a backup")


def _require_state(record: Record, directory: Path) -> Record:
    if not record.payload:
        raise NotFoundError(f"{directory} holds no service state")
    return record


def _read_committed_record(config: NodeConfig) -> Record:
    """The latest record of a replica may be one that no majority accepted, and that another replaces."""
    directory = config.data_directory
    latest = _require_state(state_files.read_record(directory), directory)
    if not config.other_coordinators:
        sync_directory(directory)  # The record is visible just before it is durable.
        return latest
    deadline = time.monotonic() + COMMIT_WAIT_SECONDS
    while True:
        record = state_files.read_record(directory, state_files.COMMITTED_FILE_NAME)
        if record.position >= latest.position or time.monotonic() > deadline:
            break
        time.sleep(0.05)
    if not record.payload:
        raise ConflictError(
            f"{config.node_id} does not know which of its state is committed; start the cluster and try again"
        )
    return record


def _copy_ended_state(
    record: Record, source_directory: Path, target_directory: Path, restored_node_id: str | None = None
) -> tuple[ServiceState, Record, set[str]]:
    """Cancel the jobs of `record` and copy their blobs. Return the state, its record and its blobs."""
    source = BlobStore(source_directory / state_files.BLOB_DIRECTORY_NAME)
    target = BlobStore(target_directory / state_files.BLOB_DIRECTORY_NAME)
    state = read_state(record, source)
    for job in state.jobs:
        if not job.has_ended:
            state = state.replace_job(control_job(job, "cancel"))
    if restored_node_id is not None:
        state = replace(
            state,
            aggregator_urls={},
            audit_log=state.audit_log.append(_create_restore_entry(state, restored_node_id)),
        )
    record = create_record(record.position, state, target, source.has_blob)
    live_blobs: set[str] = set()
    pending_links = [record.links]
    while pending_links:
        links = pending_links.pop()
        for digest in {*links.indexes, *links.blobs} - live_blobs:
            _copy_blob(digest, source, target)
            live_blobs.add(digest)
        pending_links += (decode_message(target.read_blob(digest), Links) for digest in links.indexes)
    return state, record, live_blobs


def _create_restore_entry(state: ServiceState, node_id: str) -> AuditEntry:
    user = os.environ.get("SUDO_USER") or psutil.Process().username()
    detail = f"all jobs have ended: {', '.join(format_jobs(state).splitlines())}"
    return AuditEntry(
        time.time(), Actor("host", f"{user}@{socket.gethostname()}"), "restore", node_id, detail
    )


def _copy_blob(digest: str, source: BlobStore, target: BlobStore) -> None:
    if target.verify_blob(digest):
        return
    path = source.get_path(digest)
    try:
        target.write_chunks(read_file_chunks(path), digest)
    except FileNotFoundError:
        raise NotFoundError(f"blob {path} does not exist") from None
    except IntegrityError:
        raise IntegrityError(f"blob {path} is corrupt") from None
