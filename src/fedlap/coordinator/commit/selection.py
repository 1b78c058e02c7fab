"""Which of the frozen updates a seal counts, and which aggregator adds each. Nothing here does I/O."""

from collections.abc import Callable, Collection, Iterable, Mapping, Set

from fedlap.protocol.errors import ConflictError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.manifest import Contribution
from fedlap.protocol.seal_messages import FreezeReply


class SelectionError(ConflictError):
    """The offered updates do not suffice. Those of `uncounted_ids` are of no use to a later selection."""

    def __init__(self, message: str, uncounted_ids: Set[str]) -> None:
        super().__init__(message)
        self.uncounted_ids = uncounted_ids


class ExposureError(SelectionError):
    """The round needs every update, and its version would show one of them to an aggregator."""

    def __init__(self, uncounted_ids: Set[str]) -> None:
        super().__init__(
            "an aggregator could compute the only update that it lacks, so the round needs one more update, "
            "or min_updates of them at one aggregator; start another client, or repair the clients' links",
            uncounted_ids,
        )


def select_contributions(
    job: JobDescriptor, replies: Collection[FreezeReply], absent_holdings: Iterable[Set[str]] = ()
) -> list[Contribution]:
    """Return each client's first update, one per credential, sorted by client_id, wherever it is held.

    `absent_holdings` has, for each aggregator without a reply, the clients whose updates it may still hold.
    Raises SelectionError if the updates do not suffice.
    """
    offered = [contribution for reply in replies for contribution in reply.contributions]
    # An aggregator whose part lacks one of its merged updates loses all of them.
    merged_ids = frozenset[str]().union(*(reply.merged_ids for reply in replies))
    ages: dict[Contribution, float] = {}
    for reply in replies:
        for item, age_seconds in zip(reply.contributions, reply.ages_seconds, strict=False):
            ages[item] = max(ages.get(item, age_seconds), age_seconds)
    selection = _keep_best(
        (
            item
            for reply in replies
            for item in reply.contributions
            if item.client_id in reply.merged_ids or item.client_id not in merged_ids
        ),
        lambda item: item.client_id,
        ages,
    )
    if job.masking is not None:
        tags = {digest: tag for reply in replies for digest, tag in reply.credential_tags.items()}
        selection = _keep_best(selection, lambda contribution: tags[contribution.digest], {})
        selection = sorted(selection, key=_rank_contribution)[-job.masking.max_stripe_updates :]
    uncounted_ids = {item.client_id for item in offered} - {item.client_id for item in selection}
    if len(selection) < job.min_updates:
        raise SelectionError(
            f"{len(selection)} of {len(offered)} updates count, fewer than min_updates = {job.min_updates}",
            uncounted_ids,
        )
    if job.masking is None:
        held_sets = [set(reply.contributions) for reply in replies]
        held_sets += [{item for item in selection if item.client_id in ids} for ids in absent_holdings]
        selection = _omit_exposed_updates(selection, held_sets)
        if len(selection) < job.min_updates:
            raise ExposureError(uncounted_ids)
    return sorted(selection, key=lambda contribution: contribution.client_id)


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


def _omit_exposed_updates(
    selection: list[Contribution], held_sets: Collection[Set[Contribution]]
) -> list[Contribution]:
    """Return the largest subset of `selection` of which no aggregator lacks exactly one update."""
    while True:
        lacked_lists = ([item for item in selection if item not in held] for held in held_sets)
        if (exposed := next((lacked[0] for lacked in lacked_lists if len(lacked) == 1), None)) is None:
            return selection
        selection = [item for item in selection if item != exposed]


def _rank_contribution(item: Contribution) -> tuple[int, int, int, str, str]:
    return item.step_count, item.bits, item.stripe_count, item.digest, item.client_id


def _keep_best(
    contributions: Iterable[Contribution],
    get_key: Callable[[Contribution], str],
    ages: Mapping[Contribution, float],
) -> list[Contribution]:
    ranked = sorted(contributions, key=lambda item: (ages.get(item, 0.0), _rank_contribution(item)))
    return list({get_key(item): item for item in ranked}.values())
