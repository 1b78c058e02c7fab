"""The order of the steps from a round's deadline to the blobs of its version.

    freeze -> select -> reduce everything -> store the sums -> release -> unmask -> finalise

The key holders release one selection per round. The selection and its masked sums are durable before that
request, so every later attempt of any leader finishes the round from them, without the aggregators.
"""

import asyncio
import logging
import time
from collections.abc import Iterator, Sequence

import numpy as np

from fedlap.aggregation.masking.masked import MaskedScheme, Sums
from fedlap.aggregation.masking.masked_format import compute_check_digest
from fedlap.coordinator.aggregators.pool import AggregatorPool
from fedlap.coordinator.commit.attempt import SLOW_REQUEST_TIMEOUTS, AggregatorError, SealAttempt
from fedlap.coordinator.commit.means import RoundMean, collect_masked_sums, unmask_sums
from fedlap.coordinator.commit.preparer import (
    PreparedVersion,
    VersionPreparer,
    encode_contributors,
    prepare_evaluation,
)
from fedlap.coordinator.commit.selection import SelectionError, assign_contributions, select_contributions
from fedlap.coordinator.links.monitor import LinkMonitor
from fedlap.coordinator.scheduling.round_machine import SealFailed
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import JobRecord, SealedRound, pause_for_lost_key, record_seal
from fedlap.coordinator.state.store import StateStore
from fedlap.failpoints import create_unlabelled_context, reach_step
from fedlap.protocol.encoding import compute_digest, decode_message
from fedlap.protocol.errors import ConflictError, FedlapError
from fedlap.protocol.key_holder_messages import RoundReference
from fedlap.protocol.manifest import Contribution, ContributorList, ManifestChain
from fedlap.protocol.seal_messages import SealLabel
from fedlap.runtime.node import NodeContext
from fedlap.runtime.retry import AdaptiveTimeout
from fedlap.runtime.tasks import run_all

logger = logging.getLogger(__name__)


