"""The check-in endpoint, and the exchange of reports and announcements with the leader."""

import asyncio
import random
import time

from aiohttp import web
from msgspec.structs import replace

from fedlap.aggregation.fleet_sample import FleetSample
from fedlap.aggregator.catalog import get_only_job
from fedlap.aggregator.check_in.format_gate import FormatGate
from fedlap.aggregator.check_in.replies import ReplyBuilder
from fedlap.aggregator.check_in.retry_schedule import RetrySchedule
from fedlap.aggregator.load import RequestAdmission
from fedlap.aggregator.state import VIEW_WAIT_SECONDS, AggregatorState
from fedlap.protocol.announcements import Announcement, ClientReport
from fedlap.protocol.device_messages import (
    CHECK_IN_PATH,
    CheckIn,
    CheckInReply,
    Ticket,
)
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import ForbiddenError, UnavailableError
from fedlap.protocol.manifest import ManifestChain
from fedlap.protocol.node_messages import ExchangeRequest
from fedlap.runtime.signals import ChangeSignal
from fedlap.security.signed_urls import create_cdn_access
from fedlap.transport.access import PACER_KEY
from fedlap.transport.server import create_response, get_identity, read_body

_MAX_CHECK_IN_SIZE_BYTES = 8192
# Beyond this many undecided clients per batch, further ones are refused without asking the leader.
_MAX_CANDIDATE_COUNT = 5000
_DECISION_TIMEOUT_SECONDS = 0.75
# Without an exchange for this many stall timeouts, this aggregator may be the one that is cut off.
_LEADER_TIMEOUT_STALL_TIMEOUTS = 2
_MIN_LEADER_TIMEOUT_SECONDS = 3.0
_MAX_SITE_LEADER_TIMEOUT_SECONDS = 10.0
_RETRY_AFTER_SECONDS = 0.25
_PREVIOUS_JOB_RETRY_RANGE_SECONDS = (0.5, 2.0)
# Bounds the time for which an announcement blocks the event loop, and with it the downloads.
_RESUMPTIONS_PER_ITERATION = 256


