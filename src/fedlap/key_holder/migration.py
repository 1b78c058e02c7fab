"""Converts the costs in a record of format 2 or 3 to ledger entries, one for each job.

An entry's digest follows from the job's stored state, so that every copy of that state gives the same one.
"""

import asyncio
import contextlib
import functools
from collections.abc import AsyncIterator, Callable
from typing import Any

import msgspec
import numpy as np

from fedlap.aggregation.privacy.accounting import add_round, compute_job_cost
from fedlap.key_holder.charge_runs import CHUNK_ROW_COUNT, Charges, create_charges, join_charges
from fedlap.key_holder.cost_ledger import BlobReader, EntryBatch
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import NotFoundError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.ledger_messages import LedgerEntry, compute_entry_digest
from fedlap.protocol.log import IndexBlob
from fedlap.protocol.privacy import RoundRanges

# Decoding this much JSON holds the interpreter lock for some tens of milliseconds.
_READ_SIZE_BYTES = 2 * 2**20
# Only a version vector that has a key with this suffix counts every change of its job.
_RELEASE_COUNT_SUFFIX = "+releases"
_MAX_BATCHES_PER_ROUND = 2**24

_ChargeSource = Callable[[int], AsyncIterator[Charges]]
"""Yields the charges of the entry with the given index."""


class _Envelope(msgspec.Struct):
    subject: str


class _Round(msgspec.Struct):
    batches: tuple[str, ...] = ()
    release: str | None = None


class _Job(msgspec.Struct):
    job_id: str
    descriptor_digest: str | None
    released_round: int
    rounds: dict[int, _Round]
    spending: dict[str, str | None]
    """The chains "previous" and "current" of dict[subject, (cost, rounds)]. A later entry replaces one."""
    batch_counts: dict[str, int] = msgspec.field(default_factory=dict)


class _State(msgspec.Struct):
    jobs: dict[str, _Job]
    archived_costs: str | None
    """A chain of the ended and the suspended jobs. A link has the account, and a blob of the costs by
    subject. Format 3 adds a blob of the costs of open rounds, and one of _CostSource."""


class _CostSource(msgspec.Struct, array_like=True):
    digest: str
    lineage_id: str | None = None
    batch_counts: dict[str, int] = msgspec.field(default_factory=dict)


async def convert_costs(blobs: BlobReader, payload: bytes) -> EntryBatch:
    state, sources = decode_message(payload, _State), list[tuple[LedgerEntry, _ChargeSource]]()
    async for digest, link in _iterate_chain(blobs, state.archived_costs, str):
        source = _CostSource(digest)
        if link.blobs[2:]:
            source = decode_message(await blobs.read_blob(link.blobs[2]), _CostSource)
        counts = _select_version_vector(source.batch_counts)
        entry = _create_entry(link.content, source.digest, counts, None if counts else link.blobs[0])
        sources.append((entry, functools.partial(_iterate_archived_charges, blobs, link.blobs[:2])))
    for job in state.jobs.values():
        if not (job.rounds and job.descriptor_digest):
            continue
        descriptor, account = None, job.job_id
        with contextlib.suppress(NotFoundError):
            descriptor = decode_message(await blobs.read_blob(job.descriptor_digest), JobDescriptor)
            if descriptor.guarantee is None:
                continue
            account = descriptor.guarantee.account
        counts, content = _select_version_vector(job.batch_counts), None
        if not counts:
            # All branches of format 2 drew the same noise, so the one that ran furthest covers the others.
            batch_count = sum(len(item.batches) for item in job.rounds.values())
            counts = {"position": job.released_round * _MAX_BATCHES_PER_ROUND + batch_count}
            content = job.spending, sorted(item for item in job.rounds.items() if item[1].batches)
        entry = _create_entry(account, job.descriptor_digest, counts, content)
        sources.append((entry, functools.partial(_iterate_job_charges, blobs, job, descriptor)))

    async def iterate_charges() -> AsyncIterator[Charges]:
        for index, (_, iterate_source) in enumerate(sources):
            async for charges in iterate_source(index):
                yield charges

    return EntryBatch([entry for entry, _ in sources], iterate_charges)