class Sealer:
    """Seals the rounds of one job."""

    def __init__(
        self,
        node: NodeContext,
        store: StateStore,
        blobs: LocalBlobs,
        pool: AggregatorPool,
        monitor: LinkMonitor,
        attempt_numbers: Iterator[int],
    ) -> None:
        self._node = node
        self._store = store
        self._blobs = blobs
        self._pool = pool
        self._monitor = monitor
        self._attempt_numbers = attempt_numbers
        self._request_timeout = AdaptiveTimeout()
        self._refused_round: RoundReference | None = None

    async def prepare_version(self, chain: ManifestChain) -> PreparedVersion | SealFailed:
        """Make one attempt to seal the round after `chain.latest_version`, and to write its blobs."""
        job, start_time = self._get_job(chain), time.monotonic()
        label = SealLabel(
            job.job_id,
            chain.latest_version + 1,
            self._store.epoch,
            next(self._attempt_numbers),
            lineage_id=self._store.lineage_id,
        )
        attempt = SealAttempt(
            self._node.http,
            self._pool.live,
            label,
            self._pool.timeout_seconds,
            self._pool.request_timeout_seconds,
            self._request_timeout,
            self._monitor.request_probe,
            self._node.config.site,
        )
        # After a slow exchange, the probe need not wait until a request of the seal is slow too.
        exchange_seconds = (self._pool.latencies.latest_seconds.get(key, 0.0) for key in self._pool.live)
        if max(exchange_seconds, default=0.0) > SLOW_REQUEST_TIMEOUTS * self._pool.timeout_seconds:
            self._monitor.request_probe()
        try:
            await reach_step("seal.started")
            if chain.descriptor.comparison:
                return await prepare_evaluation(self._blobs, chain, await self.collect_round(chain, attempt))
            preparer = VersionPreparer(self._blobs, chain, job)
            return await preparer.prepare_version(self.collect_round(chain, attempt))
        except FedlapError as error:
            fields = {"job_id": job.job_id}
            logger.warning(
                "seal attempt %d of round %d failed: %s", label.attempt, label.round, error, extra=fields
            )
            if isinstance(error, AggregatorError):
                self._monitor.report_seal_failure(error.node_id, label, start_time, str(error))
            await attempt.unfreeze_round()
            uncounted_ids = error.uncounted_ids if isinstance(error, SelectionError) else frozenset()
            has_durable_sums = self._get_job(chain).sealed_round is not None
            return SealFailed(str(error), has_durable_sums, uncounted_ids)

    async def collect_round(self, chain: ManifestChain, attempt: SealAttempt) -> RoundMean:
        """Select the round's updates and obtain their sum, without applying it."""
        scheme = MaskedScheme(chain.descriptor, chain.descriptor_digest)
        reference = RoundReference(chain.descriptor_digest, chain.latest_version + 1)
        if (sealed := self._get_job(chain).sealed_round) is None:
            selection, sums = await self._collect_sums(chain, attempt, scheme)
        else:
            selection = await self._read_contributions(sealed.contributors)
            sums = np.frombuffer(await self._blobs.read_blob(sealed.sums), scheme.sum_dtype)
        check_digest = compute_check_digest(sums, chain.descriptor.get_masking().ring_bits)
        await self._request_release(chain, attempt, reference, selection, check_digest)
        await reach_step("release.recorded")
        key_holders, timeout_seconds = self._node.key_holders, self._pool.request_timeout_seconds
        return await unmask_sums(scheme, sums, selection, key_holders, reference, timeout_seconds)

    async def _select_updates(
        self, chain: ManifestChain, attempt: SealAttempt
    ) -> tuple[list[Contribution], bytes]:
        """Return the selection, and its encoded contributor list."""
        replies = await attempt.freeze_round()
        await reach_step("seal.frozen")

        def select_and_encode() -> tuple[list[Contribution], bytes, str, dict[str, list[str]]]:
            selection = select_contributions(chain.descriptor, replies.values())
            contributors = encode_contributors(chain, selection)
            return (
                selection,
                contributors,
                compute_digest(contributors),
                assign_contributions(selection, replies),
            )

        selection, contributors, digest, parts = await asyncio.to_thread(select_and_encode)
        attempt.set_selection(digest, parts)
        await reach_step("seal.selected")
        return selection, contributors

    async def _read_contributions(self, digest: str) -> Sequence[Contribution]:
        return decode_message(await self._blobs.read_blob(digest), ContributorList).contributions

    async def _collect_sums(
        self, chain: ManifestChain, attempt: SealAttempt, scheme: MaskedScheme
    ) -> tuple[Sequence[Contribution], Sums]:
        selection, contributors = await self._select_updates(chain, attempt)
        parameter_count = chain.descriptor.count_parameters(chain.latest_version + 1)
        sums = np.empty(scheme.count_sums(parameter_count), scheme.sum_dtype)
        digests = await run_all(
            self._blobs.write_blob(contributors), collect_masked_sums(attempt, sums, self._blobs)
        )
        await self._store.prefetch_round_blobs(digests)
        await self._record_seal(chain, SealedRound(*digests))
        await reach_step("release.sums_durable")
        return selection, sums

    async def _request_release(
        self,
        chain: ManifestChain,
        attempt: SealAttempt,
        reference: RoundReference,
        selection: Sequence[Contribution],
        check_digest: str,
    ) -> None:
        """After a timeout the selection may be recorded, so only a refusal clears the stored sums."""
        key_holders, timeout_seconds = self._node.key_holders, self._pool.request_timeout_seconds
        try:
            release = await key_holders.request_release(reference, selection, check_digest, timeout_seconds)
            if set(release.contributions) == set(selection):
                return
        except ConflictError:
            if await self._is_unreleased(reference):
                await self._record_seal(chain, None)
                await self._handle_refusal(attempt, reference, selection)
                raise
        await self._store.update_job(chain.descriptor.job_id, pause_for_lost_key)
        raise ConflictError(f"the key holders have unmasked round {reference.round} for other coordinators")

    async def _handle_refusal(
        self, attempt: SealAttempt, reference: RoundReference, selection: Sequence[Contribution]
    ) -> None:
        """At every second refusal of a round, have the clients of `selection` send their updates again.

        Aggregators keep a verdict, but key holders whose disks were exchanged no longer have its envelope.
        """
        is_repeated = self._refused_round == reference
        self._refused_round = None if is_repeated else reference
        if is_repeated:
            await attempt.drop_updates(tuple(item.client_id for item in selection))

    async def _is_unreleased(self, reference: RoundReference) -> bool:
        try:
            return (
                await self._node.key_holders.get_recorded_release(
                    reference, self._pool.request_timeout_seconds
                )
                is None
            )
        except ConflictError:
            return False  # The key holders are past the round.

    async def _record_seal(self, chain: ManifestChain, sealed: SealedRound | None) -> None:
        update = self._store.update_job(chain.descriptor.job_id, lambda job: record_seal(job, sealed))
        # The steps of this record must not be taken for those of the round's version.
        await asyncio.create_task(update, context=create_unlabelled_context())

    def _get_job(self, chain: ManifestChain) -> JobRecord:
        return self._store.state.get_job(chain.descriptor.job_id)
