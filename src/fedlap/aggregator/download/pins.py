"""Bounds the files that open downloads keep in the cache, which cannot evict them."""

import collections
import contextlib
from collections.abc import Iterator

from fedlap.protocol.errors import UnavailableError

# Beyond the cache's limit each client may still pin one file, until this multiple of the limit is reached.
_MAX_LIMIT_FACTOR = 2


class PinnedFiles:
    def __init__(self) -> None:
        self.size_bytes = 0
        self._sizes: dict[str, int] = {}
        self._file_counts: collections.Counter[str] = collections.Counter()
        self._client_counts: collections.Counter[str] = collections.Counter()

    def require_space(self, name: str, client_id: str, limit_bytes: int) -> None:
        """Raise UnavailableError unless `client_id` may pin the file `name`."""
        factor = 1 if client_id in self._client_counts else _MAX_LIMIT_FACTOR
        if name not in self._sizes and self.size_bytes > factor * limit_bytes:
            raise UnavailableError("the download cache is full of files that are being sent", 1.0)

    @contextlib.contextmanager
    def pin_file(self, name: str, client_id: str, max_size_bytes: int) -> Iterator[None]:
        """A file counts with `max_size_bytes` until `set_size` is called, because it may not exist yet."""
        self.set_size(name, self._sizes.get(name, max_size_bytes))
        self._file_counts[name] += 1
        self._client_counts[client_id] += 1
        try:
            yield
        finally:
            for counts, key in ((self._file_counts, name), (self._client_counts, client_id)):
                counts[key] -= 1
                if not counts[key]:
                    del counts[key]
            if name not in self._file_counts:
                self.size_bytes -= self._sizes.pop(name)

    def set_size(self, name: str, size_bytes: int) -> None:
        self.size_bytes += size_bytes - self._sizes.get(name, 0)
        self._sizes[name] = size_bytes
