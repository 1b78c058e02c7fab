"""Logs of any length that cost a bounded number of bytes to name and to append to.

A log is a chain of immutable segments, each stored as an index blob, plus a short tail of recent entries.
"""

import weakref
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from typing import Any, ClassVar, Generic, Literal, Self, TypeVar, overload

import msgspec

from fedlap.protocol.encoding import Digest, Message, compute_digest, decode_message, encode_message

SEGMENT_LENGTH = 64
_MIN_TAIL_LENGTH = 8
"""Entries that stay in the tail when a segment is sealed, because recent entries are often replaced."""

EntryT = TypeVar("EntryT")
ContentT = TypeVar("ContentT")


class IndexBlob(msgspec.Struct, Generic[ContentT], frozen=True, kw_only=True):
    """A blob that references other blobs. While it is live, replicas keep all of them."""

    format_version: Literal[1] = 1
    indexes: tuple[Digest, ...] = ()
    """Other index blobs."""
    blobs: tuple[Digest, ...] = ()
    content: ContentT


class LogReference(Message, Generic[EntryT], frozen=True):
    """The stored and wire form of a log."""

    head: Digest | None = None
    """The latest segment. Its `indexes` names the previous one, and its `content` has the entries."""
    tail: tuple[EntryT, ...] = ()


class Segment(Generic[EntryT]):
    def __init__(self, digest: str, previous: "Segment[EntryT] | None", entries: tuple[EntryT, ...]) -> None:
        self.digest = digest
        self.previous = previous
        self.entries = entries
        self.data: bytes | None = None
        """The stored bytes, which differ from a new encoding if `entries` have gained fields."""
        self.start: int = 0 if previous is None else previous.start + len(previous.entries)
        self.is_packed: bool = previous.is_packed if previous else len(entries) > SEGMENT_LENGTH


class Log(Sequence[EntryT]):
    """An immutable sequence. Access costs time in proportion to the distance from its end."""

    references_blobs: ClassVar[bool] = False

    def __init__(self, entries: Iterable[EntryT] = (), head: Segment[EntryT] | None = None) -> None:
        """Create the log of the segments up to `head`, followed by `entries`."""
        tail, offset = tuple(entries), 0
        while len(tail) - offset >= SEGMENT_LENGTH + _MIN_TAIL_LENGTH:
            sealed_entries = tail[offset : offset + SEGMENT_LENGTH]
            head = Segment(compute_digest(self._encode_segment(head, sealed_entries)), head, sealed_entries)
            offset += SEGMENT_LENGTH
        self.head = head
        self.tail = tail[offset:]

    @property
    def reference(self) -> LogReference[EntryT]:
        return LogReference(None if self.head is None else self.head.digest, self.tail)

    def append(self, *entries: EntryT) -> Self:
        """Return a new log."""
        return type(self)((*self.tail, *entries), self.head)

    def append_packed(self, entries: Iterable[EntryT], segment_length: int) -> Self:
        """Like `append`, but join every `segment_length` entries in one segment, so a long log has few."""
        head = self.head
        while head is not None and len(head.entries) < segment_length:
            head = head.previous
        tail = (*self._list_suffix(head.start + len(head.entries) if head else 0)[1], *entries)
        packed_count = len(tail) - len(tail) % segment_length
        for offset in range(0, packed_count, segment_length):
            sealed_entries = tail[offset : offset + segment_length]
            head = Segment(compute_digest(self._encode_segment(head, sealed_entries)), head, sealed_entries)
        return type(self)(tail[packed_count:], head)

    def replace_suffix(self, start: int, entries: Iterable[EntryT]) -> Self:
        """Return the log of the first `start` entries, followed by `entries`."""
        head, tail_start = self._find_segment_before(start)
        return type(self)((*self[tail_start:start], *entries), head)

    def count_shared_entries(self, other: "Log[EntryT]") -> int:
        """Return the length of the common prefix. The cost depends only on the entries after it."""
        own, others = self.head, other.head
        while own is not None and others is not None and own.digest != others.digest:
            own, others = (own.previous, others) if own.start >= others.start else (own, others.previous)
        count = 0 if own is None or others is None else own.start + len(own.entries)
        for own_entry, other_entry in zip(self[count:], other[count:], strict=False):
            if own_entry != other_entry:
                break
            count += 1
        return count

    def encode_new_segments(self, is_stored: Callable[[str], bool]) -> Iterator[bytes]:
        """Yield the blobs of the segments, from the latest back to the first that `is_stored`."""
        segment = self.head
        while segment is not None and not is_stored(segment.digest):
            yield segment.data or self._encode_segment(segment.previous, segment.entries)
            segment = segment.previous

    def __len__(self) -> int:
        return len(self.tail) + (0 if self.head is None else self.head.start + len(self.head.entries))

    @overload
    def __getitem__(self, index: int) -> EntryT: ...

    @overload
    def __getitem__(self, index: slice) -> tuple[EntryT, ...]: ...

    def __getitem__(self, index: int | slice) -> EntryT | tuple[EntryT, ...]:
        positions = range(len(self))[index]
        if isinstance(positions, int):
            segment, entries = self.head, self.tail
            start = len(self) - len(entries)
            while segment is not None and start > positions:
                start, entries, segment = segment.start, segment.entries, segment.previous
            return entries[positions - start]
        if not positions:
            return ()
        start, suffix = self._list_suffix(min(positions[0], positions[-1]))
        return tuple(suffix[position - start] for position in positions)

    def __iter__(self) -> Iterator[EntryT]:
        return iter(self._list_suffix(0)[1])

    def __eq__(self, other: object) -> bool:
        """Packing is a change too, because a record must store it."""
        if (
            not isinstance(other, Log)
            or len({bool(log.head and log.head.is_packed) for log in (self, other)}) > 1
        ):
            return False
        return len(self) == len(other) == self.count_shared_entries(other)

    def __repr__(self) -> str:
        return f"{type(self).__name__}(length={len(self)}, tail={self.tail})"

    def _find_segment_before(self, index: int) -> tuple[Segment[EntryT] | None, int]:
        """Return the last segment that ends at or before `index`, and where it ends."""
        segment = self.head
        while segment is not None and segment.start + len(segment.entries) > index:
            segment = segment.previous
        return segment, 0 if segment is None else segment.start + len(segment.entries)

    def _list_suffix(self, index: int) -> tuple[int, list[EntryT]]:
        """Return the start of the segment that contains `index`, and all entries from there on."""
        last_skipped, start = self._find_segment_before(index)
        parts, segment = [self.tail], self.head
        while segment is not None and segment is not last_skipped:
            parts.append(segment.entries)
            segment = segment.previous
        return start, [entry for part in reversed(parts) for entry in part]

    def _encode_segment(self, previous: Segment[EntryT] | None, entries: tuple[Any, ...]) -> bytes:
        indexes = () if previous is None else (previous.digest,)
        blobs, content = (entries, ()) if self.references_blobs else ((), entries)
        return encode_message(IndexBlob(indexes=indexes, blobs=blobs, content=content))


