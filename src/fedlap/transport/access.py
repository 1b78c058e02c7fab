"""Authentication of requests, and the roles that each route admits."""

from collections.abc import Collection

from aiohttp import web

from fedlap.protocol.errors import ForbiddenError, UnauthenticatedError
from fedlap.security.roles import NODE_ROLES, Role
from fedlap.security.tokens import Identity, TokenVerifier
from fedlap.transport.request_body import get_connection
from fedlap.transport.request_pacer import RequestPacer

PUBLIC = None
"""The `roles` of a route that needs no token."""
IDENTITY_KEY = web.RequestKey("identity", Identity)
PACER_KEY = web.AppKey("pacer", RequestPacer)

_DEFAULT_ROLES: dict[str, Role] = {"v1": "device", "node": "coordinator", "operator": "operator"}


def protect_route(route: web.RouteDef, verifier: TokenVerifier) -> web.RouteDef:
    """Return `route` with a handler that admits only the roles in `web.post(path, handler, roles=...)`.

    Without `roles`, a path under /v1, /node or /operator admits only device, coordinator or operator.
    With `is_deferrable=False`, a request does not wait for the node's revocations to be current.
    """
    options = dict(route.kwargs)
    prefix = route.path.split("/")[1]
    if "roles" not in options and prefix not in _DEFAULT_ROLES:
        raise ValueError(f"route {route.method} {route.path} must state its roles")
    roles: Collection[Role] | None = options.pop("roles") if "roles" in options else [_DEFAULT_ROLES[prefix]]
    is_deferrable = options.pop("is_deferrable", True)

    async def handle_request(request: web.Request) -> web.StreamResponse:
        if roles is not PUBLIC:
            request[IDENTITY_KEY] = identity = _authorise_request(request, verifier, roles)
            is_node = identity.role in NODE_ROLES
            get_connection(request).mark_authenticated(None if is_node else identity.subject)
            if not is_node:
                await request.app[PACER_KEY].wait_for_admission(identity.subject)
            if is_deferrable:
                await verifier.confirm_identity(identity)
        return await route.handler(request)

    return web.RouteDef(route.method, route.path, handle_request, options)


def _authorise_request(request: web.Request, verifier: TokenVerifier, roles: Collection[Role]) -> Identity:
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer":
        raise UnauthenticatedError("the request has no Authorization header with a bearer token")
    identity = verifier.verify_token(token)
    if identity.role not in roles:
        raise ForbiddenError(
            f"this endpoint needs role {' or '.join(roles)}; the token has role {identity.role}"
        )
    return identity
