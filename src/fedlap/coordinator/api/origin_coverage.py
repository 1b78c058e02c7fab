"""Whether the key holders' ledger has the costs of every committed round behind a job's versions.

Only then do the key holders keep a continuation within one epsilon. See journal/cost-ledger.md.
"""

import asyncio
import functools
import itertools
from collections import defaultdict

from fedlap.aggregation.privacy.accounting import add_round, compute_job_cost, compute_max_cost
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import JobRecord, ServiceState
from fedlap.protocol import ledger_messages as api
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import NotFoundError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.manifest import Contribution, Manifest, decode_contributors
from fedlap.protocol.privacy import FormalGuarantee, RoundRanges
from fedlap.runtime.key_holders import KeyHolderClient

_JobChain = list[tuple[JobRecord, JobDescriptor]]
"""A job, followed by those that it continues."""


async def find_ledger_entries(
    job_id: str, state: ServiceState, blobs: LocalBlobs, key_holders: KeyHolderClient
) -> tuple[str, ...] | None:
    """Return the digests of the entries that cover the job and those that it continues, or else None."""
    job = state.get_job(job_id)
    descriptor = await blobs.load_descriptor(job)
    if (guarantee := descriptor.guarantee) is None or not guarantee.covers_origin:
        return None
    digests = job.origin_entry_digests
    try:
        if descriptor.predates_format_5:
            return await _find_totals(await _load_chain(job, state, blobs), guarantee, blobs, key_holders)
        if job.latest_version:
            contributions = await _read_contributions(job.manifest_digests[-1], blobs)
            digests += (api.compute_selection_digest(contributions),)
    except NotFoundError:  # An earlier job has expired, or a contributor list is lost.
        return None
    coverage = await key_holders.check_coverage(api.CoverageRequest(guarantee.account, digests))
    return digests if coverage.is_covered else None


async def _find_totals(
    chain: _JobChain, guarantee: FormalGuarantee, blobs: LocalBlobs, key_holders: KeyHolderClient
) -> tuple[str, ...] | None:
    """Before format 5 the ledger has only each client's total, so the totals must cover its updates."""
    held_keys = [descriptor.get_masking().operator_holds_keys for _, descriptor in chain]
    if any(held_keys) and not held_keys[0]:  # Format 3 did not clear covers_origin for that.
        return None
    costs = await _sum_client_costs(chain, blobs)
    max_cost, items = (
        compute_max_cost(guarantee.epsilon, guarantee.delta) * (1 + api.COST_TOLERANCE),
        iter(costs.items()),
    )
    digests = set[str]()
    while part := dict(itertools.islice(items, api.MAX_COVERAGE_CLIENT_COUNT)):
        coverage = await key_holders.check_coverage(api.CoverageRequest(guarantee.account, (), part))
        if not coverage.is_covered or max(part.values()) > max_cost:
            return None
        digests.update(coverage.total_digests)
    return tuple(sorted(digests))


async def _load_chain(job: JobRecord, state: ServiceState, blobs: LocalBlobs) -> _JobChain:
    chain = [(job, await blobs.load_descriptor(job))]
    while origin := chain[-1][1].origin:
        job = state.get_job(origin.partition("@")[0])
        chain.append((job, await blobs.load_descriptor(job)))
    return chain


async def _sum_client_costs(chain: _JobChain, blobs: LocalBlobs) -> dict[str, float]:
    """Return each client's cost for its counted updates."""
    costs = defaultdict[str, float](float)
    for job, descriptor in chain:
        rounds = defaultdict[str, RoundRanges](tuple)
        for number, digest in enumerate(job.manifest_digests[1:], start=1):
            await asyncio.to_thread(_add_round, rounds, number, await _read_contributions(digest, blobs))
        await asyncio.to_thread(_add_costs, costs, descriptor, rounds)
    return costs


def _add_round(rounds: dict[str, RoundRanges], number: int, contributions: tuple[Contribution, ...]) -> None:
    for item in contributions:
        rounds[item.client_id] = add_round(rounds[item.client_id], number)


def _add_costs(costs: dict[str, float], job: JobDescriptor, rounds: dict[str, RoundRanges]) -> None:
    compute_cost = functools.cache(lambda ranges: compute_job_cost(job, ranges, job.spec.rounds))
    for client_id, ranges in rounds.items():
        costs[client_id] += compute_cost(ranges)


async def _read_contributions(manifest_digest: str, blobs: LocalBlobs) -> tuple[Contribution, ...]:
    change = decode_message(await blobs.read_blob(manifest_digest), Manifest).change
    assert change is not None
    return decode_contributors(await blobs.read_blob(change.contributors)).contributions
