"""Makes a special token in a chat's text, such as a pasted <|im_end|>, tokenise as ordinary text.

A tokenizer finds its special tokens before it normalises the text between them. So a marker inside a token
hides it, and a normaliser then removes the marker.
"""

import re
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
        # A lookahead also finds tokens that overlap.
        self._pattern = re.compile(f"(?=({'|'.join(map(re.escape, sorted(texts | {_MARKER})))})).", re.DOTALL)
        if (backend := getattr(tokenizer, "backend_tokenizer", None)) is not None:
            steps = [normalizers.Replace(_MARKER, "")]
            if backend.normalizer is not None:
                steps.append(backend.normalizer)
            else:  # Without a normaliser, `normalized` has had no effect.
                backend.add_special_tokens(
                    [
                        AddedToken(**token.__getstate__() | {"normalized": False})
                        for token in tokens
                        if token.normalized
                    ]
                )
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
            return self._pattern.sub(self._insert_marker, value)
        if isinstance(value, dict):
            return {self.escape_texts(key): self.escape_texts(item) for key, item in value.items()}
        return list(map(self.escape_texts, value)) if isinstance(value, list | tuple) else value

    def _insert_marker(self, match: re.Match[str]) -> str:
        if not self._is_escapable(match[1]):
            raise UnsupportedReplyError(
                "a chat contains a special token that the tokenizer cannot read as text"
            )
        return match[0] + _MARKER
