"""Return of freed memory to the system. glibc keeps the free gaps between activations resident."""

import ctypes

import psutil

_MAX_GROWTH_BYTES = 100e6
# Other allocators have no such function, and return large free ranges themselves.
_malloc_trim = getattr(ctypes.CDLL(None), "malloc_trim", lambda _: 0)


class HeapTrimmer:
    """Trimming costs page faults when the memory is reused, so it waits until the process has grown."""

    def __init__(self) -> None:
        self.is_enabled = False
        self._process, self._trimmed_bytes = psutil.Process(), 0

    def trim_heap(self) -> None:
        if self.is_enabled:
            _malloc_trim(ctypes.c_size_t(0))
            self._trimmed_bytes = self._process.memory_info().rss

    def trim_after_growth(self, *_: object) -> None:
        if self.is_enabled and self._process.memory_info().rss > self._trimmed_bytes + _MAX_GROWTH_BYTES:
            self.trim_heap()
