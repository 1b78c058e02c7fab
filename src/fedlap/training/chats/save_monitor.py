"""Detection of a save in place, which truncates a file and then writes it again."""

import contextlib
import threading
import time
from collections.abc import Callable
from pathlib import Path

# A file below this share of its previous size, and modified within _SAVE_IDLE_SECONDS, is still being saved.
_MIN_SAVED_SIZE_SHARE, _SAVE_IDLE_SECONDS = 0.9, 1.0
_SAVE_TIMEOUT_SECONDS, _POLL_SECONDS = 3.0, 0.01


class SaveMonitor:
    """A large deletion is indistinguishable from a save in place, so it causes one wait."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._expected_size_bytes = self._last_size_bytes = 0
        self.cancel_event = threading.Event()
        """Once it is set, wait_for_save does not block."""

    def detect_save(self) -> bool:
        """Return whether the file is probably partial. This also records its size for later calls."""
        try:
            status = self._path.stat()
        except OSError:
            return False
        self._last_size_bytes = status.st_size
        self._expected_size_bytes = max(self._expected_size_bytes, status.st_size)
        is_truncated = status.st_size < _MIN_SAVED_SIZE_SHARE * self._expected_size_bytes
        return is_truncated and time.time() - status.st_mtime < _SAVE_IDLE_SECONDS

    def wait_for_save(self) -> None:
        """Block for at most _SAVE_TIMEOUT_SECONDS. The size at the end becomes the expected size."""
        deadline = time.monotonic() + _SAVE_TIMEOUT_SECONDS
        while self.detect_save() and time.monotonic() < deadline:
            if self.cancel_event.wait(_POLL_SECONDS):
                break
        self._expected_size_bytes = self._last_size_bytes

    def is_recently_changed(self) -> bool:
        """Return whether the file was written, replaced or deleted within _SAVE_TIMEOUT_SECONDS."""
        for path in (self._path, self._path.parent):
            with contextlib.suppress(OSError):
                return time.time() - path.stat().st_ctime < _SAVE_TIMEOUT_SECONDS
        return False

    def wait_for_content(self, should_stop: Callable[[], bool]) -> None:
        """Poll `should_stop` while a save may be in progress, for at most _SAVE_TIMEOUT_SECONDS."""
        deadline = time.monotonic() + _SAVE_TIMEOUT_SECONDS
        while not should_stop() and time.monotonic() < deadline and self.is_recently_changed():
            time.sleep(_POLL_SECONDS)
