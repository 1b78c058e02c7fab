"""Has the workers open a round's envelopes, and judges the queries about them.

A hint starts the costly part while the upload is still arriving. No result depends on the hints.
"""

import hashlib
from collections import Counter, OrderedDict
from collections.abc import Callable, Sequence

from fedlap.key_holder.ledger import CheckedEnvelope
from fedlap.key_holder.round_sum import RoundSum, count_round_sums
from fedlap.key_holder.workers.pool import WorkerPool
from fedlap.key_holder.workers.queue import Lane, TaskKind
from fedlap.key_holder.workers.tasks import (
    MAX_CACHED_ENVELOPES_PER_CREDENTIAL,
    OpenedEnvelope,
    RoundSettings,
    RoundTasks,
)
from fedlap.key_holder.workers.transports import Worker
from fedlap.protocol.errors import OverloadedError, UnauthenticatedError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.key_holder_messages import MAX_QUERIES_PER_REQUEST, NormQuery, UploadHint, Verdict
from fedlap.security.tokens import TokenVerifier

MAX_QUEUE_SECONDS = 4.0
"""A request's new envelopes are not queued if they would wait longer."""
_MIN_RETRY_SECONDS = 0.25
_MAX_SURPLUS_COUNT = 8 * MAX_QUERIES_PER_REQUEST
# Seconds of one core.
_COST_PER_ENVELOPE = 1e-3
_COST_PER_WORD = 1.3e-9

_Envelope = UploadHint | NormQuery


def estimate_envelope_cost(descriptor: JobDescriptor, round_number: int) -> float:
    return _COST_PER_ENVELOPE + _COST_PER_WORD * count_round_sums(descriptor, round_number)


def _compute_key(item: _Envelope) -> bytes:
    return hashlib.sha256(item.prefix + item.seed).digest()


class EnvelopeChecker:
    """Serves one round. It opens an envelope once, however many requests name it."""

    def __init__(
        self,
        settings: RoundSettings,
        pool: WorkerPool,
        round_sum: RoundSum,
        verifier: TokenVerifier,
        get_confirmed_time: Callable[[], float],
    ) -> None:
        self._settings = settings
        self._pool = pool
        self._round_sum = round_sum
        self._verifier = verifier
        self._get_confirmed_time = get_confirmed_time
        self._cost = estimate_envelope_cost(settings.descriptor, settings.reference.round)
        self._lanes = {kind: Lane(settings.reference, kind) for kind in (TaskKind.QUERY, TaskKind.HINT)}
        self._unopened: dict[bytes, tuple[UploadHint, TaskKind]] = {}
        """Those that are queued, or with a worker."""
        self._opened: dict[bytes, OpenedEnvelope] = {}
        self._opened_counts: Counter[str] = Counter()
        self._surplus: OrderedDict[bytes, OpenedEnvelope | None] = OrderedDict()
        """The latest invalid envelopes, and those beyond a credential's share of `_opened`."""
        self._is_closed = False

    def queue_envelopes(self, items: Sequence[_Envelope], kind: TaskKind) -> bool:
        """Return False, and queue no new envelope, if the queue is too long."""
        queue, lane = self._pool.queue, self._lanes[kind]
        is_admitted = not self._is_closed and self._pool.estimate_wait_seconds(lane) <= MAX_QUEUE_SECONDS
        for item in items if is_admitted else ():
            if self._has_result(key := _compute_key(item)):
                continue
            if key not in self._unopened:
                queue.put_task(lane, key, self._cost)
            elif kind is TaskKind.HINT:
                continue
            elif queue.remove_task(self._lanes[TaskKind.HINT], key):
                queue.put_task(lane, key, self._cost)
            self._unopened[key] = UploadHint(item.prefix, item.seed), kind
        self._pool.changed.notify()
        return is_admitted

    def create_overload_error(self, kind: TaskKind) -> OverloadedError:
        wait_seconds = self._pool.estimate_wait_seconds(self._lanes[kind])
        return OverloadedError(
            f"the key holders have {wait_seconds:.1f} s of more urgent work",
            min(max(wait_seconds / 2, _MIN_RETRY_SECONDS), MAX_QUEUE_SECONDS),
        )

    async def wait_for_envelopes(self, queries: Sequence[NormQuery], timeout_seconds: float | None) -> None:
        """Wait for those of `queries` that are queued."""
        keys = list(map(_compute_key, queries))

        def are_opened() -> bool:
            while keys and keys[-1] not in self._unopened:
                keys.pop()
            return not keys

        await self._pool.changed.wait_until(are_opened, timeout_seconds)

    def can_check(self, query: NormQuery) -> bool:
        return self._has_result(_compute_key(query))

    def check_envelope(self, query: NormQuery) -> CheckedEnvelope | None:
        """None stands for an invalid envelope. A verdict must stay secret until a RoundLedger admits it."""
        opened = self._opened.get(key := _compute_key(query)) or self._surplus.get(key)
        if opened is None or not self._is_credential_valid(opened):
            return None
        if not isinstance(verdict := opened.verifier, str):
            verdict = "accepted" if verdict.is_valid(query) else "values"
        return CheckedEnvelope(
            envelope_digest=opened.mask.envelope_digest,
            update_digest=query.update_digest,
            verdict=verdict,
            subject=opened.identity.subject,
            header=opened.header,
            mask_seed=opened.mask.seed,
            set_index=opened.mask.set_index,
        )

    def discard_verifier(self, query: NormQuery, recorded_verdict: Verdict) -> None:
        """The verifier takes most of an envelope's memory."""
        if opened := self._opened.get(key := _compute_key(query)):
            self._opened[key] = opened._replace(verifier=recorded_verdict)

    async def open_envelopes(self, worker: Worker, keys: list[bytes], cost: float) -> None:
        hints = [self._unopened[key][0] for key in keys]
        try:
            results = await worker.run_task(self._settings, cost, RoundTasks.open_envelopes, hints)
        except BaseException:
            for key in () if self._is_closed else keys:
                self._pool.queue.put_task(self._lanes[self._unopened[key][1]], key, self._cost)
            raise
        for key, opened in () if self._is_closed else zip(keys, results, strict=True):
            del self._unopened[key]
            self._store_result(key, opened)
            if opened and opened.is_summed:
                self._round_sum.record_holder(opened.mask, worker)

    def close(self) -> None:
        """Drop the queued envelopes and admit no others, because no further verdict can be recorded."""
        self._is_closed = True
        self._unopened, self._opened, self._surplus = {}, {}, OrderedDict()
        for lane in self._lanes.values():
            self._pool.queue.remove_lane(lane)
        self._pool.changed.notify()

    def _has_result(self, key: bytes) -> bool:
        return key in self._opened or key in self._surplus

    def _store_result(self, key: bytes, opened: OpenedEnvelope | None) -> None:
        if opened and self._opened_counts[opened.identity.subject] < MAX_CACHED_ENVELOPES_PER_CREDENTIAL:
            self._opened_counts[opened.identity.subject] += 1
            self._opened[key] = opened
        else:
            self._surplus[key] = opened
            if len(self._surplus) > _MAX_SURPLUS_COUNT:
                self._surplus.popitem(last=False)

    def _is_credential_valid(self, opened: OpenedEnvelope) -> bool:
        """One fast clock must not expire a credential: a client that was told "received" never resends."""
        try:
            self._verifier.require_valid(
                opened.identity, opened.expiry_unix_seconds, self._get_confirmed_time()
            )
        except UnauthenticatedError:
            return False
        return True
