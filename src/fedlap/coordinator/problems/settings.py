"""Replicas whose files differ in a setting that all of a group must share."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from fedlap.coordinator.problems.problem import Problem
from fedlap.protocol.operator_messages import ReplicaReport


def find_settings_notices(reports: Sequence[ReplicaReport]) -> Iterator[Problem]:
    """Name each replica outside the largest set with equal settings. A rolling restart also causes this."""
    digests = {item.node_id: item.replica.settings_digests for item in reports if item.replica}
    ids_by_digests = defaultdict[frozenset[tuple[str, str]], list[str]](list)
    for node_id, node_digests in digests.items():
        ids_by_digests[frozenset(node_digests.items())].append(node_id)
    common_digests, common_ids = max(
        ids_by_digests.items(), key=lambda item: len(item[1]), default=(frozenset(), [])
    )
    for node_id, node_digests in digests.items():
        if names := sorted(name for name, _ in node_digests.items() - common_digests):
            yield Problem(
                "settings_differ",
                node_id,
                f"{node_id} differs from {' and '.join(common_ids)} in {' and '.join(names)}.",
                "Complete any rolling restart. Otherwise deploy the current directory of each of these "
                "nodes, one at a time. If you have edited one's node.toml, first edit the others likewise.",
            )
