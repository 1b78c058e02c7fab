"""Makes a special token in a chat's text, such as a pasted <|im_end|>, tokenise as ordinary text.

A tokenizer finds its special tokens before it normalises the text between them. So a marker inside a token
hides it, and a normaliser then removes the marker.
"""

import itertools
from collections.abc import Iterator
from functools import cache
from typing import Any

from tokenizers import AddedToken, normalizers

from fedlap.training.encoding.replies import THINK_END, THINK_START, UnsupportedReplyError

_MARKER = "\ufdd0\ufdd1"  # Unicode noncharacters. In a chat's text the pair is escaped like a token.


class SpecialTokenEscaper:
    def __init__(self, tokenizer: Any) -> None:
        """This adds the normaliser to `tokenizer`."""
        tokens = [token for token in tokenizer.added_tokens_decoder.values() if token.special]
        special_ids = {index for index, token in tokenizer.added_tokens_decoder.items() if token.special}
        texts = {token.content for token in tokens if token.content.strip()} - {THINK_START, THINK_END}
        groups = itertools.groupby(sorted(texts | {_MARKER}), lambda text: text[0])
        self._tokens_by_first_character = {character: list(group) for character, group in groups}
        if (backend := getattr(tokenizer, "backend_tokenizer", None)) is not None:
            # With `normalized`, the marker would not hide a token, and SentencePiece's normaliser would
            # hide each one that follows a word, such as a reply's stop token.
            backend.add_special_tokens(
                [
                    AddedToken(**token.__getstate__() | {"normalized": False})
                    for token in tokens
                    if token.normalized
                ]
            )
            steps = [normalizers.Replace(_MARKER, "")]
            if backend.normalizer is not None:
                steps.append(backend.normalizer)
            backend.normalizer = normalizers.Sequence(steps)
        self._is_escapable = cache(
            lambda token: (
                backend is not None
                and special_ids.isdisjoint(
                    tokenizer.encode(token[0] + _MARKER + token[1:], add_special_tokens=False)
                )
            )
        )

    def escape_texts(self, value: Any) -> Any:
        """Return the JSON value `value` with each special token in its strings escaped."""
        if isinstance(value, str):
            offsets = [0, *sorted({start + 1 for start in self._iterate_token_starts(value)}), len(value)]
            return _MARKER.join(value[start:stop] for start, stop in itertools.pairwise(offsets))
        if isinstance(value, dict):
            return {self.escape_texts(key): self.escape_texts(item) for key, item in value.items()}
        return list(map(self.escape_texts, value)) if isinstance(value, list | tuple) else value

    def _iterate_token_starts(self, text: str) -> Iterator[int]:
        """Search for each token separately, and include those that overlap.

        One regular expression would hold the interpreter lock for a time proportional to the text's length
        times the token count, and so delay the client's requests.
        """
        for character, tokens in self._tokens_by_first_character.items():
            for token in tokens if character in text else ():
                start = -1
                while (start := text.find(token, start + 1)) >= 0:
                    if not self._is_escapable(token):
                        raise UnsupportedReplyError(
                            "a chat contains a special token that the tokenizer cannot read as text"
                        )
                    yield start
