"""Adds what a former data directory of a key holder has charged and revoked to the running key holders.

Keys and releases are never merged: a round could then be released twice.
"""

import json
import logging
from collections.abc import AsyncIterator, Iterable, Iterator
from math import inf
from pathlib import Path

from msgspec.structs import replace

from fedlap.key_holder.budgets import JobBudgets, is_uncovered_continuation, read_archive, read_link
from fedlap.key_holder.ledger import CheckedEnvelope
from fedlap.key_holder.state import JobKeyRecord, KeyHolderState, decode_state
from fedlap.operations import revocation_entries
from fedlap.operations.enrolment_registry import record_revocation
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import ConflictError, IntegrityError, InvalidInputError, NotFoundError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.key_holder_messages import ForeignCosts
from fedlap.protocol.log import LogLoader
from fedlap.replication.messages import Record
from fedlap.replication.state_files import BLOB_DIRECTORY_NAME, COMMITTED_FILE_NAME, read_record
from fedlap.security.tokens import validate_revocation
from fedlap.storage.blobs import BlobStore

logger = logging.getLogger(__name__)


class _StoredBlobs:
    def __init__(self, data_directory: Path) -> None:
        self._store = BlobStore(data_directory / BLOB_DIRECTORY_NAME, is_read_only=True)

    async def read_blob(self, digest: str) -> bytes:
        return self._store.read_blob(digest)


async def replace_revoked_operator(directory: Path, data_directory: Path) -> str | None:
    """Replace the operator's token in `directory` if `data_directory` revokes it. Return the new subject."""
    *_, entries = await _read_history(data_directory)
    try:
        return revocation_entries.replace_revoked_operator(directory, entries)
    except ConflictError as error:
        raise ConflictError(f"merged nothing from {data_directory}: {error}, and merge again") from error


async def _read_history(data_directory: Path) -> tuple[Record, KeyHolderState, list[str]]:
    """Return the record of `data_directory`, its state, and its stored revocations."""
    record = read_record(data_directory)
    if not record.payload:
        raise NotFoundError(f"{data_directory} holds no key holder's record")
    if not isinstance(json.loads(record.payload).get("jobs"), dict):
        raise InvalidInputError(f"{data_directory} is not the data directory of a key holder")
    state = decode_state(record.payload)
    loader = LogLoader(_StoredBlobs(data_directory).read_blob)
    return record, state, list(await loader.load_log(state.revocation_log, str))


async def merge_history(
    client: OperatorClient, data_directory: Path, registry_directory: Path | None = None
) -> tuple[int, int]:
    """Return how many charged jobs and revocations `data_directory` has. A repetition adds nothing.

    The key holders' directory `registry_directory` records the revocations, even if the costs must wait.
    """
    record, state, entries = await _read_history(data_directory)
    blobs = _StoredBlobs(data_directory)
    revocations = list(_select_valid_revocations(entries))
    # Revocations come first, because the costs may have to wait for the end of a job.
    for entry in revocations:
        await client.add_revocation(entry)
    if registry_directory is not None:
        record_revocation(registry_directory, *revocations)
    for key in await client.list_job_keys():
        if key.descriptor_digest and state.find_job(key.descriptor_digest):
            raise ConflictError(
                f"merged {len(revocations)} revocations, but no costs: both histories have job {key.job_id}, "
                f"so its costs would count twice. If {data_directory} is not the current data of a key "
                "holder, merge it again once that job has ended"
            )
    state = _omit_unconfirmed_batch(state, record, data_directory)
    job_costs = [item async for item in _read_costs(record.lineage.id, state, blobs)]
    for costs in job_costs:
        covers_origin = costs.covers_origin and costs.account not in state.uncovered_accounts
        await client.merge_costs(replace(costs, covers_origin=covers_origin))
    return len(job_costs), len(revocations)


def _select_valid_revocations(entries: Iterable[str]) -> Iterator[str]:
    """Release 0.3.0 stored entries that match no token. They had no effect in their own history either."""
    for entry in entries:
        try:
            validate_revocation(entry)
        except InvalidInputError as error:
            logger.warning("a stored revocation matches no token, and is not merged: %s", error)
        else:
            yield entry


def _omit_unconfirmed_batch(state: KeyHolderState, record: Record, data_directory: Path) -> KeyHolderState:
    """A stopped leader's last batch may be on no other disk. No release followed it, so it is no branch.

    Only `batch_counts` omits it. Its costs still count. A release is never omitted: it may have been sent.
    """
    try:
        committed = read_record(data_directory, COMMITTED_FILE_NAME)
    except IntegrityError:
        return state
    if (committed.lineage, committed.position) != (record.lineage, (record.epoch, record.index - 1)):
        return state
    for job_id, job in decode_state(committed.payload).jobs.items():
        if job_id in state.jobs and state.jobs[job_id].released_round == job.released_round:
            state = state.put_job(replace(state.jobs[job_id], batch_counts=job.batch_counts))
    return state


async def _read_costs(
    lineage_id: str, state: KeyHolderState, blobs: _StoredBlobs
) -> AsyncIterator[ForeignCosts]:
    for digest, link in (await read_archive(blobs, state.archived_costs)).items():
        costs, source = await read_link(blobs, link)
        charged_costs, open_costs = map(dict, costs)
        if source is None or source.lineage_id is None:
            descriptor_digest = source.digest if source else None
            yield ForeignCosts(
                lineage_id,
                digest,
                link.content,
                charged_costs,
                open_costs,
                descriptor_digest=descriptor_digest,
                batch_counts=source.batch_counts if source else {},
            )
        else:
            yield ForeignCosts(
                source.lineage_id,
                source.digest,
                link.content,
                charged_costs,
                open_costs,
                is_relayed=True,
                batch_counts=source.batch_counts,
            )
    for job in state.jobs.values():
        if job.rounds and job.descriptor_digest:
            descriptor = decode_message(await blobs.read_blob(job.descriptor_digest), JobDescriptor)
            if guarantee := descriptor.guarantee:
                charged_costs, open_costs = await _read_unended_costs(job, descriptor, blobs)
                yield ForeignCosts(
                    lineage_id,
                    job.descriptor_digest,
                    guarantee.account,
                    charged_costs,
                    open_costs,
                    batch_counts=job.batch_counts,
                    covers_origin=not (charged_costs and is_uncovered_continuation(descriptor)),
                )


async def _read_unended_costs(
    job: JobKeyRecord, descriptor: JobDescriptor, blobs: _StoredBlobs
) -> tuple[dict[str, float], dict[str, float]]:
    budgets, subjects = JobBudgets(descriptor), set[str]()
    await budgets.load_chains(blobs, job.spending)
    for number, record in job.rounds.items():
        for digest in record.batches:
            for envelope in decode_message(await blobs.read_blob(digest), tuple[CheckedEnvelope, ...]):
                budgets.charge_round(envelope.subject, number, inf)
                subjects.add(envelope.subject)
    return budgets.costs, budgets.estimate_open_costs(subjects, job.released_round)
