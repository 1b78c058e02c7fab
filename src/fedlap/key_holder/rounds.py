"""The work that the leader does ahead of its rounds' releases, from the hints and from the record."""

import asyncio
import contextlib
import secrets
from collections.abc import Awaitable, Callable, Set
from dataclasses import dataclass
from typing import Any

from fedlap.aggregation.masking.masked_format import compute_check_digest
from fedlap.codec.ring import Words, get_word_dtype
from fedlap.key_holder.envelopes import EnvelopeChecker, estimate_envelope_cost
from fedlap.key_holder.ledger import CheckedEnvelope, list_masks
from fedlap.key_holder.mask_sums import Mask
from fedlap.key_holder.round_sum import RoundSum, count_round_sums
from fedlap.key_holder.state import JobKeyRecord, KeyHolderState
from fedlap.key_holder.workers.pool import WorkerPool
from fedlap.key_holder.workers.queue import Lane, TaskKind
from fedlap.key_holder.workers.tasks import RoundSettings
from fedlap.key_holder.workers.transports import Worker
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import FedlapError, UnavailableError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.key_holder_messages import RoundReference
from fedlap.runtime.tasks import run_until_first_exit
from fedlap.security.tokens import TokenVerifier

_FOLLOW_INTERVAL_SECONDS = 0.2
_SUMS_MEMORY_SHARE = 1 / 4
_MAX_ROUNDS_PER_JOB = 4


@dataclass
class CachedRound:
    settings: RoundSettings
    sum: RoundSum
    checker: EnvelopeChecker
    unread_batches: list[str]
    """Those of earlier terms whose masks `sum` does not require yet."""

    def close(self) -> None:
        self.checker.close()
        self.sum.close()


