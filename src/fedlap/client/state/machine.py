"""The client's state machine: inputs in, actions out, no I/O and no clock.

    loading -> idle -> awaiting_invitation -> opening -> participating -> leaving -> idle

Each part of the machine holds the operation that it is waiting for. After every input the machine compares
those with the running operations, and returns a Start or a Cancel for each difference.
"""

import errno
import logging
import math
from collections.abc import Sequence
from typing import Literal

from msgspec.structs import replace

from fedlap.client import events
from fedlap.client.interfaces import ClientRecord, Download, InactiveJob, PrivacyLedger, StoredJob
from fedlap.client.state import operations as ops
from fedlap.client.state.check_ins import CheckIns, is_other_cluster
from fedlap.client.state.idle_schedule import IdleSchedule
from fedlap.client.state.inactive_jobs import InactiveJobs
from fedlap.client.state.job import JobState
from fedlap.client.state.privacy import PrivacyAccount, has_expired, has_unknown_identity_key
from fedlap.client.state.reports import (
    create_check_in,
    describe_inactive_job,
    describe_uninstalled_job,
    has_urgent_report,
)
from fedlap.client.state.servers import ServerDirectory
from fedlap.protocol.device_messages import CheckIn, CheckInReply, JobRefusal
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.errors import ConflictError, FedlapError
from fedlap.protocol.manifest import ManifestChain
from fedlap.protocol.privacy import Enrolment
from fedlap.runtime.retry import Backoff

logger = logging.getLogger(__name__)

Phase = Literal["loading", "idle", "awaiting_invitation", "opening", "participating", "leaving", "stopped"]

_MAX_DESCRIPTOR_BYTES = 16 * 2**20
_MIN_SLEEP_SECONDS = 0.05
_DISK_FULL_RETRY_RANGE_SECONDS = (1.0, 600.0)
# A client that another job invites first delivers its updates, for at most this many stall timeouts.
_DELIVERY_STALL_TIMEOUTS = 8
_AFTER_RECORD = (ops.SaveJob, ops.SaveUpdate, ops.SendUpdate, ops.DeleteUpdate)
"""Operations that start only once the record is durable, so that no crash leaves the record behind them."""


