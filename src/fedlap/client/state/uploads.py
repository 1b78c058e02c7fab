"""The upload path: the life cycle of each update, and its delivery to an aggregator."""

import logging
import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from fedlap.client.interfaces import PendingUpdate
from fedlap.client.state.operations import DeleteUpdate, Ended, Operation, SendUpdate, Sleep
from fedlap.client.state.servers import ServerDirectory
from fedlap.protocol.device_messages import (
    MAX_UNQUEUED_UPLOAD_BYTES,
    AggregatorAddress,
    Assignment,
    UploadReply,
)
from fedlap.protocol.errors import FedlapError, ForbiddenError, UnavailableError
from fedlap.runtime.retry import Backoff

logger = logging.getLogger(__name__)

_MAX_ATTEMPTS_WITHOUT_PROGRESS = 2
_MAX_RESTART_STALL_TIMEOUTS = 8
# After the commit of its round, a running request has this share of the stall timeout for its answer.
_LATE_ANSWER_STALL_TIMEOUTS = 0.25


class Delivery:
    """Sends one update until an aggregator gives a final answer."""

    def __init__(self, update: PendingUpdate, is_new: bool, was_lost: bool = False) -> None:
        """Unless the update is new, the first request asks how much of it the aggregator holds."""
        self.update = update
        self.was_lost = was_lost
        """An aggregator has lost its bytes, so the round waits for it past the deadline."""
        self.operation: SendUpdate | Sleep | None = None
        self._ranges: tuple[tuple[int, int], ...] = ((0, update.payload.size_bytes),) if is_new else ()
        self._aggregator: AggregatorAddress | None = None
        self._attempt_count = self._held_bytes = self._move_count = self._restart_count = 0
        self._forbidden_count = 0
        self._backoff: Backoff | None = None
        self._started_at = self._queued_seconds = 0.0
        self._needs_admission = is_new and update.payload.size_bytes > MAX_UNQUEUED_UPLOAD_BYTES

    def estimate_remaining_seconds(self, now: float, bytes_per_second: float) -> float:
        seconds = (self.update.payload.size_bytes - self._held_bytes) / bytes_per_second
        return max(seconds - (now - self._started_at), 0.0) if self._is_sending else seconds

    def create_query(self) -> "Delivery":
        """Return a delivery that first asks the aggregator which has answered this one."""
        query = Delivery(self.update, is_new=False)
        query._aggregator = self._aggregator
        return query

    def suspend(self) -> None:
        """Cancel a running PUT. The next request asks how much of it the aggregator holds."""
        if self._is_sending:
            self.operation, self._ranges, self._attempt_count = None, (), 0

    @property
    def _is_sending(self) -> bool:
        return isinstance(self.operation, SendUpdate) and bool(self.operation.ranges)

    def advance(self, servers: ServerDirectory, now: float, usual_rate: float | None = None) -> None:
        if self._aggregator is not None and not servers.has_url(self._aggregator.url):
            self.was_lost = True
            self._move(UnavailableError(f"{self._aggregator.node_id} left the cluster"), servers, now)
        if self.operation is None and (aggregator := self._aggregator or servers.choose_aggregator(now)):
            self._aggregator, self._started_at = aggregator, now
            self._attempt_count += bool(self._ranges)
            # If the next aggregator is slow too, the cause is the link.
            if self._move_count or not servers.has_alternative(aggregator.url, now):
                usual_rate = None
            self.operation = SendUpdate(
                *(self.update, aggregator, self._ranges, servers.stall_timeout_seconds, usual_rate),
                *(self._queued_seconds, self._needs_admission),
            )
            self._needs_admission = False

    def handle(self, ended: Ended, servers: ServerDirectory, now: float) -> UploadReply | Exception | None:
        """Return the outcome, if it is final."""
        self.operation, error = None, ended.error
        if isinstance(ended.operation, Sleep):
            return None
        # An aggregator that is behind may not know that the cohort has grown.
        self._forbidden_count += isinstance(error, ForbiddenError)
        is_forbidden = isinstance(error, ForbiddenError) and self._forbidden_count >= len(
            servers.aggregator_urls
        )
        if is_forbidden or isinstance(error, OSError):
            return error
        if isinstance(error, FedlapError):
            # A stall or a refusal is the aggregator's fault. A broken connection may be the link's.
            if not self._ranges or error.__cause__ is None:
                self.was_lost |= not self._ranges
                self._move(error, servers, now)
            self._ranges = ()
            return None
        reply: UploadReply = ended.get_result()
        if reply.status != "partial":
            return reply
        if reply.retry_after_seconds:
            self._ranges, self._attempt_count = (), 0
            self.operation = Sleep(Backoff().compute_delay(reply.retry_after_seconds))
            self._queued_seconds += now - self._started_at + self.operation.seconds
            return None
        self._queued_seconds = 0.0 if self._ranges else self._queued_seconds + now - self._started_at
        size_bytes = self.update.payload.size_bytes
        self._ranges = _list_missing_ranges(reply, size_bytes)
        held_bytes = size_bytes - sum(stop - start for start, stop in self._ranges)
        if held_bytes > self._held_bytes:
            self._held_bytes, self._attempt_count = held_bytes, 1
        if self._attempt_count >= _MAX_ATTEMPTS_WITHOUT_PROGRESS:
            self._move(UnavailableError(f"the upload does not get past {held_bytes} bytes"), servers, now)
        return None

    def restart_later(self, servers: ServerDirectory) -> None:
        self._restart_count += 1
        self._ranges, self._attempt_count, self._held_bytes = (), 0, 0
        factor = min(2**self._restart_count, _MAX_RESTART_STALL_TIMEOUTS)
        self.operation = Sleep(Backoff().compute_delay(factor * servers.stall_timeout_seconds))

    def _move(self, error: FedlapError, servers: ServerDirectory, now: float) -> None:
        assert self._aggregator is not None
        self._move_count += 1
        servers.record_failure(self._aggregator.url, now, error, self._move_count)
        self.operation = None
        if self._move_count > 1 or servers.choose_aggregator(now) == self._aggregator:
            self._backoff = self._backoff or Backoff(0.05, servers.stall_timeout_seconds)
            self.operation = Sleep(self._backoff.compute_delay(getattr(error, "retry_after_seconds", None)))
        self._aggregator, self._ranges, self._queued_seconds = None, (), 0.0
        self._attempt_count = self._held_bytes = 0


