"""Replaces a token that the service refuses, and follows changes of the enrolment."""

import asyncio
import inspect
import logging
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

from fedlap.protocol.errors import InvalidInputError, UnauthenticatedError, UnavailableError
from fedlap.protocol.privacy import Enrolment
from fedlap.runtime.retry import Backoff
from fedlap.security.tokens import read_unverified_claims
from fedlap.transport.config import AccessProfile, load_access_profile

logger = logging.getLogger(__name__)

__all__ = ["AccessProfile", "TokenHook", "TokenSource", "create_profile_reader", "load_access_profile"]

TokenHook = Callable[[], str | AccessProfile | Awaitable[str | AccessProfile]]
"""Returns a new token, or a profile with a new token and enrolment. Unless async, it runs on a thread.

An awaitable result is awaited on the event loop.
It is called after a 401, and while the key holders refuse the credential or a job has an unknown identity key
of theirs. Only a profile replaces those.

It raises UnauthenticatedError if it has none, which ends a client that the service refuses. After any
other error it is called again later.
"""

_RETRY_RANGE_SECONDS = (1.0, 600.0)


class _ProfileReader:
    def __init__(self, path: Path, profile: AccessProfile, enrolment_path: Path | None) -> None:
        self._path = Path(path).absolute()
        self._token = profile.token
        self._enrolment_path = Path(enrolment_path).absolute() if enrolment_path else None
        self._last_warning = ""

    def __call__(self) -> AccessProfile:
        profile = load_access_profile(self._path, self._enrolment_path)
        refused_token, self._token = self._token, profile.token
        if profile.token == refused_token:
            raise UnauthenticatedError(f"{self._path} has no other token")
        return profile

    def read_enrolment(self, client_id: str) -> Enrolment | None:
        """Return None if the files have none for `client_id`, as while they are being copied."""
        try:
            profile = load_access_profile(self._path, self._enrolment_path)
            if (subject := read_unverified_claims(profile.token).sub) != client_id:
                raise InvalidInputError(f"{self._path} is the profile of {subject}, not of {client_id}")
        except (OSError, InvalidInputError) as error:
            if str(error) != self._last_warning:
                logger.warning("the client keeps its previous enrolment: %s", error)
            self._last_warning = str(error)
            return None
        self._last_warning = ""
        return profile.privacy


def create_profile_reader(
    path: Path, profile: AccessProfile, enrolment_path: Path | None = None
) -> TokenHook:
    """Return a hook that reads the file of `profile` again, and ends the client if its token is the same.

    A client with this hook also reads its enrolment again after every check-in.
    """
    return _ProfileReader(path, profile, enrolment_path)


async def _run_hook(hook: TokenHook) -> str | AccessProfile:
    result = hook() if inspect.iscoroutinefunction(hook) else await asyncio.to_thread(hook)
    return await result if isinstance(result, Awaitable) else result


