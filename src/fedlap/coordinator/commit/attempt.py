"""One fenced attempt's requests to the aggregators: freeze, select, and reduce by range."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Coroutine, Mapping, Sequence
from typing import TypeVar

import aiohttp
from msgspec.structs import replace

from fedlap.aggregation.masking.masked import Sums
from fedlap.aggregation.masking.partial_sums import add_encoded_sums
from fedlap.coordinator.aggregators.pool import LiveAggregator
from fedlap.protocol import seal_messages as api
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import FedlapError, UnavailableError
from fedlap.runtime.retry import AdaptiveTimeout
from fedlap.runtime.tasks import run_all, run_until_first_exit
from fedlap.transport.http_client import HttpClient

ResultT = TypeVar("ResultT")

# In stall timeouts. A failed or evicted aggregator ends the attempt sooner, through its `lost` event.
SLOW_REQUEST_TIMEOUTS = 0.5
_REQUEST_TIMEOUTS = 4
# A reducer's requests to its peers expire first, so that the error names the peer.
_PEER_TIMEOUT_SHARE = 3 / 4
# A reducer sends nothing until it has its peers' sums, so only the attempt's timeout limits the silence.
_REDUCE_TIMEOUT = aiohttp.ClientTimeout(sock_connect=10.0)


class AggregatorError(UnavailableError):
    """The attempt failed because of the aggregator `node_id`, or of a link to it."""

    def __init__(self, node_id: str, message: object) -> None:
        super().__init__(f"{node_id}: {message}")
        self.node_id = node_id


class _SilenceTimer:
    """Limits the time for which a request receives nothing, and measures the longest such time."""

    def __init__(self, timeout_seconds: float) -> None:
        self.timeout = asyncio.timeout(timeout_seconds)
        self._timeout_seconds = timeout_seconds
        self._progress_time = time.monotonic()
        self._longest_seconds = 0.0

    def record_progress(self) -> None:
        self._longest_seconds, self._progress_time = self.get_longest_seconds(), time.monotonic()
        if not self.timeout.expired():
            self.timeout.reschedule(asyncio.get_running_loop().time() + self._timeout_seconds)

    def get_longest_seconds(self) -> float:
        return max(self._longest_seconds, time.monotonic() - self._progress_time)


class SealAttempt:
    """The methods raise AggregatorError. `on_slow_request` is called for each request that is overdue.

    `short_timeout_seconds` is the stall timeout, extended on a congested link.
    `request_timeout` carries the longest silence of any request to the next attempt.
    `site` is the leader's.
    """

    def __init__(
        self,
        http: HttpClient,
        aggregators: Mapping[str, LiveAggregator],
        label: api.SealLabel,
        stall_timeout_seconds: float,
        short_timeout_seconds: float,
        request_timeout: AdaptiveTimeout,
        on_slow_request: Callable[[], None],
        site: str = "",
    ) -> None:
        self._http = http
        self._site = site
        self._aggregators = dict(aggregators)
        self._label = label
        self._stall_timeout_seconds = stall_timeout_seconds
        self._short_timeout_seconds = short_timeout_seconds
        self._request_timeout_seconds = request_timeout.get_seconds(_REQUEST_TIMEOUTS * short_timeout_seconds)
        self._request_timeout = request_timeout
        self._longest_silence_seconds = 0.0
        self._on_slow_request = on_slow_request
        self._parts: Mapping[str, Sequence[str]] = {}
        self._source_aggregator_ids: list[str] = []
        self._is_frozen = False
        self._selection_size = 0

    @property
    def source_count(self) -> int:
        """The number of aggregators with a non-empty part of the selection."""
        return len(self._source_aggregator_ids)

    async def freeze_round(self) -> dict[str, api.FreezeReply]:
        self._is_frozen = True
        start_time = time.monotonic()

        async def freeze_aggregator(node_id: str) -> api.FreezeReply:
            url, seconds = (
                self._aggregators[node_id].address.url + api.FREEZE_PATH,
                self._request_timeout_seconds,
            )
            request = self._http.request_json(
                "POST", url, self._label, api.FreezeReply, timeout_seconds=seconds
            )
            reply = await self._await_reply(node_id, request, [node_id], _SilenceTimer(seconds))
            # The ages of all replies refer to one time, although an aggregator may answer late.
            delay_seconds = time.monotonic() - start_time
            return replace(reply, ages_seconds=tuple(age - delay_seconds for age in reply.ages_seconds))

        return dict(
            zip(self._aggregators, await run_all(*map(freeze_aggregator, self._aggregators)), strict=True)
        )

    def set_selection(self, selection_digest: str, parts: Mapping[str, Sequence[str]]) -> None:
        """`parts` has the client ids whose updates each aggregator adds."""
        self._label, self._parts = replace(self._label, selection_digest=selection_digest), parts
        self._source_aggregator_ids = [node_id for node_id, part in parts.items() if part]
        self._selection_size = sum(map(len, parts.values()))

    async def send_selection(self) -> None:
        urls = {node_id: self._aggregators[node_id].address.url for node_id in self._source_aggregator_ids}
        sites = self._get_source_sites()
        seconds = self._request_timeout_seconds

        async def send_part(node_id: str, part: Sequence[str]) -> None:
            message = api.SelectRequest(
                self._label, tuple(part), urls, self._selection_size, _PEER_TIMEOUT_SHARE * seconds, sites
            )
            url = self._aggregators[node_id].address.url + api.SELECT_PATH
            request = self._http.request_json("POST", url, message, timeout_seconds=seconds)
            await self._await_reply(node_id, request, [node_id], _SilenceTimer(seconds))

        await run_all(*map(send_part, self._parts, self._parts.values()))

    async def reduce_range(self, start: int, sums: Sums) -> None:
        """Fill `sums` with the selection's sums from index `start`."""
        request = api.RangeRequest(self._label, start, start + sums.size)
        # A reducer at another site would send the total across once more.
        node_ids = [key for key, site in self._get_source_sites().items() if site == self._site]
        node_ids = node_ids or self._source_aggregator_ids
        node_id = node_ids[request.rotation % len(node_ids)]
        url = self._aggregators[node_id].address.url + api.REDUCE_PATH
        silence = _SilenceTimer(self._request_timeout_seconds)

        async def fetch_sums() -> bytes:
            async with self._http.request(
                "POST", url, data=encode_message(request), timeout=_REDUCE_TIMEOUT
            ) as response:
                chunks = []
                async for chunk in response.content.iter_any():
                    chunks.append(chunk)
                    silence.record_progress()
            body = b"".join(chunks)
            if response.content_type == "application/json":
                failure = decode_message(body, api.PeerFailure)
                raise AggregatorError(failure.node_id, f"{node_id} did not get its sums: {failure.message}")
            return body

        def decode_sums(encoded: bytes) -> None:
            sums.fill(0)
            if (update_count := add_encoded_sums(sums, encoded)) != self._selection_size:
                raise AggregatorError(node_id, f"it summed {update_count} of {self._selection_size} updates")

        encoded = await self._await_reply(node_id, fetch_sums(), self._source_aggregator_ids, silence)
        await asyncio.to_thread(decode_sums, encoded)

    async def unfreeze_round(self) -> None:
        """Let uploads continue. An aggregator that misses this is unfrozen by the next attempt."""
        live_ids = [node_id for node_id, item in self._aggregators.items() if not item.lost.is_set()]
        await self._send_notices(
            api.UNFREEZE_PATH, dict.fromkeys(live_ids if self._is_frozen else (), self._label)
        )

    async def drop_updates(self, client_ids: tuple[str, ...]) -> None:
        request = api.DropRequest(self._label, client_ids)
        await self._send_notices(api.DROP_PATH, dict.fromkeys(self._aggregators, request))

    def _get_source_sites(self) -> dict[str, str]:
        return {node_id: self._aggregators[node_id].address.site for node_id in self._source_aggregator_ids}

    async def _send_notices(self, path: str, messages: Mapping[str, object]) -> None:
        async def send_notice(node_id: str) -> None:
            url = self._aggregators[node_id].address.url + path
            with contextlib.suppress(FedlapError):
                await self._http.request_json(
                    "POST", url, messages[node_id], timeout_seconds=self._short_timeout_seconds
                )

        await asyncio.gather(
            *(run_until_first_exit(send_notice(key), self._aggregators[key].lost.wait()) for key in messages)
        )

    async def _await_reply(
        self,
        node_id: str,
        request: Coroutine[None, None, ResultT],
        needed_ids: Sequence[str],
        silence: _SilenceTimer,
    ) -> ResultT:
        """Abandon `request` as soon as one of `needed_ids` is lost."""

        async def raise_when_lost(needed_id: str) -> ResultT:
            await self._aggregators[needed_id].lost.wait()
            raise AggregatorError(needed_id, "it was lost during the seal")

        slow_seconds = SLOW_REQUEST_TIMEOUTS * self._stall_timeout_seconds
        timer = asyncio.get_running_loop().call_later(slow_seconds, self._on_slow_request)
        try:
            async with silence.timeout:
                return await run_until_first_exit(request, *map(raise_when_lost, needed_ids))
        except AggregatorError:
            raise
        except (FedlapError, TimeoutError) as error:
            raise AggregatorError(node_id, str(error) or "the request timed out") from error
        finally:
            timer.cancel()
            self._longest_silence_seconds = max(self._longest_silence_seconds, silence.get_longest_seconds())
            self._request_timeout.record_duration(self._longest_silence_seconds)
