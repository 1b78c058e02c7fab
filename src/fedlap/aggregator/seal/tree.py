"""The tree in which the holders of a selection add a range, so that each site sends one sum. No I/O."""

from collections import defaultdict
from collections.abc import Mapping


def choose_children(root_id: str, sites: Mapping[str, str], rotation: int) -> dict[str, tuple[str, ...]]:
    """Return the holders that `root_id` asks, each with the further holders whose sums it must add.

    `sites` has the site of every holder. `rotation` spreads the ranges over the holders of a site.
    """
    groups: defaultdict[tuple[str, str], list[str]] = defaultdict(list)
    for node_id, site in sorted(sites.items()):
        if node_id != root_id:
            is_remote = site not in ("", sites.get(root_id))
            groups[site, "" if is_remote else node_id].append(node_id)
    children = {}
    for node_ids in groups.values():
        child_id = node_ids.pop(rotation % len(node_ids))
        children[child_id] = tuple(node_ids)
    return children
