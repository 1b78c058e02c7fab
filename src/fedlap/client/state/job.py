"""The client in one job. Every transition that involves more than one path is here.

The paths meet only at the base version: a round starts once the store holds its base.
"""

import dataclasses
import hashlib
import logging
import math
from collections.abc import Collection, Iterator
from functools import cached_property, partial

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.masking.metadata import UpdateMetadata, UpdateTerms
from fedlap.client import events
from fedlap.client.interfaces import PendingRound, PendingUpdate, StoredJob, TrainedRound
from fedlap.client.state import operations as ops
from fedlap.client.state.assignments import Assignments
from fedlap.client.state.compute import ComputePath
from fedlap.client.state.evaluations import Evaluations
from fedlap.client.state.inactive_jobs import InactiveJobs
from fedlap.client.state.model_sync import ModelSync, SyncTarget
from fedlap.client.state.pacing import Pacer, StepProgress
from fedlap.client.state.privacy import PrivacyAccount
from fedlap.client.state.servers import ServerDirectory
from fedlap.client.state.uploads import Delivery, Upload, advance_uploads
from fedlap.codec.stripes import get_block_values
from fedlap.protocol.device_messages import Assignment, CheckIn, CheckInReply, UploadReply
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import IntegrityError, NotFoundError
from fedlap.protocol.statistics import ClientStatistics
from fedlap.runtime.retry import Backoff

logger = logging.getLogger(__name__)

_KEY_HOLDER_REASONS = ("envelope", "repeated", "budget")
"""Reasons for "invalid" that do not depend on the client's model."""
_CREDENTIAL_RETRY_RANGE_SECONDS = (30.0, 3600.0)


def _has_examples(result: TrainedRound) -> bool:
    return result.step_count > 0 and result.weight > 0


