"""The operator API: jobs, blobs, revocations, drains and the audit log."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator

import msgspec
from aiohttp import web
from msgspec.structs import replace

from fedlap.coordinator.api.budgets import fetch_budgets
from fedlap.coordinator.api.commands import apply_command
from fedlap.coordinator.api.deferred_entries import DeferredEntries
from fedlap.coordinator.api.disk_space import DiskSpace
from fedlap.coordinator.api.incoming_models import IncomingModels
from fedlap.coordinator.api.planning_inputs import (
    explain_lost_budget,
    fetch_eligible_clients,
    fetch_policy,
    require_fleet_sample,
)
from fedlap.coordinator.api.retention import Retention
from fedlap.coordinator.api.signatures import ExportSigner
from fedlap.coordinator.api.staging import BlobStaging
from fedlap.coordinator.api.submission import Submission, derive_job_id
from fedlap.coordinator.leader import Leader
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import JobRecord, ServiceState, control_job
from fedlap.protocol import operator_messages as api
from fedlap.protocol.accountability import (
    AUDIT_LOG_PATH,
    FILE_SIGNATURE_PATH,
    KEY_HOLDER_AUDIT_LOG_PATH,
    SIGNATURE_PATH,
    Actor,
    AuditLogPage,
    FileRequest,
)
from fedlap.protocol.attributes import RELEASE_ATTRIBUTE
from fedlap.protocol.budget_messages import BUDGETS_PATH
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import ConflictError, ForbiddenError, InvalidInputError, NotFoundError
from fedlap.protocol.funnel import FUNNEL_PATH
from fedlap.protocol.revocation_messages import REVOCATIONS_PATH
from fedlap.runtime.audit_log import create_page
from fedlap.runtime.node import NodeContext
from fedlap.security.roles import USER_ROLES
from fedlap.transport.file_response import send_file
from fedlap.transport.server import create_response, get_identity, parse_index, read_message
from fedlap.transport.streams import read_limited

_JOB_ROLES = ("submitter", "operator")
_MAX_QUERY_SIZE_BYTES = 2**21


class OperatorApi:
    def __init__(
        self,
        node: NodeContext,
        blobs: LocalBlobs,
        space: DiskSpace,
        deferred_entries: DeferredEntries,
        retention: Retention,
        require_leader: Callable[[], Leader],
    ) -> None:
        self._node = node
        self._require_leader = require_leader
        self._retention = retention
        self._aggregator_peers = node.config.aggregators
        self._signer = ExportSigner(node.credentials.manifest_key, space, deferred_entries)
        self._space = space
        self._models = IncomingModels(blobs, space, require_leader)
        self._staging = BlobStaging(blobs, space, self._models.record_staged_blob)
        self.routes = [
            web.get(api.JOBS_PATH, self._list_jobs, roles=USER_ROLES),
            web.get(api.JOB_PATH, self._get_job, roles=USER_ROLES),
            web.get(FUNNEL_PATH, self._get_funnel, roles=USER_ROLES),
            web.get(api.OPERATOR_BLOB_PATH, self._send_blob, roles=USER_ROLES),
            web.get(api.POLICY_PATH, self._get_policy, roles=USER_ROLES),
            web.post(api.POLICY_PATH, self._get_policy, roles=USER_ROLES),
            web.get(BUDGETS_PATH, self._get_budgets, roles=USER_ROLES),
            web.post(api.ELIGIBLE_CLIENTS_PATH, self._count_eligible_clients, roles=USER_ROLES),
            web.get(api.COMMANDS_PATH, self._count_commands, roles=USER_ROLES),
            web.get(AUDIT_LOG_PATH, self._get_audit_log, roles=USER_ROLES),
            web.get(KEY_HOLDER_AUDIT_LOG_PATH, self._get_key_holder_audit_log, roles=USER_ROLES),
            web.get(SIGNATURE_PATH, self._sign_version, roles=USER_ROLES),
            web.post(FILE_SIGNATURE_PATH, self._sign_file, roles=_JOB_ROLES),
            web.post(api.JOBS_PATH, self._submit_job, roles=_JOB_ROLES),
            web.post(api.SUBMISSION_CHECK_PATH, self._check_submission, roles=USER_ROLES),
            web.post(api.JOB_ACTION_PATH, self._control_job, roles=_JOB_ROLES),
            web.put(api.OPERATOR_BLOB_PATH, self._stage_blob, roles=_JOB_ROLES),
            web.put(api.BLOB_SEGMENT_PATH, self._stage_segment, roles=_JOB_ROLES),
            web.post(REVOCATIONS_PATH, self._add_revocation, roles=["operator", "issuer"]),
            web.post(api.DRAIN_PATH, self._drain_aggregator, roles=["operator"]),
        ]

    async def run(self) -> None:
        await self._models.run(lambda: self._staging.is_receiving)

    async def _confirm_leader(self) -> Leader:
        """Precedes every answer, refusals and repeated commands included: a deposed leader's state is old."""
        leader = self._require_leader()
        await leader.store.confirm_state()
        return leader

    async def _check_submission(self, request: web.Request) -> web.Response:
        leader = await self._confirm_leader()
        message = await _read_submission(request, leader)
        if message.model is not None and get_identity(request).role not in _JOB_ROLES:
            raise ForbiddenError("only a submitter or an operator can check the submission of a model")
        job = await Submission(message, leader, self._space, self._models).check_job(self._retention)
        if job and message.model:
            self._models.expect_model(job.planned_descriptor, message.model)
        return create_response(
            api.SubmissionCheck(job.planned_descriptor if job and not message.model else None)
        )

    async def _submit_job(self, request: web.Request) -> web.Response:
        leader = await self._confirm_leader()
        message = await _read_submission(request, leader)
        actor = _get_actor(request)
        if message.model is not None:
            self._models.forget_model(message.model)
        with self._release_blobs_on_refusal(message, actor.subject):
            submission = Submission(message, leader, self._space, self._models)
            await submission.submit_job(self._staging, actor, self._retention)
        return create_response(leader.describe_job(leader.store.state.get_job(message.job_id)))

    @contextlib.contextmanager
    def _release_blobs_on_refusal(self, message: api.JobSubmission, subject: str) -> Iterator[None]:
        try:
            yield
        except (InvalidInputError, ConflictError, NotFoundError):
            if message.model is not None:
                self._staging.release_blobs(subject, dict(api.list_blob_sizes(message.model)))
            raise

    async def _get_policy(self, request: web.Request) -> web.Response:
        query = api.PolicyQuery({}, request.query.get("account"), request.query.get("origin"))
        if request.method == "POST":
            query = await read_message(request, api.PolicyQuery, _MAX_QUERY_SIZE_BYTES)
        leader = await self._confirm_leader()
        return create_response(
            await fetch_policy(leader, query.account, query.origin, query.eligibility, query.periods)
        )

    async def _get_budgets(self, request: web.Request) -> web.Response:
        fields = encode_message({"periods": request.query.getall("period", [])})
        periods = decode_message(fields, api.PolicyQuery).periods
        return create_response(await fetch_budgets(await self._confirm_leader(), periods))

    async def _count_eligible_clients(self, request: web.Request) -> web.Response:
        query = await read_message(request, api.EligibilityQuery, _MAX_QUERY_SIZE_BYTES)
        require_fleet_sample(leader := await self._confirm_leader())
        return create_response(await fetch_eligible_clients(leader, query.eligibility, query.by))

    async def _list_jobs(self, request: web.Request) -> web.Response:
        leader = await self._confirm_leader()
        jobs = tuple(leader.describe_job(job, has_history=False) for job in leader.store.state.jobs)
        return create_response(api.JobList(jobs))

    async def _get_job(self, request: web.Request) -> web.Response:
        leader = await self._confirm_leader()
        return create_response(leader.describe_job(leader.store.state.get_job(request.match_info["job_id"])))

    async def _get_funnel(self, request: web.Request) -> web.Response:
        leader, by = await self._confirm_leader(), request.query.get("by", RELEASE_ATTRIBUTE)
        return create_response(await leader.fetch_funnel(request.match_info["job_id"], by))

    async def _count_commands(self, request: web.Request) -> web.Response:
        return create_response(api.CommandCount(len((await self._confirm_leader()).store.state.commands)))

    async def _control_job(self, request: web.Request) -> web.Response:
        job_id, action = request.match_info["job_id"], request.match_info["action"]
        leader = await self._confirm_leader()
        actor = _get_actor(request)
        refusal: str | None = None

        def apply_action(state: ServiceState) -> ServiceState:
            job = _get_controlled_job(state, job_id, actor)
            if refusal and job.phase == "paused":
                raise ConflictError(refusal)
            return state.replace_job(control_job(job, action, controller=actor.subject))

        async def commit_action() -> None:
            nonlocal refusal
            async with leader.submission_lock if action == "resume" else contextlib.nullcontext():
                refusal = await explain_lost_budget(leader, job_id) if action == "resume" else None
                await apply_command(leader.store, apply_action, actor, request.query, request.path)

        # A caller that disconnects must not release the lock before the commit.
        task = asyncio.create_task(commit_action())
        task.add_done_callback(lambda _: task.cancelled() or task.exception())
        await asyncio.shield(task)
        return create_response(leader.describe_job(leader.store.state.get_job(job_id)))

    async def _stage_blob(self, request: web.Request) -> web.Response:
        leader = await self._confirm_leader()
        digest, size_bytes = request.match_info["digest"], request.content_length
        leader.blobs.store.get_path(digest)
        if size_bytes is None or size_bytes > api.MAX_BLOB_SIZE_BYTES:
            raise InvalidInputError(
                f"a blob needs a Content-Length of at most {api.MAX_BLOB_SIZE_BYTES} bytes"
            )
        subject = get_identity(request).subject
        await self._free_local_space(leader, request, size_bytes)
        with self._retention.report_deletions(subject):
            await self._staging.stage_blob(subject, digest, size_bytes, request.content, leader.store.state)
        return create_response()

    async def _free_local_space(self, leader: Leader, request: web.Request, size_bytes: int) -> None:
        await self._retention.free_space(
            leader.store,
            _get_actor(request),
            "training",
            lambda: self._space.require_local_space(leader.store.state, size_bytes),
        )

    async def _stage_segment(self, request: web.Request) -> web.Response:
        leader, digest = await self._confirm_leader(), request.match_info["digest"]
        try:
            segment = msgspec.convert(dict(request.query), api.BlobSegment, strict=False)
        except msgspec.ValidationError as error:
            raise InvalidInputError(f"invalid query of a segment: {error}") from error
        max_size_bytes = min(api.MAX_SEGMENT_SIZE_BYTES, segment.size_bytes - segment.offset)
        async with asyncio.timeout(api.compute_staging_timeout(api.MAX_SEGMENT_SIZE_BYTES)):
            data = await read_limited(request.content, max_size_bytes)
        subject = get_identity(request).subject
        await self._free_local_space(leader, request, segment.size_bytes - segment.offset)
        # A caller that disconnects must not discard the earlier segments.
        task = asyncio.create_task(
            self._staging.stage_segment(subject, digest, segment, data, leader.store.state)
        )
        task.add_done_callback(lambda _: task.cancelled() or task.exception())
        with self._retention.report_deletions(subject):
            return create_response(api.StagedSize(await asyncio.shield(task)))

    async def _send_blob(self, request: web.Request) -> web.StreamResponse:
        blobs, digest = self._require_leader().blobs, request.match_info["digest"]
        if request.method == "GET":
            await blobs.prepare_download(digest)
        # Bytes that match their digest are right on any node, but only the leader can deny that they exist.
        if not blobs.store.has_blob(digest):
            await self._confirm_leader()
            raise NotFoundError(f"blob {digest} does not exist")
        if request.method == "HEAD" and get_identity(request).role in _JOB_ROLES:
            # A submission skips the blobs that exist, so they must outlast the staging of the others.
            self._staging.pin_blobs(get_identity(request).subject, [digest])
        return await send_file(request, blobs.store.get_path(digest), digest)

    async def _add_revocation(self, request: web.Request) -> web.Response:
        return await self._require_leader().revocations.handle_revocation(request)

    async def _drain_aggregator(self, request: web.Request) -> web.Response:
        drain = await read_message(request, api.DrainRequest)
        leader = await self._confirm_leader()
        known_ids = {
            *leader.store.state.draining_node_ids,
            *(item.node_id for item in leader.pool.list_health(self._aggregator_peers)),
        }
        if drain.node_id not in known_ids:
            raise NotFoundError(f"no aggregator {drain.node_id!r} has registered")

        def set_draining(state: ServiceState) -> ServiceState:
            node_ids = set(state.draining_node_ids) - {drain.node_id}
            return replace(
                state,
                draining_node_ids=tuple(sorted(node_ids | ({drain.node_id} if drain.is_draining else set()))),
            )

        await apply_command(leader.store, set_draining, _get_actor(request), request.query, drain)
        return create_response()

    async def _sign_version(self, request: web.Request) -> web.Response:
        version = parse_index("version", request.match_info["version"])
        leader = await self._confirm_leader()
        job = leader.store.state.get_job(request.match_info["job_id"])
        return create_response(await self._signer.sign_version(leader, job, version, _get_actor(request)))

    async def _sign_file(self, request: web.Request) -> web.Response:
        message = await read_message(request, FileRequest) if request.body_exists else FileRequest()
        version, digest = parse_index("version", request.match_info["version"]), request.match_info["digest"]
        leader, actor = await self._confirm_leader(), _get_actor(request)
        leader.blobs.store.get_path(digest)  # Refuses a malformed digest.
        job = _get_controlled_job(leader.store.state, request.match_info["job_id"], actor)
        return create_response(await self._signer.sign_file(leader, job, version, actor, digest, message))

    async def _get_audit_log(self, request: web.Request) -> web.Response:
        start = parse_index("start", request.query.get("start", "0"))
        state = (await self._confirm_leader()).store.state
        return create_response(create_page(state.audit_log, state.revocations, start))

    async def _get_key_holder_audit_log(self, request: web.Request) -> web.Response:
        start = parse_index("start", request.query.get("start", "0"))
        await self._confirm_leader()
        if not (self._node.key_holders.is_configured and self._node.config.operator_holds_keys):
            return create_response(AuditLogPage((), 0))
        return create_response(await self._node.key_holders.get_audit_page(start))


def _get_controlled_job(state: ServiceState, job_id: str, actor: Actor) -> JobRecord:
    job = state.get_job(job_id)
    if actor.role != "operator" and actor.subject != job.submitter:
        raise ForbiddenError(f"{actor.subject} did not submit job {job_id}, and is not an operator")
    return job


async def _read_submission(request: web.Request, leader: Leader) -> api.JobSubmission:
    message = await read_message(request, api.ReceivedSubmission, api.MAX_SUBMISSION_SIZE_BYTES)
    api.validate_idempotency_key(message.idempotency_key)
    if message.idempotency_key is not None:
        return replace(message, job_id=derive_job_id(leader.store, message.idempotency_key))
    if not message.job_id:
        raise InvalidInputError("a submission needs a job_id or an idempotency_key")
    return message


def _get_actor(request: web.Request) -> Actor:
    return Actor(*get_identity(request))
