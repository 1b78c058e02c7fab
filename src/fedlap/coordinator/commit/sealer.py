"""Seals rounds for one leader: the order of the steps, and what carries over between attempts.

    plain:   freeze -> select -> per range: reduce, finalise
    masked:  freeze -> select -> reduce everything -> release -> check row -> per range: unmask, finalise

The key holders release one selection per round. Once they have recorded it, every later attempt of any
leader must use that selection, or commit the block unchanged.
"""

import dataclasses
import logging
import time
from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from fedlap.aggregation.masked import MaskedScheme
from fedlap.aggregation.masked_format import compute_check_digest
from fedlap.aggregation.plain import PlainScheme
from fedlap.coordinator.aggregators.monitor import AggregatorMonitor
from fedlap.coordinator.aggregators.pool import AggregatorPool
from fedlap.coordinator.commit.attempt import AggregatorError, SealAttempt
from fedlap.coordinator.commit.means import PlainMean, RoundMean, ZeroMean, collect_masked_sums, unmask_sums
from fedlap.coordinator.commit.preparer import PreparedVersion, VersionPreparer, encode_contributors
from fedlap.coordinator.commit.selection import SealError, assign_contributions, select_contributions
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import JobRecord
from fedlap.failpoints import reach_step
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import FedlapError, IntegrityError
from fedlap.protocol.key_holder_messages import RoundReference
from fedlap.protocol.manifest import Contribution, ManifestChain
from fedlap.protocol.seal_messages import SealLabel
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.runtime.tasks import run_all
from fedlap.transport.http_client import HttpClient

logger = logging.getLogger(__name__)

# Clients get one training time, and at least this many stall timeouts, to send released updates again.
_RESEND_STALL_TIMEOUTS = 4
# A client that is online retries within one stall timeout, so this many without an upload end the wait.
_IDLE_STALL_TIMEOUTS = 2


@dataclasses.dataclass
class _RoundAttempts:
    """What the failed attempts at one round have shown."""

    reference: RoundReference
    failing_since: dict[str, float] = dataclasses.field(default_factory=dict)
    """The aggregator that failed the latest attempts, with the start of the first of them."""
    missing_ids: set[str] = dataclasses.field(default_factory=set)
    """Clients whose released update no aggregator holds."""
    incomplete_since: float | None = None
    """When the released selection first could not be summed."""
    delivered_count: int = 0
    progressed_at: float = 0.0

    def record_progress(self, delivered_count: int, active_upload_count: int, now: float) -> None:
        if active_upload_count or delivered_count != self.delivered_count:
            self.delivered_count, self.progressed_at = delivered_count, now

    def may_abandon(self, stall_timeout_seconds: float, train_seconds: float | None, now: float) -> bool:
        """Return whether the released selection has had its time to become complete."""
        if self.incomplete_since is None:
            return False
        resend_seconds = max(train_seconds or 0.0, _RESEND_STALL_TIMEOUTS * stall_timeout_seconds)
        idle_seconds = now - max(self.incomplete_since, self.progressed_at)
        return (
            now - self.incomplete_since >= resend_seconds
            or idle_seconds >= _IDLE_STALL_TIMEOUTS * stall_timeout_seconds
        )


