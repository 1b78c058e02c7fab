"""The upload endpoint: admission, resumption and the reply."""

import asyncio
import contextlib
import functools
import logging
import time

from aiohttp import web
from msgspec.structs import replace

from fedlap.aggregation.masking.masked_format import InvalidUpdateError
from fedlap.aggregator.catalog import JobCatalog
from fedlap.aggregator.check_in.service import CheckInService
from fedlap.aggregator.load import RequestAdmission
from fedlap.aggregator.metrics import AggregatorMetrics
from fedlap.aggregator.state import VIEW_WAIT_SECONDS, AggregatorState
from fedlap.aggregator.upload.capacity import require_capacity
from fedlap.aggregator.upload.contributors import ContributorCache
from fedlap.aggregator.upload.rounds import OpenRound
from fedlap.aggregator.upload.spool import RETRY_AFTER_SECONDS, SpooledUpload, UploadClosedError
from fedlap.failpoints import reach_step
from fedlap.protocol.device_messages import (
    MAX_UNQUEUED_UPLOAD_BYTES,
    MAX_WAIT_SECONDS,
    TICKET_HEADER,
    UPLOAD_LENGTH_HEADER,
    UPLOAD_OFFSET_HEADER,
    UPLOAD_PATH,
    Ticket,
    UploadReply,
    UploadStatus,
)
from fedlap.protocol.errors import FedlapError, ForbiddenError, InvalidInputError, UnavailableError
from fedlap.transport.access import PACER_KEY
from fedlap.transport.request_body import receive_body
from fedlap.transport.server import create_response, get_identity

# Without a verdict by then the reply is "received", so that a key holders' failover moves no upload.
_VERDICT_WAIT_SECONDS = 0.5
# A queued client repeats its GET at once, because the GET itself waits.
_QUEUE_RETRY_AFTER_SECONDS = 0.05

logger = logging.getLogger(__name__)


