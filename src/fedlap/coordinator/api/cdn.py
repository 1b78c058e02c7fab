"""The operator's commands for signed URLs."""

import secrets
from collections.abc import Callable

from aiohttp import web
from msgspec.structs import replace

from fedlap.coordinator.api.commands import apply_command
from fedlap.coordinator.leader import Leader
from fedlap.coordinator.state.service_state import ServiceState
from fedlap.protocol.accountability import Actor
from fedlap.protocol.cdn import CDN_COMMAND_PATH, CdnCommand, CdnReply, CdnSettings
from fedlap.protocol.errors import ConflictError, InvalidInputError
from fedlap.transport.server import create_response, get_identity, read_message

# Some CDNs accept keys of at most 32 characters.
_KEY_SIZE_BYTES = 16
# Callers wait 10 s for a reply.
_WAIT_SECONDS = 4.0


def create_cdn_route(require_leader: Callable[[], Leader]) -> web.RouteDef:
    async def handle_command(request: web.Request) -> web.Response:
        command, actor = await read_message(request, CdnCommand), Actor(*get_identity(request))
        store = (leader := require_leader()).store
        await store.confirm_state()
        await apply_command(store, lambda state: _change_cdn(state, command), actor, request.query, command)
        settings = store.state.cdn
        return create_response(CdnReply(settings, await leader.revocations.wait_for_renewal(_WAIT_SECONDS)))

    return web.post(CDN_COMMAND_PATH, handle_command, roles=["operator"])


def _change_cdn(state: ServiceState, command: CdnCommand) -> ServiceState:
    new_key = secrets.token_hex(_KEY_SIZE_BYTES)
    if command.action == "disable":
        return replace(state, cdn=None)
    if command.action == "rotate":
        if state.cdn is None:
            raise ConflictError("there is no key to rotate; see `fedlap cdn enable`")
        return replace(state, cdn=replace(state.cdn, key=new_key))
    if command.url is None:
        raise InvalidInputError('the action "enable" needs a url')
    key = state.cdn.key if state.cdn else new_key
    return replace(state, cdn=CdnSettings(command.url, command.lifetime_seconds, key))
