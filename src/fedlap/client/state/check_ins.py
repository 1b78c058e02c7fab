"""Check-ins: which server to ask, for how long it may hold the request, and which replies to ignore."""

import logging
import random
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from fedlap.client.state.operations import Ended, SendCheckIn, Sleep
from fedlap.client.state.servers import defer_failed_sites
from fedlap.protocol.device_messages import MAX_WAIT_SECONDS, CheckIn, CheckInReply, RecordPosition
from fedlap.protocol.errors import FedlapError, NotFoundError, UnavailableError
from fedlap.runtime.retry import Backoff

logger = logging.getLogger(__name__)

_HOLD_FRACTION = 0.25
"""Part of the stall timeout for which a check-in is held past the expected announcement."""
_MAX_FIRST_TIMEOUT_SECONDS = 3.0
_MAX_TIMEOUT_SECONDS = 30.0
_MAX_RELEASE_TIMEOUT_SECONDS = 2.0
_MIN_UNINVITED_BACKOFF_SECONDS = 60.0
"""Lower bound on the backoff's limit. At 5 s, the retries of 20,000 clients keep a server overloaded."""


def is_other_cluster(position: RecordPosition | None, earlier: RecordPosition | None) -> bool:
    """Servers before release 0.3.0 have no cluster_id, so an upgrade is no change of cluster."""
    cluster_ids = {item.cluster_id for item in (position, earlier) if item is not None}
    return len(cluster_ids - {""}) > 1


