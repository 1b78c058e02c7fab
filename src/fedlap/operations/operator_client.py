"""Client of the operator API. It finds the leader and retries through a failover."""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Sequence
from pathlib import Path
from typing import Any, Literal, Self, TypeVar
from urllib.parse import quote, urlencode

from fedlap.operations.enrolment.enrolment_registry import is_key_holder_directory, record_revocation
from fedlap.operations.job_control.blob_upload import BlobUploader
from fedlap.protocol import key_holder_messages as key_api
from fedlap.protocol import ledger_messages as ledger_api
from fedlap.protocol import operator_messages as api
from fedlap.protocol import revocation_messages as revocation_api
from fedlap.protocol.accountability import (
    AUDIT_LOG_PATH,
    AUDIT_MERGE_PATH,
    FILE_SIGNATURE_PATH,
    KEY_HOLDER_AUDIT_LOG_PATH,
    SIGNATURE_PATH,
    AuditEntry,
    AuditLogPage,
    FileRequest,
    MatrixType,
    SignatureReply,
)
from fedlap.protocol.attributes import RELEASE_ATTRIBUTE, validate_attribute_name
from fedlap.protocol.budget_messages import BUDGETS_PATH, Budgets
from fedlap.protocol.cdn import CDN_COMMAND_PATH, CdnCommand, CdnReply, CdnSettings
from fedlap.protocol.eligibility import Eligibility
from fedlap.protocol.errors import (
    ConflictError,
    FencedError,
    NotFoundError,
    TokenRefusedError,
    UnauthenticatedError,
    UnavailableError,
)
from fedlap.protocol.fleet_messages import EligibleClients
from fedlap.protocol.funnel import FUNNEL_PATH, Funnel
from fedlap.protocol.key_holder_messages import ENROLLED_COUNT_PATH, EnrolledCount, PolicyReply
from fedlap.protocol.periods import Periods
from fedlap.runtime.leader_finder import LeaderFinder
from fedlap.runtime.tasks import run_all, run_until_first_exit
from fedlap.security.machines import get_replace_command
from fedlap.security.tokens import validate_revocation
from fedlap.storage.blobs import BlobStore
from fedlap.transport.config import AccessProfile, load_access_profile
from fedlap.transport.http_client import HttpClient, create_client_context

ResultT = TypeVar("ResultT")

ADVISORY_TIMEOUT_SECONDS = 3.0
"""For a request without whose answer a command continues."""
_CALL_TIMEOUT_SECONDS = 10.0
# For a reply that keeps arriving. A long job's status has megabytes, and a retry would start it again.
_REPLY_TIMEOUT_SECONDS = 600.0
_REVOCATION_WAIT_SECONDS = 4.0
_SIGNATURE_WAIT_SECONDS = 4.0
_LEADER_POLL_SECONDS = 1.0
# A submission returns once a majority of coordinators holds the whole model.
_SUBMIT_TIMEOUT_SECONDS = 1800.0


