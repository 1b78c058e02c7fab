"""Commands that another one can undo take effect once, however late a copy of their request arrives."""

from collections.abc import Callable

from msgspec.structs import replace

from fedlap.coordinator.state.service_state import CommandOutcome, ServiceState
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.accountability import Actor
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.errors import ConflictError
from fedlap.protocol.operator_messages import COMMAND_ID_PARAMETER

_REMEMBERED_COMMAND_COUNT = 4096
_KEY_LENGTH = 20


async def apply_command(
    store: StateStore,
    transition: Callable[[ServiceState], ServiceState],
    actor: Actor,
    command_id: str | None,
    target: object,
) -> None:
    """Commit `transition` with its outcome, unless a command with this id, subject and `target` has one.

    Without `command_id`, a second request may be a copy or a new command, so it must change nothing.
    """
    key = compute_digest(encode_message((actor.subject, command_id or None, target)))[:_KEY_LENGTH]

    def find_outcome(state: ServiceState) -> CommandOutcome | None:
        return next((item for item in state.commands[-_REMEMBERED_COMMAND_COUNT:] if item.key == key), None)

    refusal: str | None = None

    def apply_once(state: ServiceState) -> ServiceState:
        nonlocal refusal
        if (outcome := find_outcome(state)) is None:
            try:
                state = transition(state)
            except ConflictError as error:
                refusal = str(error)
            return replace(state, commands=state.commands.append(CommandOutcome(key, refusal)))
        if command_id:
            refusal = outcome.refusal
        elif transition(state) != state:
            refusal = (
                f"{actor.subject} has sent this request before, and a copy must not undo a later command; "
                f"send a new command with a new ?{COMMAND_ID_PARAMETER}=, as fedlap does from 0.4.0 on"
            )
        return state

    await store.update_state(apply_once, actor)
    if refusal is not None:
        raise ConflictError(refusal)
