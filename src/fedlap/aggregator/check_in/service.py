"""The check-in endpoint, and the exchange of reports and announcements with the leader."""

import asyncio
import collections
import random
import time

from aiohttp import web
from msgspec.structs import replace

from fedlap.aggregation.fleet.fleet_sample import FleetSample
from fedlap.aggregator.check_in.final_installs import FinalInstalls
from fedlap.aggregator.check_in.format_gate import CheckInHeader, find_format_refusal
from fedlap.aggregator.check_in.idle_clients import IdleClients
from fedlap.aggregator.check_in.invitations import Invitations
from fedlap.aggregator.check_in.replies import ReplyBuilder, create_uninvited_reply, describe_job
from fedlap.aggregator.load import RequestAdmission
from fedlap.aggregator.state import VIEW_WAIT_SECONDS, AggregatorState
from fedlap.protocol.announcements import Announcement, CheckInBatch, CheckInUpdate, ClientReport
from fedlap.protocol.device_messages import (
    CHECK_IN_PATH,
    MAX_CHECK_IN_SIZE_BYTES,
    CheckIn,
    CheckInReply,
    Ticket,
)
from fedlap.protocol.eligibility import is_eligible
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import ForbiddenError, UnavailableError
from fedlap.protocol.fleet_messages import ClientContact
from fedlap.runtime.signals import ChangeSignal
from fedlap.security.signed_urls import create_cdn_access
from fedlap.security.tokens import Identity, RejectedTokenError
from fedlap.transport.access import PACER_KEY
from fedlap.transport.server import create_response, get_identity, read_body

_DECISION_TIMEOUT_SECONDS = 0.75
# With long rounds the leader may poll only twice a second, and from another site. A client then waits 3 s.
_LONG_DECISION_FACTOR, _LONG_STALL_TIMEOUT_SECONDS = 1.6, 4.0
# Without an exchange for this many stall timeouts, this aggregator may be the one that is cut off.
_LEADER_TIMEOUT_STALL_TIMEOUTS = 2
_MIN_LEADER_TIMEOUT_SECONDS = 3.0
_MAX_SITE_LEADER_TIMEOUT_SECONDS = 10.0
# The next exchange may have begun before a request, but not the one after it.
_CONFIRMATION_EXCHANGE_COUNT = 2
_RETRY_AFTER_SECONDS = 0.25
_ENDED_JOB_RETRY_RANGE_SECONDS = (0.5, 2.0)
# Bounds the time for which an announcement blocks the event loop, and with it the downloads.
_RESUMPTIONS_PER_ITERATION = 256


