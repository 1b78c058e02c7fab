"""The day of a chat's `created_at`, which alone decides its budget period."""

from collections.abc import Sequence
from datetime import UTC, date, datetime
from typing import Final

from fedlap.protocol.periods import UNDATED_DAY
from fedlap.protocol.wording import format_count

INVALID_DAY: Final = -1
"""It is in no period, because correcting the value would otherwise move the chat into a second one."""
INVALID_DAY_CAUSE: Final = "`created_at` is neither an ISO 8601 time nor a number of Unix seconds"


def parse_creation_day(value: object) -> int:
    """Return the UTC day. A time without an offset is in UTC, so that the device's zone changes nothing."""
    if value is None or value == "":
        return UNDATED_DAY
    try:
        if isinstance(value, str):
            time = datetime.fromisoformat(value.strip().upper())
            return time.replace(tzinfo=time.tzinfo or UTC).astimezone(UTC).toordinal()
        if isinstance(value, int | float) and not isinstance(value, bool):
            return datetime.fromtimestamp(value, UTC).toordinal()
    except (ValueError, OverflowError, OSError):
        pass
    return INVALID_DAY


def describe_creation_days(days: Sequence[int]) -> str:
    """Return how jobs with periods see chats with the creation `days`."""
    parts, valid_days = [], [day for day in days if day > UNDATED_DAY]
    if valid_days:
        first_day, last_day = date.fromordinal(min(valid_days)), date.fromordinal(max(valid_days))
        parts.append(f"{format_count(len(valid_days), 'chat', 'chats')} from {first_day} to {last_day}")
    if count := days.count(UNDATED_DAY):
        parts.append(f"{format_count(count, 'chat', 'chats')} without `created_at`, in the period `undated`")
    if count := days.count(INVALID_DAY):
        parts.append(f"{format_count(count, 'chat', 'chats')} in no period, because {INVALID_DAY_CAUSE}")
    return f"Budget periods: {'; '.join(parts) or 'no chats'}."
