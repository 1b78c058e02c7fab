"""The day of a chat's `created_at`, which alone decides its budget period."""

from datetime import UTC, datetime
from typing import Final

from fedlap.protocol.periods import UNDATED_DAY

INVALID_DAY: Final = -1
"""It is in no period, because correcting the value would otherwise move the chat into a second one."""
INVALID_DAY_CAUSE: Final = "`created_at` is neither an ISO 8601 time nor a number of Unix seconds"


def parse_creation_day(value: object) -> int:
    """Return the UTC day. A time without an offset is in UTC, so that the device's zone changes nothing."""
    if value is None or value == "":
        return UNDATED_DAY
    try:
        if isinstance(value, str):
            time = datetime.fromisoformat(value.strip())
            return time.replace(tzinfo=time.tzinfo or UTC).astimezone(UTC).toordinal()
        if isinstance(value, int | float) and not isinstance(value, bool):
            return datetime.fromtimestamp(value, UTC).toordinal()
    except (ValueError, OverflowError, OSError):
        pass
    return INVALID_DAY
