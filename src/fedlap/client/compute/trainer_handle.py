"""The object through which the library calls a Trainer, so that it can abandon a call that hangs."""

import threading
from collections.abc import Callable
from functools import partial
from typing import Any

from fedlap.client.compute.worker_thread import raise_if_exiting
from fedlap.client.trainer import CallCancelledError, Trainer

# Trainer permits these during other calls, so a late one changes nothing.
_CONCURRENT_METHODS = frozenset({"read_block", "confirm_block", "measure_steps"})

_lock = threading.Lock()
_busy_handles: list["TrainerHandle"] = []
"""One entry per running call of another method. An application may pass its trainer to a later client."""


class TrainerHandle:
    """Has the attributes of `trainer`. Once it is closed, every call raises CallCancelledError."""

    def __init__(self, trainer: Trainer) -> None:
        self._trainer = trainer
        self.is_closed = False

    def __getattr__(self, name: str) -> Any:
        value = getattr(self._trainer, name)
        return partial(self._call_method, value, name in _CONCURRENT_METHODS) if callable(value) else value

    @property
    def has_abandoned_call(self) -> bool:
        """Whether a call of a closed handle still runs on the same trainer, and may change its state."""
        with _lock:
            return any(handle.is_closed and handle._trainer is self._trainer for handle in _busy_handles)

    def close_handle(self) -> None:
        with _lock:
            self.is_closed = True

    def require_open_handle(self) -> None:
        raise_if_exiting()
        if self.is_closed:
            raise CallCancelledError

    def _call_method(self, method: Callable[..., Any], is_concurrent: bool, *arguments: Any) -> Any:
        entries = [] if is_concurrent else [self]
        with _lock:
            self.require_open_handle()
            _busy_handles.extend(entries)
        try:
            result = method(*arguments)
        finally:
            with _lock:
                for entry in entries:
                    _busy_handles.remove(entry)
        self.require_open_handle()
        return result
