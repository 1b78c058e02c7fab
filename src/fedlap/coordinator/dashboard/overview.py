"""The one document that the dashboard polls. Any coordinator assembles it from all coordinators."""

import asyncio
from collections.abc import Callable

import aiohttp
import msgspec
from aiohttp import web
from msgspec.structs import replace

from fedlap.coordinator.clock import get_time
from fedlap.coordinator.dashboard.budgets import BudgetCache, BudgetView
from fedlap.coordinator.dashboard.job_view import (
    JobView,
    apply_cluster_problems,
    create_job_view,
)
from fedlap.coordinator.diagnosis import NodeRow, Problem, diagnose_cluster, list_node_rows
from fedlap.coordinator.leader import Leader
from fedlap.protocol.attributes import RELEASE_ATTRIBUTE
from fedlap.protocol.encoding import MessageT, decode_message
from fedlap.protocol.errors import FedlapError, TokenRefusedError, UnauthenticatedError, UnavailableError
from fedlap.protocol.funnel import Funnel
from fedlap.protocol.operator_messages import (
    HEALTH_FALLBACK_QUERY,
    NODE_STATUS_PATH,
    CoordinatorStatus,
    JobPhase,
)
from fedlap.runtime.node import NodeContext
from fedlap.security.roles import USER_ROLES
from fedlap.transport.access import PUBLIC, protect_route
from fedlap.transport.middleware import create_error_response
from fedlap.transport.server import create_response

OVERVIEW_PATH = "/dashboard/overview"  # GET ?job=ID&by=ATTRIBUTE -> Overview; every coordinator answers
_JOBS_PATH = "/dashboard/jobs"  # GET ?job=ID&by=ATTRIBUTE -> JobsOverview; the leader answers

# Above the leader's timeout for probing the key holders. Twice this is below the page's request timeout.
_PEER_TIMEOUT = aiohttp.ClientTimeout(total=2.5)
# The page may come from any address of a coordinator, such as a tunnel. A browser never attaches a bearer
# token by itself, so another site gains nothing from these headers.
_CROSS_ORIGIN_HEADERS = {
    "Access-Control-Allow-Origin": "*",
    "Access-Control-Allow-Headers": "Authorization",
    "Access-Control-Max-Age": "600",
    "Cache-Control": "no-store",
}


class JobEntry(msgspec.Struct, frozen=True):
    job_id: str
    name: str
    phase: JobPhase
    latest_version: int
    round_count: int


class JobsOverview(msgspec.Struct, frozen=True):
    entries: list[JobEntry]
    selected: JobView | None
    """The requested job if it exists, or else the oldest that runs or is paused, or the last that ran."""
    funnel: Funnel | None = None
    budgets: BudgetView | None = None
    """None until the key holders have answered."""


class Overview(msgspec.Struct, frozen=True, kw_only=True):
    node_id: str
    """The coordinator that assembled this document."""
    coordinator_urls: dict[str, str]
    leader_id: str | None
    problems: tuple[Problem, ...]
    notices: tuple[Problem, ...]
    halted_job_ids: tuple[str, ...]
    nodes: list[NodeRow]
    jobs: JobsOverview | None
    """None unless a majority has just confirmed the leader's state."""


class OverviewApi:
    def __init__(self, node: NodeContext, require_leader: Callable[[], Leader]) -> None:
        self._node = node
        self._require_leader = require_leader
        self._budgets = BudgetCache()
        self._urls = {peer.node_id: peer.url for peer in node.config.coordinators}
        route = web.get(OVERVIEW_PATH, self._get_overview, roles=USER_ROLES, has_health_fallback=True)
        self._get_authorised_overview = protect_route(route, node.verifier).handler
        self.routes = [
            web.options(OVERVIEW_PATH, self._answer_preflight, roles=PUBLIC),
            web.get(OVERVIEW_PATH, self._get_cross_origin_overview, roles=PUBLIC),
            web.get(_JOBS_PATH, self._get_jobs, roles=USER_ROLES),
        ]

    async def _answer_preflight(self, request: web.Request) -> web.Response:
        return web.Response(status=204, headers=_CROSS_ORIGIN_HEADERS)

    async def _get_cross_origin_overview(self, request: web.Request) -> web.StreamResponse:
        """Check the token here, because a page cannot read a refusal without the cross-origin headers."""
        try:
            response = await self._get_authorised_overview(request)
        except FedlapError as error:
            response = create_error_response(error)
        response.headers.update(_CROSS_ORIGIN_HEADERS)
        return response

    async def _get_overview(self, request: web.Request) -> web.Response:
        urls = self._urls.values()
        statuses = await asyncio.gather(
            *(self._forward_request(request, url + NODE_STATUS_PATH, CoordinatorStatus) for url in urls)
        )
        report = diagnose_cluster(dict(zip(urls, statuses, strict=True)))
        jobs = None
        if report.leader_id is not None:
            jobs = await self._forward_request(
                request, self._urls[report.leader_id] + _JOBS_PATH, JobsOverview
            )
        if isinstance(jobs, JobsOverview) and jobs.selected is not None:
            jobs = replace(jobs, selected=apply_cluster_problems(jobs.selected, report))
        return create_response(
            Overview(
                node_id=self._node.config.node_id,
                coordinator_urls=self._urls,
                leader_id=report.leader_id,
                problems=report.problems,
                notices=report.notices,
                halted_job_ids=report.halted_job_ids,
                nodes=list_node_rows(report),
                jobs=jobs if isinstance(jobs, JobsOverview) else None,
            )
        )

    async def _forward_request(
        self, request: web.Request, url: str, reply_type: type[MessageT]
    ) -> MessageT | UnavailableError:
        """Send the user's own token, so that every coordinator applies its keys and revocations."""
        try:
            async with self._node.http.request(
                "GET",
                url,
                params={key: request.query.get(key, "") for key in ("job", "by")} | HEALTH_FALLBACK_QUERY,
                headers={"Authorization": request.headers["Authorization"]},
                timeout=_PEER_TIMEOUT,
            ) as response:
                return decode_message(await response.read(), reply_type)
        except UnavailableError as error:
            return error
        except UnauthenticatedError as error:
            return TokenRefusedError(str(error))

    async def _get_jobs(self, request: web.Request) -> web.Response:
        leader = self._require_leader()
        await leader.store.confirm_state()
        state, job_id = leader.store.state, request.query.get("job")
        by = request.query.get("by") or RELEASE_ATTRIBUTE
        job, now = state.find_job(job_id or "") or next(iter(state.list_monitored_jobs()), None), get_time()
        return create_response(
            JobsOverview(
                [
                    JobEntry(job.job_id, job.spec.name, job.phase, job.latest_version, job.spec.rounds)
                    for job in state.jobs
                ],
                None if job is None else create_job_view(leader.describe_job(job), now),
                None if job is None else await leader.fetch_funnel(job.job_id, by),
                self._budgets.get_view(leader),
            )
        )
