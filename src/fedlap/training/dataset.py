"""A client's examples, tokenised when they are drawn, and the choice of those to train on."""

import itertools
from collections.abc import Iterator
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fedlap.protocol.work import EXAMPLE_TOKENS
from fedlap.training.chats.files import INDEX_DTYPE, ChatFile
from fedlap.training.chats.formats import Chat
from fedlap.training.chats.held_out import list_held_out_replies
from fedlap.training.encoding.chat_encoder import SEGMENT_REPLY_COUNT, ChatEncoder
from fedlap.training.encoding.client_encoder import ClientEncoder
from fedlap.training.encoding.examples import Example
from fedlap.training.encoding.isolated_encoder import EncoderStartError

# At most 16 MB. It holds all of a typical client's examples, so that later passes tokenise nothing.
_MAX_CACHED_TOKENS = 2**20
# Many more objects would start full garbage collections, which pause the event loop.
_MAX_CACHED_EXAMPLES = 4096
_SEGMENT_DTYPE = np.dtype(
    [("key", np.int64), *((name, np.int32) for name in ("chat", "segment", "example_count", "draw_count"))]
)
"""`chat` is a row of the file's index. `example_count` is 1 until the segment has been tokenised.

`key` is unique: it combines the record's key, its occurrence number among identical records, and `segment`.
"""
_MAX_HELD_OUT_LENGTH = 256


def encode_held_out_windows(encoder: ClientEncoder | ChatEncoder, chat: Chat, segment: int) -> list[Example]:
    """Return the windows in which clients and `eval --held-out` compute a segment's loss."""
    windows = encoder.encode_windows(chat, segment)
    return [part for window in windows for part in window.split_to_length(_MAX_HELD_OUT_LENGTH)]


