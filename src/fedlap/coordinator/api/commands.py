"""Commands that another one can undo take effect once, however late a copy of their request arrives."""

from collections.abc import Callable, Mapping

import msgspec
from msgspec.structs import replace

from fedlap.coordinator.state.service_state import CommandOutcome, ServiceState
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.accountability import Actor
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.errors import ConflictError, FencedError, InvalidInputError, NotFoundError
from fedlap.protocol.operator_messages import CommandQuery

_KEY_LENGTH = 20
_MAX_REFUSAL_LENGTH = 300


async def apply_command(
    store: StateStore,
    transition: Callable[[ServiceState], ServiceState],
    actor: Actor,
    parameters: Mapping[str, str],
    target: object,
) -> None:
    """Commit `transition` with its outcome, unless a command with this id, subject and `target` has one."""
    query = _parse_query(parameters)
    key = compute_digest(encode_message((actor.subject, query.command_id, target)))[:_KEY_LENGTH]
    outcome = CommandOutcome(key, None)

    def apply_once(state: ServiceState) -> ServiceState:
        nonlocal outcome
        if recorded := next((item for item in state.commands if item.key == key), None):
            outcome = recorded
            return state
        if query.command_count not in (None, len(state.commands)):
            raise FencedError(
                f"command_count is {query.command_count}, but the cluster has {len(state.commands)} commands"
            )
        try:
            state = transition(state)
        except (ConflictError, NotFoundError) as error:
            outcome = CommandOutcome(key, str(error)[:_MAX_REFUSAL_LENGTH], isinstance(error, NotFoundError))
        return replace(state, commands=state.commands.append(outcome))

    await store.update_state(apply_once, actor)
    if outcome.refusal is not None:
        raise (NotFoundError if outcome.is_target_missing else ConflictError)(outcome.refusal)


def _parse_query(parameters: Mapping[str, str]) -> CommandQuery:
    if not parameters.get("command_id"):
        raise InvalidInputError(
            "the query needs command_id: a text that is new for each command, and the same in its retries"
        )
    try:
        return msgspec.convert(dict(parameters), CommandQuery, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid query of a command: {error}") from error