class OperatorClient:
    """Each call raises UnavailableError after `retry_seconds` of failures."""

    def __init__(
        self, profile: AccessProfile, retry_seconds: float = 30.0, directory: Path | None = None
    ) -> None:
        """If `directory` is that of the key holders, it records the revocations, for a replacement."""
        self._directory = directory
        self.http = HttpClient(create_client_context(profile.ca_certificate), profile.token)
        self._urls = profile.coordinator_urls
        self._leader_finder = LeaderFinder(self._urls, "leader")
        self._retry_seconds = retry_seconds
        self._uploader = BlobUploader(self.http)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.http.close_connections()

    async def submit_job(
        self, submission: api.JobSubmission, blob_path: Callable[[str], Path] | None = None
    ) -> api.JobStatus:
        """Stage the model's blobs that the leader lacks, reading them from `blob_path`, and submit."""

        staged_urls: set[str] = set()

        async def post_submission(url: str, reply_type: type[ResultT] | Any = None) -> ResultT:
            return await self.http.request_json(
                "POST", url, submission, reply_type, timeout_seconds=_SUBMIT_TIMEOUT_SECONDS
            )

        async def stage_blobs(queue: Iterator[tuple[str, Path]]) -> None:
            for blob_url, path in queue:
                await self._stage_blob(blob_url, path)
                staged_urls.add(blob_url)

        async def submit_to(url: str) -> api.JobStatus:
            if submission.model is not None and blob_path is not None:
                # A job that cannot be accepted is refused before the upload.
                await post_submission(url + api.SUBMISSION_CHECK_PATH)
                digests = dict(api.list_blob_sizes(submission.model))
                # The second pass sends what expired during the first, because another submission was refused.
                for _ in range(2):
                    queue = ((url + api.OPERATOR_BLOB_PATH.format(digest=x), blob_path(x)) for x in digests)
                    await run_all(*(stage_blobs(queue) for _ in range(self._uploader.connection_count)))
            return await post_submission(url + api.JOBS_PATH, api.JobStatus)

        return await self._run_transfer(
            submit_to, lambda: len(staged_urls) + self._uploader.count_staged_bytes()
        )

    async def get_job(self, job_id: str) -> api.JobStatus:
        path = api.JOB_PATH.format(job_id=quote(job_id, safe=""))
        return await self._call_leader("GET", path, None, api.JobStatus)

    async def get_funnel(self, job_id: str, by: str = RELEASE_ATTRIBUTE) -> Funnel:
        """Return the job's clients by stage and reason code, grouped by the attribute `by`."""
        validate_attribute_name(by)
        path = FUNNEL_PATH.format(job_id=quote(job_id, safe=""))
        return await self._call_leader("GET", f"{path}?by={by}", None, Funnel)

    async def list_jobs(self) -> api.JobList:
        return await self._call_leader("GET", api.JOBS_PATH, None, api.JobList)

    async def control_job(self, job_id: str, action: Literal["pause", "resume", "cancel"]) -> api.JobStatus:
        path = api.JOB_ACTION_PATH.format(job_id=quote(job_id, safe=""), action=action)
        return await self._send_command(path, None, api.JobStatus)

    async def add_revocation(self, entry: str, *entries: str) -> None:
        """Add each token:ID, subject:NAME, device:CLIENT_ID or before:ID, and wait until it is in force."""
        for machine_id in await self.send_revocations((entry, *entries)):
            name, _, serial = machine_id.split(".")
            raise ConflictError(
                f"{machine_id} has a higher serial, and is still admitted. Unless it is the latest one, "
                f"run `{get_replace_command(name)} --min-serial {serial}` and the steps that it prints"
            )

    async def send_revocations(self, entries: Sequence[str]) -> list[str]:
        """Like add_revocation, but return the ids of the machines that are later than a before:ID."""
        for entry in entries:
            validate_revocation(entry)
        is_recorded = self._directory is not None and is_key_holder_directory(self._directory)
        end_time, later_ids = time.monotonic(), list[str]()
        for start in range(0, len(entries), revocation_api.MAX_BATCH_LENGTH):
            batch = tuple(entries[start : start + revocation_api.MAX_BATCH_LENGTH])
            message = revocation_api.Revocation(None, batch, _REVOCATION_WAIT_SECONDS, is_recorded)
            try:
                reply: revocation_api.RevocationReply = await self._call_leader(
                    "POST", revocation_api.REVOCATIONS_PATH, message, revocation_api.RevocationReply
                )
            except UnauthenticatedError as error:
                # After a failover, the entry itself can refuse the caller, even if it is uncommitted.
                raise UnauthenticatedError(
                    f"the revocation of {batch[0]} is not confirmed, and may be neither committed nor in "
                    f"force. Repeat it with another operator's token, because this one was refused: {error}"
                ) from error
            end_time = max(end_time, time.monotonic() + reply.remaining_seconds)
            later_ids += reply.later_machine_ids
        if self._directory is not None:
            await asyncio.to_thread(record_revocation, self._directory, *entries)
        await asyncio.sleep(end_time - time.monotonic())
        return later_ids

    async def get_policy(
        self,
        account: str | None = None,
        origin_id: str | None = None,
        eligibility: Eligibility | None = None,
        periods: Periods = (),
    ) -> PolicyReply:
        """Return the policy, the eligible clients' costs in `account`, and whether they cover `origin_id`."""
        query = api.PolicyQuery(eligibility or {}, account, origin_id, periods)
        return await self._call_leader("POST", api.POLICY_PATH, query, PolicyReply)

    async def get_budgets(self, periods: Sequence[str] = ()) -> Budgets:
        """Return what is left of `periods`, or by default of the latest ones that jobs have named."""
        query = urlencode({"period": periods}, doseq=True)
        return await self._call_leader("GET", f"{BUDGETS_PATH}?{query}", None, Budgets)

    async def check_submission(self, submission: api.JobSubmission) -> api.SubmissionCheck:
        return await self._call_leader("POST", api.SUBMISSION_CHECK_PATH, submission, api.SubmissionCheck)

    async def count_eligible_clients(
        self, eligibility: Eligibility, by: str | None = None
    ) -> EligibleClients:
        query = api.EligibilityQuery(eligibility, by)
        return await self._call_leader("POST", api.ELIGIBLE_CLIENTS_PATH, query, EligibleClients)

    async def send_enrolled_count(self, count: int, summary: key_api.CredentialSummary | None = None) -> None:
        """The profile must be that of the key holders."""
        request = EnrolledCount(count, summary or key_api.CredentialSummary())
        await self._call_leader("POST", ENROLLED_COUNT_PATH, request)

    async def stage_charges(self, rows: bytes) -> str:
        """Return the digest of `rows` for merge_entries. The profile must be that of the key holders."""
        reply: ledger_api.StagedCharges = await self._call_leader(
            "POST", ledger_api.CHARGES_PATH, ledger_api.ChargeChunk(rows), ledger_api.StagedCharges
        )
        return reply.digest

    async def has_ledger_entry(self, entry: ledger_api.LedgerEntry) -> bool:
        """Compare only the digest. The profile must be that of the key holders."""
        request = ledger_api.CoverageRequest(entry.account, (entry.digest,))
        reply: ledger_api.Coverage = await self._call_leader(
            "POST", ledger_api.COVERAGE_PATH, request, ledger_api.Coverage
        )
        return reply.is_covered

    async def merge_entries(self, request: ledger_api.MergeRequest) -> None:
        """The profile must be that of the key holders. They answer once they have sorted all charges."""
        await self._run_on_leader(
            lambda url: self.http.request_json(
                "POST",
                url + ledger_api.MERGE_PATH,
                request,
                timeout_seconds=_REPLY_TIMEOUT_SECONDS,
                connect_timeout_seconds=_CALL_TIMEOUT_SECONDS,
            )
        )

    async def list_job_keys(self) -> tuple[key_api.HeldKey, ...]:
        """The profile must be that of the key holders."""
        reply: key_api.KeyList = await self._call_leader(
            "POST", key_api.KEY_LIST_PATH, key_api.KeyListRequest(), key_api.KeyList
        )
        return reply.keys

    async def list_revocation_chunks(self) -> tuple[str, ...]:
        status: revocation_api.ListStatus = await self._call_leader(
            "GET", revocation_api.LIST_PATH, None, revocation_api.ListStatus
        )
        return status.chunk_ids

    async def read_revocation_chunk(self, chunk_id: str) -> tuple[str, ...]:
        path = revocation_api.CHUNK_PATH.format(chunk_id=chunk_id)
        chunk: revocation_api.Chunk = await self._call_leader("GET", path, None, revocation_api.Chunk)
        return chunk.entries

    async def delete_job_key(self, name: str) -> None:
        """The profile must be that of the key holders. No round of the job can be released afterwards."""
        if not (keys := tuple(key.envelope_key for key in await self.list_job_keys() if key.name == name)):
            raise NotFoundError(f"the key holders have no key of job {name!r}; see `fedlap key-holder jobs`")
        await self._call_leader("POST", key_api.END_PATH, key_api.EndRequest(keys))

    async def drain_aggregator(self, node_id: str, is_draining: bool = True) -> None:
        await self._send_command(api.DRAIN_PATH, api.DrainRequest(node_id, is_draining))

    async def change_cdn(self, command: CdnCommand) -> CdnSettings | None:
        """Return once no aggregator accepts the signatures of a former key."""
        reply: CdnReply = await self._send_command(CDN_COMMAND_PATH, command, CdnReply)
        await asyncio.sleep(0.0 if command.action == "enable" else reply.remaining_seconds)
        return reply.settings

    async def get_signature(self, job_id: str, version: int) -> str | None:
        """Return the cluster's signature of a version's manifest, or None if it has no signing key."""
        path = SIGNATURE_PATH.format(job_id=quote(job_id, safe=""), version=version)
        return (await self._call_leader("GET", path, None, SignatureReply)).signature

    async def sign_file(
        self,
        job_id: str,
        version: int,
        digest: str,
        matrix_type: MatrixType | None = None,
        *,
        has_delta: bool = False,
    ) -> SignatureReply:
        """Wait until the leader has rebuilt the GGUF export with `digest`, and return its signatures."""
        path = FILE_SIGNATURE_PATH.format(job_id=quote(job_id, safe=""), version=version, digest=digest)
        request = FileRequest(matrix_type, has_delta, _SIGNATURE_WAIT_SECONDS)
        while True:
            reply: SignatureReply = await self._call_leader("POST", path, request, SignatureReply)
            if not reply.is_pending:
                return reply

    async def read_audit_log(self) -> list[AuditEntry]:
        """Return all entries of the profile's servers, in the order of their commits."""
        return await self._read_audit_pages(AUDIT_LOG_PATH)

    async def read_key_holder_audit_log(self) -> list[AuditEntry]:
        """Return the entries of the cluster's key holders, or none if another party runs them."""
        try:
            return await self._read_audit_pages(KEY_HOLDER_AUDIT_LOG_PATH)
        except NotFoundError:  # The profile is that of the key holders.
            return []

    async def merge_audit_page(self, page: AuditLogPage) -> None:
        """The profile must be that of the key holders."""
        await self._call_leader("POST", AUDIT_MERGE_PATH, page)

    async def _read_audit_pages(self, path: str) -> list[AuditEntry]:
        entries: list[AuditEntry] = []
        while True:
            page: AuditLogPage = await self._call_leader(
                "GET", f"{path}?start={len(entries)}", None, AuditLogPage
            )
            entries += page.entries
            if len(entries) >= page.total_count:
                return entries

    async def download_blob(self, digest: str, store: BlobStore) -> None:
        """Download and verify a blob. After a failure it resumes at its offset, on any leader."""
        path = api.OPERATOR_BLOB_PATH.format(digest=digest)
        with store.open_writer() as writer:
            await self._run_transfer(
                lambda url: self.http.append_download(url + path, writer), lambda: writer.size_bytes
            )
            await asyncio.to_thread(writer.finish, digest)

    async def get_node_statuses(self) -> dict[str, api.CoordinatorStatus | UnavailableError]:
        """Return, by URL, each coordinator's own status or the reason why it gave none.

        Raise UnauthenticatedError if one refuses the token and none accepts it.
        """

        async def get_status(url: str) -> api.CoordinatorStatus | UnavailableError:
            try:
                return await self.http.request_json(
                    "GET",
                    f"{url}{api.NODE_STATUS_PATH}?{urlencode(api.HEALTH_FALLBACK_QUERY)}",
                    reply_type=api.CoordinatorStatus,
                    timeout_seconds=ADVISORY_TIMEOUT_SECONDS,
                )
            except UnavailableError as error:
                return error
            except UnauthenticatedError as error:
                return TokenRefusedError(str(error))

        statuses = await asyncio.gather(*map(get_status, self._urls))
        refusals = [status for status in statuses if isinstance(status, TokenRefusedError)]
        if refusals and all(isinstance(status, UnavailableError) for status in statuses):
            raise UnauthenticatedError(str(refusals[0]))
        return dict(zip(self._urls, statuses, strict=True))

    async def _send_command(
        self, path: str, message: object, reply_type: type[ResultT] | Any = None
    ) -> ResultT:
        """No copy of the request takes effect after a later command, even if this call fails first."""
        command_id = secrets.token_hex(8)
        while True:
            reply: api.CommandCount = await self._call_leader(
                "GET", api.COMMANDS_PATH, None, api.CommandCount
            )
            query = urlencode({"command_id": command_id, "command_count": reply.command_count})
            with contextlib.suppress(FencedError):  # A concurrent command came first.
                return await self._call_leader("POST", f"{path}?{query}", message, reply_type)

    async def _stage_blob(self, url: str, path: Path) -> None:
        with contextlib.suppress(NotFoundError):
            return await self.http.request_json("HEAD", url, timeout_seconds=_CALL_TIMEOUT_SECONDS)
        await self._uploader.upload_blob(url, path)

    async def _run_transfer(
        self, operation: Callable[[str], Coroutine[Any, Any, ResultT]], get_progress: Callable[[], int]
    ) -> ResultT:
        """Retry a long `operation` as soon as its node is silent or no longer leads."""

        async def raise_when_replaced(url: str) -> ResultT:
            while True:
                await asyncio.sleep(_LEADER_POLL_SECONDS)
                status = await self.http.request_json(
                    "GET",
                    url + api.NODE_STATUS_PATH,
                    None,
                    api.CoordinatorStatus,
                    timeout_seconds=_CALL_TIMEOUT_SECONDS,
                )
                if status.replica.role != "leader":
                    raise UnavailableError(f"{status.replica.node_id} no longer leads")

        return await self._run_on_leader(
            lambda url: run_until_first_exit(operation(url), raise_when_replaced(url)), get_progress
        )

    async def _call_leader(
        self, method: str, path: str, message: object, reply_type: type[ResultT] | Any = None
    ) -> ResultT:
        return await self._run_on_leader(
            lambda url: self._send_request(method, url + path, message, reply_type)
        )

    async def _send_request(
        self, method: str, url: str, message: object, reply_type: type[ResultT] | Any = None
    ) -> ResultT:
        return await self.http.request_json(
            method,
            url,
            message,
            reply_type,
            timeout_seconds=_REPLY_TIMEOUT_SECONDS,
            connect_timeout_seconds=_CALL_TIMEOUT_SECONDS,
            read_timeout_seconds=_CALL_TIMEOUT_SECONDS,
        )

    async def _run_on_leader(
        self, operation: Callable[[str], Awaitable[ResultT]], get_progress: Callable[[], int] = int
    ) -> ResultT:
        return await self._leader_finder.run_on_leader(operation, self._retry_seconds, get_progress)


def open_operator_client(profile_path: Path | str) -> OperatorClient:
    """Return a client for the cluster of an access profile. Use it with `async with`."""
    return OperatorClient(load_access_profile(Path(profile_path)), directory=Path(profile_path).parent)
