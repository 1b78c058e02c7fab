"""Placements in which the loss of one site halts the service."""

from collections import Counter
from collections.abc import Iterator, Sequence

from fedlap.coordinator.problems.problem import Problem


def find_site_notices(coordinator_sites: Sequence[str], key_holder_sites: Sequence[str]) -> Iterator[Problem]:
    """Each argument has the site of every replica of the group, or "" if it has none."""
    for group, sites in (("coordinators", coordinator_sites), ("key holders", key_holder_sites)):
        for site, count in Counter(filter(None, sites)).most_common(1):
            if 2 * count > len(sites):
                yield Problem(
                    "site_majority",
                    None,
                    f"Site {site} holds a majority of the {group}, {count} of {len(sites)}, "
                    "so its loss would halt the service.",
                    f"Spread the {group} over three sites with `replace NODE_ID --address SITE=HOST`.",
                )