def _compute_occurrence_numbers(keys: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return for each element of `keys` the number of equal elements before it."""
    order, numbers = keys.argsort(kind="stable"), np.empty(keys.size, np.int64)
    numbers[order] = np.arange(keys.size) - keys[order].searchsorted(keys[order])
    return numbers


class ClientDataset:
    """Draws the least used examples first, and no example twice in a round."""

    def __init__(self, chat_file: ChatFile, encoder: ClientEncoder | ChatEncoder) -> None:
        self._chat_file, self._encoder = chat_file, encoder
        self._index = np.empty(0, INDEX_DTYPE)
        self._segments = np.empty(0, _SEGMENT_DTYPE)
        self._absent_segments = np.empty(0, _SEGMENT_DTYPE)
        """Those that the file lacks now, most recent first. A partial file must not reset their counts."""
        self._max_segment_count = 0
        self._window_offset: int | None = None
        """From the first round's seed, because every load resets `draw_count`."""
        self._examples: Iterator[Example] = iter(())
        self._usable_key: int | None = None
        self._cache: dict[tuple[int, int, int], Example] = {}
        """By segment key, example count and example index, oldest first."""

    def refresh_chats(self) -> None:
        """Apply the additions and deletions in the chat file. Not during a round."""
        if isinstance(self._encoder, ClientEncoder):
            self._encoder.reset_failed_start()
        self._chat_file.refresh_index_after_save()
        if self._index is self._chat_file.index:
            return
        index = self._index = self._chat_file.index
        counts = -(-index["reply_count"] // SEGMENT_REPLY_COUNT)
        counts[index["is_held_out"] != 0] = 0
        segments = np.zeros(counts.sum(), _SEGMENT_DTYPE)
        segments["chat"] = np.repeat(np.arange(index.size), counts)
        segments["segment"] = np.arange(segments.size) - np.repeat(counts.cumsum() - counts, counts)
        chat_keys = index["key"] ^ (_compute_occurrence_numbers(index["key"]) << 32)
        segments["key"] = chat_keys[segments["chat"]] ^ segments["segment"]
        segments["example_count"] = 1
        old_segments = np.concatenate([self._segments, self._absent_segments])
        _, new_rows, old_rows = np.intersect1d(segments["key"], old_segments["key"], return_indices=True)
        for name in ("example_count", "draw_count"):
            segments[name][new_rows] = old_segments[name][old_rows]
        self._max_segment_count = max(self._max_segment_count, segments.size)
        self._absent_segments = np.delete(old_segments, old_rows)[: self._max_segment_count]
        self._segments, self._examples = segments, iter(())
        is_present = np.isin([key for key, *_ in self._cache], segments["key"])
        self._cache = dict(itertools.compress(self._cache.items(), is_present))

    def count_examples(self) -> int:
        """Return the number of examples. It is 0 only if there is none, and an estimate otherwise."""
        self.refresh_chats()
        self._find_usable_segment()
        self._encoder.skipped_replies.log_causes()
        return int(self._segments["example_count"].sum())

    def _find_usable_segment(self) -> bool:
        """Tokenise segments until one has an example, and return whether one has."""
        segments = self._segments
        if self._usable_key not in segments["key"]:
            rows = np.flatnonzero(segments["example_count"])
            self._usable_key = next((segments["key"][row] for row in rows if self._load_example(row)), None)
        return self._usable_key is not None

    def start_round(self, seed: int) -> None:
        self.refresh_chats()
        self._encoder.skipped_replies.log_causes()
        if self._window_offset is None:
            self._window_offset = int(np.random.default_rng([seed, 1]).integers(2**31))
        self._examples = self._iterate_examples(np.random.default_rng(seed))

    def draw_batch(self, batch_size: int) -> list[Example]:
        """Return up to `batch_size` examples; none once the round has seen every example."""
        return list(itertools.islice(self._examples, batch_size))

    def draw_held_out_examples(
        self, token_count: int, seed: int, should_refresh: bool = True
    ) -> list[Example]:
        """Return one window each of distinct held-out chats, of up to `token_count` + EXAMPLE_TOKENS tokens.

        They have at least `token_count`, unless the chats run out or the next window exceeds EXAMPLE_TOKENS.
        The mean of the windows' losses per target is an unbiased estimate of the chats' mean loss per target,
        for any `token_count`. For that, a window is drawn in proportion to its targets, and the first that
        does not fit ends the sample and is omitted: including it would favour long chats.
        `should_refresh` must be False during a round.
        """
        if should_refresh:
            self.refresh_chats()
        rows, examples = self._index[self._index["is_held_out"] > 0], list[Example]()
        # All clients have the same `seed`, and their samples must be independent.
        generator = np.random.default_rng([seed, *rows["key"][:1].astype(np.uint64).tolist()])
        remaining_count = token_count + EXAMPLE_TOKENS
        for row in generator.permutation(rows):
            if (chat := self._chat_file.read_chat(row)) is None:
                continue
            if not (reply_indexes := list_held_out_replies(chat, int(row["is_held_out"]))):
                continue
            segment = int(generator.integers(len(reply_indexes))) // SEGMENT_REPLY_COUNT
            chat = replace(chat, reply_indexes=reply_indexes)
            try:
                windows = encode_held_out_windows(self._encoder, chat, segment)
            except EncoderStartError:
                continue
            if windows:
                counts = np.array([len(window.target_positions) for window in windows])
                example = windows[generator.choice(len(windows), p=counts / counts.sum())]
                remaining_count -= len(example.token_ids)
                if remaining_count < 0:
                    return examples or [example]
                examples.append(example)
        return examples

    def _iterate_examples(self, generator: np.random.Generator) -> Iterator[Example]:
        """Take one example from each segment in turn, so that a long chat does not fill a round."""
        example_counts, draw_counts = self._segments["example_count"], self._segments["draw_count"]
        initial_counts = draw_counts.copy()
        while (rows := np.flatnonzero(draw_counts - initial_counts < example_counts)).size:
            pass_counts = draw_counts[rows] // example_counts[rows]
            for row in generator.permutation(rows[pass_counts == pass_counts.min()]):
                if example := self._load_example(row):
                    draw_counts[row] += 1
                    yield example
                else:
                    initial_counts[row] = draw_counts[row] - example_counts[row]

    def _load_example(self, row: int | np.integer) -> Example | None:
        """Return a segment's next example, and record its number of them. A deleted chat has none."""
        segment = self._segments[row]
        chat_row, key = self._index[segment["chat"]], int(segment["key"])
        position = key + int(segment["draw_count"]) + (self._window_offset or 0)
        count = max(int(segment["example_count"]), 1)
        if example := self._cache.get((key, count, position % count)):
            return example if self._chat_file.read_line(chat_row) else None
        if (chat := self._chat_file.read_chat(chat_row)) is None:
            return None
        try:
            examples = self._encoder.encode_windows(chat, int(segment["segment"]))
        except EncoderStartError as error:  # example_count stays, so the next pass draws the segment again.
            segment["draw_count"] += 1  # As the least used one, it would precede all others in every round.
            self._encoder.skipped_replies.record_cause(str(error), chat.line_number)
            return None
        segment["example_count"] = count = len(examples)
        if not examples:
            return None
        # A segment's share of the cache is its share of the draws, so a reply of any length is tokenised
        # about once per `capacity` draws.
        capacity = min(_MAX_CACHED_TOKENS // self._encoder.max_length, _MAX_CACHED_EXAMPLES)
        cached_count = min(count, -(-capacity * count // int(self._segments["example_count"].sum())))
        for index in (offset % count for offset in range(position, position + cached_count)):
            self._cache.pop((key, count, index), None)
            self._cache[key, count, index] = examples[index]
        for cache_key in list(itertools.islice(self._cache, max(len(self._cache) - capacity, 0))):
            del self._cache[cache_key]
        return examples[position % count]
