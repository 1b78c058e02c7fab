"""Commands that another one can undo take effect once, however late a copy of their request arrives."""

from collections.abc import Callable

from msgspec.structs import replace

from fedlap.coordinator.state.service_state import CommandOutcome, ServiceState
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.accountability import Actor
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.errors import ConflictError

_REMEMBERED_COMMAND_COUNT = 4096
_KEY_LENGTH = 20


async def apply_command(
    store: StateStore,
    transition: Callable[[ServiceState], ServiceState],
    actor: Actor,
    command_id: str | None,
    target: object,
) -> None:
    """Commit `transition` with its outcome, unless a command with this id, subject and `target` has one."""
    if command_id is None:
        return await store.update_state(transition, actor)
    key = compute_digest(encode_message((actor.subject, command_id, target)))[:_KEY_LENGTH]

    def find_outcome(state: ServiceState) -> CommandOutcome | None:
        return next((item for item in state.commands[-_REMEMBERED_COMMAND_COUNT:] if item.key == key), None)

    def apply_once(state: ServiceState) -> ServiceState:
        if find_outcome(state) is not None:
            return state
        try:
            state, refusal = transition(state), None
        except ConflictError as error:
            refusal = str(error)
        return replace(state, commands=state.commands.append(CommandOutcome(key, refusal)))

    await store.update_state(apply_once, actor)
    if (outcome := find_outcome(store.state)) is not None and outcome.refusal is not None:
        raise ConflictError(outcome.refusal)
