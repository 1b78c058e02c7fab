"""Reference counts of the blobs that a record keeps live, directly or through index blobs. No I/O."""

from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field

import msgspec

from fedlap.protocol.encoding import Digest


class Links(msgspec.Struct, frozen=True):
    """The references of a record or of an index blob."""

    indexes: tuple[Digest, ...] = ()
    blobs: tuple[Digest, ...] = ()


@dataclass
class GraphChange:
    root: Links
    count_deltas: Counter[str] = field(default_factory=Counter)
    new_links: dict[str, Links] = field(default_factory=dict)
    unread_indexes: set[str] = field(default_factory=set)
    """Index blobs that are live after the change and whose links are unknown."""
    added: set[str] = field(default_factory=set)
    released: set[str] = field(default_factory=set)


class BlobGraph:
    """A change costs time in proportion to the two roots and to the blobs that it adds or releases."""

    def __init__(self) -> None:
        self.unread_indexes: set[str] = set()
        """While this is not empty, a blob outside the graph may still be live."""
        self._root = Links()
        self._counts: dict[str, int] = {}
        self._links: dict[str, Links] = {}

    def __contains__(self, digest: object) -> bool:
        return digest in self._counts

    def __iter__(self) -> Iterator[str]:
        return iter(self._counts)

    def has_links(self, digest: str) -> bool:
        return digest in self._links

    def plan_change(self, root: Links, read_links: Mapping[str, Links]) -> GraphChange:
        """Compute the effect of replacing the root. `read_links` has the content of index blobs."""
        change = GraphChange(root)
        deltas = change.count_deltas
        deltas.update(root.indexes + root.blobs)
        pending_indexes = [*root.indexes, *self.unread_indexes]
        while pending_indexes:
            digest = pending_indexes.pop()
            if digest in self._links or digest in change.new_links:
                continue
            if (links := read_links.get(digest)) is None:
                change.unread_indexes.add(digest)
            else:
                change.new_links[digest] = links
                deltas.update(links.indexes + links.blobs)
                pending_indexes += links.indexes
        dropped_references = [*self._root.indexes, *self._root.blobs]
        while dropped_references:
            digest = dropped_references.pop()
            deltas[digest] -= 1
            if self._counts.get(digest, 0) + deltas[digest] == 0:
                change.released.add(digest)
                if links := self._links.get(digest) or change.new_links.pop(digest, None):
                    dropped_references += links.indexes + links.blobs
        change.unread_indexes -= change.released
        change.added = {digest for digest in deltas if digest not in self._counts} - change.released
        return change

    def apply_change(self, change: GraphChange) -> None:
        """`change` must have been planned on the current graph."""
        self._root, self.unread_indexes = change.root, change.unread_indexes
        self._links.update(change.new_links)
        for digest, delta in change.count_deltas.items():
            self._counts[digest] = self._counts.get(digest, 0) + delta
        for digest in change.released:
            del self._counts[digest]
            self._links.pop(digest, None)
