"""The seal endpoints: freeze, select, and the reduce of one range of sums over all holders.

Only the leader selects, and only the selection's other holders get this aggregator's sums.
"""

import asyncio
import dataclasses
import time
import weakref
from collections.abc import Mapping
from typing import NamedTuple

import aiohttp
from aiohttp import web
from msgspec.structs import replace

from fedlap.aggregation.masking.masked import Sums
from fedlap.aggregation.masking.partial_sums import add_encoded_sums, encode_sums
from fedlap.aggregator.metrics import AggregatorMetrics
from fedlap.aggregator.seal.tree import choose_children
from fedlap.aggregator.session import JobSession
from fedlap.aggregator.state import VIEW_WAIT_SECONDS, AggregatorState
from fedlap.aggregator.upload.rounds import OpenRound
from fedlap.protocol import seal_messages as api
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import (
    FedlapError,
    FencedError,
    ForbiddenError,
    InvalidInputError,
    UnavailableError,
)
from fedlap.runtime.node import NodeContext
from fedlap.runtime.signals import ChangeSignal
from fedlap.transport.server import create_compressed_response, create_response, get_identity, read_message

_MAX_SELECT_SIZE_BYTES = 16 * 2**20
# Paced uploads complete just before the seal, so it waits this long for their norm checks.
_VERDICT_WAIT_SECONDS = 0.4
# The caller gives up sooner, unless its link is congested.
_SELECTION_WAIT_SECONDS = 60.0
_NESTED_TIMEOUT_SHARE = 3 / 4


@dataclasses.dataclass(frozen=True)
class _Part:
    """This aggregator's part of the selection."""

    request: api.SelectRequest
    client_ids: frozenset[str]


class _Total(NamedTuple):
    sums: Sums
    update_count: int


