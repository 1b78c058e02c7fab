"""Backup of a running coordinator's state, and its restoration after the loss of all coordinators.

A backup has the layout of a data directory. Every job in it has ended: clients may have seen versions
that are newer than the backup, and a restored job would give those version numbers other content.
"""

import bisect
import contextlib
import fcntl
import math
import os
import socket
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import psutil
from msgspec.structs import replace

from fedlap.coordinator.state.encoding import decode_other_jobs_digest
from fedlap.coordinator.state.migration import create_record, read_salvage, read_state
from fedlap.coordinator.state.salvage import Salvage
from fedlap.coordinator.state.service_state import ServiceState, interrupt_job
from fedlap.model.tensor_file import read_file_chunks
from fedlap.operations.backups.backup_files import (
    free_space,
    iterate_blobs,
    open_blobs,
    read_saved_record,
    replace_record,
)
from fedlap.operations.backups.backup_source import BackupSource
from fedlap.operations.backups.damaged_jobs import remove_damaged_blobs
from fedlap.operations.backups.saved_jobs import add_saved_jobs
from fedlap.operations.cluster.provisioning import is_cluster_directory, load_topology
from fedlap.protocol.accountability import Actor, AuditEntry
from fedlap.protocol.errors import (
    ConflictError,
    FedlapError,
    IntegrityError,
    InvalidInputError,
    NotFoundError,
)
from fedlap.protocol.log import Log
from fedlap.replication import state_files
from fedlap.replication.lineage import (
    contains_record,
    create_partial_lineage,
    create_restored_lineage,
    list_origins,
)
from fedlap.replication.messages import EMPTY_RECORD, Record
from fedlap.replication.storage.owned_blobs import OwnedBlobStore
from fedlap.runtime.config import NodeConfig, load_node_config
from fedlap.runtime.node import lock_data_directory
from fedlap.storage.blobs import BlobStore, convert_read_errors
from fedlap.storage.durable import create_directory_durably

_LOCK_FILE_NAME = ".lock"
_CURSOR_FILE_NAME = ".last-verified"
_SCRUB_SECONDS = 1.0


class DamagedBackupError(IntegrityError):
    """A restore has written `state`, which lacks what the backup's damaged blobs held."""

    def __init__(self, damage: str, state: ServiceState, data_directory: Path) -> None:
        super().__init__(
            f"{damage}. The rest is restored; keep this backup, and back up into a new directory. "
            f"To use another backup, move {data_directory} away first"
        )
        self.state = state


class _Copy(NamedTuple):
    state: ServiceState
    record: Record
    errors: list[FedlapError]
    """One for each blob that is missing or damaged in the source."""
    losses: list[str]

    def describe_errors(self) -> str:
        others = f", like {len(self.errors) - 1} more" if len(self.errors) > 1 else ""
        cause = self.errors[0] if self.errors else "the backup's source had damaged blobs"
        return f"{cause}{others}: {'; '.join(self.losses)}"

    def raise_errors(self, outcome: str) -> None:
        if self.errors:
            raise type(self.errors[0])(f"{self.describe_errors()}. {outcome}")


