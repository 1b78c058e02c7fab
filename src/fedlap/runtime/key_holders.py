"""The client with which coordinators and aggregators reach the key holders."""

import asyncio
import collections
import contextlib
import itertools
import logging
import time
from collections.abc import Iterable, Sequence
from typing import TypeVar

import aiohttp
from msgspec.structs import replace

from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.accountability import AUDIT_PAGE_PATH, AuditLogPage, AuditPageRequest
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import FedlapError, InvalidInputError, UnauthenticatedError, UnavailableError
from fedlap.protocol.ledger_messages import (
    COVERAGE_PATH,
    JOB_RECORDS_PATH,
    Coverage,
    CoverageRequest,
    RecordedJobs,
)
from fedlap.protocol.manifest import Contribution
from fedlap.protocol.operator_messages import NODE_STATUS_PATH, CoordinatorStatus, ReplicaReport
from fedlap.protocol.periods import Periods
from fedlap.protocol.privacy import EnvelopeKey
from fedlap.protocol.probe_messages import HANDOVER_PATH, HandoverRequest
from fedlap.runtime.leader_finder import LeaderFinder
from fedlap.runtime.retry import AdaptiveTimeout
from fedlap.runtime.tasks import run_until_first_exit
from fedlap.security.tokens import TokenVerifier
from fedlap.transport.config import AccessProfile
from fedlap.transport.http_client import NODE_KEEPALIVE_SECONDS, HttpClient, create_client_context
from fedlap.transport.server_identity import IDENTITY_PATH, create_request_class

ResultT = TypeVar("ResultT")

_ADMINISTRATION_TIMEOUT_SECONDS = 2.0
_RETRY_TIMEOUTS = 5
_ROUND_PATHS = (api.CHECK_PATH, api.RELEASE_PATH, api.MASK_SUM_PATH)
_WRITE_PATHS = (api.KEY_PATH, api.REGISTRATION_PATH, api.END_PATH, api.COSTS_PATH)
"""These wait for a commit. A submission that fails at one of them starts again with another descriptor."""
_MAX_WRITE_TIMEOUT_SECONDS = 300.0
_CONNECT_TIMEOUT = aiohttp.ClientTimeout(sock_connect=10.0)
"""Without the session's read timeout, which would end a request before its own, longer one."""
# No round has this number, so the answer about it is short.
_UNUSED_ROUND = 2**31 - 1
_POLL_BACKOFF_FACTOR = 4
_MAX_UNPROBED_SIZE_BYTES = 2**15
_MAX_LEADER_POLL_SECONDS = 0.5

logger = logging.getLogger(__name__)


def select_leader_id(reports: Iterable[ReplicaReport]) -> str | None:
    replicas = [report.replica for report in reports]
    leaders = [(item.promised_epoch, item.leader_id) for item in replicas if item and item.leader_id]
    return max(leaders)[1] if leaders else None


def _can_commit(reports: Sequence[ReplicaReport], max_stall_seconds: float) -> bool:
    """Return whether a leader answers, and a majority's disks have written within `max_stall_seconds`."""
    roles = [
        replica.role
        for replica in (report.replica for report in reports)
        if replica and not replica.disk_error and replica.disk_stall_seconds < max_stall_seconds
    ]
    return "leader" in roles and 2 * (len(roles) - roles.count("recovering")) > len(reports)


