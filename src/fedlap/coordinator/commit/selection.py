"""Which of the frozen updates a seal counts, and which aggregator adds each. Nothing here does I/O."""

import functools
import operator
from collections.abc import Callable, Collection, Iterable, Mapping, Set

from fedlap.protocol.errors import ConflictError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.manifest import Contribution
from fedlap.protocol.seal_messages import FreezeReply

_get_client_id = operator.attrgetter("client_id")


class SelectionError(ConflictError):
    """The offered updates do not suffice. Those of `uncounted_ids` are of no use to a later selection."""

    def __init__(self, message: str, uncounted_ids: Set[str]) -> None:
        super().__init__(message)
        self.uncounted_ids = uncounted_ids


def select_contributions(job: JobDescriptor, replies: Collection[FreezeReply]) -> list[Contribution]:
    """Return each client's first update, one per credential, sorted by client_id, wherever it is held.

    Raises SelectionError if the updates do not suffice.
    """
    # An aggregator whose part lacks one of its merged updates loses all of them.
    merged_ids = frozenset[str]().union(*(reply.merged_ids for reply in replies))
    candidates = (
        item
        for reply in replies
        for item in reply.contributions
        if item.client_id in reply.merged_ids or item.client_id not in merged_ids
    )

    @functools.cache
    def collect_ages() -> dict[Contribution, float]:
        ages: dict[Contribution, float] = {}
        for reply in replies:
            for item, age_seconds in zip(reply.contributions, reply.ages_seconds, strict=False):
                ages[item] = max(ages.get(item, age_seconds), age_seconds)
        return ages

    selection = _keep_best(
        candidates, _get_client_id, lambda item: (collect_ages().get(item, 0.0), _rank_contribution(item))
    )
    tags = {digest: tag for reply in replies for digest, tag in reply.credential_tags.items()}
    selection = _keep_best(selection, lambda item: tags[item.digest], _rank_contribution)
    if len(selection) > (max_count := job.get_masking().max_stripe_updates):
        selection = sorted(selection, key=_rank_contribution)[-max_count:]
    if len(selection) < job.min_updates:
        offered_ids = [item.client_id for reply in replies for item in reply.contributions]
        raise SelectionError(
            f"{len(selection)} of {len(offered_ids)} updates count, "
            f"fewer than min_updates = {job.min_updates}",
            set(offered_ids).difference(map(_get_client_id, selection)),
        )
    return sorted(selection, key=_get_client_id)


def assign_contributions(
    selection: Iterable[Contribution], replies: Mapping[str, FreezeReply]
) -> dict[str, list[str]]:
    """Return the client ids of each aggregator's part."""
    source_aggregator_ids = {
        item: node_id for node_id, reply in replies.items() for item in reply.contributions
    }
    for node_id, reply in replies.items():
        source_aggregator_ids |= {
            item: node_id for item in reply.contributions if item.client_id in reply.merged_ids
        }
    parts: dict[str, list[str]] = {node_id: [] for node_id in replies}
    for contribution in selection:
        parts[source_aggregator_ids[contribution]].append(contribution.client_id)
    return parts


def _rank_contribution(item: Contribution) -> tuple[int, int, int, str, str]:
    return item.step_count, item.bits, item.stripe_count, item.digest, item.client_id


def _keep_best(
    contributions: Iterable[Contribution],
    get_key: Callable[[Contribution], str],
    get_rank: Callable[[Contribution], tuple[object, ...]],
) -> list[Contribution]:
    """Keys are rarely shared, so only those contributions are ranked."""
    best_items: dict[str, Contribution] = {}
    for item in contributions:
        other = best_items.setdefault(key := get_key(item), item)
        if other is not item and get_rank(item) >= get_rank(other):
            best_items[key] = item
    return list(best_items.values())
