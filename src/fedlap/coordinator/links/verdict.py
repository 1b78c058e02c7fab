"""Which node is at fault for a failed link. Nothing here does I/O or reads a clock.

One rule serves aggregators, key holders and the leader itself: a node is at fault only if a comparable one
does much better at the same time. A cluster that is slow or down as a whole loses no node.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Set

from fedlap.protocol.probe_messages import LinkResult

LEADER_ID = "the leader"
Link = tuple[str, str]
"""The node that made the request, and the node that answered."""

# A link is healthy if it is this much faster than the timeout.
_HEALTHY_TIMEOUT_SHARE = 0.25
# The first failure may be a closed idle connection, or a stall of the leader's own process.
_MIN_LOSS_FAILURES = 2
_MAX_LOSS_FAILURES = 4
MAX_UPLOAD_SAMPLE_BYTES = 16 * 2**20
# Evictions that no seal needs leave each remaining aggregator at most a fifth more clients.
_AGGREGATORS_PER_OPTIONAL_EVICTION = 6


def find_loaded_ids(transferred_bytes: Mapping[str, int]) -> set[str]:
    """Return the aggregators whose client traffic in a probe exceeds its sample, and is near the highest."""
    min_bytes = max(
        MAX_UPLOAD_SAMPLE_BYTES, _HEALTHY_TIMEOUT_SHARE * max(transferred_bytes.values(), default=0)
    )
    return {node_id for node_id, size_bytes in transferred_bytes.items() if size_bytes >= min_bytes}


def count_optional_evictions(live_count: int, evicted_count: int) -> int:
    """Return how many more aggregators may be evicted while no seal is blocked."""
    return max(max((live_count + evicted_count) // _AGGREGATORS_PER_OPTIONAL_EVICTION, 1) - evicted_count, 0)


def divide_remote_sample(sites: Mapping[str, str], source_id: str, seal_bytes: float) -> dict[str, int]:
    """Return the sample size for each node at another site than `source_id`.

    All links between two sites share one route, which carries `seal_bytes` once, and no uploads.
    """
    node_counts, own_site = Counter(sites.values()), sites[source_id]
    return {
        node_id: int(seal_bytes / (node_counts[site] * node_counts[own_site]))
        for node_id, site in sites.items()
        if site != own_site
    }


def is_aggregator_lost(failure_count: int, is_timeout: bool, has_other_answered: bool) -> bool:
    """Judge an aggregator by its consecutive failed exchanges, of which the latest `is_timeout`."""
    return failure_count >= (
        _MAX_LOSS_FAILURES if is_timeout and not has_other_answered else _MIN_LOSS_FAILURES
    )


def is_unreachable(node_id: str, results: Mapping[Link, LinkResult], aggregator_count: int) -> bool:
    """Return whether the link of the leader to `node_id` has failed, or those of most aggregators."""
    source_ids = [link[0] for link, item in results.items() if link[1] == node_id and item.error is not None]
    return LEADER_ID in source_ids or 2 * len(source_ids) > aggregator_count


class Probe:
    """The results of links that were measured at the same time."""

    def __init__(
        self, results: Mapping[Link, LinkResult], timeout_seconds: float, loaded_ids: Set[str] = frozenset()
    ) -> None:
        """A link with one of `loaded_ids` at an end competed with clients, so its failure proves nothing."""
        self._links = results.keys()
        self.loaded_ids = loaded_ids
        failures = {
            link: item
            for link, item in results.items()
            if item.error is not None and loaded_ids.isdisjoint(link)
        }
        # A round may need no jumbo frame, so their loss counts only if nothing else explains its delay.
        self._needs_jumbo_frames = bool(failures) and all(x.lacks_jumbo_reply for x in failures.values())
        self.failed_links = {
            link: item.error or "" for link, item in failures.items() if not self.has_passed(item)
        }
        self.healthy_links = {
            link
            for link, item in results.items()
            if self.has_passed(item) and item.seconds < _HEALTHY_TIMEOUT_SHARE * timeout_seconds
        }

    def has_passed(self, result: LinkResult) -> bool:
        return not self._needs_jumbo_frames if result.lacks_jumbo_reply else result.error is None

    def has_leader_failed(self) -> bool:
        """Return whether every link of the leader failed. It is at fault if a follower's links work."""
        return all(link in self.failed_links for link in self._links if link[0] == LEADER_ID)

    def find_better_replica(self, target_id: str, excluded_ids: Collection[str] = ()) -> str | None:
        """Return a target that serves some source which `target_id` fails, and fails no other source."""
        failed_ids = self._list_failed_sources(target_id)
        better_ids = (
            other_id
            for source_id, other_id in self.healthy_links
            if source_id in failed_ids
            and other_id not in excluded_ids
            and self._list_failed_sources(other_id) <= failed_ids
        )
        return min(better_ids, default=None)

    def find_faulty_links(self, target_id: str | None = None) -> dict[Link, str]:
        """Return the failed links with their errors: all, or those from aggregators to `target_id`."""

        def is_compared(link: Link) -> bool:
            return target_id is None or (link[1] == target_id and link[0] != LEADER_ID)

        is_conclusive = any(map(is_compared, self.healthy_links))
        return {
            link: error for link, error in self.failed_links.items() if is_conclusive and is_compared(link)
        }

    def _list_failed_sources(self, target_id: str) -> set[str]:
        return {source_id for source_id, other_id in self.failed_links if other_id == target_id}


def choose_evictions(
    failed_links: Mapping[Link, str], update_counts: Mapping[str, int], draining_ids: Collection[str] = ()
) -> dict[str, str]:
    """Return aggregators, each with its reason, without which no link has failed: a greedy vertex cover.

    `update_counts` has every live aggregator. The last one that takes uploads is never evicted.
    """
    links = dict(failed_links)
    reasons: dict[str, str] = {}
    while True:
        remaining_ids = update_counts.keys() - reasons.keys()
        accepting_ids = remaining_ids.difference(draining_ids)
        candidate_ids = {node_id for node_id in remaining_ids if accepting_ids - {node_id}}
        link_counts = Counter(node_id for link in links for node_id in link if node_id in candidate_ids)
        if not link_counts:
            return reasons
        # A link to a node that cannot be evicted leaves no choice. Ties go against the node whose own
        # requests fail, and then against the one whose clients have the fewest updates to send again.
        *_, node_id = max(
            (
                any(candidate_ids.intersection(link) == {node_id} for link in links),
                link_count,
                sum(source == node_id for source, _ in links),
                node_id in draining_ids,
                -update_counts[node_id],
                node_id,
            )
            for node_id, link_count in link_counts.items()
        )
        own_links = {link: links.pop(link) for link in sorted(links) if node_id in link}
        (source, target), error = next(iter(own_links.items()))
        remainder = f", and {len(own_links) - 1} more of its links fail" if len(own_links) > 1 else ""
        reasons[node_id] = f"requests from {source} to {target} fail ({error}){remainder}"
