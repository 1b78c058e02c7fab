"""What a client says about its device in every check-in, whatever the job."""

import functools
import importlib.metadata
import math
import time
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from fedlap.protocol.attributes import create_attributes
from fedlap.protocol.device_messages import CheckIn

AttributeValues = Mapping[str, str | float | bool]
TaskEndHook = Callable[[], float | None]
"""Returns the time.monotonic() at which the system ends the current task, or None. It must not block."""

# The limit of a message's durations.
_MAX_TASK_SECONDS = 1e7


@functools.cache
def _get_release() -> str:
    return importlib.metadata.version("fedlap")


class DeviceDescription:
    def __init__(self, attributes: AttributeValues | None, get_task_end_time: TaskEndHook | None) -> None:
        self._attributes = create_attributes(attributes or {}, _get_release())
        self._get_task_end_time = get_task_end_time or (lambda: None)

    def get_task_end_time(self) -> float:
        """Return infinity if the app states none."""
        return math.inf if (end_time := self._get_task_end_time()) is None else end_time

    def complete_check_in(self, check_in: CheckIn) -> CheckIn:
        end_time, now = self.get_task_end_time(), time.monotonic()
        if end_time < now + _MAX_TASK_SECONDS:
            check_in = replace(check_in, task_end_seconds=round(max(end_time - now, 0.0), 3))
        return replace(check_in, attributes=self._attributes)