class CheckInService:
    def __init__(self, state: AggregatorState, fleet_sample: FleetSample) -> None:
        self._state = state
        self.fleet_sample = fleet_sample
        self._admission = RequestAdmission(state.load)
        self._replies: ReplyBuilder | None = None
        self._has_sites = False
        self._idle_rate = 1.0
        self._exchanged_at = 0.0
        self._batch_count = 0
        self._confirmation_count = 0
        """The exchanges with the leader that made the current announcement."""
        self._invited_ids: set[str] = set()
        self._new_reports: dict[str, tuple[ClientReport, float]] = {}
        self._latest_reports: dict[str, tuple[ClientReport, float]] = {}
        """For the next leader: those of the invited clients."""
        self._candidate_count = 0
        # Clients without a contribution are preferred, so they must not queue behind the others.
        self._schedules = {False: RetrySchedule(), True: RetrySchedule()}
        self._announced, self._exchanged = ChangeSignal(), ChangeSignal()
        self._resumptions = asyncio.Semaphore(_RESUMPTIONS_PER_ITERATION)
        self.format_gate = FormatGate()
        self.routes = [web.post(CHECK_IN_PATH, self._handle_check_in)]

    @property
    def announcement(self) -> Announcement:
        return self._require_replies().announcement

    @property
    def stall_timeout_seconds(self) -> float:
        return self._require_replies().job.stall_timeout_seconds

    @property
    def last_deadline(self) -> float:
        return self._require_replies().get_last_deadline()

    def is_job_running(self) -> bool:
        """Return whether a leader is in contact, and has announced a running job."""
        return self._replies is not None and self._replies.job.state == "running" and self._has_leader()

    async def authorise_upload(self, ticket_text: str, client_id: str) -> Ticket:
        """Return the terms of the named round. While it is open, only its announced cohort is admitted."""
        ticket = Ticket.decode(ticket_text, client_id)
        # Cohorts grow. The next exchange may have begun before this request, but not the one after it.
        confirmation_count = self._confirmation_count + 2

        def is_decidable() -> bool:
            if self._replies is not None and self._replies.has_round(ticket.job_id, ticket.round):
                return self._replies.find_ticket(client_id, ticket.round) is not None
            return self._has_round_closed(ticket)

        # Another aggregator may have had the announcement first.
        await self._exchanged.wait_until(is_decidable, VIEW_WAIT_SECONDS)
        if self._replies is not None and self._replies.has_round(ticket.job_id, ticket.round):
            if assigned_ticket := self._replies.find_ticket(client_id, ticket.round):
                return assigned_ticket
            if self._confirmation_count < confirmation_count:
                message = f"this aggregator cannot confirm the cohort of round {ticket.round} with a leader"
                raise UnavailableError(message, _RETRY_AFTER_SECONDS)
            raise ForbiddenError(f"client {client_id} is not in the cohort of round {ticket.round}")
        if not self._has_round_closed(ticket):
            raise UnavailableError(f"round {ticket.round} is not open here yet", _RETRY_AFTER_SECONDS)
        return ticket

    async def answer_check_in(self, client_id: str, token_id: str, request: CheckIn) -> CheckInReply:
        if self._replies is None:
            await self._announced.wait_for_change(_DECISION_TIMEOUT_SECONDS)
        await self._wait_for_previous_job(request)
        replies = self._require_replies()
        if reply := self._create_previous_job_reply(replies, client_id, request):
            return reply
        check_in = replies.normalise_check_in(request)
        is_invited = client_id in self._invited_ids
        has_leader = self._has_leader()
        has_obstacle = check_in.refusal is not None or not check_in.has_examples
        if is_invited or has_obstacle or check_in.is_available:
            self._record_report(client_id, token_id, check_in, is_invited)
        if not check_in.is_available:
            self._invited_ids.discard(client_id)
            self._latest_reports.pop(client_id, None)
        elif is_invited:
            hold_seconds = min(request.wait_seconds, replies.job.report_interval_seconds)
            if not has_leader:
                # Holding slows the clients' search through the servers, and a new leader ends it at once.
                await self._hold_request(max(hold_seconds, replies.job.stall_timeout_seconds / 2))
            elif (
                request.state_tag == replies.state_tag
                and check_in.manifest_version >= replies.job.latest_version
            ):
                await self._hold_while_led(hold_seconds)
        elif replies.job.state == "running" and has_leader and client_id in self._new_reports:
            # The next exchange takes the report, and the one after it brings the decision.
            batch_count = self._batch_count + 2
            await self._exchanged.wait_until(
                lambda: self._batch_count >= batch_count, _DECISION_TIMEOUT_SECONDS
            )

        await self._wait_for_previous_job(request)
        replies, now = self._require_replies(), time.monotonic()
        if reply := self._create_previous_job_reply(replies, client_id, request):
            return reply
        check_in = replies.normalise_check_in(request)
        if client_id in self._invited_ids:
            if not self._has_leader():
                raise UnavailableError("this aggregator has no contact with a leader", _RETRY_AFTER_SECONDS)
            return replies.create_invitation(client_id, check_in, now)
        schedule = self._schedules[check_in.contributed_rounds > 0 or check_in.refusal is not None]
        retry_seconds = schedule.assign_retry_seconds(self._idle_rate, now, client_id)
        reply = replies.create_uninvited_reply(check_in, retry_seconds)
        reply = replace(reply, is_refusal_deferred=replies.has_open_paid_round(request))
        return replace(reply, has_leader=self._has_leader())

    def exchange_reports(
        self, request: ExchangeRequest, received_at: float
    ) -> tuple[dict[str, list[ClientReport]], tuple[ClientReport, ...], int]:
        """Return the job_reports, first_contacts and idle_count of the ExchangeReply."""
        if (announcement := request.announcement) is not None:
            self._adopt_announcement(ReplyBuilder(announcement, self._get_chain(announcement), received_at))
            self._has_sites = len({item.site for item in announcement.aggregators}) > 1
        job_id = self._replies.job_id if self._replies else None
        if self._replies is not None and job_id is not None and self._replies.job.state == "running":
            self._invited_ids.update(request.invited_ids.get(job_id, ()))
        reports, self._new_reports, self._candidate_count = self._new_reports, {}, 0
        if request.is_takeover and self._replies and self._replies.announcement_id[0] < request.epoch:
            inherited = self._latest_reports.items()
            reports |= {
                key: (replace(report, is_inherited=True), time_) for key, (report, time_) in inherited
            }
        self._idle_rate, self._exchanged_at = request.idle_check_ins_per_second, time.monotonic()
        self._batch_count += 1
        if self._replies is not None and self._replies.announcement_id[0] == request.epoch:
            self._confirmation_count += 1
        self._exchanged.notify()
        now, rate = self._exchanged_at, request.idle_check_ins_per_second
        job_reports, first_contacts = dict[str, list[ClientReport]](), list[ClientReport]()
        for report, reported_at in reports.values():
            has_job = report.is_invited or report.check_in.job_id is not None
            target = job_reports.setdefault(job_id, []) if job_id and has_job else first_contacts
            target.append(replace(report, age_seconds=round(now - reported_at, 3)))
        return (
            job_reports,
            tuple(first_contacts),
            sum(schedule.count_waiting_clients(rate, now) for schedule in self._schedules.values()),
        )

    async def _wait_for_previous_job(self, request: CheckIn) -> None:
        state, job_id = self._state, request.job_id
        if not request.is_invited or job_id is None:
            return
        if self._needs_job_lookup(job_id):
            state.ended_jobs.request_job(job_id)
        if self._is_job_loading(job_id):
            await state.changed.wait_until(lambda: not self._is_job_loading(job_id), VIEW_WAIT_SECONDS)

    def _needs_job_lookup(self, job_id: str) -> bool:
        """Return whether `job_id` has ended, and the leader's view does not provide its catalog."""
        state = self._state
        if not state.has_job_ended(job_id) or state.previous_job_loader.is_loading(job_id):
            return False
        return not any(
            item and item.job.job_id == job_id for item in (state.catalog, state.get_ended_catalog())
        )

    def _is_job_loading(self, job_id: str) -> bool:
        if self._needs_job_lookup(job_id):
            return not self._state.ended_jobs.has_result(job_id)
        return self._state.previous_job_loader.is_loading(job_id)

    def _create_previous_job_reply(
        self, replies: ReplyBuilder, client_id: str, request: CheckIn
    ) -> CheckInReply | None:
        """A client that was invited to an earlier job installs its final version before it is invited."""
        state, job_id = self._state, request.job_id
        if not request.is_invited or job_id is None:
            return None
        if self._is_job_loading(job_id):
            raise UnavailableError(f"this aggregator is loading job {job_id}", _RETRY_AFTER_SECONDS)
        catalog = state.get_ended_catalog()
        if self._needs_job_lookup(job_id):
            catalog = state.ended_jobs.get_catalog(job_id, client_id)
        if (
            catalog is None
            or job_id != catalog.job.job_id
            or job_id == replies.job_id
            or request.manifest_version > catalog.chain.latest_version
        ):
            return None
        retry_seconds = random.uniform(*_PREVIOUS_JOB_RETRY_RANGE_SECONDS)
        reply = replies.create_uninvited_reply(request, retry_seconds, catalog.chain)
        return replace(reply, has_leader=self._has_leader())

    def _has_round_closed(self, ticket: Ticket) -> bool:
        catalog = self._state.catalog
        if catalog is not None and catalog.job.job_id == ticket.job_id:
            return catalog.has_outcome(ticket.round)
        return self._state.has_job_ended(ticket.job_id)

    def _record_report(self, client_id: str, token_id: str, check_in: CheckIn, is_invited: bool) -> None:
        replies, report = self._require_replies(), ClientReport(client_id, check_in, token_id=token_id)
        catalog = self._state.catalog
        guarantee = catalog.job.guarantee if catalog and catalog.job.job_id == replies.job_id else None
        self.fleet_sample.record_report(
            report, replies.job_id, replies.job.latest_version, time.monotonic(), guarantee
        )
        if not is_invited and client_id not in self._new_reports:
            if self._candidate_count >= _MAX_CANDIDATE_COUNT:
                return
            self._candidate_count += 1
        check_in = replace(check_in, state_tag="", wait_seconds=0.0)
        report, now = ClientReport(client_id, check_in, is_invited, token_id=token_id), time.monotonic()
        self._new_reports[client_id] = report, now
        if is_invited:
            self._latest_reports[client_id] = report, now

    async def _hold_request(self, timeout_seconds: float) -> None:
        if timeout_seconds > 0 and await self._announced.wait_for_change(timeout_seconds):
            async with self._resumptions:
                await asyncio.sleep(0)

    def _get_chain(self, announcement: Announcement) -> ManifestChain | None:
        """Require the view of the announced version, so that clients can download what they hear of."""
        if (job := get_only_job(announcement.jobs)) is None:
            return None
        chain = self._state.catalog.chain if self._state.catalog else None
        if (
            chain is None
            or chain.descriptor.job_id not in announcement.jobs
            or chain.latest_version < job.latest_version
        ):
            raise UnavailableError(f"the view of version {job.latest_version} has not arrived")
        return chain

    def _adopt_announcement(self, replies: ReplyBuilder) -> None:
        if self._replies is not None and replies.announcement_id == self._replies.announcement_id:
            return
        if self._replies is not None and self._replies.job_id != replies.job_id:
            self._new_reports, self._latest_reports = {}, {}
        self._replies, self._invited_ids = replies, replies.list_invited_ids()
        self._latest_reports = {
            key: entry for key, entry in self._latest_reports.items() if key in self._invited_ids
        }
        self._announced.notify()

    def _has_leader(self) -> bool:
        return time.monotonic() < self._get_leader_deadline()

    def _get_leader_deadline(self) -> float:
        timeout_seconds = _LEADER_TIMEOUT_STALL_TIMEOUTS * self.stall_timeout_seconds
        if self._has_sites:
            timeout_seconds = min(self.stall_timeout_seconds, _MAX_SITE_LEADER_TIMEOUT_SECONDS)
        return self._exchanged_at + max(timeout_seconds, _MIN_LEADER_TIMEOUT_SECONDS)

    async def _hold_while_led(self, seconds: float) -> None:
        """If a whole site is cut off, only the end of this request sends its clients to the others."""
        replies, end_time = self._replies, time.monotonic() + seconds
        while self._replies is replies:
            deadline = min(end_time, self._get_leader_deadline()) if self._has_sites else end_time
            if deadline <= time.monotonic():
                return
            await self._hold_request(deadline - time.monotonic())
            if deadline == end_time:
                return

    def _require_replies(self) -> ReplyBuilder:
        if self._replies is None:
            raise UnavailableError("this aggregator has no announcement yet", _RETRY_AFTER_SECONDS)
        return self._replies

    async def _handle_check_in(self, request: web.Request) -> web.Response:
        identity, authorised_unix_seconds = get_identity(request), time.time()
        with self._admission.admit_request(client_id := identity.subject):
            body = await read_body(request, _MAX_CHECK_IN_SIZE_BYTES)
            if (reply := self.format_gate.find_refusal(client_id, body)) is None:
                reply = await self.answer_check_in(
                    client_id, identity.token_id, decode_message(body, CheckIn)
                )
        if reply.job is not None and (view := self._state.view) and view.cdn:
            reply = replace(reply, cdn=create_cdn_access(view.cdn, authorised_unix_seconds))
        response = create_response(reply)
        request.app[PACER_KEY].charge_reply(client_id, response.content_length or 0)
        if reply.job is not None and len(reply.job.manifests) > 2:
            # Successive manifests share all but one block digest.
            response.enable_compression()
        return response