def _list_missing_ranges(reply: UploadReply, size_bytes: int) -> tuple[tuple[int, int], ...]:
    """Return one empty range if nothing is missing, because only a PUT completes an upload."""
    ranges, offset = [], max(reply.offset, 0)
    for start, stop in (*sorted(reply.held_ranges), (size_bytes, size_bytes)):
        if offset < min(start, size_bytes):
            ranges.append((offset, min(start, size_bytes)))
        offset = max(offset, stop)
    return tuple(ranges) or ((size_bytes, size_bytes),)


@dataclass(slots=True, eq=False)
class Upload:
    """One update: encoded, saved, kept at a live aggregator until its round is committed, then deleted.

    If a request has had no answer by then, the update's outcome is queried first.
    """

    round: int
    local_operation: Operation | None = None
    assignment: Assignment | None = None
    """None for an update from before a restart or an interruption."""
    started_at: float = 0.0
    delivery: Delivery | None = None
    receipt: tuple[str, int] | None = None
    """The incarnation that holds the update, and the aggregator_list_version at its answer."""
    query_at: float = math.inf
    """When to ask for the key holders' verdict, if the receipt preceded it."""
    was_delivered: bool = False
    was_refused: bool = False
    """The key holders have answered "envelope"."""
    unanswered_count: int = 0
    """Requests that an aggregator may refuse as stale, also long after the client has given them up."""
    committed_at: float | None = None
    """When the client learned of the round's commit."""
    is_outcome_queried: bool = False

    @property
    def operation(self) -> Operation | None:
        return self.local_operation or (self.delivery.operation if self.delivery else None)

    @property
    def may_be_stale(self) -> bool:
        """It holds from before the first request, which waits for the record, until the outcome is known."""
        return self.delivery is not None and (self.local_operation is None or self.unanswered_count > 0)

    def advance(
        self,
        committed_version: int,
        servers: ServerDirectory,
        now: float,
        usual_rate: float | None,
        may_send: bool,
    ) -> None:
        if self.local_operation is not None or self.delivery is None:
            return
        if self.round <= committed_version:
            self._settle_outcome(self.delivery, servers, now)
            return
        if self.receipt is not None:
            if (is_held := self._is_held(servers)) and now < self.query_at:
                return
            resend = Delivery(self.delivery.update, is_new=False, was_lost=True)
            self.receipt, self.delivery = None, self.delivery.create_query() if is_held else resend
        if may_send or self.delivery.operation is not None:
            self._advance_delivery(self.delivery, servers, now, usual_rate)

    def _is_held(self, servers: ServerDirectory) -> bool:
        assert self.receipt is not None
        incarnation, list_version = self.receipt
        return servers.aggregator_list_version == list_version or servers.has_incarnation(incarnation)

    def _advance_delivery(
        self, delivery: Delivery, servers: ServerDirectory, now: float, usual_rate: float | None
    ) -> None:
        previous = delivery.operation
        delivery.advance(servers, now, usual_rate)
        self.unanswered_count += (
            isinstance(delivery.operation, SendUpdate) and delivery.operation is not previous
        )

    def _settle_outcome(self, delivery: Delivery, servers: ServerDirectory, now: float) -> None:
        """Wait for a running request, query the outcome once if it is unknown, and delete the update."""
        if self.committed_at is None:
            self.committed_at = now
            # The round may have closed without the aggregator of the receipt.
            self.unanswered_count += self.receipt is not None and not self._is_held(servers)
        answer_deadline = self.committed_at + _LATE_ANSWER_STALL_TIMEOUTS * servers.stall_timeout_seconds
        if isinstance(request := delivery.operation, SendUpdate) and (
            self.is_outcome_queried or (now < answer_deadline and servers.has_url(request.aggregator.url))
        ):
            return
        if self.unanswered_count and not self.is_outcome_queried:
            self.is_outcome_queried, self.delivery = True, delivery.create_query()
            self._advance_delivery(self.delivery, servers, now, None)
            if isinstance(self.delivery.operation, SendUpdate):
                return
        self.local_operation = DeleteUpdate(delivery.update)

    def record_answer(self, request: SendUpdate, ended: Ended) -> None:
        reply: UploadReply | None = ended.result
        if reply is None:
            self.unanswered_count -= isinstance(ended.error, ForbiddenError)
        elif reply.status in ("counted", "stale"):
            self.unanswered_count = 0
        elif reply.status != "partial" or reply.offset < request.update.payload.size_bytes:
            # "partial" for a complete update means that the aggregator cannot confirm that the round is open.
            self.unanswered_count -= 1

    def query_status(self) -> None:
        """Ask for the update's status now, unless a request is running."""
        if self.delivery is not None and not isinstance(self.delivery.operation, SendUpdate):
            self.receipt, self.delivery = None, self.delivery.create_query()

    def handle_delivery(self, ended: Ended, servers: ServerDirectory, now: float) -> UploadReply | None:
        """Return the aggregator's answer, if it is final."""
        assert self.delivery is not None
        outcome = self.delivery.handle(ended, servers, now)
        if isinstance(outcome, UploadReply) and outcome.status == "received":
            self.receipt = (outcome.incarnation, servers.aggregator_list_version)
            self.query_at = now + (outcome.retry_after_seconds or math.inf)
        elif isinstance(outcome, UploadReply) and outcome.reason == "envelope":
            # The key holders' clock may be wrong. Training again would cost privacy budget.
            self.delivery.restart_later(servers)
        elif outcome is not None:
            self.local_operation = DeleteUpdate(self.delivery.update)
        if isinstance(outcome, Exception):
            logger.warning("the update of round %d cannot be sent: %s", self.round, outcome)
            return None
        return outcome


def advance_uploads(
    uploads: Iterable[Upload],
    committed_version: int,
    servers: ServerDirectory,
    now: float,
    usual_rate: float | None,
    get_deadline: Callable[[int], float],
) -> None:
    """Send one update at a time, the oldest first, unless it is late and would make the next one late too."""
    queue = sorted(uploads, key=lambda upload: upload.round)
    deliveries = [
        upload.delivery
        for upload in queue
        if upload.delivery
        and upload.round > committed_version
        and not (upload.receipt or upload.local_operation)
    ]
    # A first upload is never suspended: the first round may be waiting for its slow clients.
    if usual_rate and len(deliveries) == 2 and not deliveries[0].was_lost:
        older_seconds, newer_seconds = (
            item.estimate_remaining_seconds(now, usual_rate) for item in deliveries
        )
        older_limit, newer_limit = (get_deadline(item.update.round) - now for item in deliveries)
        if older_seconds > older_limit and newer_seconds <= newer_limit < older_seconds + newer_seconds:
            deliveries[0].suspend()
            queue.reverse()
    may_send = True
    for upload in queue:
        upload.advance(committed_version, servers, now, usual_rate, may_send)
        may_send &= upload.round <= committed_version or not isinstance(upload.operation, SendUpdate)
