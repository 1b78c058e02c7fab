"""The client with which coordinators and aggregators reach the key holders."""

import asyncio
import hashlib
import itertools
from collections.abc import Iterable
from typing import TypeVar

from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import FedlapError, InvalidInputError, UnavailableError
from fedlap.protocol.manifest import Contribution
from fedlap.protocol.operator_messages import NODE_STATUS_PATH, CoordinatorStatus, ReplicaReport
from fedlap.protocol.privacy import EnvelopeKey
from fedlap.runtime.leader_finder import LeaderFinder
from fedlap.transport.config import AccessProfile
from fedlap.transport.http_client import HttpClient, create_client_context

ResultT = TypeVar("ResultT")

_ADMINISTRATION_TIMEOUT_SECONDS = 2.0
_RETRY_TIMEOUTS = 5


class KeyHolderClient:
    """Calls retry through a failover, and then raise UnavailableError.

    `timeout_seconds` applies to a call's first request, and doubles whenever it expires: a paused leader
    is left quickly, and a busy one still gets to answer.
    """

    def __init__(self, profile: AccessProfile | None) -> None:
        self._connection: tuple[HttpClient, LeaderFinder] | None = None
        self._urls = () if profile is None else profile.coordinator_urls
        self.sample_key = b""
        """The range check's secret, which all nodes with one grant share."""
        if profile is not None:
            self.sample_key = hashlib.sha256(b"fedlap range check 1" + profile.token.encode()).digest()
            http = HttpClient(create_client_context(profile.ca_certificate), profile.token)
            self._connection = (http, LeaderFinder(profile.coordinator_urls, "key holder"))

    @property
    def is_configured(self) -> bool:
        return self._connection is not None

    async def aclose(self) -> None:
        if self._connection is not None:
            await self._connection[0].close_connections()

    async def get_reports(self, timeout_seconds: float) -> tuple[ReplicaReport, ...]:
        """Ask every key holder once for its own status."""

        async def get_report(number: int, url: str) -> ReplicaReport:
            assert self._connection is not None
            try:
                status = await self._connection[0].request_json(
                    "GET", url + NODE_STATUS_PATH, None, CoordinatorStatus, timeout_seconds=timeout_seconds
                )
            except FedlapError as error:
                return ReplicaReport(f"key-holder-{number}", url, None, str(error))
            return ReplicaReport(f"key-holder-{number}", url, status.replica, None)

        return tuple(await asyncio.gather(*itertools.starmap(get_report, enumerate(self._urls, start=1))))

    async def get_policy(self, timeout_seconds: float = _ADMINISTRATION_TIMEOUT_SECONDS) -> api.PolicyReply:
        return await self._call(api.POLICY_PATH, None, api.PolicyReply, timeout_seconds)

    async def create_key(self, job_id: str) -> EnvelopeKey:
        return await self._call(api.KEY_PATH, api.KeyRequest(job_id), EnvelopeKey)

    async def register_job(self, descriptor_bytes: bytes) -> None:
        await self._post(api.REGISTRATION_PATH, api.JobRegistration(descriptor_bytes))

    async def end_jobs(self, envelope_keys: Iterable[EnvelopeKey]) -> None:
        await self._post(api.END_PATH, api.EndRequest(tuple(envelope_keys)))

    async def check_updates(self, request: api.CheckRequest, timeout_seconds: float) -> api.CheckReply:
        return await self._call(api.CHECK_PATH, request, api.CheckReply, timeout_seconds)

    async def get_recorded_release(
        self, reference: api.RoundReference, timeout_seconds: float
    ) -> api.Release | None:
        reply = await self._call(api.RECORDED_RELEASE_PATH, reference, api.RecordedRelease, timeout_seconds)
        return reply.release

    async def request_release(
        self,
        reference: api.RoundReference,
        contributions: Iterable[Contribution],
        check_digest: str,
        timeout_seconds: float,
    ) -> api.Release:
        request = api.ReleaseRequest(reference, tuple(contributions), check_digest)
        return await self._call(api.RELEASE_PATH, request, api.Release, timeout_seconds)

    async def fetch_mask_sum(self, request: api.MaskSumRequest, timeout_seconds: float) -> bytes:
        return await self._post(api.MASK_SUM_PATH, request, timeout_seconds)

    async def _call(
        self,
        path: str,
        message: object,
        reply_type: type[ResultT],
        timeout_seconds: float = _ADMINISTRATION_TIMEOUT_SECONDS,
    ) -> ResultT:
        return decode_message(await self._post(path, message, timeout_seconds), reply_type)

    async def _post(
        self, path: str, message: object, timeout_seconds: float = _ADMINISTRATION_TIMEOUT_SECONDS
    ) -> bytes:
        if self._connection is None:
            raise InvalidInputError(
                "secure aggregation needs key holders, and this node's directory names none; "
                "add key holders to the cluster, or set secure_aggregation = false"
            )
        http, leader_finder = self._connection
        body = encode_message(message)

        async def post_to(url: str) -> bytes:
            nonlocal timeout_seconds
            try:
                async with (
                    asyncio.timeout(timeout_seconds),
                    http.request("POST", url + path, data=body) as response,
                ):
                    return await response.read()
            except TimeoutError:
                timeout_seconds *= 2
                raise UnavailableError(f"{url} did not answer within {timeout_seconds / 2:g} s") from None

        return await leader_finder.run_on_leader(post_to, _RETRY_TIMEOUTS * timeout_seconds)
