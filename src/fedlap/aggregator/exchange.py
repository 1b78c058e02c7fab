"""The aggregator's end of its one channel to the leader."""

import asyncio
import time

from aiohttp import web
from msgspec.structs import replace

from fedlap.aggregator.check_in.service import CheckInService
from fedlap.aggregator.coordinators import CoordinatorClient
from fedlap.aggregator.disk_probe import DiskProbe
from fedlap.aggregator.key_holder_probe import KeyHolderProbe
from fedlap.aggregator.state import AggregatorState
from fedlap.protocol.errors import FencedError, UnavailableError
from fedlap.protocol.node_messages import (
    ADDRESS_NOTICE_PATH,
    EXCHANGE_PATH,
    AddressNotice,
    ExchangeReply,
    ExchangeRequest,
)
from fedlap.transport.server import create_compressed_response, create_response, get_identity, read_message

_MAX_REQUEST_SIZE_BYTES = 64 * 2**20
_MAX_LEADERLESS_SECONDS = 100.0


class ExchangeService:
    """Applies the leaders' requests one at a time, in the order of their (epoch, number)."""

    def __init__(
        self,
        state: AggregatorState,
        check_ins: CheckInService,
        coordinators: CoordinatorClient,
        disk: DiskProbe,
        key_holders: KeyHolderProbe,
    ) -> None:
        self._key_holders = key_holders
        self._disk = disk
        self._state = state
        self._check_ins = check_ins
        self._coordinators = coordinators
        self._highest = (0, 0)
        self._deletion_time = time.monotonic() + _MAX_LEADERLESS_SECONDS
        self._lock = asyncio.Lock()
        self._lineage_changed = asyncio.Event()
        self.routes = [
            web.post(EXCHANGE_PATH, self._handle_exchange),
            web.post(ADDRESS_NOTICE_PATH, self._handle_address_notice),
        ]

    async def wait_for_other_lineage(self) -> None:
        """Return when a leader of another lineage calls. Nothing that this aggregator knows applies to it."""
        await self._lineage_changed.wait()

    async def delete_unclaimed_updates(self) -> None:
        """Only a leader's view closes a round, and no update may outlive its round."""
        while True:
            await asyncio.sleep(max(self._deletion_time - time.monotonic(), 1.0))
            if time.monotonic() >= self._deletion_time:
                for open_round in self._state.list_rounds():
                    open_round.drop_uploads(list(open_round.uploads.values()))

    async def _handle_address_notice(self, request: web.Request) -> web.Response:
        notice = await read_message(request, AddressNotice)
        self._coordinators.update_address(get_identity(request).subject, notice.url)
        return create_response()

    async def _handle_exchange(self, request: web.Request) -> web.Response:
        message = await read_message(request, ExchangeRequest, _MAX_REQUEST_SIZE_BYTES)
        received_at = time.monotonic()
        if self._state.lineage_id not in (None, message.lineage_id):
            self._lineage_changed.set()
            raise UnavailableError(f"this aggregator restarts to follow lineage {message.lineage_id}")
        self._state.lineage_id = message.lineage_id
        async with self._lock:
            if (position := (message.epoch, message.number)) <= self._highest:
                raise FencedError(f"request {position} does not follow request {self._highest}")
            self._highest = position
            self._deletion_time = received_at + _MAX_LEADERLESS_SECONDS
            if message.record is not None:
                # The sender is running and holds every blob that the view names.
                self._coordinators.prefer_coordinator(get_identity(request).subject)
                self._coordinators.offer_blobs(message.record.blobs)
                await self._state.apply_view(message.record.view)
            for job_id, merge in message.uploads.merges.items():
                if (open_round := self._state.get_round(job_id, merge.round)) is not None:
                    open_round.drop_duplicates(merge.duplicate_ids)
                    open_round.request_merge(merge.client_ids)
            batch = self._check_ins.exchange_reports(message.check_ins, message.epoch, received_at)
            for job_id, replies in self._check_ins.invitations.jobs.items():
                if session := self._state.sessions.get(job_id):
                    session.quota.is_running = replies.job.state == "running"
                    numbers = [item.round for item in replies.job.rounds if item.deadline_seconds is not None]
                    session.quota.record_deadline(max(numbers, default=0), replies.get_last_deadline())
            status = replace(
                self._state.get_status(message.uploads.cursors),
                disk_problem=self._disk.problem or self._state.spool.find_damage_problem(),
                is_disk_hung=self._disk.is_hung,
                coordinator_problem=self._coordinators.find_problem(),
                grant_refusal=self._key_holders.grant_refusal,
                key_holder_problem=self._key_holders.problem,
                unix_seconds=time.time(),
            )
            return create_compressed_response(request, ExchangeReply(status, batch))