class SealService:
    def __init__(self, node: NodeContext, state: AggregatorState, metrics: AggregatorMetrics) -> None:
        self._node_id = node.config.node_id
        self._http = node.http
        self._state = state
        self._metrics = metrics
        self._parts: weakref.WeakKeyDictionary[OpenRound, _Part] = weakref.WeakKeyDictionary()
        self._selected = ChangeSignal()
        self.routes = [
            web.post(api.FREEZE_PATH, self._handle_freeze),
            web.post(api.SELECT_PATH, self._handle_select),
            web.post(api.UNFREEZE_PATH, self._handle_unfreeze),
            web.post(api.DROP_PATH, self._handle_drop),
            web.post(api.REDUCE_PATH, self._handle_reduce),
            web.post(api.PARTIAL_SUM_PATH, self._handle_partial_sum, roles=["aggregator"]),
        ]

    async def _handle_freeze(self, request: web.Request) -> web.Response:
        state = self._state
        label = await read_message(request, api.SealLabel)

        def has_view() -> bool:
            return state.view is not None and (
                state.view.epoch > label.epoch or state.get_round(label.job_id, label.round) is not None
            )

        if not await state.changed.wait_until(has_view, VIEW_WAIT_SECONDS):
            raise UnavailableError(f"round {label.round} of job {label.job_id} is not in the view")
        open_round = self._get_round(self._require_lineage(label))
        await open_round.wait_for_verdicts(list(open_round.unchecked), _VERDICT_WAIT_SECONDS)
        candidates = self._get_session(label).fence.freeze_round(label, self._get_round(label).contributions)
        open_round.frozen_at = time.monotonic()
        # The freeze may have replaced the seal of another round.
        state.changed.notify()
        self._metrics.seals.inc()
        contributions = tuple(open_round.contributions[client_id] for client_id in candidates)
        merged_ids = candidates & open_round.merged_ids
        ages = tuple(round(open_round.frozen_at - open_round.completion_times[key], 3) for key in candidates)
        tags = open_round.credential_tags
        return create_compressed_response(
            request, api.FreezeReply(state.incarnation, contributions, tags, merged_ids, ages)
        )

    async def _handle_select(self, request: web.Request) -> web.Response:
        message = await read_message(request, api.SelectRequest, max_size_bytes=_MAX_SELECT_SIZE_BYTES)
        client_ids = self._get_session(message.label).fence.select_updates(message.label, message.client_ids)
        open_round = self._get_round(message.label)
        open_round.selection_size = message.selection_size
        if open_round not in self._parts or self._parts[open_round].request.label != message.label:
            self._parts[open_round] = _Part(message, client_ids)
        self._selected.notify()
        return create_response()

    async def _handle_unfreeze(self, request: web.Request) -> web.Response:
        label = self._require_lineage(await read_message(request, api.SealLabel))
        self._get_session(label).fence.unfreeze_round(label)
        self._state.changed.notify()
        return create_response()

    async def _handle_drop(self, request: web.Request) -> web.Response:
        message = await read_message(request, api.DropRequest, max_size_bytes=_MAX_SELECT_SIZE_BYTES)
        self._get_session(self._require_lineage(message.label)).fence.unfreeze_round(message.label)
        open_round = self._get_round(message.label)
        client_ids = open_round.contributions.keys() & message.client_ids
        open_round.drop_uploads([open_round.uploads[client_id] for client_id in client_ids])
        self._state.changed.notify()
        return create_response()

    async def _handle_partial_sum(self, request: web.Request) -> web.Response:
        message = await read_message(request, api.RangeRequest)
        part = await self._wait_for_part(message)
        caller_id = get_identity(request).subject
        if caller_id not in self._get_peer_urls(part):
            raise ForbiddenError(f"{caller_id} holds no other part of this selection")
        if not self._get_peer_urls(part).keys() - {caller_id} >= set(message.other_ids):
            raise ForbiddenError("other_ids must name further holders of this selection")
        # These requests expire before the caller's, so that the error names the right node.
        timeout_seconds = _NESTED_TIMEOUT_SHARE * part.request.timeout_seconds
        result = await self._add_sums(part, message, dict.fromkeys(message.other_ids, ()), timeout_seconds)
        return await _create_sums_response(result)

    async def _handle_reduce(self, request: web.Request) -> web.Response:
        message = await read_message(request, api.RangeRequest)
        part = await self._wait_for_part(message)
        sites = {node_id: part.request.source_sites.get(node_id, "") for node_id in part.request.source_urls}
        children = choose_children(self._node_id, sites, message.rotation)
        result = await self._add_sums(part, message, children, part.request.timeout_seconds)
        return await _create_sums_response(result)

    async def _add_sums(
        self,
        part: _Part,
        message: api.RangeRequest,
        children: Mapping[str, tuple[str, ...]],
        timeout_seconds: float,
    ) -> _Total | api.PeerFailure:
        """Add this aggregator's sums and those of `children`, a result of choose_children."""
        urls = part.request.source_urls
        fetches = {
            node_id: asyncio.create_task(
                self._fetch_partial_sum(urls[node_id], replace(message, other_ids=other_ids), timeout_seconds)
            )
            for node_id, other_ids in children.items()
        }
        try:
            open_round, update_count = self._get_round(message.label), len(part.client_ids)
            sums = await open_round.read_sums(part.client_ids, message.start, message.stop)
            for node_id, fetch in fetches.items():
                try:
                    if isinstance(reply := await fetch, api.PeerFailure):
                        return reply
                    update_count += await asyncio.to_thread(add_encoded_sums, sums, reply)
                except FedlapError as error:
                    return api.PeerFailure(node_id, str(error))
        finally:
            for fetch in fetches.values():
                fetch.cancel()
            await asyncio.gather(*fetches.values(), return_exceptions=True)
        return _Total(sums, update_count)

    async def _fetch_partial_sum(
        self, url: str, message: api.RangeRequest, timeout_seconds: float
    ) -> bytes | api.PeerFailure:
        async with self._http.request(
            "POST",
            url + api.PARTIAL_SUM_PATH,
            data=encode_message(message),
            timeout=aiohttp.ClientTimeout(total=timeout_seconds),
        ) as response:
            body = await response.read()
        return decode_message(body, api.PeerFailure) if response.content_type == "application/json" else body

    def _get_peer_urls(self, part: _Part) -> dict[str, str]:
        return {node_id: url for node_id, url in part.request.source_urls.items() if node_id != self._node_id}

    async def _wait_for_part(self, message: api.RangeRequest) -> _Part:
        """The leader sends a round's selection and its first reduce together."""
        fence = self._get_session(message.label).fence
        await self._selected.wait_until(
            lambda: not fence.awaits_selection(message.label), _SELECTION_WAIT_SECONDS
        )
        self._get_session(message.label).fence.get_selection(message.label)
        sum_count = self._get_round(message.label).sum_count
        if not message.start < message.stop <= min(sum_count, message.start + api.MAX_RANGE_SUM_COUNT):
            raise InvalidInputError(
                f"[{message.start}, {message.stop}) is not a range of at most {api.MAX_RANGE_SUM_COUNT} "
                f"of the {sum_count} sums"
            )
        self._get_round(message.label).frozen_at = time.monotonic()  # A seal that advances keeps its updates.
        return self._parts[self._get_round(message.label)]

    def _require_lineage(self, label: api.SealLabel) -> api.SealLabel:
        if label.lineage_id != self._state.lineage_id:
            raise FencedError(f"lineage {label.lineage_id} is not {self._state.lineage_id}, the current one")
        return label

    def _get_session(self, label: api.SealLabel) -> JobSession:
        if label.job_id not in self._state.sessions:
            raise FencedError(f"job {label.job_id} is not in the view")
        return self._state.sessions[label.job_id]

    def _get_round(self, label: api.SealLabel) -> OpenRound:
        if (open_round := self._state.get_round(label.job_id, label.round)) is None:
            raise FencedError(f"round {label.round} of job {label.job_id} is not open")
        return open_round


async def _create_sums_response(result: _Total | api.PeerFailure) -> web.Response:
    if isinstance(result, api.PeerFailure):
        return create_response(result)
    return web.Response(body=await asyncio.to_thread(encode_sums, *result))
