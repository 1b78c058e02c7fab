"""Pins that last as long as the operation that took them, however slow its replication is."""

import contextlib
from collections.abc import Iterator
from contextvars import ContextVar


class PinScope:
    is_open = True


current_scope: ContextVar[PinScope | None] = ContextVar("pin_scope", default=None)


@contextlib.contextmanager
def hold_pins() -> Iterator[None]:
    """Until the exit, keep every blob that this task, or one that it starts, writes or pins."""
    token = current_scope.set(scope := PinScope())
    try:
        yield
    finally:
        scope.is_open = False
        current_scope.reset(token)