class TokenSource:
    def __init__(self, token: str, hook: TokenHook | None) -> None:
        self.client_id = read_unverified_claims(token).sub
        self.enrolment: Enrolment | None = None
        """That of the hook's last profile."""
        self.is_credential_refused = False
        """The key holders' last verdict was "envelope", and the hook has returned no other since."""
        self._token = token
        self._hook = hook
        self._backoff = Backoff(*_RETRY_RANGE_SECONDS)
        self._credential_backoff = Backoff(*_RETRY_RANGE_SECONDS)
        self._refreshed_at = self._called_at = -float("inf")
        self._next_refresh_at = self._next_credential_call_at = -float("inf")
        self._refresh: asyncio.Future[str | AccessProfile] | None = None
        self._final_reason: str | None = None
        self._has_call_failed = False
        self._accepting_urls: set[str] = set()
        """The servers that have accepted the token since the hook's last call."""
        self._lock = asyncio.Lock()

    @property
    def is_renewal_pending(self) -> bool:
        """The hook failed to replace a refused credential, and is called again."""
        return self.is_credential_refused and self._has_call_failed

    def get_token(self, origin: str) -> str:
        return self._token

    async def reload_enrolment(self) -> None:
        """Read the profile's file again. Any other hook is called only while the credential is refused."""
        if isinstance(self._hook, _ProfileReader):
            enrolment = await asyncio.to_thread(self._hook.read_enrolment, self.client_id)
            self.enrolment = enrolment or self.enrolment
        elif not self.is_credential_refused:
            self._credential_backoff.reset()
        elif self._hook is not None:
            # A refusal that overtook a running call would end the client's part in the job.
            async with self._lock:
                is_due = self.is_credential_refused and self._next_credential_call_at <= time.monotonic()
                if is_due:
                    self._next_credential_call_at = (
                        time.monotonic() + self._credential_backoff.compute_delay()
                    )
                if is_due or self._refresh is not None:
                    await self._call_hook(self._hook, "the key holders refused the credential")

    def record_acceptance(self, url: str, sent_at: float) -> None:
        if max(self._called_at, self._refreshed_at) < sent_at:
            self._accepting_urls.add(url)

    async def replace_token(self, error: UnauthenticatedError, sent_at: float, url: str = "") -> None:
        """Return once the token is newer than the one that a request sent to `url` at `sent_at`.

        Raise UnavailableError if a later call of the hook may bring one, and else UnauthenticatedError.
        """
        if self._hook is None:
            raise error
        async with self._lock:
            # A server that refuses a token which it had accepted shows that the last renewal had succeeded.
            has_expired = url in self._accepting_urls and self._refreshed_at < sent_at
            if has_expired or sent_at - self._next_refresh_at > _RETRY_RANGE_SECONDS[1]:
                self._backoff.reset()
                self._next_refresh_at = -float("inf")
            # An earlier "no token" is neither final nor a reason to wait: the hook may have one by now.
            is_due = (
                self._called_at < sent_at if self._final_reason else self._next_refresh_at <= time.monotonic()
            )
            if self._refresh is not None or (self._refreshed_at < sent_at and is_due):
                if self._refresh is None and not self._final_reason:
                    self._next_refresh_at = time.monotonic() + self._backoff.compute_delay()
                await self._call_hook(self._hook, str(error))
        if self._refreshed_at < sent_at <= self._called_at and self._final_reason:
            raise UnauthenticatedError(f"{error}; {self._final_reason}")
        if self._refreshed_at < sent_at:
            raise UnavailableError(str(error))

    async def _call_hook(self, hook: TokenHook, reason: str) -> None:
        """If the caller is cancelled, the next one takes over the running call."""
        if self._refresh is None:
            logger.info("asking for a new token: %s", reason)
            self._called_at = time.monotonic()
            self._accepting_urls.clear()
            self._refresh = asyncio.create_task(_run_hook(hook))
        await asyncio.wait([self._refresh])
        refresh, self._refresh = self._refresh, None
        self._final_reason = self._adopt_result(refresh)

    def _adopt_result(self, refresh: asyncio.Future[str | AccessProfile]) -> str | None:
        """Return the reason if the hook has no token for this client."""
        self._has_call_failed = False
        try:
            return self.adopt_profile(refresh.result())
        except UnauthenticatedError as error:
            return str(error) or "refresh_token has no token"
        except Exception as error:
            logger.warning("refresh_token failed, and is called again later: %r", error)
            self._has_call_failed = True
            return None

    def adopt_profile(self, result: str | AccessProfile) -> str | None:
        """Return the reason if `result` is not for this client."""
        token = result if isinstance(result, str) else result.token
        if (client_id := read_unverified_claims(token).sub) != self.client_id:
            return f"the new token is for {client_id}, not for {self.client_id}"
        self._token, self._refreshed_at = token, time.monotonic()
        if isinstance(result, AccessProfile) and result.privacy is not None:
            self.is_credential_refused &= self.enrolment in (None, result.privacy)
            self.enrolment = result.privacy
        return None
