"""The leader's side of a round's sum of masks and noise, of which each worker holds a part."""

import asyncio
import functools
import itertools
from collections.abc import Awaitable, Callable, Iterable, Set

import numpy as np

from fedlap.aggregation.masking.masked_format import FIRST_STATISTICS_SUM, count_summed_words
from fedlap.codec.ring import Words, get_word_dtype
from fedlap.key_holder.mask_sums import (
    Mask,
    NoiseSegment,
    Term,
    encode_terms,
    finish_sums,
    list_noise_segments,
)
from fedlap.key_holder.workers.pool import WorkerPool
from fedlap.key_holder.workers.queue import Lane, TaskKind
from fedlap.key_holder.workers.tasks import RoundSettings, RoundTasks
from fedlap.key_holder.workers.transports import Worker, WorkerLostError
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.job import JobDescriptor

# Seconds of one core.
_COST_PER_TERM = 2e-5
_COST_PER_MASK_WORD = 4e-10
_COST_PER_NOISE_WORD = 1.5e-8
# Every worker returns this many words at once.
_READ_SIZE = 2**21
_READ_ATTEMPT_COUNT = 4


def count_round_sums(descriptor: JobDescriptor, round_number: int) -> int:
    return count_summed_words(descriptor.count_parameters(round_number), descriptor.stripe_count)


def _estimate_cost(term: Term) -> float:
    if isinstance(term, NoiseSegment):
        return _COST_PER_TERM + _COST_PER_NOISE_WORD * (term.stop - term.start)
    return _COST_PER_TERM + _COST_PER_MASK_WORD * term.sum_count


async def _add_parts(sums: Words, start_calls: Callable[[], Awaitable[list[asyncio.Future[Words]]]]) -> None:
    """Add the results of the calls to `sums`. The loss of a worker repeats them."""
    for remaining_count in reversed(range(_READ_ATTEMPT_COUNT)):
        try:
            parts = await asyncio.gather(*await start_calls())
            break
        except WorkerLostError:
            if not remaining_count:
                raise
    for part in parts:
        sums += part


class RoundSum:
    """A read names each worker's terms, so a wrong or outdated `_holders` costs only time."""

    def __init__(self, settings: RoundSettings, pool: WorkerPool) -> None:
        self._settings = settings
        self._pool = pool
        self._lane = Lane(settings.reference, TaskKind.SUM)
        self._dtype = get_word_dtype(settings.descriptor.get_masking().ring_bits)
        sum_count = count_round_sums(settings.descriptor, settings.reference.round)
        self._noise_segments = list_noise_segments(sum_count) if settings.descriptor.guarantee else []
        self._holders: dict[Term, Worker] = {}
        """The worker whose part has the term."""
        self._missing_terms: dict[Term, None] = {}
        """Those that a release will probably need, and that no worker has."""
        self._required_terms: dict[Term, None] = {}
        self._selection_costs: dict[Worker, float] = {}
        """The workers that have a share of the released terms, with the cost of summing it."""
        self._read_lock = asyncio.Lock()
        self._is_closed = False
        self.require_terms(self._noise_segments)

    def require_terms(self, terms: Iterable[Term]) -> None:
        for term in () if self._is_closed else terms:
            self._required_terms[term] = None
            if term not in self._holders and term not in self._missing_terms:
                self._missing_terms[term] = None
                self._pool.queue.put_task(self._lane, term, _estimate_cost(term))
                self._pool.changed.notify()

    def record_holder(self, term: Term, worker: Worker) -> None:
        self._holders[term] = worker
        if term in self._missing_terms:
            del self._missing_terms[term]
            self._pool.queue.remove_task(self._lane, term)

    async def add_terms(self, worker: Worker, terms: list[Term], cost: float) -> None:
        await worker.run_task(self._settings, cost, RoundTasks.add_terms, encode_terms(terms))
        for term in terms:
            self.record_holder(term, worker)

    def requeue_lost_terms(self) -> None:
        self._holders = {term: worker for term, worker in self._holders.items() if not worker.is_lost}
        self._replace_required_terms(list(self._required_terms))

    def close(self) -> None:
        self._is_closed = True
        self._replace_required_terms(())
        self._pool.changed.notify()

    async def compute_check_words(self, masks: Set[Mask]) -> Words:
        """It skips the queue: only the masks that were not summed ahead cost anything, and few words each."""

        async def start_calls() -> list[asyncio.Future[Words]]:
            await self._wait_for_workers(waits_for_terms=False)
            method, arguments = RoundTasks.compute_sums, (0, FIRST_STATISTICS_SUM)
            return [
                worker.run_task(
                    self._settings, _COST_PER_TERM * len(share), method, encode_terms(share), *arguments
                )
                for worker, share in self._split_terms(masks).items()
            ]

        await _add_parts(sums := np.zeros(FIRST_STATISTICS_SUM, self._dtype), start_calls)
        return sums

    async def read_sums(self, masks: Set[Mask], released_count: int, start: int, stop: int) -> Words:
        """Return the sums [start, stop) of `masks` minus the noise.

        From `released_count` on they hold no mask. Every call must have the same `masks`.
        """

        async def start_calls(low: int, high: int) -> list[asyncio.Future[Words]]:
            await self._select_terms(masks)
            self._require_open()
            arguments = (RoundTasks.read_selected_sums, low, high, low < released_count)
            return [
                worker.run_task(self._settings, cost, *arguments)
                for worker, cost in self._selection_costs.items()
            ]

        first, last = start - start % 2, stop + stop % 2
        sums = np.zeros(last - first, self._dtype)
        bounds = sorted({*range(first, last, _READ_SIZE), min(max(released_count, first), last), last})
        async with self._read_lock:
            for low, high in itertools.pairwise(bounds):
                await _add_parts(sums[low - first : high - first], functools.partial(start_calls, low, high))
        finish_sums(sums, first, self._settings.descriptor.get_masking(), masks)
        return sums[start - first : stop - first]

    async def _select_terms(self, masks: Set[Mask]) -> None:
        if self._selection_costs and not any(worker.is_lost for worker in self._selection_costs):
            return
        terms: list[Term] = [*self._noise_segments, *masks]
        self._selection_costs = {}
        self._replace_required_terms(terms)
        await self._wait_for_workers(waits_for_terms=True)
        shares = self._split_terms(terms)
        costs = {worker: sum(map(_estimate_cost, share)) for worker, share in shares.items()}
        calls = [
            worker.run_task(self._settings, costs[worker], RoundTasks.select_terms, encode_terms(share))
            for worker, share in shares.items()
        ]
        await asyncio.gather(*calls)
        self._selection_costs = costs

    def _replace_required_terms(self, terms: Iterable[Term]) -> None:
        self._pool.queue.remove_lane(self._lane)
        self._required_terms, self._missing_terms = {}, {}
        self.require_terms(terms)

    async def _wait_for_workers(self, waits_for_terms: bool) -> None:
        await self._pool.changed.wait_until(
            lambda: (
                self._is_closed
                or (self._pool.active_workers and not (waits_for_terms and self._missing_terms))
            )
        )
        self._require_open()

    def _require_open(self) -> None:
        """The workers delete a closed round's terms, and would then return sums without them."""
        if self._is_closed:
            raise UnavailableError("the key holders' leader has changed, or has closed the round")

    def _split_terms(self, terms: Iterable[Term]) -> dict[Worker, list[Term]]:
        shares, other_workers = dict[Worker, list[Term]](), itertools.cycle(self._pool.active_workers)
        for term in terms:
            shares.setdefault(self._holders.get(term) or next(other_workers), []).append(term)
        return shares
