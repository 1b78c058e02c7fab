"""Adds the costs, revocations and audit entries of a former data directory to the running key holders.

Keys are never merged: a round could then be released twice.
"""

import json
import logging
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

import numpy as np
from msgspec.structs import replace

from fedlap.key_holder.budgets import Budgets
from fedlap.key_holder.cost_ledger import EntryBatch, LedgerReader, create_batch
from fedlap.key_holder.migration import convert_costs
from fedlap.key_holder.state import FORMAT_VERSION, KeyHolderState, decode_state
from fedlap.operations.enrolment import revocation_entries
from fedlap.operations.enrolment.enrolment_registry import record_revocation
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.accountability import AuditEntry
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import (
    ConflictError,
    FedlapError,
    IntegrityError,
    InvalidInputError,
    NotFoundError,
)
from fedlap.protocol.ledger_messages import (
    MAX_MERGE_ENTRY_COUNT,
    LedgerEntry,
    MergeRequest,
    compute_entry_digest,
)
from fedlap.protocol.log import IndexBlob, LogLoader
from fedlap.replication.messages import Record
from fedlap.replication.state_files import BLOB_DIRECTORY_NAME, read_record
from fedlap.runtime.audit_log import clear_revocation_ranges, create_page
from fedlap.security.tokens import validate_revocation
from fedlap.storage.blobs import BlobStore

_NONCE_LENGTH = 16

logger = logging.getLogger(__name__)


class _StoredBlobs:
    def __init__(self, data_directory: Path) -> None:
        self._store = BlobStore(data_directory / BLOB_DIRECTORY_NAME, is_read_only=True)

    async def read_blob(self, digest: str) -> bytes:
        return self._store.read_blob(digest)

    async def ensure_blob(self, digest: str) -> None:
        if not self._store.verify_blob(digest):
            raise IntegrityError(
                f"{self._store.get_path(digest)} is missing or corrupt: merge another key holder's directory"
            )

    def open_blob(self, digest: str) -> BinaryIO:
        return self._store.get_path(digest).open("rb")


async def replace_revoked_operator(directory: Path, data_directory: Path) -> str | None:
    """Replace the operator's token in `directory` if `data_directory` revokes it. Return the new subject."""
    _, _, entries, _ = await _read_history(data_directory)
    try:
        return revocation_entries.replace_revoked_operator(directory, entries)
    except ConflictError as error:
        raise ConflictError(f"merged nothing from {data_directory}: {error}, and merge again") from error


async def _read_history(data_directory: Path) -> tuple[Record, KeyHolderState, list[str], list[FedlapError]]:
    """Return the record of `data_directory`, its state, its revocations, and the error of a damaged segment.

    A segment names only its predecessor, so the revocations begin after the last damaged one.
    """
    record = read_record(data_directory)
    if not record.payload:
        raise NotFoundError(f"{data_directory} holds no key holder's record")
    if not isinstance(json.loads(record.payload).get("jobs"), dict):
        raise InvalidInputError(f"{data_directory} is not the data directory of a key holder")
    state = decode_state(record.payload)
    blobs, errors = _StoredBlobs(data_directory), list[FedlapError]()

    async def read_segment(digest: str) -> bytes:
        try:
            return await blobs.read_blob(digest)
        except (IntegrityError, NotFoundError) as error:
            errors.append(error)
            return encode_message(IndexBlob(content=()))

    return record, state, list(await LogLoader(read_segment).load_log(state.revocation_log, str)), errors