def _select_version_vector(batch_counts: dict[str, int]) -> dict[str, int]:
    return batch_counts if any(key.endswith(_RELEASE_COUNT_SUFFIX) for key in batch_counts) else {}


def _create_entry(account: str, job_digest: str, counts: dict[str, int], content: object) -> LedgerEntry:
    digest = compute_entry_digest((job_digest, sorted(counts.items()), content))
    return LedgerEntry(
        kind="total", digest=digest, account=account, descriptor_digest=job_digest, record_counts=counts
    )


async def _iterate_chain(
    blobs: BlobReader, digest: str | None, content_type: Any
) -> AsyncIterator[tuple[str, IndexBlob[Any]]]:
    """Yield each link with its digest, from the latest."""
    while digest is not None:
        link = decode_message(await blobs.read_blob(digest), IndexBlob[content_type])
        yield digest, link
        digest = next(iter(link.indexes), None)


async def _iterate_archived_charges(
    blobs: BlobReader, digests: tuple[str, ...], entry_index: int
) -> AsyncIterator[Charges]:
    """A JSON object of millions of subjects is decoded in parts. No subject contains a comma or a brace."""

    def decode_members(data: bytes) -> Charges:
        return create_charges(decode_message(b"{%b}" % data.strip(b"{}"), dict[str, float]), entry_index)

    for digest in digests:
        await blobs.ensure_blob(digest)
        with blobs.open_blob(digest) as file:
            remainder = b""
            while data := await asyncio.to_thread(file.read, _READ_SIZE_BYTES):
                members, _, remainder = (remainder + data).rpartition(b",")
                yield await asyncio.to_thread(decode_members, members)
            yield decode_members(remainder)


async def _iterate_job_charges(
    blobs: BlobReader, job: _Job, descriptor: JobDescriptor | None, entry_index: int
) -> AsyncIterator[Charges]:
    """As at the deletion of a key, the latest cohorts are charged for all open rounds."""
    open_rounds: dict[str, set[int]] = {}
    for number, record in job.rounds.items():
        for digest in record.batches:
            with contextlib.suppress(NotFoundError):  # The chains have the costs of all released rounds.
                for envelope in decode_message(await blobs.read_blob(digest), list[_Envelope]):
                    open_rounds.setdefault(envelope.subject, set()).add(number)
    parts, spendings = list[Charges](), dict[str, tuple[float, RoundRanges]]()
    for name in ("current", "previous"):
        async for _, link in _iterate_chain(blobs, job.spending[name], dict[str, tuple[float, RoundRanges]]):
            spendings = {key: link.content[key] for key in link.content.keys() & open_rounds} | spendings
            parts.append(create_charges({key: cost for key, (cost, _) in link.content.items()}, entry_index))
    open_costs: dict[str, float] = {}
    if descriptor is not None:
        last_round = min(job.released_round + descriptor.open_round_count, descriptor.spec.rounds)
        for subject, numbers in open_rounds.items():
            cost, rounds = spendings.get(subject, (0.0, ()))
            numbers.update(range(job.released_round + 1, last_round + 1))
            paid_cost, final_cost = (
                compute_job_cost(descriptor, ranges, descriptor.spec.rounds)
                for ranges in (rounds, functools.reduce(add_round, numbers, rounds))
            )
            open_costs[subject] = cost + final_cost - paid_cost
    charges = await asyncio.to_thread(join_charges, [create_charges(open_costs, entry_index), *parts])
    parts.clear()
    _, latest_indexes = await asyncio.to_thread(lambda: np.unique(charges["subject"], return_index=True))
    for start in range(0, len(latest_indexes), CHUNK_ROW_COUNT):
        yield charges.take(latest_indexes[start : start + CHUNK_ROW_COUNT])