def create_backup(
    node_directory: Path,
    backup_directory: Path,
    *,
    is_offline: bool = False,
    includes_unconfirmed: bool = False,
    verifies_all: bool = False,
) -> ServiceState:
    """Create or update a backup, and return its state. An interrupted update keeps the previous backup.

    Raise ConflictError after saving it if another coordinator has committed more, or if no majority answers.
    `is_offline` states that the others are stopped or lost. So does `includes_unconfirmed`, which saves the
    latest record even if no majority may have accepted it. A damaged blob of the coordinator raises an error
    after the rest is saved, unless that would drop anything that is already saved.
    Without `verifies_all`, the blobs that were saved before are verified for only a second, in rotation.
    """
    config = _load_coordinator_config(node_directory)
    _check_backup_directory(backup_directory)
    with _lock_backup(backup_directory):
        source = BackupSource(config, includes_unconfirmed=includes_unconfirmed)
        missing_blob_errors: set[str] = set()
        while True:
            record = source.read_record()
            try:
                current = _read_source(record, config.data_directory, backup_directory)
                if not missing_blob_errors.issuperset(new_errors := _list_missing(current.errors.values())):
                    missing_blob_errors.update(new_errors)
                    continue
                saved = _check_succession(record, current, config.data_directory, backup_directory)
                current = add_saved_jobs(current, saved or ServiceState())
                free_space(backup_directory, saved, record, current, open_blobs(config.data_directory))
                copy = _copy_ended_state(
                    record,
                    current,
                    config.data_directory,
                    backup_directory,
                    math.inf if verifies_all else _SCRUB_SECONDS,
                )
                copy = _add_source_index(copy, record, current, config.data_directory, backup_directory)
                new_errors = _list_missing(copy.errors)
            except NotFoundError as error:
                if str(error) in missing_blob_errors:
                    raise
                new_errors = [str(error)]
            # A later record may have expired the job that references a missing blob.
            if missing_blob_errors.issuperset(new_errors):
                break
            missing_blob_errors.update(new_errors)
        if copy.errors and not (saved and _preserves_saved_data(copy.state, current, saved)):
            copy.raise_errors(_describe_refusal(copy.state, saved, backup_directory))
        replace_record(backup_directory, replace(copy.record, lineage=record.lineage, terms=record.terms))
    if peer_id := source.find_later_peer(record):
        raise ConflictError(
            f"the backup is outdated: {config.node_id} lacks changes that {peer_id} has committed. "
            "Back up another coordinator, and see `fedlap cluster status`"
        )
    copy.raise_errors("The rest is saved. Back up another coordinator to complete it")
    if not (is_offline or includes_unconfirmed or source.has_majority(record)):
        raise ConflictError(
            f"the backup is saved, but may lack later versions: too few peers of {config.node_id} answer "
            "with its history. See `fedlap cluster status`. If the others are stopped or lost, add --offline"
        )
    return copy.state


def restore_backup(backup_directory: Path, node_directory: Path) -> ServiceState:
    """Fill the empty data directory of a stopped coordinator, and return the restored state.

    A damaged blob of the backup raises an error after the rest is restored.
    """
    config = _load_coordinator_config(node_directory)
    with _wait_for_backup(backup_directory):
        backup = read_saved_record(backup_directory)
        if not backup.payload:
            raise NotFoundError(f"{backup_directory} holds no service state")
        with lock_data_directory(config):
            if state_files.read_record(config.data_directory) != EMPTY_RECORD:
                raise ConflictError(f"{config.data_directory} holds a record; move that directory away first")
            saved = _read_source(backup, backup_directory)
            if saved.errors and not saved.state.jobs:
                raise next(iter(saved.errors.values()))
            copy = _copy_ended_state(backup, saved, backup_directory, config.data_directory, math.inf, config)
            lineage = (create_partial_lineage if copy.losses else create_restored_lineage)(backup)
            state_files.write_record(
                config.data_directory, replace(copy.record, lineage=lineage, terms=backup.terms)
            )
    if copy.losses:
        raise DamagedBackupError(copy.describe_errors(), copy.state, config.data_directory)
    return copy.state


def format_jobs(state: ServiceState) -> str:
    lines = (
        f"{job.job_id}@{job.latest_version}" + f" ({'; '.join(job.losses)})" * bool(job.losses)
        for job in state.jobs
    )
    return "\n".join(lines) or "(no jobs)"


def _describe_refusal(state: ServiceState, saved: ServiceState | None, backup_directory: Path) -> str:
    message = f"{backup_directory} is left unchanged. Back up another coordinator, or into a new directory"
    if saved and (job_ids := [job.job_id for job in saved.jobs if not state.find_job(job.job_id)]):
        message += (
            f". From this coordinator, a new backup would lack {', '.join(job_ids)}. "
            f"To keep them, restore {backup_directory}, which lacks later changes"
        )
    return message


def _add_source_index(
    copy: _Copy, record: Record, salvage: Salvage, source_directory: Path, backup_directory: Path
) -> _Copy:
    """Save the index blob of `record`'s ended and queued jobs, so that the backup can repair a coordinator.

    The backup's own index differs once a job is cancelled. This one goes in `blobs`: its links are not live.
    """
    has_other_jobs = any(not job.is_started for job in salvage.state.jobs)
    digest = decode_other_jobs_digest(record.payload) if record.payload and has_other_jobs else None
    if digest is None or digest in salvage.errors or digest in copy.record.indexes:
        return copy
    target = OwnedBlobStore(backup_directory / state_files.BLOB_DIRECTORY_NAME)
    _copy_blob(digest, open_blobs(source_directory), target)
    return copy._replace(record=replace(copy.record, blobs=tuple(sorted({*copy.record.blobs, digest}))))


