"""The caller of a change. A change outlasts its request, so it needs its own check of the token."""

import asyncio
from contextvars import ContextVar

from fedlap.protocol.accountability import Actor
from fedlap.security.roles import NODE_ROLES
from fedlap.security.tokens import Identity, RejectedTokenError, TokenVerifier

current_caller = ContextVar[Identity | None]("current_caller", default=None)
"""Of the request that the current task serves."""


def get_audited_actor() -> Actor | None:
    """A coordinator deletes a key only after its job's end, which the cluster records."""
    caller = current_caller.get()
    return Actor(*caller) if caller and caller.role not in NODE_ROLES else None


class CallerCheckingLock(asyncio.Lock):
    """Raises RejectedTokenError on entry if `current_caller` is revoked by then."""

    def __init__(self, verifier: TokenVerifier) -> None:
        super().__init__()
        self._verifier = verifier

    async def __aenter__(self) -> None:
        await self.acquire()
        if (caller := current_caller.get()) and self._verifier.is_revoked(caller):
            self.release()
            raise RejectedTokenError(caller, "revoked")