class CheckInService:
    def __init__(self, state: AggregatorState, fleet_sample: FleetSample) -> None:
        self._state = state
        self.fleet_sample = fleet_sample
        self.admission = RequestAdmission(state.load)
        self.invitations = Invitations()
        self._idle_clients = IdleClients()
        self._final_installs = FinalInstalls()
        self._has_sites = False
        self._exchanged_at = 0.0
        self._batch_count = 0
        self._exchanged = ChangeSignal()
        self._announced: dict[str, ChangeSignal] = collections.defaultdict(ChangeSignal)
        """By job id."""
        self._resumptions = asyncio.Semaphore(_RESUMPTIONS_PER_ITERATION)
        self._contacts: dict[str, ClientContact] = {}
        """By sampled client, the latest one since the previous exchange."""
        self.routes = [web.post(CHECK_IN_PATH, self._handle_check_in, on_rejection=self.record_rejection)]

    def get_replies(self, job_id: str) -> ReplyBuilder:
        if job_id not in self.invitations.jobs:
            raise UnavailableError(f"job {job_id} is not announced here", _RETRY_AFTER_SECONDS)
        return self.invitations.jobs[job_id]

    def get_stall_timeout(self, job_id: str) -> float:
        return self.get_replies(job_id).job.stall_timeout_seconds

    def is_job_running(self, job_id: str) -> bool:
        """Return whether a leader is in contact, and has announced the job as running."""
        replies = self.invitations.jobs.get(job_id)
        return replies is not None and replies.job.state == "running" and self._has_leader()

    async def confirm_round(self, job_id: str, round_number: int) -> bool:
        """Return whether a leader states in time, after this call, if the round is still open."""
        counts = self.invitations.confirmation_counts
        confirmation_count = counts[job_id] + _CONFIRMATION_EXCHANGE_COUNT

        def is_confirmed() -> bool:
            return counts[job_id] >= confirmation_count or self._state.get_round(job_id, round_number) is None

        timeout_seconds = 0.0 if is_confirmed() else self.get_stall_timeout(job_id) / 2
        return await self._exchanged.wait_until(is_confirmed, timeout_seconds)

    async def authorise_upload(self, ticket_text: str, client_id: str) -> Ticket:
        """Return the terms of the named round. While it is open, only its announced cohort is admitted."""
        ticket, invitations = Ticket.decode(ticket_text, client_id), self.invitations
        # Cohorts grow.
        confirmation_count = invitations.confirmation_counts[ticket.job_id] + _CONFIRMATION_EXCHANGE_COUNT

        def find_replies() -> ReplyBuilder | None:
            replies = invitations.jobs.get(ticket.job_id)
            return replies if replies is not None and replies.has_round(ticket.round) else None

        def is_decidable() -> bool:
            if replies := find_replies():
                return replies.find_ticket(client_id, ticket.round) is not None
            return self._has_round_closed(ticket)

        # Another aggregator may have had the announcement first.
        await self._exchanged.wait_until(is_decidable, VIEW_WAIT_SECONDS)
        if replies := find_replies():
            if assigned_ticket := replies.find_ticket(client_id, ticket.round):
                return assigned_ticket
            if invitations.confirmation_counts[ticket.job_id] < confirmation_count:
                message = f"this aggregator cannot confirm the cohort of round {ticket.round} with a leader"
                raise UnavailableError(message, _RETRY_AFTER_SECONDS)
            raise ForbiddenError(f"client {client_id} is not in the cohort of round {ticket.round}")
        if not self._has_round_closed(ticket):
            raise UnavailableError(f"round {ticket.round} is not open here yet", _RETRY_AFTER_SECONDS)
        return ticket

    async def answer_request(
        self, identity: Identity, body: bytes, authorised_unix_seconds: float
    ) -> CheckInReply:
        header = decode_message(body, CheckInHeader)
        if refusal := find_format_refusal(header.format_version):
            if not header.is_probe:
                self._record_contact(ClientContact(identity.subject, identity.token_id, rejection="format"))
            return refusal
        request = decode_message(body, CheckIn)
        reply = await self.answer_check_in(identity.subject, identity.token_id, request)
        will_return = request.is_available or request.is_job_declined
        retry_seconds = reply.retry_after_seconds if will_return else None
        self._record_contact(ClientContact(identity.subject, identity.token_id, retry_seconds))
        if reply.job is not None and (view := self._state.view) and view.cdn:
            reply = replace(reply, cdn=create_cdn_access(view.cdn, authorised_unix_seconds))
        job_ids = filter(None, (request.job_id, *request.other_job_rounds))
        return replace(reply, open_job_ids=tuple(filter(self._state.is_job_open, job_ids)))

    def record_rejection(self, error: RejectedTokenError) -> None:
        role, client_id, token_id = error.identity
        if role == "device":
            self._record_contact(ClientContact(client_id, token_id, rejection=error.reason_code))

    async def answer_check_in(self, client_id: str, token_id: str, request: CheckIn) -> CheckInReply:
        await self._exchanged.wait_until(lambda: self.invitations.announcement, _DECISION_TIMEOUT_SECONDS)
        self._require_announcement()
        if (job_id := request.job_id or "") not in self.invitations.jobs and self._is_entry_awaited(job_id):
            raise UnavailableError(f"this aggregator is loading job {job_id}", _RETRY_AFTER_SECONDS)
        if reply := await self._create_ended_job_reply(client_id, request):
            self._sample_client(self.invitations.jobs.get(request.job_id or ""), client_id, token_id, request)
            return reply
        is_reported = self._record_check_in(client_id, token_id, request)
        if replies := self.invitations.find_job(client_id):
            await self._hold_poll(replies, request)
        elif is_reported and any(map(self.is_job_running, self.invitations.jobs)):
            # The next exchange takes the report, and the one after it brings the decision.
            batch_count = self._batch_count + 2
            await self._exchanged.wait_until(
                lambda: self._batch_count >= batch_count, self._compute_decision_timeout()
            )
        return await self._create_ended_job_reply(client_id, request) or self._create_reply(
            client_id, request
        )

    def exchange_reports(self, update: CheckInUpdate, epoch: int, received_at: float) -> CheckInBatch:
        catalogs = {item.job.job_id: item for item in self._state.list_viewed_catalogs()}
        for job_id in sorted(self.invitations.apply_update(update, epoch, catalogs, received_at)):
            self._announced.pop(job_id, ChangeSignal()).notify()
        if update.announcement is not None:
            aggregators = update.announcement.aggregators
            self._has_sites = len({item.site for item in aggregators}) > 1
            self._state.aggregator_count = sum(not item.is_draining for item in aggregators)
        self._idle_clients.set_demand(
            {
                job_id: (replies.descriptor.spec, update.check_in_demand.get(job_id, 0.0))
                for job_id, replies in self.invitations.jobs.items()
                if replies.job.state == "running"
            },
            self._state.aggregator_count,
        )
        self._exchanged_at = now = time.monotonic()
        self._batch_count += 1
        self._exchanged.notify()
        reports = self.invitations.pop_reports(epoch, update.is_takeover, now)
        contacts, self._contacts = self._contacts, {}
        return CheckInBatch(
            job_reports={job_id: items for job_id, items in reports.items() if job_id is not None},
            first_contacts=tuple(reports.get(None, ())),
            idle_count=self._idle_clients.count_waiting_clients(now),
            contacts=tuple(contacts.values()),
            fleet_snapshot=self.fleet_sample.create_snapshot(now) if update.needs_fleet_snapshot else None,
            unadopted_job_ids=self.invitations.unadopted_job_ids,
        )

    def _compute_decision_timeout(self) -> float:
        """A client whose invitation arrives later has left, and the leader counts it until it is absent."""
        stall_timeouts = (item.job.stall_timeout_seconds for item in self.invitations.jobs.values())
        seconds = min(self._require_announcement().failure_timeout_seconds, *stall_timeouts)
        return _DECISION_TIMEOUT_SECONDS * (
            _LONG_DECISION_FACTOR if seconds >= _LONG_STALL_TIMEOUT_SECONDS else 1
        )

    def _is_entry_awaited(self, job_id: str) -> bool:
        """Without the job's entry, its members cannot be told from other clients."""
        if not self._state.is_job_open(job_id):
            return False
        is_unadopted = job_id in self.invitations.unadopted_job_ids and self._state.get_catalog(job_id)
        return self._state.is_job_loading(job_id) or bool(is_unadopted)

    def _record_contact(self, contact: ClientContact) -> None:
        if self.fleet_sample.record_contact(contact, time.monotonic()):
            self._contacts[contact.client_id] = contact

    def _record_check_in(self, client_id: str, token_id: str, request: CheckIn) -> bool:
        """Return whether the leader may answer the report with an invitation."""
        invitations, now = self.invitations, time.monotonic()
        invitation = invitations.find_job(client_id)
        replies = invitation or invitations.jobs.get(request.job_id or "")
        if not (invitation or request.is_available or request.is_job_declined):
            return False
        report = self._sample_client(replies, client_id, token_id, request)
        if replies is not None and replies.job.state == "ended":
            replies, report = None, replace(report, check_in=request.for_other_job(None))
        is_needed = (
            invitation is not None
            or self._idle_clients.take_report_token(request, now)
            or self.fleet_sample.present.is_sampled(client_id)
        )
        job_id = replies.job_id if replies else None
        if not (
            is_needed and invitations.add_report(job_id, replace(report, is_invited=bool(invitation)), now)
        ):
            return False
        if report.check_in.is_available:
            return True
        invitations.release_client(client_id)
        return request.is_job_declined and any(map(self.is_job_running, invitations.jobs.keys() - {job_id}))

    def _sample_client(
        self, replies: ReplyBuilder | None, client_id: str, token_id: str, request: CheckIn
    ) -> ClientReport:
        """Return the report to the job of `replies`, after adding it to the fleet sample."""
        check_in = replies.normalise_check_in(request) if replies else request.for_other_job(None)
        report = ClientReport(client_id, replace(check_in, state_tag="", wait_seconds=0.0), token_id=token_id)
        if replies is None:
            self.fleet_sample.record_report(report, None, 0, time.monotonic())
        else:
            version, guarantee = replies.job.latest_version, replies.descriptor.guarantee
            self.fleet_sample.record_report(
                report, replies.job_id, version, time.monotonic(), guarantee, replies.descriptor.spec.periods
            )
        return report

    def _create_reply(self, client_id: str, request: CheckIn) -> CheckInReply:
        now = time.monotonic()
        replies = self.invitations.find_job(client_id)
        # A member may return with other attributes or software before the leader has withdrawn it.
        if replies and is_eligible(replies.descriptor.spec.eligibility, request.attributes):
            if not self._has_leader():
                raise UnavailableError("this aggregator has no contact with a leader", _RETRY_AFTER_SECONDS)
            return replies.create_invitation(client_id, replies.normalise_check_in(request), now)
        retry_seconds = self._idle_clients.assign_retry_seconds(client_id, request, now)
        if replies := self.invitations.jobs.get(request.job_id or ""):
            reply = replies.create_uninvited_reply(request, retry_seconds)
        else:
            reply = create_uninvited_reply(self._require_announcement(), retry_seconds)
        return replace(reply, has_leader=self._has_leader())

    async def _create_ended_job_reply(self, client_id: str, request: CheckIn) -> CheckInReply | None:
        """A client that was invited to an ended job installs its final version before it joins another."""
        if not request.is_invited or request.job_id is None or not self._state.has_job_ended(request.job_id):
            return None
        if (catalog := await self._state.load_ended_catalog(request.job_id)) is None:
            return None
        chain, is_needed = catalog.chain, any(map(self.is_job_running, self.invitations.jobs))
        if request.manifest_version > chain.latest_version or (
            is_needed and not self._final_installs.record_request(client_id, request.job_id, time.monotonic())
        ):
            return None
        job = describe_job(chain, request, chain.latest_version, is_finished=True)
        retry_seconds = random.uniform(*_ENDED_JOB_RETRY_RANGE_SECONDS)
        reply = create_uninvited_reply(self._require_announcement(), retry_seconds, job)
        if replies := self.invitations.jobs.get(request.job_id):
            reply = replace(reply, stall_timeout_seconds=replies.job.stall_timeout_seconds)
        return replace(reply, has_leader=self._has_leader())

    def _has_round_closed(self, ticket: Ticket) -> bool:
        catalog = self._state.get_catalog(ticket.job_id)
        return self._state.has_job_ended(ticket.job_id) or bool(catalog and catalog.has_outcome(ticket.round))

    async def _hold_poll(self, replies: ReplyBuilder, request: CheckIn) -> None:
        job, job_id = replies.job, replies.job_id
        hold_seconds = min(request.wait_seconds, job.report_interval_seconds)
        if not self._has_leader():
            # Holding slows the clients' search through the servers, and a new leader ends it at once.
            await self._wait_for_announcement(job_id, max(hold_seconds, job.stall_timeout_seconds / 2))
            return
        is_current = (request.job_id, request.state_tag) == (job_id, replies.state_tag)
        if not is_current or request.manifest_version < job.latest_version:
            return
        end_time, deadline = time.monotonic() + hold_seconds, 0.0
        while self.invitations.jobs.get(job_id) is replies and replies.job is job and deadline < end_time:
            # If a whole site is cut off, only the end of this request sends its clients to the others.
            deadline = min(end_time, self._get_leader_deadline()) if self._has_sites else end_time
            if deadline <= time.monotonic():
                return
            await self._wait_for_announcement(job_id, deadline - time.monotonic())

    async def _wait_for_announcement(self, job_id: str, timeout_seconds: float) -> None:
        if timeout_seconds > 0 and await self._announced[job_id].wait_for_change(timeout_seconds):
            async with self._resumptions:
                await asyncio.sleep(0)

    def _has_leader(self) -> bool:
        return time.monotonic() < self._get_leader_deadline()

    def _get_leader_deadline(self) -> float:
        failure_seconds = self._require_announcement().failure_timeout_seconds
        timeout_seconds = _LEADER_TIMEOUT_STALL_TIMEOUTS * failure_seconds
        if self._has_sites:
            timeout_seconds = min(failure_seconds, _MAX_SITE_LEADER_TIMEOUT_SECONDS)
        return self._exchanged_at + max(timeout_seconds, _MIN_LEADER_TIMEOUT_SECONDS)

    def _require_announcement(self) -> Announcement:
        if self.invitations.announcement is None:
            raise UnavailableError("this aggregator has no announcement yet", _RETRY_AFTER_SECONDS)
        return self.invitations.announcement

    async def _handle_check_in(self, request: web.Request) -> web.Response:
        identity, authorised_unix_seconds = get_identity(request), time.time()
        with self.admission.admit_request(client_id := identity.subject):
            body = await read_body(request, MAX_CHECK_IN_SIZE_BYTES)
            reply = await self.answer_request(identity, body, authorised_unix_seconds)
        response = create_response(reply)
        request.app[PACER_KEY].charge_reply(client_id, response.content_length or 0)
        if reply.job is not None and len(reply.job.manifests) > 2:
            # Successive manifests share all but one block digest.
            response.enable_compression()
        return response