class BlobLog(Log[str]):
    """A log of the digests of blobs that replicas keep. Its segments hold the entries in `blobs`."""

    references_blobs = True


class LogLoader:
    """Reads each segment once for as long as a log that contains it is in use."""

    def __init__(self, read_blob: Callable[[str], Awaitable[bytes]], *, keeps_data: bool = False) -> None:
        self._read_blob = read_blob
        self._keeps_data = keeps_data
        self._segments: weakref.WeakValueDictionary[str, Segment[Any]] = weakref.WeakValueDictionary()
        self._unlinked: dict[str, tuple[IndexBlob[tuple[Any, ...]], bytes | None]] = {}
        """Segments whose predecessors are unread. A load that failed or was cancelled resumes from them."""

    async def load_log(self, reference: LogReference[EntryT], entry_type: type[EntryT]) -> Log[EntryT]:
        return Log(reference.tail, await self.load_segments(reference.head, entry_type))

    async def load_segments(self, head_digest: str | None, entry_type: Any) -> Segment[Any] | None:
        unlinked: list[tuple[str, tuple[Any, ...], bytes | None]] = []
        digest, segment = head_digest, None
        while digest is not None and (segment := self._segments.get(digest)) is None:
            if digest not in self._unlinked:
                data = await self._read_blob(digest)
                index = decode_message(data, IndexBlob[tuple[entry_type, ...]])
                self._unlinked[digest] = index, data if self._keeps_data and entry_type is not str else None
            index, kept_data = self._unlinked[digest]
            unlinked.append((digest, index.blobs or index.content, kept_data))
            digest = index.indexes[0] if index.indexes else None
        for digest, entries, kept_data in reversed(unlinked):
            segment = self._segments[digest] = Segment(digest, segment, entries)
            segment.data = kept_data
            self._unlinked.pop(digest, None)
        return segment


class LogSet:
    """The entries of a log of strings as a set, which follows the log at the cost of its new entries."""

    def __init__(self) -> None:
        self._log: Log[str] = Log()
        self._entries: set[str] = set()

    def follow_log(self, log: Log[str]) -> None:
        if log is self._log:
            return
        if log.count_shared_entries(self._log) == len(self._log):
            self._entries.update(log[len(self._log) :])
        else:
            self._entries = set(log)
        self._log = log

    def __contains__(self, entry: object) -> bool:
        return entry in self._entries
