"""The aggregators and caches that the leader last named, and the choice among them. No I/O."""

import logging
import math
from collections.abc import Collection, Sequence

from fedlap.client.state.operations import FindNearestSite
from fedlap.protocol.cdn import CdnAccess
from fedlap.protocol.device_messages import AggregatorAddress, CheckInReply
from fedlap.protocol.rendezvous import compute_rank

logger = logging.getLogger(__name__)

_AVOIDANCE_STALL_TIMEOUTS = 4
_FAILURES_PER_WARNING = 4
_MEASUREMENT_SECONDS = 5.0
_MAX_UNCACHED_DIGEST_COUNT = 16


def defer_failed_sites(
    urls: Sequence[str], aggregators: Sequence[AggregatorAddress], failed_urls: Collection[str]
) -> Sequence[str]:
    """Move the sites of `failed_urls` back, so that a lost site costs one timeout, and not one per node."""
    if not (sites := {item.site for item in aggregators if item.site and item.url in failed_urls}):
        return urls
    keys = {item.url: (item.is_draining, item.site in sites) for item in aggregators}
    return sorted(urls, key=lambda url: keys.get(url, (False, False)))


class ServerDirectory:
    def __init__(self, client_id: str) -> None:
        self._client_id = client_id
        self._announced: tuple[AggregatorAddress, ...] = ()
        self._aggregators: dict[str, AggregatorAddress] = {}
        self._download_urls: tuple[str, ...] = ()
        self._cdn: CdnAccess | None = None
        self._failure_times: dict[str, float] = {}
        self.stall_timeout_seconds = CheckInReply(is_invited=False).stall_timeout_seconds
        self._measured_sites: set[str] = set()
        self.measurement: FindNearestSite | None = None
        self._nearest_site = ""
        self.site = ""
        """The nearest one at the last measurement, unless it has no capacity for this client."""
        self.aggregator_list_version = 0
        """Number of aggregator lists received. Only a list from after an answer can contradict it."""
        self.uncached_digests: tuple[str, ...] = ()
        """See ClientRecord."""

    @property
    def aggregator_urls(self) -> list[str]:
        """In this client's order of preference."""
        return list(self._aggregators)

    def apply_reply(self, reply: CheckInReply) -> None:
        """Adopt the reply's servers. A reply without aggregators keeps the known ones."""
        if not reply.aggregators:
            return
        self.aggregator_list_version += 1
        self.stall_timeout_seconds = reply.stall_timeout_seconds
        self._download_urls, self._cdn = reply.download_urls, reply.cdn
        if reply.aggregators != self._announced:
            self._announced = reply.aggregators
            self._rank_aggregators()
        sites = {item.site for item in reply.aggregators if reply.is_invited and not item.is_draining}
        if sites != self._measured_sites:
            self._measured_sites, self.measurement = sites, None
            if len(sites) > 1:
                urls = {item.site: url for url, item in reversed(self._aggregators.items())}
                urls = {site: urls[site] for site in sorted(sites, key=self._compute_rank)}
                self.measurement = FindNearestSite(
                    urls, max(self.stall_timeout_seconds, _MEASUREMENT_SECONDS)
                )

    def cancel_measurement(self) -> None:
        """The next invitation measures again, because the client may be on another network."""
        self._measured_sites, self.measurement = set(), None

    def record_nearest_site(self, site: str) -> None:
        self._nearest_site, self.measurement = site, None
        self._rank_aggregators()

    def choose_aggregator(self, now: float) -> AggregatorAddress | None:
        """Return a draining aggregator only if all others have failed recently."""
        url = self._choose_url(self.aggregator_urls, now)
        return self._aggregators[url] if url else None

    def list_cache_urls(self) -> list[str]:
        """Return them in this client's order of preference."""
        return [*([self._cdn.url] if self._cdn else []), *sorted(self._download_urls, key=self._compute_rank)]

    def bypass_caches(self, digest: str) -> None:
        """Complete the blob `digest` from the aggregators, also after a restart or a change of job."""
        if self.list_cache_urls() and digest not in self.uncached_digests:
            self.uncached_digests = (*self.uncached_digests, digest)[-_MAX_UNCACHED_DIGEST_COUNT:]

    def permit_caches(self, digest: str) -> None:
        self.uncached_digests = tuple(item for item in self.uncached_digests if item != digest)

    def choose_download_url(self, now: float, failure_count: int = 0, digest: str = "") -> str | None:
        """`failure_count` is the number of consecutive failures of downloads."""
        cache_urls = self.list_cache_urls()
        # A cache that keeps sending a corrupt prefix would fail every aggregator's continuation of it.
        if failure_count >= len(cache_urls) or digest in self.uncached_digests:
            cache_urls = []
        return self._choose_url([*cache_urls, *self._aggregators], now)

    def get_cdn_query(self, url: str) -> str | None:
        return self._cdn.query if self._cdn and self._cdn.url == url else None

    def record_failure(self, url: str, now: float, error: Exception, failure_count: int) -> None:
        """`failure_count` is the number of consecutive failures of the transfer."""
        level = logging.DEBUG if failure_count % _FAILURES_PER_WARNING else logging.WARNING
        logger.log(level, "attempt %d of a transfer failed: %s", failure_count, error)
        self._failure_times[url] = now

    def has_alternative(self, url: str, now: float) -> bool:
        """Return whether another aggregator accepts transfers and has not failed recently."""
        horizon = now - _AVOIDANCE_STALL_TIMEOUTS * self.stall_timeout_seconds
        return any(
            item.url != url and not item.is_draining and self._failure_times.get(item.url, horizon) <= horizon
            for item in self._announced
        )

    def has_url(self, url: str) -> bool:
        return url in self._aggregators or self.is_cache(url)

    def is_cache(self, url: str) -> bool:
        return url in self._download_urls or self.get_cdn_query(url) is not None

    def has_incarnation(self, incarnation: str) -> bool:
        return any(aggregator.incarnation == incarnation for aggregator in self._announced)

    def _compute_rank(self, server_name: str) -> float:
        return compute_rank(self._client_id, server_name)

    def _rank_aggregators(self) -> None:
        def compute_key(item: AggregatorAddress) -> tuple[bool, bool, float]:
            return item.is_draining, item.site != self.site, self._compute_rank(item.node_id) / item.weight

        share = min(
            (item.site_share for item in self._announced if item.site == self._nearest_site), default=1
        )
        # exp(-rank) is uniform in (0, 1].
        self.site = self._nearest_site if math.exp(-self._compute_rank("")) <= share else ""
        self._aggregators = {item.url: item for item in sorted(self._announced, key=compute_key)}

    def _choose_url(self, urls: Sequence[str], now: float) -> str | None:
        """Return the first of `urls` without a recent failure, else the one that failed longest ago."""
        horizon = now - _AVOIDANCE_STALL_TIMEOUTS * self.stall_timeout_seconds
        failed_urls = {url for url, failed_at in self._failure_times.items() if failed_at > horizon}
        urls = defer_failed_sites(urls, self._announced, failed_urls)
        return min(urls, key=lambda url: max(self._failure_times.get(url, horizon), horizon), default=None)