class KeyHolderClient:
    """Calls retry through a failover, and then raise UnavailableError.

    A slow leader is not a failed one. A request moves on as soon as another key holder leads, and otherwise
    gets twice `timeout_seconds`, which doubles with each retry. A round's next call continues from there.
    The timeout of a write is no failure while the key holders' disks make progress.
    """

    def __init__(
        self,
        profile: AccessProfile | None,
        sample_key: str | None = None,
        operator_holds_keys: bool = False,
        verifier: TokenVerifier | None = None,
        has_sites: bool = False,
        sample_key_fingerprint: str = "",
    ) -> None:
        self._operator_holds_keys = operator_holds_keys
        self._http: HttpClient | None = None
        self._start_times: list[float] = []
        self._polls: dict[float, asyncio.Task[tuple[ReplicaReport, ...]]] = {}
        self._round_timeouts = collections.defaultdict[tuple[str, int], AdaptiveTimeout](AdaptiveTimeout)
        """By path and the magnitude of the size, so that a small request shortens no large one's timeout."""
        urls = profile.coordinator_urls if profile else ()
        self.urls = {f"key-holder-{number}": url for number, url in enumerate(urls, start=1)}
        self.grant_refusal: str | None = None
        """The error with which most key holders refused this node's token in the latest `get_reports`."""
        self.refusal_count = 0
        """Of calls and of `get_reports`. A refusal ends a call at once, so `get_wait_seconds` misses it."""
        self.sample_key = bytes.fromhex(sample_key or "")
        """Determines the norm check's queries. All aggregators share it."""
        self.sample_key_fingerprint = sample_key_fingerprint
        """What a coordinator knows of that key."""
        if profile is not None:
            node_ids = {url: node_id for node_id, url in self.urls.items()}
            request_class = create_request_class(
                verifier or TokenVerifier(()), profile.ca_certificate, node_ids
            )
            context = create_client_context(profile.ca_certificate)
            self._http = HttpClient(
                context,
                profile.token,
                request_class=request_class,
                uses_proxy=False,
                keepalive_seconds=NODE_KEEPALIVE_SECONDS,
                reconnection_path=IDENTITY_PATH if has_sites else None,
            )
            self._leader_finder = LeaderFinder(urls, "key holder")

    @property
    def is_configured(self) -> bool:
        return self._http is not None

    def get_http_client(self) -> HttpClient:
        if self._http is None:
            raise InvalidInputError(
                "every job needs key holders, and this node's directory names none: "
                "run `fedlap cluster add-key-holders`, and deploy the nodes' directories"
            )
        return self._http

    def get_wait_seconds(self) -> float:
        """Return the age of the oldest call that has not ended."""
        return time.monotonic() - self._start_times[0] if self._start_times else 0.0

    async def aclose(self) -> None:
        for poll in self._polls.values():
            poll.cancel()
        if self._http is not None:
            await self._http.close_connections()

    async def get_reports(self, timeout_seconds: float) -> tuple[ReplicaReport, ...]:
        """Ask every key holder once for its own status."""

        async def get_report(node_id: str, url: str) -> ReplicaReport:
            try:
                status = await self.get_http_client().request_json(
                    "GET", url + NODE_STATUS_PATH, None, CoordinatorStatus, timeout_seconds=timeout_seconds
                )
            except FedlapError as error:
                return ReplicaReport(node_id, url, None, str(error), isinstance(error, UnauthenticatedError))
            return ReplicaReport(node_id, url, status.replica, None)

        reports = tuple(await asyncio.gather(*itertools.starmap(get_report, self.urls.items())))
        refusals = [report.error for report in reports if report.is_token_refused]
        self.grant_refusal = refusals[0] if 2 * len(refusals) > len(reports) else None
        self.refusal_count += self.grant_refusal is not None
        return reports

    async def _poll_reports(self, timeout_seconds: float) -> tuple[ReplicaReport, ...]:
        """Slow calls share a poll. It outlives them, because a cancelled request closes its connection."""
        if (poll := self._polls.get(timeout_seconds)) is None:
            poll = self._polls[timeout_seconds] = asyncio.create_task(self.get_reports(timeout_seconds))
            poll.add_done_callback(lambda _: self._polls.pop(timeout_seconds))
        return await asyncio.shield(poll)

    async def find_leader_id(self, timeout_seconds: float) -> str | None:
        """Return the leader of the highest epoch that some key holder follows or leads."""
        return select_leader_id(await self.get_reports(timeout_seconds))

    async def request_handover(self, leader_id: str, successor_id: str, timeout_seconds: float) -> None:
        """Ask `leader_id` to resign, through every key holder because any link to it may have failed."""
        logger.warning("%s is asked to hand over to %s, because links to it fail", leader_id, successor_id)
        http, request = self.get_http_client(), HandoverRequest(leader_id, successor_id)

        async def send_request(url: str) -> None:
            with contextlib.suppress(FedlapError):
                await http.request_json("POST", url + HANDOVER_PATH, request, timeout_seconds=timeout_seconds)

        await asyncio.gather(*map(send_request, self.urls.values()))

    async def get_policy(self, timeout_seconds: float = _ADMINISTRATION_TIMEOUT_SECONDS) -> api.PolicyReply:
        reply: api.PolicyReply = await self._call(api.POLICY_PATH, None, api.PolicyReply, timeout_seconds)
        # Key holders cannot see a link to their directory.
        return replace(reply, operator_holds_keys=reply.operator_holds_keys or self._operator_holds_keys)

    async def create_key(self, job_id: str, lineage_id: str = "") -> EnvelopeKey:
        return await self._call(api.KEY_PATH, api.KeyRequest(job_id, lineage_id), EnvelopeKey)

    async def renew_keys(self, descriptor_digests: Iterable[str]) -> tuple[api.HeldKey, ...]:
        """Return all keys, of any cluster."""
        request = api.KeyListRequest(tuple(descriptor_digests))
        return (await self._call(api.KEY_LIST_PATH, request, api.KeyList)).keys

    async def get_costs(
        self,
        account: str | None,
        client_ids: Iterable[str] | None = None,
        periods: Periods = (),
        excluded_accounts: frozenset[str] = frozenset(),
        lists_clients: bool = False,
    ) -> api.RecordedCosts:
        ids = None if client_ids is None else frozenset(client_ids)
        request = api.CostRequest(account, ids, periods, excluded_accounts, lists_clients)
        return await self._call(api.COSTS_PATH, request, api.RecordedCosts)

    async def list_jobs(self) -> RecordedJobs:
        return await self._call(JOB_RECORDS_PATH, None, RecordedJobs)

    async def get_audit_page(self, start: int) -> AuditLogPage:
        return await self._call(AUDIT_PAGE_PATH, AuditPageRequest(start), AuditLogPage)

    async def check_coverage(self, request: CoverageRequest) -> Coverage:
        return await self._call(COVERAGE_PATH, request, Coverage)

    async def register_job(self, descriptor_bytes: bytes, origin_entry_digests: tuple[str, ...] = ()) -> None:
        await self._post(api.REGISTRATION_PATH, api.JobRegistration(descriptor_bytes, origin_entry_digests))

    async def end_jobs(self, envelope_keys: Iterable[EnvelopeKey]) -> None:
        await self._post(api.END_PATH, api.EndRequest(tuple(envelope_keys)))

    async def check_updates(self, request: api.CheckRequest, timeout_seconds: float) -> api.CheckReply:
        """Raise OverloadedError at once. Other failures are retried."""
        probe = api.CheckRequest(request.round, ())
        reply = await self._post(api.CHECK_PATH, request, timeout_seconds, probe=probe)
        return decode_message(reply, api.CheckReply)

    async def get_recorded_release(
        self, reference: api.RoundReference, timeout_seconds: float
    ) -> api.Release | None:
        reply = await self._call(api.RECORDED_RELEASE_PATH, reference, api.RecordedRelease, timeout_seconds)
        return reply.release

    async def get_released_round(self, descriptor_digest: str, timeout_seconds: float) -> int:
        """Raise InvalidInputError if the current policy forbids the job."""
        reference = api.RoundReference(descriptor_digest, _UNUSED_ROUND)
        reply = await self._call(api.RECORDED_RELEASE_PATH, reference, api.RecordedRelease, timeout_seconds)
        return reply.released_round

    async def request_release(
        self,
        reference: api.RoundReference,
        contributions: Sequence[Contribution],
        check_digest: str,
        timeout_seconds: float,
    ) -> api.Release:
        request = api.ReleaseRequest(reference, api.create_selection(contributions), check_digest)
        reply = await self._post(api.RELEASE_PATH, request, timeout_seconds)
        return decode_message(reply, api.Release) if reply else api.Release(tuple(contributions))

    async def fetch_mask_sum(self, request: api.MaskSumRequest, timeout_seconds: float) -> bytes:
        return await self._post(api.MASK_SUM_PATH, request, timeout_seconds, request.stop - request.start)

    async def _call(
        self,
        path: str,
        message: object,
        reply_type: type[ResultT],
        timeout_seconds: float = _ADMINISTRATION_TIMEOUT_SECONDS,
    ) -> ResultT:
        return decode_message(await self._post(path, message, timeout_seconds), reply_type)

    async def _post(
        self,
        path: str,
        message: object,
        timeout_seconds: float = _ADMINISTRATION_TIMEOUT_SECONDS,
        reply_word_count: int = 0,
        probe: object = None,
    ) -> bytes:
        """A large `message` is repeated only to a key holder that has just answered the small `probe`."""
        http, body = self.get_http_client(), encode_message(message)
        http = http.bulk_client if path in (api.RELEASE_PATH, api.MASK_SUM_PATH) else http
        poll_seconds = min(timeout_seconds, _MAX_LEADER_POLL_SECONDS)
        magnitude = (len(body) + reply_word_count).bit_length()
        timeout = self._round_timeouts[path, magnitude] if path in _ROUND_PATHS else AdaptiveTimeout()
        limit_seconds = timeout.get_seconds(2 * timeout_seconds)
        reports: Sequence[ReplicaReport] = ()
        slow_write_count, attempt_numbers = 0, itertools.count()

        async def post_body(url: str, data: bytes) -> bytes:
            async with http.request("POST", url + path, data=data, timeout=_CONNECT_TIMEOUT) as reply:
                return await reply.read()

        async def send_request(url: str) -> bytes:
            nonlocal limit_seconds, slow_write_count
            sent_time = time.monotonic()
            try:
                async with asyncio.timeout(limit_seconds):
                    if next(attempt_numbers) and probe and len(body) > _MAX_UNPROBED_SIZE_BYTES:
                        await post_body(url, encode_message(probe))
                    data = await post_body(url, body)
            except TimeoutError:
                timeout.record_duration(limit_seconds)
                if path in _WRITE_PATHS and limit_seconds < _MAX_WRITE_TIMEOUT_SECONDS:
                    slow_write_count += _can_commit(reports, limit_seconds)
                message = f"{url} did not answer within {limit_seconds:g} s"
                limit_seconds = timeout.get_seconds(limit_seconds)
                raise UnavailableError(message) from None
            timeout.record_duration(time.monotonic() - sent_time)
            return data

        async def raise_when_replaced(url: str) -> bytes:
            nonlocal reports
            interval_seconds = poll_seconds
            while True:
                await asyncio.sleep(interval_seconds)
                reports = await self._poll_reports(interval_seconds)
                if not any(report.replica for report in reports):
                    # This node's link may be congested, and the polls would take the request's bandwidth.
                    interval_seconds *= _POLL_BACKOFF_FACTOR
                leader_url = self.urls.get(select_leader_id(reports) or "", url)
                if leader_url != url:
                    raise UnavailableError(f"{url} did not answer, and does not lead", leader_url=leader_url)

        self._start_times.append(start_time := time.monotonic())
        try:
            return await self._leader_finder.run_on_leader(
                lambda url: run_until_first_exit(send_request(url), raise_when_replaced(url)),
                _RETRY_TIMEOUTS * timeout_seconds,
                lambda: slow_write_count,
            )
        except UnauthenticatedError:
            self.refusal_count += 1
            raise
        finally:
            self._start_times.remove(start_time)