class UploadService:
    def __init__(
        self,
        state: AggregatorState,
        check_ins: CheckInService,
        contributors: ContributorCache,
        metrics: AggregatorMetrics,
    ) -> None:
        self._state = state
        self._check_ins = check_ins
        self._contributors = contributors
        self._metrics = metrics
        self._admission = RequestAdmission(state.load)
        path = UPLOAD_PATH.replace("{digest}", "{digest:[0-9a-f]{64}}")
        self.routes = [web.put(path, self._handle_upload), web.get(path, self._handle_upload)]

    async def _handle_upload(self, request: web.Request) -> web.Response:
        client_id = get_identity(request).subject
        with self._admission.admit_request(client_id):
            ticket = await self._check_ins.authorise_upload(request.headers.get(TICKET_HEADER, ""), client_id)
            reply = await self._process_upload(request, ticket, request.match_info["digest"])
        self._metrics.upload_replies.labels(reply.status).inc()
        if reply.status in ("stale", "round_closed", "invalid"):
            self._count_refusal(ticket.job_id, reply.reason or reply.status)
        response = create_response(reply)
        response.headers["Cache-Control"] = "no-store"
        response.headers.update(self._admission.create_grant_header())
        return response

    async def _process_upload(self, request: web.Request, ticket: Ticket, digest: str) -> UploadReply:
        state = self._state
        await state.changed.wait_until(
            lambda: self._find_catalog(ticket) or state.has_job_ended(ticket.job_id), VIEW_WAIT_SECONDS
        )
        if state.has_job_ended(ticket.job_id):
            await state.load_ended_catalog(ticket.job_id)
        if (catalog := self._find_catalog(ticket)) is None:
            raise self._create_unknown_outcome_error(ticket)
        was_stale = catalog.is_stale(ticket.round)
        open_round = state.get_round(ticket.job_id, ticket.round)
        if open_round is not None and ticket.round > catalog.chain.latest_version:
            fence = state.sessions[ticket.job_id].fence
            try:
                reply = await self._admit_upload(request, open_round, ticket, digest)
            except InvalidUpdateError as error:
                reply = UploadReply(
                    "invalid", state.get_incarnation(ticket.job_id), reason=error.reason, message=str(error)
                )
            # A seal may commit without this update, so "received" waits for its outcome.
            if reply.status == "received" and not await state.changed.wait_until(
                lambda: not fence.is_frozen(ticket.round), MAX_WAIT_SECONDS
            ):
                raise UnavailableError(f"round {ticket.round} is being sealed", RETRY_AFTER_SECONDS)
            # The leader may have closed the round without this aggregator.
            if reply.status == "received" and not await self._check_ins.confirm_round(
                ticket.job_id, ticket.round
            ):
                reply = self._create_unconfirmed_reply(open_round, ticket)
            if state.get_round(ticket.job_id, ticket.round) is open_round:
                return reply
            # A round closes before the load of the manifest that has its outcome.
            await state.changed.wait_until(lambda: self._find_catalog(ticket), VIEW_WAIT_SECONDS)
        return UploadReply(
            await self._classify_late(request, catalog, ticket, digest, was_stale),
            state.get_incarnation(ticket.job_id),
        )

    def _create_unconfirmed_reply(self, open_round: OpenRound, ticket: Ticket) -> UploadReply:
        """The update stays and can count. Its client asks again, and sends nothing meanwhile."""
        upload = open_round.uploads.get(ticket.client_id)
        return UploadReply(
            "partial",
            self._state.get_incarnation(ticket.job_id),
            offset=upload.size_bytes if upload else 0,
            message=f"no leader has confirmed that round {ticket.round} is open",
            retry_after_seconds=_QUEUE_RETRY_AFTER_SECONDS,
        )

    def _find_catalog(self, ticket: Ticket) -> JobCatalog | None:
        """Return the ticket's job if its round is open, or if the outcome of that round is known."""
        catalog = self._state.get_catalog(ticket.job_id)
        is_open = self._state.get_round(ticket.job_id, ticket.round) is not None
        return catalog if catalog and (is_open or catalog.has_outcome(ticket.round)) else None

    def _create_unknown_outcome_error(self, ticket: Ticket) -> FedlapError:
        """Whether an update counted is unknown once its job has expired."""
        if self._state.has_job_ended(ticket.job_id):
            return ForbiddenError(f"the ticket's job {ticket.job_id} has ended")
        return UnavailableError(f"round {ticket.round} is not open here yet", RETRY_AFTER_SECONDS)

    async def _classify_late(
        self, request: web.Request, catalog: JobCatalog, ticket: Ticket, digest: str, was_stale: bool
    ) -> UploadStatus:
        if ticket.round <= catalog.chain.latest_version:
            list_digest = catalog.chain.manifests[ticket.round].contributors_digest
            charge_bytes = functools.partial(request.app[PACER_KEY].charge_reply, ticket.client_id)
            if list_digest and await self._contributors.is_counted(
                list_digest, ticket.client_id, digest, charge_bytes
            ):
                return "counted"
        elif not catalog.has_outcome(ticket.round):
            raise self._create_unknown_outcome_error(ticket)
        return "stale" if was_stale else "round_closed"

    async def _admit_upload(
        self, request: web.Request, open_round: OpenRound, ticket: Ticket, digest: str
    ) -> UploadReply:
        """Ingest the upload once it has a slot. A queued GET is held for half of the client's timeout."""
        if open_round.max_update_size_bytes <= MAX_UNQUEUED_UPLOAD_BYTES:
            return await self._ingest_upload(request, open_round, ticket, digest)
        state, key, keeps_entry = self._state, (ticket.job_id, ticket.round, ticket.client_id), False
        with state.upload_queue.track_request(key, ticket.client_id in open_round.uploads) as entry:
            if request.method == "GET" and not entry.admitted.is_set():
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(
                        entry.admitted.wait(), self._check_ins.get_stall_timeout(ticket.job_id) / 2
                    )
            is_open = state.get_round(ticket.job_id, ticket.round) is open_round
            reply = UploadReply(
                "partial",
                state.get_incarnation(ticket.job_id),
                retry_after_seconds=_QUEUE_RETRY_AFTER_SECONDS,
            )
            try:
                if is_open and entry.admitted.is_set():
                    reply = await self._ingest_upload(request, open_round, ticket, digest)
                keeps_entry = is_open and reply.status == "partial"
                return reply
            finally:
                if not keeps_entry:
                    state.upload_queue.remove_upload(key)

    async def _ingest_upload(
        self, request: web.Request, open_round: OpenRound, ticket: Ticket, digest: str
    ) -> UploadReply:
        if ticket.base_digest != open_round.base_digest:
            raise InvalidUpdateError("base", f"round {ticket.round} has base {open_round.base_digest}")
        if upload := open_round.uploads.get(ticket.client_id):
            # The connection that delivered its last bytes may have been lost.
            open_round.record_validation(upload)
        if reason := open_round.redirections.pop(ticket.client_id, None):
            raise UnavailableError(reason, RETRY_AFTER_SECONDS)
        if (refusal := open_round.refusals.pop(ticket.client_id, None)) and refusal[0] == digest:
            raise refusal[1]
        # A complete upload is never replaced.
        if upload and (upload.is_discarded or (upload.digest != digest and upload.contribution is None)):
            upload = None
        is_deferred = self._should_defer(open_round)
        if request.method == "PUT" and not is_deferred and (upload is None or upload.contribution is None):
            size_bytes, extent = _parse_extent(request)
            if upload is None or upload.size_bytes != size_bytes:
                upload = self._start_upload(open_round, ticket, digest, size_bytes)
            await self._receive_payload(request, open_round, upload, extent)
        incarnation = self._state.get_incarnation(ticket.job_id)
        if upload is not None and upload.contribution is not None:
            open_round.record_validation(upload)
            await open_round.wait_for_verdicts([upload], _VERDICT_WAIT_SECONDS)
            if upload.error is None and not upload.is_discarded:
                message = None if upload.digest == digest else "an earlier update of this client is held"
                retry_seconds = (
                    self._check_ins.get_stall_timeout(ticket.job_id) / 2 * (upload in open_round.unchecked)
                )
                return UploadReply(
                    "received", incarnation, message=message, retry_after_seconds=retry_seconds
                )
            if upload.digest == digest and isinstance(upload.error, InvalidUpdateError):
                open_round.refusals.pop(ticket.client_id, None)
                raise upload.error
        reply = UploadReply("partial", incarnation, retry_after_seconds=is_deferred * RETRY_AFTER_SECONDS)
        if upload is None or upload.is_discarded or upload.error is not None:
            return reply
        return replace(reply, offset=upload.received_bytes, held_ranges=upload.held_ranges)

    def _should_defer(self, open_round: OpenRound) -> bool:
        """Under overload the oldest round goes first, because no later one can be committed before it."""
        oldest_round = self._state.get_round(open_round.job.job_id, open_round.number - 1)
        client_count = len(oldest_round.transfers) if oldest_round else 0
        return client_count > 0 and self._state.load.is_overloaded(client_count)

    def _start_upload(
        self, open_round: OpenRound, ticket: Ticket, digest: str, size_bytes: int
    ) -> SpooledUpload:
        session, replies = self._state.sessions[ticket.job_id], self._check_ins.get_replies(ticket.job_id)
        if self._state.is_stopping and open_round.number > session.find_last_held_round():
            raise UnavailableError("this aggregator is stopping", RETRY_AFTER_SECONDS)
        check_capacity = functools.partial(require_capacity, self._state, replies, open_round, size_bytes)
        try:
            return open_round.start_upload(ticket.client_id, digest, size_bytes, check_capacity)
        except UnavailableError:
            self._count_refusal(open_round.job.job_id, "overloaded")
            raise

    async def _receive_payload(
        self, request: web.Request, open_round: OpenRound, upload: SpooledUpload, extent: range
    ) -> None:
        offset = extent.start

        def write_bytes(data: memoryview) -> None:
            nonlocal offset
            if offset + len(data) > extent.stop:
                raise InvalidInputError(f"the body exceeds the remaining {len(extent)} bytes")
            upload.write(offset, data)
            offset += len(data)
            self._state.load.received_bytes += len(data)

        if (transport := request.transport) is None:
            return
        try:
            with open_round.track_transfer(upload, transport, extent), contextlib.suppress(UploadClosedError):
                await reach_step("upload.body_started", open_round.number, open_round.job.job_id)
                await receive_body(request, upload.size_bytes, write_bytes)
        finally:
            self._metrics.upload_bytes.inc(offset - extent.start)
        if isinstance(upload.error, OSError):
            open_round.redirections.pop(upload.client_id, None)
            logger.warning("spool write failed", extra={"error": str(upload.error)})
            self._state.spool.write_failure = str(upload.error.strerror), time.monotonic()
            self._count_refusal(open_round.job.job_id, "overloaded")
            raise UnavailableError(f"the spool failed: {upload.error.strerror}", RETRY_AFTER_SECONDS)
        if upload.error is not None:
            raise upload.error
        if upload.contribution is not None:
            self._state.spool.write_failure = None
            # The norm check needs no slot.
            self._state.upload_queue.remove_upload(
                (open_round.job.job_id, open_round.number, upload.client_id)
            )
            await reach_step("upload.validated", open_round.number, open_round.job.job_id)

    def _count_refusal(self, job_id: str, reason: str) -> None:
        self._metrics.upload_refusals.labels(reason).inc()
        if (session := self._state.sessions.get(job_id)) and session.rounds:
            session.get_oldest_round().refusal_counts[reason] += 1


def _parse_extent(request: web.Request) -> tuple[int, range]:
    """Return the size of the whole payload, and the offsets in it that the body may cover."""
    try:
        size_bytes = int(request.headers[UPLOAD_LENGTH_HEADER])
        offset = int(request.headers.get(UPLOAD_OFFSET_HEADER, "0"))
    except (KeyError, ValueError):
        raise InvalidInputError(
            f"{UPLOAD_LENGTH_HEADER} and {UPLOAD_OFFSET_HEADER} must be integers"
        ) from None
    if not 0 <= offset <= size_bytes:
        raise InvalidInputError(f"{UPLOAD_OFFSET_HEADER} must be between 0 and {UPLOAD_LENGTH_HEADER}")
    if (request.content_length or 0) > size_bytes - offset:
        raise InvalidUpdateError("size", f"the body exceeds the remaining {size_bytes - offset} bytes")
    is_chunked = request.content_length is None
    return size_bytes, range(offset, size_bytes if is_chunked else offset + (request.content_length or 0))
