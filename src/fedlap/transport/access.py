"""Authentication of requests, and the roles that each route admits."""

from collections.abc import Awaitable, Callable, Collection

from aiohttp import web

from fedlap.protocol.errors import ForbiddenError, UnauthenticatedError, UnconfirmedRevocationsError
from fedlap.protocol.operator_messages import HEALTH_FALLBACK_QUERY
from fedlap.security.roles import NODE_ROLES, Role
from fedlap.security.tokens import Identity, RejectedTokenError, TokenVerifier
from fedlap.transport.request_pacer import RequestPacer
from fedlap.transport.tls.connection import get_connection

PUBLIC = None
"""The `roles` of a route that needs no token."""
IDENTITY_KEY = web.RequestKey("identity", Identity)
HEALTH_ONLY_KEY = web.RequestKey("is_health_only", bool)
"""The token may be revoked, so the reply must say nothing about jobs, models or clients."""
CONFIRMATION_KEY = web.RequestKey[Callable[[], Awaitable[None]]]("confirm_identity")
"""Repeats the check of a client's or user's token, with the node's lease."""
EXEMPTION_KEY = web.RequestKey[Callable[[], object]]("exempt_request")
"""After its call, a revocation of the caller's token no longer cancels the request."""
PACER_KEY = web.AppKey("pacer", RequestPacer)

_DEFAULT_ROLES: dict[str, Role] = {"v1": "device", "node": "coordinator", "operator": "operator"}


def protect_route(route: web.RouteDef, verifier: TokenVerifier) -> web.RouteDef:
    """Return `route` with a handler that admits only the roles in `web.post(path, handler, roles=...)`.

    Without `roles`, a path under /v1, /node or /operator admits only device, coordinator or operator.
    With `is_deferrable=False`, a request does not wait for the node's revocations to be current.
    With `has_health_fallback=True`, the handler reads HEALTH_ONLY_KEY, and callers may opt in to that.
    `on_rejection` is called with each RejectedTokenError.
    The revocation of a token cancels its open requests, and so does the end of the lease that admitted them.
    """
    options = dict(route.kwargs)
    prefix = route.path.split("/")[1]
    if "roles" not in options and prefix not in _DEFAULT_ROLES:
        raise ValueError(f"route {route.method} {route.path} must state its roles")
    roles: Collection[Role] | None = options.pop("roles") if "roles" in options else [_DEFAULT_ROLES[prefix]]
    is_deferrable = options.pop("is_deferrable", True)
    has_health_fallback = options.pop("has_health_fallback", False)
    on_rejection = options.pop("on_rejection", lambda error: None)

    async def authorise_request(request: web.Request, roles: Collection[Role]) -> Identity:
        request[IDENTITY_KEY] = identity = verify_bearer_token(
            request.headers.get("Authorization", ""), verifier
        )
        require_role(identity, roles)
        is_node = identity.role in NODE_ROLES
        get_connection(request).mark_authenticated(None if is_node else identity.subject)
        if not is_node:
            await request.app[PACER_KEY].wait_for_admission(identity.subject)
            request[CONFIRMATION_KEY] = lambda: verifier.confirm_identity(identity)
        return identity

    async def run_handler(
        request: web.Request, identity: Identity, is_health_only: bool
    ) -> web.StreamResponse:
        request[HEALTH_ONLY_KEY] = is_health_only
        async with verifier.guard_request(identity) as request[EXEMPTION_KEY]:
            return await route.handler(request)

    async def serve_caller(request: web.Request, identity: Identity) -> web.StreamResponse:
        try:
            if is_deferrable:
                await verifier.confirm_identity(identity)
            return await run_handler(request, identity, is_health_only=False)
        except UnconfirmedRevocationsError:
            if not (has_health_fallback and HEALTH_FALLBACK_QUERY.items() <= set(request.query.items())):
                raise
        return await run_handler(request, identity, is_health_only=True)

    async def handle_request(request: web.Request) -> web.StreamResponse:
        if roles is PUBLIC:
            return await route.handler(request)
        try:
            return await serve_caller(request, await authorise_request(request, roles))
        except RejectedTokenError as error:
            on_rejection(error)
            raise

    return web.RouteDef(route.method, route.path, handle_request, options)


def verify_bearer_token(authorization: str, verifier: TokenVerifier) -> Identity:
    scheme, _, token = authorization.partition(" ")
    if scheme.lower() != "bearer":
        raise UnauthenticatedError("the request has no Authorization header with a bearer token")
    return verifier.verify_token(token)


def require_role(identity: Identity, roles: Collection[Role]) -> None:
    if identity.role not in roles:
        raise ForbiddenError(
            f"this endpoint needs role {' or '.join(roles)}; the token has role {identity.role}"
        )