class JobState:
    def __init__(
        self,
        client_id: str,
        stored_job: StoredJob,
        stale_blocks: Collection[int],
        unanswered_rounds: Collection[int],
        privacy: PrivacyAccount,
        inactive_jobs: InactiveJobs,
        report_event: events.Observer,
        has_background_uploads: bool,
    ) -> None:
        self._has_background_uploads = has_background_uploads
        self._inactive_jobs = inactive_jobs
        self.chain = chain = stored_job.chain
        self._lost_head = stored_job.lost_head
        self.privacy = privacy
        self.pacer = Pacer(chain.descriptor)
        self.sync = ModelSync(stored_job, stale_blocks, inactive_jobs, report_event)
        self.compute = ComputePath(chain, report_event)
        self._evaluations = Evaluations(chain)
        self.announced_version = chain.latest_version
        self._announced_at: float | None = None
        """When the client learned of announced_version, until it has installed it."""
        self.is_announced = False
        """False for a stored job until the service names it: it may have ended long ago."""
        self._client_id = client_id
        self._report_event = report_event
        self.assignments = Assignments()
        self._uploads: list[Upload] = []
        self._unanswered_rounds = set(unanswered_rounds)
        """Those without an upload that could query the outcome. Each counts as stale once it is committed."""
        self._resynced_rounds: set[int] = set()
        """Committed rounds whose block was stale when their update was restored. One resync covers both."""
        self._restoration: ops.LoadUpdates | None = None
        self.contributed_rounds = stored_job.contributed_rounds
        self._is_next_version_expected = False
        self.credential_retry_at = -math.inf
        """After the key holders refused the credential, no round starts before this: each costs budget."""
        self._credential_backoff = Backoff(*_CREDENTIAL_RETRY_RANGE_SECONDS)
        job_id = chain.descriptor.job_id
        report_event(events.JobOpened(job_id, chain.latest_version, stored_job.installed_version))

    @cached_property
    def scheme(self) -> MaskedScheme:
        """A job that the client refuses may have no masking parameters."""
        return MaskedScheme(self.chain.descriptor, self.chain.descriptor_digest)

    def start(self) -> None:
        self._restoration = ops.LoadUpdates()

    def stop(self) -> None:
        self.compute.stop()
        self._unanswered_rounds.update(self.list_unanswered_rounds())
        self.sync.operation, self._restoration, self._uploads = None, None, []

    def replace_privacy(self, privacy: PrivacyAccount) -> None:
        previous, self.privacy = self.privacy, privacy
        if privacy.credential_digest != previous.credential_digest:
            self._permit_credential()
            # "received" may have preceded the key holders' refusal of the previous credential.
            for upload in self._uploads:
                upload.query_status()

    def _permit_credential(self) -> None:
        self.credential_retry_at = -math.inf
        self._credential_backoff.reset()

    def list_unanswered_rounds(self) -> frozenset[int]:
        """With background uploads, an update may be sent as soon as the store gets it."""
        return frozenset(self._unanswered_rounds).union(
            item.round
            for item in self._uploads
            if item.may_be_stale
            or (isinstance(item.operation, ops.SaveUpdate) and self._has_background_uploads)
        )

    def list_operations(self) -> Iterator[ops.Operation | None]:
        yield from (self._restoration, self.compute.operation, self.sync.operation)
        yield from (upload.operation for upload in self._uploads)

    # Check-ins

    @property
    def verified_version(self) -> int:
        """The newest manifest that the client has ever verified."""
        return max(self.chain.latest_version, self._lost_head.version if self._lost_head else -1)

    def apply_reply(self, reply: CheckInReply, request: CheckIn, now: float) -> None:
        chain = self.chain
        first_version = request.manifest_version + 1 if request.job_id == chain.descriptor.job_id else 0
        # The manifests start elsewhere if the request was about another job with the same id.
        for text in reply.job.manifests if reply.job and first_version == chain.latest_version + 1 else ():
            manifest = chain.append_manifest(text.encode())
            self._report_event(events.ManifestVerified(manifest, chain.head_digest))
        if reply.job is not None:
            if reply.job.latest_version > self.announced_version:
                self._announced_at = now
            self.announced_version, self.is_announced = reply.job.latest_version, True
        if self._lost_head and reply.job and chain.latest_version >= reply.job.latest_version:
            if self._lost_head.digest not in chain.digests:
                raise IntegrityError(
                    f"the manifests of {chain.descriptor.job_id} up to version {chain.latest_version} "
                    f"lack {self._lost_head.digest}, which this client verified"
                )
            self._lost_head = None
        for version, digest in (
            *([(reply.job.latest_version, reply.job.latest_digest)] if reply.job else ()),
            *((item.base_version, item.base_digest) for item in reply.assignments),
        ):
            if version <= chain.latest_version and chain.digests[version] != digest:
                raise IntegrityError(
                    f"the service announced digest {digest} for {chain.descriptor.job_id}@{version}, "
                    f"but this client verified {chain.digests[version]}"
                )
        assignments = (item for item in reply.assignments if item.round > self.announced_version)
        if self.assignments.replace_assignments(filter(self._is_scheduled, assignments), now):
            # An estimate that is too pessimistic prevents the very round that would correct it.
            self.pacer.reset_estimates()
        self.pacer.fleet_rates = reply.fleet_rates or self.pacer.fleet_rates
        self._is_next_version_expected = reply.is_invited and not (reply.job and reply.job.is_finished)

    @property
    def _is_awaiting_outcome(self) -> bool:
        """An update of a committed round may be stale, so no round may start."""
        return any(item.unanswered_count and item.round <= self.announced_version for item in self._uploads)

    @property
    def has_undelivered_updates(self) -> bool:
        return (
            self._restoration is not None
            or self._is_awaiting_outcome
            or any(
                isinstance(item.operation, ops.DeleteUpdate)
                or (item.receipt is None and item.round > self.announced_version)
                for item in self._uploads
            )
        )

    def has_uncommitted_updates(self, last_round: int) -> bool:
        return self.has_undelivered_updates or any(item.round <= last_round for item in self._uploads)

    def has_final_version(self, snapshot: ops.Snapshot) -> bool:
        version = self.announced_version
        return (
            self.sync.is_idle
            and self.sync.is_usable(version, snapshot.blob_digests)
            and (self.compute.example_count is None or not self.compute.list_corrections(version, None))
        )

    # Transitions

    def advance(self, snapshot: ops.Snapshot, servers: ServerDirectory) -> None:
        """Give each idle path its next operation."""
        self.assignments.task_end_time = snapshot.task_end_time
        if self._restoration is not None or self.privacy.violation is not None:
            return
        now, was_resyncing = snapshot.now, self.sync.is_resyncing
        if self._announced_at is not None and self.sync.installed_version == self.announced_version:
            self.pacer.install_seconds, self._announced_at = now - self._announced_at, None
        usual_rate, get_deadline = self.pacer.upload_rate.bytes_per_second, self.assignments.get_deadline
        advance_uploads(self._uploads, self.announced_version, servers, now, usual_rate, get_deadline)
        self._resync_unanswered_rounds()
        has_foreign_updates = self.sync.installed_version < 0 and self._uploads
        if has_foreign_updates or self.chain.latest_version < max(self.announced_version, 0):
            return
        self._advance_compute(snapshot)
        target = self._choose_target(self.find_assignment(now))
        self.sync.advance(target, snapshot, servers, self.compute.pinned_digests, self.contributed_rounds)
        if was_resyncing and not self.sync.is_resyncing:
            self.advance(snapshot, servers)

    def handle(self, ended: ops.Ended, snapshot: ops.Snapshot, servers: ServerDirectory) -> None:
        operation, now = ended.operation, snapshot.now
        if operation is self._restoration:
            self._restore_updates(ended.get_result())
        elif operation is self.sync.operation:
            if corrupt_blocks := self.sync.handle(ended, snapshot, servers):
                self._start_resync("checksum", sorted(corrupt_blocks))
        elif operation is self.compute.operation:
            is_intact = self.compute.handle(ended, now)
            if not is_intact:
                self._start_resync("checksum")
            if isinstance(operation, ops.TrainRound) and is_intact:
                self._end_round(operation, ended.result[0], ended.result[1], now)
            elif isinstance(operation, ops.TrainRound):
                self.assignments.release_round(operation.assignment.round)
        else:
            upload = next(item for item in self._uploads if item.operation is operation)
            self._handle_upload(upload, ended, servers, now)

    def record_step(self, step: ops.StepFinished) -> None:
        if step.operation is self.compute.operation:
            self.compute.step_count = step.progress.step_count
            self.pacer.record_steps(step.operation.assignment.round, step.progress)

    def compute_stop_time(self) -> float | None:
        """Return the time by which the steps of the running round must end."""
        if not isinstance(self.compute.operation, ops.TrainRound):
            return None
        assignment = self.compute.operation.assignment
        if self.compute.is_tainted(assignment.round):
            return -math.inf
        return self.pacer.compute_stop_time(
            assignment.block,
            self.assignments.get_deadline(assignment.round),
            self.assignments.get_transfer_seconds(assignment.round),
        )

    def apply_answer(self, update: PendingUpdate, reply: UploadReply) -> None:
        if reply.status == "stale" and update.round not in self._resynced_rounds:
            self._start_resync("stale", [update.block])
        elif reply.status == "invalid":
            logger.warning("round %d's update is invalid (%s): %s", update.round, reply.reason, reply.message)
            if reply.reason == "budget":
                self.privacy.record_budget_refusal(update.round)
            if reply.reason not in _KEY_HOLDER_REASONS:
                self.assignments.release_round(update.round)
                self._start_resync("invalid")

    def _resync_unanswered_rounds(self) -> None:
        for upload in self._uploads:
            if upload.unanswered_count and isinstance(upload.local_operation, ops.DeleteUpdate):
                upload.unanswered_count = 0
                self._unanswered_rounds.add(upload.round)
        job = self.chain.descriptor
        for number in sorted(item for item in self._unanswered_rounds if item <= self.announced_version):
            self._unanswered_rounds.remove(number)
            if self.announced_version < job.spec.rounds:
                self._start_resync("stale", [job.get_block(number)])

    def _start_resync(self, reason: events.ResyncReason, blocks: Collection[int] = ()) -> None:
        self.sync.start_resync(reason, blocks)
        for block in blocks if reason == "stale" else range(len(self.chain.descriptor.layout.blocks)):
            self.compute.record_checksum(block, None)

    # Downloads

    def _choose_target(self, assignment: Assignment | None) -> SyncTarget:
        job, version = self.chain.descriptor, self.chain.latest_version
        deferred_block = None
        # An unassigned client's first base is the next version at best. A load needs a whole version.
        is_waiting = (
            self.compute.example_count and not self.assignments.by_round and not self.sync.is_resyncing
        )
        if is_waiting and self._is_next_version_expected and version < job.spec.rounds:
            deferred_block = job.get_block(version + 1)
        version = assignment.base_version if assignment else version
        reference_versions = self._evaluations.list_reference_versions()
        usual_rate, cache_rate = self.pacer.download_rate.bytes_per_second, self.pacer.estimate_cache_rate()
        return SyncTarget(version, deferred_block, usual_rate, reference_versions, cache_rate)

    def count_pending_bytes(self, snapshot: ops.Snapshot) -> int:
        return self.sync.count_missing_bytes(self._choose_target(None), snapshot)

    # Rounds

    def _is_scheduled(self, assignment: Assignment) -> bool:
        job, number = self.chain.descriptor, assignment.round
        terms = (assignment.block, assignment.base_version)
        return 1 <= number <= job.spec.rounds and terms == (
            job.get_block(number),
            job.get_base_version(number),
        )

    def find_assignment(self, now: float) -> Assignment | None:
        if now < self.credential_retry_at:
            return None
        pending_rounds = [
            item.round for item in self._uploads if isinstance(item.operation, ops.CollectRound)
        ]
        can_afford = partial(self.privacy.can_afford, pending_rounds=pending_rounds)
        return self.assignments.find_next(self.pacer, self.chain.latest_version, can_afford, now)

    def _find_ready_assignment(self, snapshot: ops.Snapshot) -> Assignment | None:
        assignment = self.find_assignment(snapshot.now)
        if assignment is None or self._is_awaiting_outcome:
            return None
        return assignment if self.sync.is_usable(assignment.base_version, snapshot.blob_digests) else None

    def _advance_compute(self, snapshot: ops.Snapshot) -> None:
        if self.compute.operation is not None:
            return
        if (assignment := self._find_ready_assignment(snapshot)) is not None:
            self.compute.prepare_round(assignment, snapshot.now, partial(self._start_round, snapshot))
            return
        version = self.sync.installed_version
        usable_version = version if self.sync.is_usable(version, snapshot.blob_digests) else None
        self.compute.use_idle_time(usable_version)

    def _start_round(
        self, snapshot: ops.Snapshot, assignment: Assignment, started_at: float
    ) -> ops.TrainRound:
        spec = self.chain.descriptor.spec
        self.assignments.take_round(assignment.round)
        self.pacer.record_round_start(started_at)
        terms = UpdateTerms(round=assignment.round, base_digest=assignment.base_digest)
        metadata = UpdateMetadata(
            terms=terms,
            width=self.scheme.widths[0],
            step_count=0,
            weight=0,
            credential=self.privacy.credential,
        )
        seed = hashlib.sha256(f"{spec.seed}/{self._client_id}/{assignment.round}".encode()).digest()[:4]
        step_count = min(assignment.step_count or spec.local_steps, spec.local_steps)
        return ops.TrainRound(
            *(assignment, int.from_bytes(seed), step_count, self.scheme, metadata),
            reference_blocks=self._evaluations.choose_reference(assignment.round, snapshot.blob_digests),
        )

    def _end_round(
        self,
        training: ops.TrainRound,
        result: TrainedRound | PendingRound,
        progress: StepProgress,
        now: float,
    ) -> None:
        self.pacer.record_round_end(training.assignment.round, progress, now)
        if isinstance(result, PendingRound):
            self._uploads.append(
                Upload(training.assignment.round, ops.CollectRound(result, training, progress))
            )
        else:
            self._encode_update(training, result, progress, now)

    def _apply_collected_round(self, collection: ops.CollectRound, ended: ops.Ended, now: float) -> None:
        round_number = collection.training.assignment.round
        if isinstance(ended.error, IntegrityError | NotFoundError):
            logger.warning("the local model needs a resync: %s", ended.error)
            self.compute.example_count = None  # An asset may be the cause, and only a load reads those.
            self.compute.taint_rounds_from(round_number)
            self.assignments.release_round(round_number)
            self._start_resync("checksum")
        elif (result := ended.get_result()) is not None:
            self._encode_update(collection.training, result, collection.progress, now)
        else:
            if self.chain.descriptor.guarantee:
                self.assignments.reset_suspended_round(round_number)
            else:
                self.assignments.reset_round(round_number)
            self._report_event(events.UpdateDiscarded(round_number, "no_steps"))

    # Uploads

    def _restore_updates(self, updates: Collection[PendingUpdate]) -> None:
        # Before the first install, every stored update is that of an earlier job, possibly with the same id.
        job_id = self.chain.descriptor.job_id if self.sync.installed_version >= 0 else None
        self._restoration = None
        self.assignments.restore_rounds(update.round for update in updates if update.job_id == job_id)
        self._uploads = [
            Upload(
                update.round, delivery=Delivery(update, is_new=False), was_delivered=True, unanswered_count=1
            )
            if update.job_id == job_id
            else Upload(update.round, ops.DeleteUpdate(update))
            for update in updates
            if update.job_id not in self._inactive_jobs
        ]
        self._unanswered_rounds -= {item.round for item in self._uploads if item.delivery}
        self._resynced_rounds = {
            update.round
            for update in updates
            if update.job_id == job_id
            and update.round <= self.announced_version
            and update.block in self.sync.stale_blocks
        }

    def _find_discard_reason(self, round_number: int, result: TrainedRound) -> events.DiscardReason | None:
        if self.compute.is_tainted(round_number):
            return "corrupt_model"
        if round_number <= self.announced_version:
            return "round_closed"
        if not self.privacy.can_afford(round_number):
            return "no_budget"
        # Under a guarantee the absence of an update must not depend on the client's examples.
        job = self.chain.descriptor
        return None if job.guarantee or job.comparison or _has_examples(result) else "no_examples"

    def _create_statistics(self, round_number: int, result: TrainedRound) -> ClientStatistics:
        difference = self._evaluations.get_difference(round_number)
        if not _has_examples(result):
            return ClientStatistics(loss_difference=difference)
        return ClientStatistics(
            train_loss=result.train_loss if result.is_finite else math.inf,
            loss_difference=difference,
            **result.work._asdict(),
        )

    def _encode_update(
        self, training: ops.TrainRound, result: TrainedRound, progress: StepProgress, now: float
    ) -> None:
        assignment, encoding = training.assignment, ops.EncodeUpdate(result, self.scheme, None)
        reason = self._find_discard_reason(assignment.round, result)
        if training.reference_blocks is not None and reason != "corrupt_model":
            self._evaluations.record_losses(assignment.round, result.held_out_losses)
        if reason is None:
            encoding.metadata = dataclasses.replace(
                training.metadata,
                norm_factor=self.privacy.charge_round(assignment.round),
                credential=self.privacy.credential,
                width=self.pacer.choose_width(
                    assignment.block,
                    self.assignments.get_deadline(assignment.round) - now,
                    self.assignments.get_transfer_seconds(assignment.round),
                    self.assignments.by_round.get(assignment.round, assignment).max_stripes,
                ),
                step_count=result.step_count,
                weight=result.weight,
                allowed_step_count=None if progress.should_continue else max(progress.step_count, 1),
                statistics=self._create_statistics(assignment.round, result),
            )
            # Only its update can report that a round has diverged.
            if self.chain.descriptor.comparison or not (result.is_finite and _has_examples(result)):
                encoding.zero_count = get_block_values(self.chain.descriptor, assignment.block).count
        self._uploads.append(Upload(assignment.round, encoding, assignment, now))

    def _handle_upload(self, upload: Upload, ended: ops.Ended, servers: ServerDirectory, now: float) -> None:
        if isinstance(ended.operation, ops.SendUpdate):
            upload.record_answer(ended.operation, ended)
        match ended.operation:
            case ops.CollectRound() as collection:
                self._uploads.remove(upload)
                self._apply_collected_round(collection, ended, now)
            case ops.EncodeUpdate() as encoding:
                self._save_update(upload, encoding, ended, now)
            case ops.SaveUpdate():
                upload.local_operation, upload.delivery = None, Delivery(ended.get_result(), is_new=True)
            case ops.DeleteUpdate():
                ended.get_result()
                self._uploads.remove(upload)
            case ops.SendUpdate() as send if self._needs_new_envelope(upload, send, ended.result):
                logger.info("round %d is trained again, with the new credential", upload.round)
                upload.local_operation = ops.DeleteUpdate(send.update)
                self.assignments.reset_round(upload.round)
            case operation:
                if reply := upload.handle_delivery(ended, servers, now):
                    assert isinstance(operation, ops.SendUpdate)
                    if reply.reason == "envelope" and not upload.was_refused:
                        upload.was_refused = True
                        self.credential_retry_at = now + self._credential_backoff.compute_delay()
                    elif reply.status in ("received", "counted"):
                        self._permit_credential()
                    if reply.status in ("received", "counted") and not upload.was_delivered:
                        upload.was_delivered = True
                        self.contributed_rounds += 1
                    self.apply_answer(operation.update, reply)
                elif isinstance(upload.local_operation, ops.DeleteUpdate):
                    # The round may be unable to close without this client.
                    self.assignments.release_round(upload.round)

    def _needs_new_envelope(self, upload: Upload, send: ops.SendUpdate, reply: UploadReply | None) -> bool:
        """Return whether the key holders refuse the update's credential, which has been replaced.

        A renewal alone is no reason, because the previous credential stays valid until it expires.
        """
        if reply is None or send.update.credential_digest == self.privacy.credential_digest:
            return False
        return reply.reason == "envelope" or (reply.status == "partial" and upload.was_refused)

    def _save_update(self, upload: Upload, encoding: ops.EncodeUpdate, ended: ops.Ended, now: float) -> None:
        (payload, corrupt_blocks), metadata = ended.get_result(), encoding.metadata
        if corrupt_blocks:
            logger.warning("the trainer's blocks %s differ from the model", sorted(corrupt_blocks))
            self.compute.taint_rounds_from(upload.round)
            self._evaluations.record_losses(upload.round, None)
            self._start_resync("checksum")
        if metadata is None or self.compute.is_tainted(upload.round):
            reason = self._find_discard_reason(upload.round, encoding.result) or "corrupt_model"
            if reason == "corrupt_model":
                self.assignments.release_round(upload.round)
            elif reason != "round_closed":
                self.assignments.postpone_round(upload.round, now)
            self._report_event(events.UpdateDiscarded(upload.round, reason))
            self._uploads.remove(upload)
            return
        assignment = upload.assignment
        assert assignment is not None
        credential_digest = compute_digest(metadata.credential.encode())
        job_id, bits = self.chain.descriptor.job_id, self.scheme.get_bits(metadata.width)
        update = PendingUpdate(
            job_id, upload.round, assignment.block, assignment.ticket, payload, credential_digest
        )
        self._report_event(
            events.UpdateEncoded(
                update, assignment.base_version, bits, metadata.weight, metadata.step_count, metadata
            )
        )
        self.pacer.record_encoding(now - upload.started_at)
        upload.local_operation = ops.SaveUpdate(update)