class ClientMachine:
    """The first input is AvailabilityChanged. An unexpected error of an operation is raised."""

    def __init__(
        self,
        client_id: str,
        coordinator_urls: Sequence[str],
        enrolment: Enrolment | None,
        *,
        stop_after_job: bool = False,
        suspension_seconds: float = 0.0,
        has_background_uploads: bool = True,
    ) -> None:
        self.phase: Phase = "loading"
        self.job: JobState | None = None
        self._client_id = client_id
        self._enrolment = enrolment
        self._refused_credential_digest: str | None = None
        self._stop_after_job = stop_after_job
        self._suspension_seconds = suspension_seconds
        self._has_background_uploads = has_background_uploads
        self._check_ins = CheckIns(coordinator_urls)
        self._idle_schedule = IdleSchedule(coordinator_urls[0])
        self._idle_event: events.IdleStarted | None = None
        """It is reported once the record is durable, because the application may then end the client."""
        self._inactive_jobs = InactiveJobs()
        self._deferred_answers: list[ops.UploadAnswered] = []
        """Those that arrived while no job was open. The record, or the next job to open, may be theirs."""
        self._move_deadline = math.inf
        self._servers = ServerDirectory(client_id)
        self._operation: ops.Operation | None = ops.LoadState()
        """The operation of the phase."""
        self._is_available = False
        self._request, self._replied_at = CheckIn(), 0.0
        self._sleep_seconds = 0.0
        self._exit: ops.Exit | None = None
        self._trainer_error: Exception | None = None
        """It ends the client once the service has been told."""
        self._completed_digest: str | None = None
        self._ending_digest: str | None = None
        self._descriptor_backoff, self._disk_backoff = Backoff(), Backoff(*_DISK_FULL_RETRY_RANGE_SECONDS)
        self._record = ClientRecord()
        self._has_foreign_job = False
        self._record_version = self._saved_version = self._saving_version = 0
        self._saving: ops.SaveRecord | None = None
        self._is_disk_full = False
        self._deletion: ops.DeleteBlobs | None = None
        self._waiting: dict[ops.Operation, int] = {}
        """The record version for which each operation of _AFTER_RECORD waits."""
        self._running: dict[ops.Operation, None] = {}
        self._stop_time: float | None = None
        self._actions: list[ops.Action] = []

    def handle(self, event: ops.Input, snapshot: ops.Snapshot) -> list[ops.Action]:
        if (job := self.job) is not None:
            job.privacy.record_time(snapshot.unix_time)
        match event:
            case ops.Ended() if event.operation in self._running:
                del self._running[event.operation]
                self._handle_end(event, snapshot)
            case ops.StepFinished() if job is not None:
                had_pace = job.pacer.pace is not None
                job.record_step(event)
                if had_pace:
                    return []
            case ops.TransferMeasured() if job is not None:
                rate = job.pacer.upload_rate if event.is_upload else job.pacer.download_rate
                if event.is_running:
                    rate.record_progress(event.size_bytes, event.duration_seconds)
                else:
                    rate.add_sample(event.size_bytes, event.duration_seconds, event.is_whole_body)
                if not (event.is_upload or event.is_from_cache):
                    job.pacer.aggregator_rate.add_sample(event.size_bytes, event.duration_seconds, False)
            case ops.AvailabilityChanged():
                self._is_available = event.is_available
                if not event.is_available and self.phase != "loading":
                    self._leave(snapshot, 0.0, should_release=True)
            case ops.EnrolmentLoaded() if event.enrolment == self._enrolment:
                return []
            case ops.EnrolmentLoaded():
                self._adopt_enrolment(event.enrolment, snapshot)
            case ops.UploadAnswered():
                self._apply_answer(event)
            case ops.ShutdownRequested():
                if job is not None:
                    job.sync.record_interruption(snapshot, self._servers)
                self._enter_phase("stopped")
                self._saving = None
        self._advance(snapshot)
        self._reconcile_operations()
        if self._idle_event is not None and self._saving is None:
            self._report_event(self._idle_event)
            self._idle_event = None
        actions, self._actions = self._actions, []
        return actions

    def _report_event(self, event: events.Event) -> None:
        self._actions.append(event)

    def _enter_phase(self, phase: Phase, operation: ops.Operation | None = None) -> None:
        if self.job is not None:
            self.job.stop()
        if phase in ("leaving", "stopped"):
            self._servers.cancel_measurement()
        self.phase, self._operation, self._check_ins.operation = phase, operation, None
        self._idle_event, self._move_deadline = None, math.inf

    def _start_sleep(self, seconds: float) -> None:
        self._enter_phase("idle", ops.Sleep(seconds) if seconds else None)
        self._idle_event = events.IdleStarted(seconds)

    def _adopt_enrolment(self, enrolment: Enrolment, snapshot: ops.Snapshot) -> None:
        previous, self._enrolment = self._enrolment, enrolment
        if (job := self.job) is None:
            return
        job.replace_privacy(self._create_account(job.chain, job.privacy.ledger, snapshot))
        is_limit_lower = previous is not None and enrolment.total_epsilon < previous.total_epsilon
        if self.phase == "participating" and (job.privacy.violation or is_limit_lower):
            # The running round and uploads were admitted by the previous policy.
            self._leave(snapshot, 0.0, should_release=True)

    def _apply_answer(self, answer: ops.UploadAnswered) -> None:
        """During a change of job, the update's job is both the open one and an inactive one."""
        update, reply = answer
        # "invalid" needs no entry: the return to a job loads its model, which verifies every block.
        if reply.status == "stale":
            self._inactive_jobs.mark_block_stale(update.job_id, update.block)
        if self.job is None:
            self._deferred_answers.append(answer)
        elif self.job.chain.descriptor.job_id == update.job_id:
            self.job.apply_answer(update, reply)

    def _apply_deferred_answers(self) -> None:
        answers, self._deferred_answers = self._deferred_answers, []
        for answer in answers:
            self._apply_answer(answer)

    def _hash_enrolment(self) -> str:
        return compute_digest(encode_message(self._enrolment))

    def _create_account(
        self, chain: ManifestChain, ledger: PrivacyLedger, snapshot: ops.Snapshot
    ) -> PrivacyAccount:
        cluster_id = position.cluster_id if (position := self._check_ins.position) else ""
        credential = self._enrolment.credential if self._enrolment else ""
        # The local clock and that of the key holders must agree, because either may be wrong.
        is_refused = compute_digest(credential.encode()) == self._refused_credential_digest
        is_expired = is_refused and has_expired(credential, snapshot.unix_time)
        if is_expired or has_unknown_identity_key(chain, self._enrolment):
            self._actions.append(ops.RenewCredential())
        return PrivacyAccount(chain, self._enrolment, ledger, cluster_id, is_expired)

    # Ends of operations

    def _handle_end(self, ended: ops.Ended, snapshot: ops.Snapshot) -> None:
        operation, job, error = ended.operation, self.job, ended.error
        is_disk_full = isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT)
        if is_disk_full and operation is self._deletion:
            self._deletion = None  # The client is already waiting for space.
        elif is_disk_full:
            # The store is as after an interruption. The leader gives the invitation to another client.
            self._saving, self._is_disk_full = None, True
            self._report_event(events.DiskFull(str(error), delay := self._disk_backoff.compute_delay()))
            if self.phase == "loading":
                # Any other phase would replace the stored record with an empty one.
                self._operation = ops.Sleep(delay)
                return
            if job is not None and (digests := job.sync.evict_blobs(snapshot.blob_digests)):
                # The record may lack the resync. A deletion needs no space, and also survives a kill.
                self._deletion = ops.DeleteBlobs(digests)
            self._leave(snapshot, delay, should_release=True)
        elif operation is self._deletion:
            ended.get_result()
            self._deletion = None
        elif operation is self._saving:
            ended.get_result()
            self._saving, self._saved_version = None, self._saving_version
        elif operation is self._operation:
            self._operation = None
            self._handle_phase_end(ended, snapshot)
        elif operation is self._servers.measurement:
            self._servers.record_nearest_site(ended.get_result())
        elif operation is self._check_ins.operation:
            self._handle_check_in_end(ended, snapshot)
        elif job is not None:
            self._handle_job_operation_end(job, ended, snapshot)

    def _handle_job_operation_end(self, job: JobState, ended: ops.Ended, snapshot: ops.Snapshot) -> None:
        # In a private job no report may depend on a chat, and an error of the trainer can.
        may_report_error = ended.operation is job.compute.operation and job.chain.descriptor.guarantee is None
        try:
            job.handle(ended, snapshot, self._servers)
        except Exception as error:
            if not (may_report_error and error is ended.error):
                raise
            self._trainer_error = error
            self._leave(snapshot, 0.0, should_release=True)
            return
        is_refused = snapshot.now < job.credential_retry_at
        if is_refused and self._enrolment and has_expired(job.privacy.credential, snapshot.unix_time):
            self._refused_credential_digest = job.privacy.credential_digest
            self._adopt_enrolment(self._enrolment, snapshot)

    def _handle_check_in_end(self, ended: ops.Ended, snapshot: ops.Snapshot) -> None:
        job, position = self.job, self._check_ins.position
        head = (job.chain.descriptor_digest, job.verified_version) if job else ("", -1)
        if (
            reply := self._check_ins.handle(ended, self._servers.aggregator_urls, head, self._servers.site)
        ) is None:
            self._postpone_idle_check_in(ended, snapshot)
            return
        self._idle_schedule.record_reply(reply, snapshot.unix_time)
        awaited_ids = (item.job_id for item in self._list_awaited_jobs())
        self._inactive_jobs.retain_jobs({*reply.open_job_ids, *awaited_ids})
        if is_other_cluster(reply.position, position):
            # Its jobs may have the stored job's id, or even its descriptor.
            self._enter_phase("awaiting_invitation")
            self.job, self._has_foreign_job = None, True
            self._inactive_jobs.retain_jobs(())
        assert isinstance(ended.operation, ops.SendCheckIn)
        self._request, self._replied_at = ended.operation.request, snapshot.now
        self._handle_reply(reply, snapshot)

    def _postpone_idle_check_in(self, failure: ops.Ended, snapshot: ops.Snapshot) -> None:
        """An outage must not raise the request rate that the service has set. A redirect is followed."""
        is_redirect = getattr(failure.error, "leader_url", None) is not None
        if self.phase != "awaiting_invitation" or is_redirect or isinstance(failure.operation, ops.Sleep):
            return
        if seconds := self._idle_schedule.record_failure(snapshot.unix_time):
            backoff = self._check_ins.operation
            self._leave(snapshot, max(seconds, backoff.seconds if isinstance(backoff, ops.Sleep) else 0.0))

    def _handle_phase_end(self, ended: ops.Ended, snapshot: ops.Snapshot) -> None:
        match self.phase, ended.operation:
            case "loading", ops.Sleep():
                self._operation = ops.LoadState()
            case "loading", _:
                stored_job, self._record = ended.get_result()
                self._check_ins.position, self.phase = self._record.position, "idle"
                self._check_ins.restore_route(self._record.check_in_route)
                self._has_foreign_job = self._record.has_foreign_job
                self._ending_digest = self._record.ending_digest
                self._refused_credential_digest = self._record.refused_credential_digest
                self._inactive_jobs = InactiveJobs(self._record.inactive_jobs)
                self._servers.uncached_digests = self._record.uncached_digests
                self._idle_schedule.restore_check_in(self._record.next_check_in)
                if seconds := self._idle_schedule.get_remaining_seconds(snapshot.unix_time):
                    logger.info("the service has asked for the next check-in in %.0f s", seconds)
                    self._start_sleep(seconds)
                if stored_job is not None and not self._has_foreign_job:
                    if self._record.position is not None and self._record.descriptor_digest is None:
                        digest = stored_job.chain.descriptor_digest
                        self._record = replace(self._record, descriptor_digest=digest)
                    self._open_job(stored_job, snapshot)
                self._restore_uninstalled_job()
                self._apply_deferred_answers()
            case "opening", ops.OpenChain(descriptor_digest=digest):
                if (stored_job := ended.get_result()) is not None:
                    job, reply = self._open_job(stored_job, snapshot), self._check_ins.reply
                    self._apply_deferred_answers()
                    self._descriptor_backoff.reset()
                    if digest == self._ending_digest:
                        self._leave(snapshot, _MIN_SLEEP_SECONDS)
                    elif reply.job is not None and reply.job.latest_version < job.verified_version:
                        # The reply's order was checked against the previous job.
                        self._enter_phase("awaiting_invitation")
                    else:
                        self._handle_reply(reply, snapshot)
                elif server := self._servers.choose_aggregator(snapshot.now):
                    download = Download(kind="blob", digest=digest, max_size_bytes=_MAX_DESCRIPTOR_BYTES)
                    self._operation = ops.FetchBlob(download, server.url, self._servers.stall_timeout_seconds)
                else:
                    self._operation = ops.Sleep(self._descriptor_backoff.compute_delay())
            case "opening", ops.FetchBlob(url=url) if isinstance(ended.error, FedlapError):
                self._servers.record_failure(url, snapshot.now, ended.error, 1)
                self._operation = ops.Sleep(self._descriptor_backoff.compute_delay())
            case "opening", ops.FetchBlob(download=download):
                ended.get_result()
                self._operation = ops.OpenChain(download.digest, self._has_foreign_job)
            case "participating", ops.Sleep():
                self._check_ins.advance(lambda: self._create_request(snapshot), should_hold=False)
            case "leaving", ops.SendCheckIn():
                self._check_ins.reply = replace(self._check_ins.reply, is_invited=False)
                self._operation = ops.CloseConnections()
            case "leaving", _ if self._trainer_error is not None:
                self._actions.append(ops.Exit(self._trainer_error))
            case "leaving", _:
                remaining_seconds = self._idle_schedule.get_remaining_seconds(snapshot.unix_time)
                self._start_sleep(max(self._sleep_seconds, remaining_seconds))

    def _restore_uninstalled_job(self) -> None:
        """Keep the base files of the job that the client was downloading before its restart."""
        entry, open_job_id = self._record.uninstalled_job, self.job and self.job.chain.descriptor.job_id
        if entry is not None and entry.job_id != open_job_id and entry.job_id not in self._inactive_jobs:
            self._inactive_jobs.add_job(entry)

    def _handle_reply(self, reply: CheckInReply, snapshot: ops.Snapshot) -> None:
        delivery_deadline = snapshot.now + _DELIVERY_STALL_TIMEOUTS * self._servers.stall_timeout_seconds
        self._servers.apply_reply(reply)
        job, digest = self.job, reply.job.descriptor_digest if reply.job else None
        is_current_job = job is not None and digest in (None, job.chain.descriptor_digest)
        if job is not None and reply.refused_digest == job.chain.descriptor_digest:
            job.is_announced = True
        if reply.job and not reply.job.is_finished and digest == self._completed_digest:
            self._completed_digest = None  # The restore that had ended the job has been undone.
        if job is not None and self._has_missed_end(job):
            # The next request asks for the final version, which precedes any other job's invitation.
            self._ending_digest = job.chain.descriptor_digest
            self._check_ins.reply = replace(reply, is_invited=False, job=None, assignments=())
            self._leave(snapshot, _MIN_SLEEP_SECONDS)
        elif digest is not None and not is_current_job:
            if self._ending_digest is None and self._reopen_ended_job():
                return
            self._move_deadline = min(self._move_deadline, delivery_deadline)
            if (
                job
                and self._is_open(job)
                and job.has_undelivered_updates
                and snapshot.now < self._move_deadline
            ):
                self._check_ins.reply = replace(reply, is_invited=False, job=None, assignments=())
                job.apply_reply(self._check_ins.reply, self._request, self._replied_at)
            else:
                self._replace_job(digest, snapshot)
        elif job and (self.phase == "participating" or digest not in (None, self._completed_digest)):
            if self.phase != "participating":
                self._enter_phase("participating")
                self._inactive_jobs.pop_job(job.chain.descriptor.job_id)
                job.start()
            self._operation = None
            job.apply_reply(reply, self._request, self._replied_at)
        else:
            self._finish_participation(snapshot)

    def _has_missed_end(self, job: JobState) -> bool:
        """Return whether the job that stop_after_job awaits has ended while the client was not invited."""
        request, reply = self._request, self._check_ins.reply
        return (
            self._should_stop()
            and job.is_announced
            and request.job_id == job.chain.descriptor.job_id
            and not (request.is_invited or request.refusal or request.job_id in reply.open_job_ids)
            and (reply.job is None or reply.job.job_id != request.job_id)
            and job.chain.descriptor_digest != self._completed_digest
        )

    def _is_open(self, job: JobState) -> bool:
        """Return whether `job` continues beside the job of the last reply."""
        job_id, reply = job.chain.descriptor.job_id, self._check_ins.reply
        return job_id in reply.open_job_ids and reply.job is not None and reply.job.job_id != job_id

    def _replace_job(self, descriptor_digest: str, snapshot: ops.Snapshot) -> None:
        if (job := self.job) is not None and self.phase != "opening":
            if self._is_open(job):
                self._inactive_jobs.add_job(describe_inactive_job(job, snapshot, self._hash_enrolment()))
            elif self._should_stop() and self._is_awaiting_end(job):
                job_id = job.chain.descriptor.job_id
                message = f"another job replaced {job_id} before its final version was installed"
                self._actions.append(ops.Exit(ConflictError(message)))
            job.compute.example_count = None
        self._ending_digest = self._exit = None
        self._enter_phase("opening", ops.OpenChain(descriptor_digest, self._has_foreign_job))

    def _should_stop(self) -> bool:
        """A job that borrows the client does not end it while one that it has trained is open."""
        is_evaluation = self.job is not None and self.job.chain.descriptor.comparison is not None
        return self._stop_after_job and not any(
            item.declined_unix_time is None and (item.contributed_rounds or is_evaluation)
            for item in self._inactive_jobs.jobs
            if item.job_id in self._check_ins.reply.open_job_ids
        )

    def _list_awaited_jobs(self) -> list[InactiveJob]:
        """Return the inactive jobs whose final version stop_after_job installs before the exit."""
        jobs = self._inactive_jobs.jobs if self._stop_after_job else ()
        return [item for item in jobs if item.contributed_rounds and item.declined_unix_time is None]

    def _reopen_ended_job(self) -> bool:
        """If the exit is due, first open an awaited job to request its final version. Return whether so."""
        if self._exit is None or not self._should_stop() or not (jobs := self._list_awaited_jobs()):
            return False
        if self.job is not None:
            self.job.compute.example_count = None
        # The installation of the final version replaces this error.
        self._exit = ops.Exit(ConflictError(f"the final version of job {jobs[0].job_id} is unavailable"))
        self._ending_digest = jobs[0].descriptor_digest
        self._check_ins.reply = replace(self._check_ins.reply, is_invited=False, job=None, assignments=())
        self._enter_phase("opening", ops.OpenChain(self._ending_digest, self._has_foreign_job))
        return True

    def _is_awaiting_end(self, job: JobState) -> bool:
        is_ending = job.chain.descriptor_digest == self._ending_digest and not job.privacy.violation
        return is_ending or self.phase == "participating"

    def _open_job(self, stored_job: StoredJob, snapshot: ops.Snapshot) -> JobState:
        record, chain, version = self._record, stored_job.chain, stored_job.installed_version
        digests = chain.manifests[version].blocks if 0 <= version <= chain.latest_version else ()
        stale_blocks = {block for block, digest in enumerate(digests) if digest not in snapshot.blob_digests}
        entries = (record, self._inactive_jobs.pop_job(chain.descriptor.job_id))
        known = [item for item in entries if item and item.descriptor_digest == chain.descriptor_digest]
        stale_blocks.update(*(item.stale_blocks for item in known))
        unanswered_rounds = {number for item in known for number in item.unanswered_rounds}
        if version >= 0 and not known:
            # The record has lost the job, and with it any pending resync and any update of an open round.
            unanswered_rounds.update(range(version + 1, version + 1 + chain.descriptor.open_round_count))
            stale_blocks.update(range(len(chain.descriptor.layout.blocks)))
        privacy = self._create_account(chain, record.ledger, snapshot)
        self.job = JobState(
            *(self._client_id, stored_job, stale_blocks, unanswered_rounds),
            *(privacy, self._inactive_jobs, self._report_event, self._has_background_uploads),
        )
        return self.job

    # New operations

    def _advance(self, snapshot: ops.Snapshot) -> None:
        job = self.job
        if self.phase == "idle" and self._operation is None and self._is_available:
            self.phase, self._is_disk_full = "awaiting_invitation", False
            if job is not None:
                job.compute.permit_reload(snapshot.now)
                job.compute.operation = ops.CountExamples() if job.compute.example_count == 0 else None
        is_idle = self._operation is None and (job is None or job.compute.operation is None)
        if self.phase in ("awaiting_invitation", "opening") and is_idle:
            self._check_ins.advance(lambda: self._create_request(snapshot), should_hold=False)
        elif self.phase == "participating" and job is not None:
            job.advance(snapshot, self._servers)
            self._advance_participation(job, snapshot)

    def _advance_participation(self, job: JobState, snapshot: ops.Snapshot) -> None:
        reply, poll = self._check_ins.reply, self._check_ins.operation
        is_finished = reply.job is not None and reply.job.is_finished
        is_behind = reply.job is not None and job.chain.latest_version < reply.job.latest_version
        if is_finished:
            self._ending_digest = job.chain.descriptor_digest
        if is_behind or (reply.is_invited and not is_finished):
            request = poll.request if isinstance(poll, ops.SendCheckIn) else None
            if request and request.wait_seconds and has_urgent_report(job, request, reply, snapshot):
                self._check_ins.operation = None
            self._check_ins.advance(lambda: self._create_request(snapshot), should_hold=not is_behind)
        elif job.privacy.violation or (
            not job.has_undelivered_updates and (not is_finished or job.has_final_version(snapshot))
        ):
            if is_finished:
                self._ending_digest = None
            if is_finished and not job.privacy.violation:
                self._completed_digest, self._exit = job.chain.descriptor_digest, ops.Exit()
                self._report_event(events.JobCompleted(job.chain.descriptor.job_id, job.announced_version))
                if job.chain.descriptor.comparison is None:  # Its model supersedes those of ended jobs.
                    self._inactive_jobs.retain_jobs(reply.open_job_ids)
            self._finish_participation(snapshot)
        elif self._check_ins.is_retrying:
            self._check_ins.advance(lambda: self._create_request(snapshot), should_hold=False)
        elif poll is None and self._operation is None:
            self._operation = ops.Sleep(max(reply.retry_after_seconds, reply.stall_timeout_seconds))

    def _finish_participation(self, snapshot: ops.Snapshot) -> None:
        job, job_id, refusal = self.job, self._request.job_id, self._request.refusal
        if (
            job is not None
            and job.is_announced
            and refusal is not None
            # A new enrolment may have arrived since the request.
            and self._create_request(snapshot).refusal is not None
            and not self._check_ins.reply.is_refusal_deferred
            and job_id == job.chain.descriptor.job_id
            and job.chain.descriptor_digest != self._completed_digest
        ):
            self._report_event(events.JobRefused(job_id, refusal))
            is_failure = job.privacy.violation is not None or refusal.reason == "load_error"
            error = ConflictError(f"the client cannot take part in job {job_id}: {refusal.message}")
            if not snapshot.is_renewal_pending:
                self._exit = self._exit or ops.Exit(error if is_failure else None)
        elif job is not None and job.compute.example_count == 0:
            logger.warning("the trainer has no usable examples")
        if self._reopen_ended_job():
            return
        if self._should_stop() and self._exit is not None:
            self._actions.append(self._exit)
        self._disk_backoff.reset()
        self._leave(snapshot, max(self._check_ins.reply.retry_after_seconds, _MIN_SLEEP_SECONDS))

    def _leave(self, snapshot: ops.Snapshot, sleep_seconds: float, should_release: bool = False) -> None:
        """Stop all work, close the connections, and sleep."""
        if self.job is not None:
            self.job.sync.record_interruption(snapshot, self._servers)
        self._enter_phase("leaving", ops.CloseConnections())
        self._sleep_seconds = sleep_seconds
        if should_release:
            request = replace(self._create_request(snapshot), is_available=False, has_examples=True)
            if self._trainer_error is not None:
                request = replace(request, refusal=JobRefusal("trainer_error"))  # Its text may quote a chat.
            self._operation = self._check_ins.create_release(request) or self._operation

    def _create_request(self, snapshot: ops.Snapshot) -> CheckIn:
        request = CheckIn(is_invited=self.phase == "opening")
        if self.job is not None and self.phase != "opening":
            request = create_check_in(self.job, self._is_awaiting_end(self.job), snapshot)
        request = self._inactive_jobs.complete_check_in(request, snapshot.unix_time, self._hash_enrolment())
        if self._suspension_seconds and request.pending_bytes != 0:
            return replace(request, suspension_seconds=self._suspension_seconds)
        return request

    def _reconcile_operations(self) -> None:
        self._update_record()
        job = self.job
        operations = dict.fromkeys(
            (
                *(self._saving, self._deletion, self._operation, self._check_ins.operation),
                self._servers.measurement,
                *(job.list_operations() if job else ()),
            )
        )
        for operation in [item for item in self._running if item not in operations]:
            del self._running[operation]
            self._actions.append(ops.Cancel(operation))
        if (stop_time := job.compute_stop_time() if job else None) not in (None, self._stop_time):
            assert stop_time is not None
            self._stop_time = stop_time
            self._actions.append(ops.LimitTraining(stop_time))
        waiting, self._waiting = self._waiting, {}
        for new in (item for item in operations if item is not None and item not in self._running):
            version = waiting.get(new, self._record_version) if isinstance(new, _AFTER_RECORD) else 0
            if version > self._saved_version:
                self._waiting[new] = version
            else:
                self._running[new] = None
                self._actions.append(ops.Start(new))

    def _update_record(self) -> None:
        job = self.job
        self._has_foreign_job &= job is None or job.sync.installed_version < 0
        record = replace(
            self._record,
            position=self._check_ins.position,
            has_foreign_job=self._has_foreign_job,
            ending_digest=self._ending_digest,
            refused_credential_digest=self._refused_credential_digest,
            next_check_in=self._idle_schedule.next_check_in,
            inactive_jobs=self._inactive_jobs.jobs,
            uninstalled_job=describe_uninstalled_job(job),
            uncached_digests=self._servers.uncached_digests,
        )
        if job is not None:
            record = replace(
                record,
                ledger=job.privacy.ledger,
                descriptor_digest=job.chain.descriptor_digest,
                stale_blocks=job.sync.stale_blocks,
                unanswered_rounds=job.list_unanswered_rounds(),
            )
        if record != self._record:
            # The route changes with every idle check-in, and is not worth a write of its own.
            record = replace(record, check_in_route=self._check_ins.get_route())
            self._record, self._record_version = record, self._record_version + 1
        if self._saving is None and self._saved_version < self._record_version and not self._is_disk_full:
            self._saving, self._saving_version = ops.SaveRecord(record), self._record_version