class Sealer:
    def __init__(
        self,
        pool: AggregatorPool,
        blobs: LocalBlobs,
        http: HttpClient,
        key_holders: KeyHolderClient,
        epoch: int,
        attempt_numbers: Iterator[int],
    ) -> None:
        self.monitor = AggregatorMonitor(pool, http)
        self._pool = pool
        self._blobs = blobs
        self._http = http
        self._key_holders = key_holders
        self._epoch = epoch
        self._attempt_numbers = attempt_numbers
        self._round = _RoundAttempts(RoundReference("", 0))

    async def prepare_version(
        self, chain: ManifestChain, job: JobRecord, stall_timeout_seconds: float, train_seconds: float | None
    ) -> PreparedVersion:
        """Seal the round after `chain.latest_version` and write its blobs, or raise SealError."""
        reference = RoundReference(chain.descriptor_digest, chain.latest_version + 1)
        if self._round.reference != reference:
            self._round = _RoundAttempts(reference)
        start_time = time.monotonic()
        delivered_ids, active_upload_count = self._pool.get_progress(job.job_id, reference.round)
        self._round.record_progress(len(delivered_ids), active_upload_count, start_time)
        may_abandon = self._round.may_abandon(stall_timeout_seconds, train_seconds, start_time)
        if not may_abandon:
            self._require_updates(self._round.missing_ids - delivered_ids)
        label = SealLabel(job.job_id, reference.round, self._epoch, next(self._attempt_numbers))
        attempt = SealAttempt(
            self._http, self._pool.live, label, stall_timeout_seconds, self.monitor.request_probe
        )
        try:
            await reach_step("seal.started")
            seal = (
                self._seal_plain_round(chain, attempt)
                if chain.descriptor.masking is None
                else self._seal_masked_round(chain, attempt, stall_timeout_seconds, may_abandon)
            )
            return await VersionPreparer(self._blobs, chain, job).prepare_version(seal)
        except FedlapError as error:
            logger.warning("seal attempt %d of round %d failed: %s", label.attempt, label.round, error)
            if isinstance(error, AggregatorError):
                self._report_failure(error, start_time, stall_timeout_seconds)
            await attempt.unfreeze_round()
            if isinstance(error, SealError):
                raise
            raise SealError("seal_failed", f"the seal of round {label.round} is repeated: {error}") from error

    def _report_failure(
        self, error: AggregatorError, start_time: float, stall_timeout_seconds: float
    ) -> None:
        first_start_time = self._round.failing_since.setdefault(error.node_id, start_time)
        if time.monotonic() - first_start_time > stall_timeout_seconds:
            self.monitor.blame_aggregator(error.node_id, str(error))
        else:
            self.monitor.request_probe()

    async def _seal_plain_round(self, chain: ManifestChain, attempt: SealAttempt) -> RoundMean:
        replies = await attempt.freeze_round()
        await reach_step("seal.frozen")
        selection = select_contributions(chain.descriptor, replies.values())
        await _send_selection(chain, attempt, selection, assign_contributions(selection, replies)[0])
        return PlainMean(PlainScheme(chain.descriptor), attempt, selection)

    async def _seal_masked_round(
        self, chain: ManifestChain, attempt: SealAttempt, timeout_seconds: float, may_abandon: bool
    ) -> RoundMean:
        try:
            return await self._unmask_round(chain, attempt, timeout_seconds)
        except _IncompleteReleaseError as error:
            self._round.incomplete_since = self._round.incomplete_since or time.monotonic()
            if not may_abandon:
                raise
            logger.error("round %d commits its block unchanged: %s", self._round.reference.round, error)
            return ZeroMean()

    async def _unmask_round(
        self, chain: ManifestChain, attempt: SealAttempt, timeout_seconds: float
    ) -> RoundMean:
        job, reference, key_holders = chain.descriptor, self._round.reference, self._key_holders
        replies, release = await run_all(
            attempt.freeze_round(), key_holders.get_recorded_release(reference, timeout_seconds)
        )
        await reach_step("seal.frozen")
        selection = release.contributions if release else select_contributions(job, replies.values())
        parts, self._round.missing_ids = assign_contributions(selection, replies)
        self._require_updates(self._round.missing_ids)
        await _send_selection(chain, attempt, selection, parts)
        scheme = MaskedScheme(job, chain.descriptor_digest)
        sums = np.empty(scheme.count_sums(job.count_parameters(reference.round)), scheme.sum_dtype)
        await collect_masked_sums(attempt, sums)
        await reach_step("release.sums_collected")
        check_digest = compute_check_digest(sums, job.get_masking().ring_bits)
        release = release or await key_holders.request_release(
            reference, selection, check_digest, timeout_seconds
        )
        await reach_step("release.recorded")
        if set(release.contributions) != set(selection):
            raise SealError("seal_failed", "the key holders had already released another selection")
        try:
            return await unmask_sums(scheme, sums, selection, key_holders, reference, timeout_seconds)
        except IntegrityError as error:
            raise _IncompleteReleaseError("seal_failed", str(error)) from error

    def _require_updates(self, missing_ids: set[str]) -> None:
        if missing_ids:
            raise _IncompleteReleaseError(
                "awaiting_released_updates",
                f"the key holders have released round {self._round.reference.round}, and "
                f"{len(missing_ids)} of its updates must be sent again",
            )


class _IncompleteReleaseError(SealError):
    """The released selection cannot be summed at present."""


async def _send_selection(
    chain: ManifestChain,
    attempt: SealAttempt,
    selection: Sequence[Contribution],
    parts: Mapping[str, Sequence[str]],
) -> None:
    await attempt.send_selection(compute_digest(encode_contributors(chain, selection)), parts)
    await reach_step("seal.selected")
