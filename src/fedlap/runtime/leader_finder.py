"""Requests to whichever node of a replicated group leads."""

import itertools
import logging
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import TypeVar

from fedlap.protocol.errors import (
    FedlapError,
    OverloadedError,
    RepairPendingError,
    UnauthenticatedError,
    UnavailableError,
)
from fedlap.runtime.retry import Backoff

ResultT = TypeVar("ResultT")

logger = logging.getLogger(__name__)


class LeaderFinder:
    def __init__(self, urls: Sequence[str], name: str) -> None:
        """`name` stands for the leader in error messages."""
        self._urls = urls
        # Independent of redirects, so that a stale one cannot trap the search between two nodes.
        self._candidate_urls = itertools.cycle(urls)
        self._name = name
        self._leader_url = next(self._candidate_urls)

    async def run_on_leader(
        self,
        operation: Callable[[str], Awaitable[ResultT]],
        retry_seconds: float,
        get_progress: Callable[[], int] = int,
    ) -> ResultT:
        """Retry `operation(url)`. `retry_seconds` start at the first failure after `get_progress` changed.

        A RepairPendingError counts as progress. An OverloadedError is raised at once.

        One node's UnauthenticatedError may be due to its clock or its outdated keys. It is raised only if
        that node is the leader, or once all nodes were asked and a majority refuses.
        """
        backoff = Backoff(0.02, 0.5)
        progress, deadline = -1, 0.0
        errors: dict[str, FedlapError] = {}
        named_url: str | None = None
        while True:
            url = self._leader_url
            try:
                return await operation(url)
            except OverloadedError:
                raise
            except RepairPendingError as error:
                logger.warning("waiting, because %s", error)
                progress = -1
                await backoff.sleep()
            except (UnavailableError, UnauthenticatedError) as error:
                is_first_refusal = isinstance(error, UnauthenticatedError) and url not in errors
                errors[url] = error
                is_leader_refusal = isinstance(error, UnauthenticatedError) and url == named_url
                named_url = error.leader_url if isinstance(error, UnavailableError) else None
                # Of several concurrent requests that fail at one node, only the first moves on.
                if url == self._leader_url:
                    self._leader_url = named_url or next(self._candidate_urls)
                self._raise_majority_refusal(errors)
                if is_leader_refusal:
                    raise UnauthenticatedError(f"{error} (the answer of the leader at {url})") from error
                if is_first_refusal:
                    continue
                if progress != get_progress():
                    progress, deadline = get_progress(), time.monotonic() + retry_seconds
                if time.monotonic() >= deadline:
                    cause = errors.get(
                        named_url or url, error
                    )  # A redirect does not say why the leader fails.
                    raise UnavailableError(
                        f"no {self._name} answered within {retry_seconds:g} s (last error: {cause}); "
                        "see `fedlap cluster status`"
                    ) from error
                await backoff.sleep()

    def _raise_majority_refusal(self, errors: Mapping[str, FedlapError]) -> None:
        refusals = [error for error in errors.values() if isinstance(error, UnauthenticatedError)]
        if errors.keys() >= set(self._urls) and 2 * len(refusals) > len(self._urls):
            raise refusals[0]
