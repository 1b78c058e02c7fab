"""A client's examples, tokenised when they are drawn, and the choice of those to train on."""

import functools
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from fedlap.training.chat_formats import Chat
from fedlap.training.chats import ChatFile
from fedlap.training.examples import SEGMENT_REPLY_COUNT, Example, ExampleEncoder
from fedlap.training.history import TrainingHistory, compute_reply_keys
from fedlap.training.isolated_encoder import EncoderRestartError, IsolatedEncoder
from fedlap.training.memorisation import MemorisationGuard

# The first usable and untrained chat from this index on is held out, for as long as the file has it.
_HELD_OUT_INDEX = 3
# At most 16 MB. It holds all of a typical client's examples, so that later passes tokenise nothing.
_MAX_CACHED_TOKENS = 2**20
# Many more objects would start full garbage collections, which pause the event loop.
_MAX_CACHED_EXAMPLES = 4096
_NO_HELD_OUT_REFERENCE = b"", 1.0
_SEGMENT_DTYPE = np.dtype(
    [("key", np.int64), *((name, np.int32) for name in ("chat", "segment", "example_count", "draw_count"))]
)
"""`chat` is a row of the file's index. `example_count` is 1 until the segment has been tokenised."""


class ClientDataset:
    """Draws the least used examples first, and no example twice in a round."""

    def __init__(
        self,
        chat_file: ChatFile,
        encoder: ExampleEncoder | IsolatedEncoder,
        history: TrainingHistory | None = None,
    ) -> None:
        self._history = history or TrainingHistory()
        self.guard = MemorisationGuard(first_relative_losses=self._history.first_relative_losses)
        self.held_out_example: Example | None = None
        """One fixed example costs half a step, and makes a client's reports comparable between rounds."""
        self._held_out_chat: Chat | None = None
        self._chat_file, self._encoder = chat_file, encoder
        self._index = chat_file.index[:0]
        self._segments = np.empty(0, _SEGMENT_DTYPE)
        self._examples: Iterator[Example] = iter(())
        self._usable_key: int | None = None
        self._recorded_keys: set[int] = set()
        """The chats whose replies are in the history. Which replies are drawn depends on held_out_example."""
        self._cache: dict[tuple[int, int, int], Example] = {}
        """By segment key, example count and example index, oldest first."""

    def refresh_chats(self) -> None:
        """Apply the additions and deletions in the chat file. Not during a round."""
        self._chat_file.refresh_index()
        if self._index is self._chat_file.index:
            return
        try:
            self._apply_index()
        except BaseException:  # The encoder's call may be cancelled, and the next refresh must start again.
            self._index = self._index[:0]
            raise

    def record_held_out_loss(self, loss: float) -> None:
        """Record the loss on held_out_example. It changes with its chat, and with max_length."""
        assert self.held_out_example is not None
        self.guard.record_held_out_loss(loss)
        if not 0 < loss < math.inf:
            return
        key = self.held_out_example.key
        reference_key, min_loss = self._history.held_out_reference or (key, loss)
        if reference_key != key:
            # The latest loss could be that of a diverged version, and would shrink every step.
            self.guard.scale_first_losses(min_loss / loss)
            min_loss = loss
        self._history.held_out_reference = key, min(min_loss, loss)

    def _apply_index(self) -> None:
        index = self._index = self._chat_file.index
        if index.size:  # A file may be empty or missing for a moment while it is rewritten.
            self._history.trained_keys.intersection_update(index["key"].tolist())
            self._recorded_keys &= self._history.trained_keys
        if self.held_out_example is None or self._history.held_out_key not in index["key"]:
            self._set_held_out_example(*self._find_held_out_example())
        self._build_segments()
        if self.held_out_example is not None and not self._find_usable_segment():
            # Every usable chat is a copy of the held-out one.
            self._set_held_out_example(None, None)
            self._build_segments()

    def _build_segments(self) -> None:
        index = self._index
        counts = -(-index["reply_count"] // SEGMENT_REPLY_COUNT)
        counts[index["key"] == self._history.held_out_key] = 0
        segments = np.zeros(counts.sum(), _SEGMENT_DTYPE)
        segments["chat"] = np.repeat(np.arange(index.size), counts)
        segments["segment"] = np.arange(segments.size) - np.repeat(counts.cumsum() - counts, counts)
        segments["key"] = index["key"][segments["chat"]] ^ segments["segment"]
        segments["example_count"] = 1
        _, new_rows, old_rows = np.intersect1d(segments["key"], self._segments["key"], return_indices=True)
        for name in ("example_count", "draw_count"):
            segments[name][new_rows] = self._segments[name][old_rows]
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
        self._examples = self._iterate_examples(np.random.default_rng(seed))

    def draw_batch(self, batch_size: int) -> list[Example]:
        """Return up to `batch_size` examples; none once the round has seen every example."""
        return list(itertools.islice(self._examples, batch_size))

    def _iterate_examples(self, generator: np.random.Generator) -> Iterator[Example]:
        """Take one example from each segment in turn, so that a long chat does not fill a round."""
        example_counts, draw_counts = self._segments["example_count"], self._segments["draw_count"]
        initial_counts = draw_counts.copy()
        drawn_keys: set[bytes] = set()
        while (rows := np.flatnonzero(draw_counts - initial_counts < example_counts)).size:
            pass_counts = draw_counts[rows] // example_counts[rows]
            for row in generator.permutation(rows[pass_counts == pass_counts.min()]):
                try:
                    example = self._load_example(row, should_await_restart=not self._cache)
                except EncoderRestartError:
                    yield from self._iterate_cached_examples(generator, drawn_keys)
                    return
                if example:
                    draw_counts[row] += 1
                    drawn_keys.add(example.key)
                    self._record_training(row)
                    yield example
                else:
                    initial_counts[row] = draw_counts[row] - example_counts[row]

    def _iterate_cached_examples(
        self, generator: np.random.Generator, drawn_keys: set[bytes]
    ) -> Iterator[Example]:
        """A round that waited for the encoder's restart would have no result, but would cost budget."""
        items = list(self._cache.items())
        for index in generator.permutation(len(items)):
            (segment_key, *_), example = items[index]
            row = np.argmax(self._segments["key"] == segment_key)
            if example.key not in drawn_keys and self._chat_file.read_line(
                self._index[self._segments["chat"][row]]
            ):
                drawn_keys.add(example.key)
                self._record_training(row)
                yield example

    def _record_training(self, row: int | np.integer) -> None:
        history, chat_row = self._history, self._index[self._segments["chat"][row]]
        if int(chat_row["key"]) not in self._recorded_keys and (chat := self._chat_file.read_chat(chat_row)):
            held_out_chat = self._held_out_chat if self.held_out_example else None
            held_out_keys = compute_reply_keys(held_out_chat) if held_out_chat else {}
            history.trained_reply_keys |= compute_reply_keys(chat).keys() - held_out_keys
            self._recorded_keys.add(int(chat_row["key"]))
        history.trained_keys.add(int(chat_row["key"]))

    def _load_example(self, row: int | np.integer, should_await_restart: bool = True) -> Example | None:
        """Return a segment's next example, and record its number of them. A deleted chat has none."""
        segment = self._segments[row]
        chat_row, key = self._index[segment["chat"]], int(segment["key"])
        position = key + int(segment["draw_count"]) + 1
        count = max(int(segment["example_count"]), 1)
        if example := self._cache.get((key, count, position % count)):
            return example if self._chat_file.read_line(chat_row) else None
        if (chat := self._chat_file.read_chat(chat_row)) is None:
            return None
        examples = self._encode_segment(chat, int(segment["segment"]), should_await_restart)
        if self.held_out_example is not None:
            # Copies of a chat may differ in their metadata, or continue it.
            examples = list(filter(None, (item.exclude_replies(self.held_out_example) for item in examples)))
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

    def _encode_segment(self, chat: Chat, segment: int, should_await_restart: bool) -> list[Example]:
        """Omit the held-out replies by their messages: a longer chat's windows start at other tokens."""
        reply_indexes = chat.reply_indexes[segment * SEGMENT_REPLY_COUNT :][:SEGMENT_REPLY_COUNT]
        if self.held_out_example is not None and (held_out := self._held_out_chat) is not None:
            reply_indexes = [
                index
                for index in reply_indexes
                if index not in held_out.reply_indexes[:SEGMENT_REPLY_COUNT]
                or chat.messages[: index + 1] != held_out.messages[: index + 1]
            ]
        if not reply_indexes:
            return []
        chat = replace(chat, reply_indexes=reply_indexes)
        if isinstance(self._encoder, IsolatedEncoder):
            return self._encoder.encode_segment(chat, 0, should_await_restart)
        return self._encoder.encode_segment(chat, 0)

    def _find_held_out_example(self) -> tuple[int | None, Example | None]:
        """Return the key of the chat to hold out, and its example. The earlier choice comes first."""
        history, index = self._history, self._index
        candidates = [index[index["key"] == history.held_out_key], index[_HELD_OUT_INDEX:]]
        if history.trained_keys and np.count_nonzero(index["reply_count"]) > _HELD_OUT_INDEX:
            candidates.append(index[:_HELD_OUT_INDEX][::-1])  # A newest-first file's untrained chats.
        get_next_replies = functools.cache(self._read_next_replies)
        for row in itertools.chain(*candidates):
            is_eligible = row["reply_count"] and int(row["key"]) not in history.trained_keys
            chat = self._chat_file.read_chat(row) if is_eligible else None
            if chat is None:
                continue
            reply_keys = compute_reply_keys(chat)
            if trained_keys := [key for key in reply_keys if key in history.trained_reply_keys]:
                trained_count = chat.reply_indexes.index(reply_keys[trained_keys[-1]]) + 1
                chat = replace(chat, reply_indexes=chat.reply_indexes[trained_count:])
                if chat.reply_indexes and row["key"] != history.held_out_key:
                    # This may be an edit of a trained chat, unless others continue its opening differently.
                    other_replies = get_next_replies()[trained_keys[-1]]
                    reply = chat.messages[chat.reply_indexes[0]]["content"]
                    if not other_replies or hash(reply) in other_replies:
                        other_replies.add(hash(reply))
                        continue
            if chat.reply_indexes and (examples := self._encoder.encode_segment(chat, 0)):
                example = max(examples, key=lambda item: len(item.target_positions))
                if example.key not in history.first_relative_losses:
                    self._held_out_chat = chat
                    return int(row["key"]), example
        return None, None

    def _read_next_replies(self) -> defaultdict[int, set[int]]:
        """Map each reply key to the hashes of the replies that follow it in the file's trained chats."""
        next_replies = defaultdict(set)
        rows = (row for row in self._index if int(row["key"]) in self._history.trained_keys)
        for chat in filter(None, map(self._chat_file.read_chat, rows)):
            for (key, _), (_, index) in itertools.pairwise(compute_reply_keys(chat).items()):
                next_replies[key].add(hash(chat.messages[index]["content"]))
        return next_replies

    def _set_held_out_example(self, key: int | None, example: Example | None) -> None:
        """The first losses stay. record_held_out_loss converts them if the example is another one."""
        history = self._history
        has_absolute_losses = history.held_out_key is None and bool(history.first_relative_losses)
        if history.held_out_reference is None and (example is None or has_absolute_losses):
            history.held_out_reference = _NO_HELD_OUT_REFERENCE
        self.guard.assume_held_out_loss((history.held_out_reference or _NO_HELD_OUT_REFERENCE)[1])
        if example is not self.held_out_example:
            # Which examples are copies has changed.
            self._cache, self._usable_key, self._recorded_keys = {}, None, set()
            self._segments["example_count"] = np.maximum(self._segments["example_count"], 1)
        if key is not None or history.held_out_key in self._index["key"]:  # An absent chat may return.
            history.held_out_key = key
        self.held_out_example = example