class RoundCache:
    """Serves one term. Its masks never decide a result, so it may hold some that no selection will have."""

    def __init__(
        self,
        read_blob: Callable[[str], Awaitable[bytes]],
        verifier: TokenVerifier,
        get_confirmed_time: Callable[[], float],
        cpu_count: int,
    ) -> None:
        self._read_blob = read_blob
        self._verifier = verifier
        self._get_confirmed_time = get_confirmed_time
        self.pool = WorkerPool(cpu_count, self._run_batch, self._requeue_lost_terms)
        self._term_secret = secrets.token_bytes(32)
        """It is never stored, so no disk predicts or repeats the noise of an unreleased round."""
        self._descriptors: dict[str, JobDescriptor] = {}
        self._rounds: dict[RoundReference, CachedRound] = {}
        self._has_ended = False

    async def run(self, get_state: Callable[[], KeyHolderState]) -> None:
        async def follow_continuously() -> None:
            while True:
                await self.load_recorded_rounds(get_state())
                await asyncio.sleep(_FOLLOW_INTERVAL_SECONDS)
                self.discard_closed_rounds(get_state())

        try:
            await run_until_first_exit(self.pool.run(), follow_continuously())
        finally:
            self._has_ended = True
            self.discard_closed_rounds(KeyHolderState())

    async def load_descriptor(self, job: JobKeyRecord) -> JobDescriptor:
        digest = job.descriptor_digest or ""
        if digest not in self._descriptors:
            self._descriptors[digest] = decode_message(await self._read_blob(digest), JobDescriptor)
        return self._descriptors[digest]

    def count_clients_per_round(self) -> int:
        """Return the total of the unended jobs whose descriptor is loaded."""
        return sum(descriptor.spec.clients_per_round for descriptor in self._descriptors.values())

    async def load_batch(self, digest: str) -> tuple[CheckedEnvelope, ...]:
        return decode_message(await self._read_blob(digest), tuple[CheckedEnvelope, ...])

    async def load_round(self, job: JobKeyRecord, round_number: int) -> CachedRound:
        descriptor = await self.load_descriptor(job)
        if self._has_ended:
            raise UnavailableError("the key holders' leader has changed")
        if (reference := RoundReference(job.descriptor_digest or "", round_number)) not in self._rounds:
            loaded = {key: item.settings.descriptor for key, item in self._rounds.items()}
            self._resize_pool(loaded | {reference: descriptor})
            settings = RoundSettings(
                reference,
                descriptor,
                job.private_key,
                job.get_draw_secrets(descriptor, round_number, self._term_secret),
                self._verifier.list_keys(),
                self._count_cached_sums(descriptor, round_number),
            )
            round_sum = RoundSum(settings, self.pool)
            checker = EnvelopeChecker(
                settings, self.pool, round_sum, self._verifier, self._get_confirmed_time
            )
            batches = job.rounds[round_number].batches if round_number in job.rounds else ()
            self._rounds[reference] = CachedRound(settings, round_sum, checker, list(batches))
        return self._rounds[reference]

    async def load_recorded_rounds(self, state: KeyHolderState) -> None:
        """Queue the masks that earlier terms have accepted."""
        for job in state.jobs.values():
            # The job's own requests report its unreadable blobs.
            with contextlib.suppress(FedlapError):
                for number in sorted(job.rounds.keys() - {job.released_round}):
                    cached = await self.load_round(job, number)
                    while cached.unread_batches:
                        # A release reads a batch itself if this fails.
                        cached.sum.require_terms(
                            list_masks(await self.load_batch(cached.unread_batches.pop()))
                        )

    def discard_closed_rounds(self, state: KeyHolderState) -> None:
        """The workers keep nothing of a job that `state` lacks, and open no envelope of a released round."""
        released_rounds = {job.descriptor_digest: job.released_round for job in state.jobs.values()}
        self._descriptors = {key: item for key, item in self._descriptors.items() if key in released_rounds}
        for reference, cached in list(self._rounds.items()):
            released_round = released_rounds.get(reference.descriptor_digest)
            if released_round is None or reference.round < released_round:
                self._rounds.pop(reference).close()
            elif reference.round == released_round:
                cached.checker.close()
                cached.unread_batches.clear()
        self.pool.retain_rounds(self._rounds.keys())
        if not self._rounds:
            self._resize_pool({})

    async def compute_check_digest(self, job: JobKeyRecord, round_number: int, masks: Set[Mask]) -> str:
        cached = await self.load_round(job, round_number)
        ring_bits = cached.settings.descriptor.get_masking().ring_bits
        return compute_check_digest(await cached.sum.compute_check_words(masks), ring_bits)

    async def read_sums(
        self, job: JobKeyRecord, masks: Set[Mask], released_count: int, start: int, stop: int
    ) -> Words:
        """Return the sums [start, stop) of exactly `masks` in the job's released round."""
        cached = await self.load_round(job, job.released_round)
        return await cached.sum.read_sums(masks, released_count, start, stop)

    def _resize_pool(self, rounds: dict[RoundReference, JobDescriptor]) -> None:
        costs = {
            key.descriptor_digest: job.spec.clients_per_round * estimate_envelope_cost(job, key.round)
            for key, job in rounds.items()
        }
        self.pool.resize_for_cost(sum(costs.values()))

    def _count_cached_sums(self, descriptor: JobDescriptor, round_number: int) -> int:
        """Later sums are computed when they are read."""
        part_count = _MAX_ROUNDS_PER_JOB * max(len(self._descriptors), 1) * (self.pool.process_count + 1)
        pair_size_bytes = 2 * get_word_dtype(descriptor.get_masking().ring_bits).itemsize
        pair_count = int(_SUMS_MEMORY_SHARE * self.pool.memory_limit_bytes / (part_count * pair_size_bytes))
        return min(2 * pair_count, count_round_sums(descriptor, round_number))

    async def _run_batch(self, worker: Worker, lane: Lane, tasks: list[Any], cost: float) -> None:
        cached = self._rounds[lane.reference]
        if lane.kind is TaskKind.SUM:
            await cached.sum.add_terms(worker, tasks, cost)
        else:
            await cached.checker.open_envelopes(worker, tasks, cost)

    def _requeue_lost_terms(self) -> None:
        for cached in self._rounds.values():
            cached.sum.requeue_lost_terms()
