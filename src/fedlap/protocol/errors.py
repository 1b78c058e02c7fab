"""Errors with a stable code, shared by the API, the client library and the command line."""

import msgspec


class FedlapError(Exception):
    """An expected failure. `code` is stable for programs; the message is for people."""

    code = "error"
    http_status = 500


class InvalidInputError(FedlapError):
    """A request, file or byte format is malformed or exceeds a limit."""

    code = "invalid_input"
    http_status = 400


class IntegrityError(FedlapError):
    """Bytes do not match their digest, or a manifest does not continue its chain."""

    code = "integrity"
    http_status = 422


class UnauthenticatedError(FedlapError):
    """The token is missing, malformed, expired or revoked."""

    code = "unauthenticated"
    http_status = 401


class ForbiddenError(FedlapError):
    """The token's role or the ticket does not permit the request."""

    code = "forbidden"
    http_status = 403


class NotFoundError(FedlapError):
    """The named job, version or blob does not exist."""

    code = "not_found"
    http_status = 404


class ConflictError(FedlapError):
    """The request does not apply to the current state."""

    code = "conflict"
    http_status = 409


class FencedError(ConflictError):
    """The receiver has seen a higher (epoch, attempt), or holds another label."""

    code = "fenced"


class UnavailableError(FedlapError):
    """The peer is unreachable, recovering, overloaded or not the leader. The caller retries."""

    code = "unavailable"
    http_status = 503

    def __init__(
        self, message: str, retry_after_seconds: float | None = None, leader_url: str | None = None
    ) -> None:
        super().__init__(message)
        self.retry_after_seconds = retry_after_seconds
        self.leader_url = leader_url


class RepairPendingError(UnavailableError):
    """The leader is fetching an intact copy of a blob. A repair that stalls ends with another error."""

    code = "repair_pending"


class OverloadedError(UnavailableError):
    """The leader's queue has no capacity. The caller returns to the same node after `retry_after_seconds`."""

    code = "overloaded"


class BodyTooLargeError(UnavailableError):
    """A proxy has answered with status 413. The caller may send a shorter body."""


class TokenRefusedError(UnavailableError):
    """One replica gives no status because it refuses the token. Its clock or its keys may be the cause."""


UNKNOWN_REVOCATIONS_TEXT = "cannot know which tokens are revoked"


class UnconfirmedRevocationsError(UnavailableError):
    """The node's revocation list does not have the token, but may be outdated."""


class ErrorReply(msgspec.Struct, frozen=True, omit_defaults=True):
    """Body of every response with status 400 or above."""

    code: str
    message: str
    retry_after_seconds: float | None = None
    leader_url: str | None = None


def describe_error(error: Exception) -> str:
    """Return the type and the first line of a library's error."""
    return f"{type(error).__name__}: {next(iter(str(error).strip().splitlines()), '')}"