class CheckIns:
    """Stays with the listed aggregator that last answered. After a failure it asks every other server."""

    def __init__(self, coordinator_urls: Sequence[str]) -> None:
        self.operation: SendCheckIn | Sleep | None = None
        self.reply = CheckInReply(is_invited=False)
        """The last accepted reply."""
        self.position: RecordPosition | None = None
        self._coordinator_urls = coordinator_urls
        self._url = random.choice(coordinator_urls)
        self._failed_urls: tuple[str, ...] = ()
        self._avoided_urls: set[str] = set()
        """The servers that have failed since one last answered that is not a draining aggregator."""
        self._refusals: tuple[Exception, ...] = ()
        """The errors of _failed_urls that a retry with the same token would not change."""
        self._backoff: Backoff | None = None
        self._timeout_factor = 1.0
        self._site = ""
        self._remote_reply_count = 0

    @property
    def is_retrying(self) -> bool:
        return self._backoff is not None

    def get_route(self) -> tuple[str, str] | None:
        """Return ClientRecord.check_in_route."""
        return None if self._url in self._coordinator_urls else (self._coordinator_urls[0], self._url)

    def restore_route(self, route: tuple[str, str] | None) -> None:
        """Skip the coordinators' redirect, which would cost them a handshake for each task of each device."""
        if route is not None and route[0] in self._coordinator_urls:
            self._url = route[1]

    def advance(self, create_request: Callable[[], CheckIn], should_hold: bool) -> None:
        if self.operation is not None:
            return
        request, reply = create_request(), self.reply
        timeout_seconds = stall_seconds = reply.stall_timeout_seconds
        if not request.is_invited:
            timeout_seconds = min(stall_seconds, _MAX_FIRST_TIMEOUT_SECONDS)
        if should_hold and not self.is_retrying:
            expected_seconds = reply.next_announcement_seconds
            expected_seconds = stall_seconds if expected_seconds is None else max(expected_seconds, 0.0)
            wait_seconds = min(expected_seconds + _HOLD_FRACTION * stall_seconds, MAX_WAIT_SECONDS)
            request = replace(request, state_tag=reply.state_tag, wait_seconds=wait_seconds)
            timeout_seconds *= 1 - _HOLD_FRACTION
        timeout_seconds = min(self._timeout_factor * timeout_seconds, _MAX_TIMEOUT_SECONDS)
        self.operation = SendCheckIn(self._url, request, request.wait_seconds + timeout_seconds)

    def create_release(self, request: CheckIn) -> SendCheckIn | None:
        """Return one short attempt to give up the invitation, if there is one."""
        timeout_seconds = min(self.reply.stall_timeout_seconds, _MAX_RELEASE_TIMEOUT_SECONDS)
        return SendCheckIn(self._url, request, timeout_seconds) if self.reply.is_invited else None

    def handle(
        self, ended: Ended, aggregator_urls: Sequence[str], verified_head: tuple[str, int], site: str = ""
    ) -> CheckInReply | None:
        """Return the reply if it is accepted. `verified_head` is (descriptor digest, latest version)."""
        self.operation = None
        if isinstance(ended.operation, Sleep):
            return None
        try:
            self.reply = self._check_order(ended.get_result(), *verified_head)
        except FedlapError as error:
            is_routine = self.reply.aggregators or getattr(error, "leader_url", None)
            logger.log(logging.DEBUG if is_routine else logging.INFO, "retrying: %s", error)
            self._choose_next_server(error, aggregator_urls)
            return None
        if self.reply.message:
            logger.warning("not invited: %r", self.reply.message)
        is_unchanged = self.reply.position == self.position
        self.position = self.reply.position or self.position
        self._failed_urls, self._refusals, self._backoff, self._timeout_factor = (), (), None, 1.0
        # A client without an open connection chooses again, so that a restarted aggregator gets its share.
        if not any(item.url == self._url and item.is_draining for item in self.reply.aggregators):
            self._avoided_urls.clear()
        urls = [item.url for item in self.reply.aggregators if not item.is_draining]
        urls = [url for url in urls if url not in self._avoided_urls]
        near_urls = [item.url for item in self.reply.aggregators if item.site == site and item.url in urls]
        kept_urls = near_urls if self._is_return_due(site, near_urls, is_unchanged) else urls
        if urls and not (self.reply.is_invited and self._url in kept_urls):
            self._url = random.choice(near_urls or urls)
        return self.reply

    def _is_return_due(self, site: str, near_urls: Sequence[str], is_unchanged: bool) -> bool:
        """Move to a new `site` at once, and after a failure there retry at doubling intervals."""
        is_new, self._site = site != self._site, site
        if is_new or not near_urls or self._url in near_urls:
            self._remote_reply_count = 0
            return is_new
        # Just after a change of position, another aggregator may still answer from the previous one.
        self._remote_reply_count += is_unchanged
        return is_unchanged and self._remote_reply_count > 1 and self._remote_reply_count.bit_count() == 1

    def _check_order(self, reply: CheckInReply, descriptor_digest: str, version: int) -> CheckInReply:
        if reply.position and self.position and reply.position.precedes(self.position):
            raise UnavailableError(f"{self._url} answered from {reply.position} after {self.position}")
        # Lineages have no order, so only a server that a leader reaches can show which one is current.
        lineage_ids = {item.lineage_id for item in (reply.position, self.position) if item is not None}
        if len(lineage_ids) > 1 and not reply.has_leader:
            raise UnavailableError(f"{self._url} has no leader, and answered from another lineage")
        if is_other_cluster(reply.position, self.position):
            return reply
        job = reply.job
        if job is None or job.descriptor_digest != descriptor_digest or job.latest_version >= version:
            return reply
        if job.is_finished:
            return replace(reply, job=None)  # A restore ended the job below the client's version.
        raise UnavailableError(f"{self._url} announced version {job.latest_version} after {version}")

    def _choose_next_server(self, error: Exception, aggregator_urls: Sequence[str]) -> None:
        if self._backoff is None:
            limit_seconds = max(self.reply.retry_after_seconds, _MIN_UNINVITED_BACKOFF_SECONDS)
            invited_limit_seconds = max(self.reply.stall_timeout_seconds / 2, 0.1)
            self._backoff = Backoff(0.1, invited_limit_seconds if self.reply.is_invited else limit_seconds)
        if isinstance(error.__cause__, TimeoutError):
            # A server that a whole cohort connects to is slow, and each retry costs it a handshake.
            self._timeout_factor = min(1.5 * self._timeout_factor, _MAX_TIMEOUT_SECONDS)
        self._failed_urls += (self._url,)
        self._avoided_urls.add(self._url)
        if not isinstance(error, UnavailableError | NotFoundError):
            self._refusals += (error,)
        coordinator_urls = random.sample(self._coordinator_urls, len(self._coordinator_urls))
        aggregator_urls = defer_failed_sites(aggregator_urls, self.reply.aggregators, self._failed_urls)
        urls = [url for url in (getattr(error, "leader_url", None), *aggregator_urls) if url]
        urls += coordinator_urls
        if untried_urls := [url for url in urls if url not in self._failed_urls]:
            self._url = untried_urls[0]
        elif len(self._refusals) >= min(len(self._failed_urls), 2):
            # One server's refusal may be due to its clock or its configuration.
            raise self._refusals[0]
        else:
            self._url, self._failed_urls, self._refusals = urls[0], (), ()
            self.operation = Sleep(self._backoff.compute_delay(getattr(error, "retry_after_seconds", None)))