async def merge_history(
    client: OperatorClient,
    data_directory: Path,
    registry_directory: Path | None = None,
    *,
    is_same_history: bool = False,
    other_history_name: str | None = None,
) -> tuple[int, int]:
    """Return the counts of used jobs and of revocations in `data_directory`. A repetition adds nothing.

    The key holders' directory `registry_directory` records the revocations too.
    A damaged segment of the revocations raises IntegrityError after the rest is merged.

    A job that ended in release 0.3.0 has only its costs, so two runs can equal two copies of one run.
    If the key holders have an equal job, raise ConflictError, unless `is_same_history` declares a copy.
    With `other_history_name`, all such jobs count once more for each name.
    """
    record, state, stored_revocations, revocation_errors = await _read_history(data_directory)
    blobs = _StoredBlobs(data_directory)
    revocations = list(_select_valid_revocations(stored_revocations))
    await client.send_revocations(revocations)
    if registry_directory is not None:
        record_revocation(registry_directory, *revocations)
    try:
        audit_log = tuple(await LogLoader(blobs.read_blob).load_log(state.audit_log, AuditEntry))
    except (IntegrityError, NotFoundError) as error:  # The costs may have no other copy.
        audit_log = state.audit_log.tail
        logger.warning("merging only the last %d entries of the audit log: %s", len(audit_log), error)
    if revocation_errors:
        audit_log = clear_revocation_ranges(audit_log)
    start = 0
    while (page := create_page(audit_log, stored_revocations, start)).entries:
        await client.merge_audit_page(page)
        start += len(page.entries)
    batches = await _read_entries(blobs, record.payload or b"", state)
    if other_history_name is not None:
        batches = [_assign_history(batch, other_history_name) for batch in batches]
    elif not is_same_history and (accounts := await _list_ambiguous_accounts(client, batches)):
        raise ConflictError(
            f"merged the revocations of {data_directory}, but no costs: the key holders have the same costs "
            f"for {', '.join(accounts)}, from release 0.3.0, and nothing shows whether that was one run. "
            "If the directory is a replica or a copy of a history that they have or have merged, repeat "
            "with --same-history. Otherwise, or if you are unsure, merge each directory of its history with "
            "--other-history NAME and one NAME of your choice, which counts those costs again"
        )
    if not state.has_all_jobs:
        await client.merge_entries(MergeRequest((), (), has_all_jobs=False))
    for batch in batches:
        await _send_entries(client, batch)
    if revocation_errors:
        raise IntegrityError(
            f"merged the costs of {data_directory}, but only its last {len(revocations)} revocations: "
            f"{revocation_errors[0]}. Merge another key holder's directory, or repeat the earlier "
            "revocations with `fedlap key-holder revoke`"
        )
    entries = (entry for batch in batches for entry in batch.entries)
    return len({item.descriptor_digest for item in entries if item.round or item.kind != "job"}), len(
        revocations
    )


def _lacks_run_identity(entry: LedgerEntry) -> bool:
    return entry.kind == "total" and not entry.record_counts


def _assign_history(batch: EntryBatch, name: str) -> EntryBatch:
    def assign_nonce(entry: LedgerEntry) -> LedgerEntry:
        return replace(entry, nonce=compute_entry_digest((entry.nonce, name))[:_NONCE_LENGTH])

    return batch._replace(entries=[assign_nonce(x) if _lacks_run_identity(x) else x for x in batch.entries])


async def _list_ambiguous_accounts(client: OperatorClient, batches: Iterable[EntryBatch]) -> list[str]:
    """Return the accounts of the entries that have charges, lack a run's identity, and equal a known one."""
    accounts = set[str]()
    for batch in batches:
        indexes = [
            index
            for index, entry in enumerate(batch.entries)
            if _lacks_run_identity(entry) and await client.has_ledger_entry(entry)
        ]
        if indexes:
            async for chunk in batch.iterate_charges():
                charged_indexes = np.intersect1d(chunk["entry"][chunk["cost"] > 0], indexes)
                accounts.update(batch.entries[index].account for index in charged_indexes.tolist())
    return sorted(accounts)


def _select_valid_revocations(entries: Iterable[str]) -> Iterator[str]:
    """Release 0.3.0 stored entries that match no token. They had no effect in their own history either."""
    for entry in entries:
        try:
            validate_revocation(entry)
        except InvalidInputError as error:
            logger.warning("a stored revocation matches no token, and is not merged: %s", error)
        else:
            yield entry


async def _read_entries(blobs: _StoredBlobs, payload: bytes, state: KeyHolderState) -> list[EntryBatch]:
    """Return the entries that the directory's ledger would have after the deletion of all its keys."""
    if 1 < state.format_version < FORMAT_VERSION:
        return [await convert_costs(blobs, payload)]
    ledger = LedgerReader(blobs)
    await ledger.load_root(state.cost_ledger)
    budgets = Budgets(blobs, ledger)
    used_jobs = (job for job in state.jobs.values() if job.rounds)
    final_batches = [create_batch(await budgets.list_final_entries(job)) for job in used_jobs]
    return [ledger.export_entries(), *final_batches]


async def _send_entries(client: OperatorClient, batch: EntryBatch) -> None:
    for start in range(0, len(batch.entries), MAX_MERGE_ENTRY_COUNT):
        stop, digests = start + MAX_MERGE_ENTRY_COUNT, []
        async for chunk in batch.iterate_charges():
            if len(charges := chunk[(chunk["entry"] >= start) & (chunk["entry"] < stop)]):
                charges["entry"] -= start
                digests.append(await client.stage_charges(charges.tobytes()))
        await client.merge_entries(MergeRequest(tuple(batch.entries[start:stop]), tuple(digests)))