def _list_missing(errors: Iterable[FedlapError]) -> list[str]:
    return [str(error) for error in errors if isinstance(error, NotFoundError)]


def _read_source(record: Record, *directories: Path) -> Salvage:
    """Read each index blob from the first of `directories` in which it is intact."""
    try:
        return read_salvage(record, *map(open_blobs, directories))
    except InvalidInputError as error:
        raise InvalidInputError(
            f"{directories[0]} holds no coordinator's state that this release can read: {error}"
        ) from error


def _load_coordinator_config(node_directory: Path) -> NodeConfig:
    config = load_node_config(node_directory)
    if config.role != "coordinator":
        raise InvalidInputError(f"{config.node_id} is not a coordinator, and only those have backups")
    return config


def _check_backup_directory(directory: Path) -> None:
    names = (
        {name for name in os.listdir(directory) if not name.startswith(".")} if directory.exists() else set()
    )
    if names - {state_files.RECORD_FILE_NAME, state_files.BLOB_DIRECTORY_NAME, "lost+found"}:
        raise ConflictError(f"{directory} is neither empty nor a backup")


@contextlib.contextmanager
def _lock_backup(directory: Path) -> Iterator[None]:
    """Wait for other backups into `directory`, and for restores from it."""
    create_directory_durably(directory)
    with (directory / _LOCK_FILE_NAME).open("a") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield


@contextlib.contextmanager
def _wait_for_backup(directory: Path) -> Iterator[None]:
    """Keep backups out of `directory`, which may be read-only. One of an earlier release has no lock file."""
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(FileNotFoundError):
            fcntl.flock(stack.enter_context((directory / _LOCK_FILE_NAME).open()), fcntl.LOCK_SH)
        yield


def _check_succession(
    record: Record, source: Salvage, source_directory: Path, backup_directory: Path
) -> ServiceState | None:
    """Return the backup's state, or None if corrupt. Raise ConflictError unless `record` includes it."""
    backup, saved = read_saved_record(backup_directory), None
    if not backup.payload:
        return ServiceState()
    is_included, lineage_id = contains_record(record, backup), list_origins(backup)[-1].lineage_id
    if not is_included and lineage_id == record.lineage.id:
        raise ConflictError(f"{backup_directory} holds a later record than {source_directory}")
    if is_included:
        # A lineage shows neither a disk that was rolled back, nor which cluster of an earlier release it is.
        try:
            saved = read_state(backup, open_blobs(backup_directory))
            is_included = _includes_jobs(add_saved_jobs(source, saved).state, saved)
        except (IntegrityError, NotFoundError) as error:
            # The update repairs a backup whose own state is corrupt. After a read error it may be intact.
            if isinstance(error.__cause__, OSError):
                raise IntegrityError(
                    f"{backup_directory} may hold a history that {source_directory} lacks, and is left "
                    f"unchanged: {error}. Try again, or back up into a new directory"
                ) from error
    if not is_included:
        raise ConflictError(
            f"{backup_directory} holds a history that {source_directory} lacks, and is left unchanged. "
            "If the coordinators have lost their data, restore it. Otherwise back up into a new directory"
        )
    return saved


def _includes_jobs(state: ServiceState, saved: ServiceState) -> bool:
    """Return whether `state` has every version of `saved`, or has expired its job."""
    jobs, ended_job_ids = {job.job_id: job for job in state.jobs}, set(state.ended_job_ids)
    return saved.cluster_id in ("", state.cluster_id) and all(
        list(jobs[old.job_id].manifest_digests[: len(old.manifest_digests)]) == list(old.manifest_digests)
        if old.job_id in jobs
        else old.job_id in ended_job_ids
        for old in saved.jobs
    )


def _preserves_saved_data(state: ServiceState, source: Salvage, saved: ServiceState) -> bool:
    """Return whether `state`, the copy of a damaged `source`, has every job, blob and statistic of `saved`.

    A saved blob that failed verification counts too, because a read error can be transient.
    """
    if source.service_losses:
        return saved == ServiceState()
    return _includes_jobs(replace(state, ended_job_ids=Log()), saved) and all(
        set(old.permanent_blobs) <= set((job := state.get_job(old.job_id)).permanent_blobs)
        and {summary.round for summary in old.history} <= {summary.round for summary in job.history}
        for old in saved.jobs
    )


def _copy_ended_state(
    record: Record,
    salvage: Salvage,
    source_directory: Path,
    target_directory: Path,
    scrub_seconds: float,
    restored_node: NodeConfig | None = None,
) -> _Copy:
    """Cancel the jobs of `record`, whose state is `salvage`, and copy their undamaged blobs."""
    source = open_blobs(source_directory)
    target = OwnedBlobStore(target_directory / state_files.BLOB_DIRECTORY_NAME)
    # The CDN's key would open later versions to the backup's readers. A restore would undo its rotation.
    state = replace(salvage.state, cdn=None)
    for job in state.jobs:
        if not job.has_ended:
            state = state.replace_job(replace(interrupt_job(job), is_restored=True))
    losses = [*state.backup_losses, *salvage.losses]
    state = replace(state, backup_losses=tuple(losses))
    if restored_node is not None:
        state = replace(
            state,
            backup_losses=(),
            aggregator_urls={},
            awaited_aggregator_ids=_list_awaited_aggregators(state, restored_node),
            collected_aggregator_ids=(),
            draining_node_ids=(),
            audit_log=state.audit_log.append(_create_restore_entry(state, restored_node.node_id)),
            unlogged_entry_count=state.unlogged_entry_count + 1,
        )
    is_stored = (lambda digest: False) if salvage.errors else source.has_blob
    record = create_record(record.position, state, target, is_stored)

    errors: dict[str, FedlapError] = {}

    def copy_index(digest: str) -> bytes:
        _copy_blob(digest, source, target)
        return target.read_blob(digest)

    def copy_content(digest: str) -> None:
        try:
            _copy_blob(digest, source, target)
        except (IntegrityError, NotFoundError) as error:
            errors[digest] = error

    saved_blobs, live_blobs = target.list_digests(), set(iterate_blobs(record, copy_index))
    for digest in live_blobs - saved_blobs:
        copy_content(digest)
    _scrub_blobs(sorted(live_blobs & saved_blobs), copy_content, target_directory, scrub_seconds)
    if errors:
        state, new_losses = remove_damaged_blobs(state, errors.keys(), target)
        losses += new_losses
        state = replace(state, backup_losses=() if restored_node else tuple(losses))
        record = create_record(record.position, state, target, target.verify_blob)
    index_errors = salvage.errors.values() if salvage.losses else ()
    return _Copy(state, record, [*index_errors, *errors.values()], losses)


def _scrub_blobs(
    digests: list[str], repair_blob: Callable[[str], None], directory: Path, max_seconds: float
) -> None:
    """Verify and repair the sorted `digests` for `max_seconds`, from where the previous call stopped."""
    cursor_path, end_time = directory / _CURSOR_FILE_NAME, time.monotonic() + max_seconds
    start = bisect.bisect(digests, cursor_path.read_text("latin-1")) if cursor_path.exists() else 0
    for digest in digests[start:] + digests[:start]:
        repair_blob(digest)
        if time.monotonic() > end_time:
            cursor_path.write_text(digest)
            return


def _list_awaited_aggregators(state: ServiceState, config: NodeConfig) -> tuple[str, ...]:
    """Return the aggregators that may hold revocations which are newer than `state`."""
    node_ids = {*state.aggregator_urls, *(state.awaited_aggregator_ids or ())} - set(state.draining_node_ids)
    # A new cluster may have fewer aggregators, which only its cluster directory shows.
    if is_cluster_directory(cluster_directory := config.directory.absolute().parent.parent):
        node_ids &= {peer.node_id for peer in load_topology(cluster_directory).aggregators}
    return tuple(sorted(node_ids))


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
        target.write_chunks(_read_blob_chunks(path), digest)
    except NotFoundError:
        raise NotFoundError(f"blob {path} does not exist") from None
    except IntegrityError:
        raise IntegrityError(f"blob {path} is corrupt or unreadable") from None


def _read_blob_chunks(path: Path) -> Iterator[bytes]:
    with convert_read_errors(path.name):
        yield from read_file_chunks(path)
