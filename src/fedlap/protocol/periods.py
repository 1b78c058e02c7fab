"""Budget periods: the UTC days that each one covers, and the costs that count against it.

Nothing here reads a clock. See journal/budget-periods.md.
"""

import calendar
import functools
import re
from collections.abc import Iterable
from datetime import UTC, date, datetime, timedelta
from typing import Annotated, Final, Literal, NamedTuple

import msgspec

UNDATED: Final = "undated"
UNDATED_DAY: Final = 0
"""Other days are numbered as by date.toordinal, from 1."""
MAX_PERIOD_COUNT: Final = 64

PeriodLength = Literal["day", "week", "month", "quarter", "year"]
Periods = Annotated[tuple[str, ...], msgspec.Meta(max_length=MAX_PERIOD_COUNT)]

EXAMPLE_NAMES: Final[dict[PeriodLength, str]] = {
    "day": "2027-03-31",
    "week": "2027-W13",
    "month": "2027-03",
    "quarter": "2027-Q1",
    "year": "2027",
}


class Period(NamedTuple):
    length: PeriodLength | None
    """None for the undated chats."""
    days: range


@functools.lru_cache(4096)
def parse_period(name: str) -> Period:
    """Raise ValueError unless `name` is UNDATED or has the form of one of EXAMPLE_NAMES."""
    if name == UNDATED:
        return Period(None, range(UNDATED_DAY, UNDATED_DAY + 1))
    for length, example in EXAMPLE_NAMES.items():
        if re.fullmatch(re.sub("[0-9]", "[0-9]", example), name):
            try:
                return Period(length, _list_days(name, length))
            except ValueError as error:
                raise ValueError(f"the {length} {name} does not exist") from error
    raise ValueError(f"period {name[:40]!r} must be {UNDATED!r} or like {', '.join(EXAMPLE_NAMES.values())}")


def _list_days(name: str, length: PeriodLength) -> range:
    if length in ("day", "week"):
        start = date.fromisoformat(name).toordinal()
        return range(start, start + (7 if length == "week" else 1))
    year, month_count = int(name[:4]), {"month": 1, "quarter": 3, "year": 12}[length]
    last_month = month_count * int(name[5:].removeprefix("Q") or 1)
    last_day = date(year, last_month, calendar.monthrange(year, last_month)[1])
    return range(date(year, last_month - month_count + 1, 1).toordinal(), last_day.toordinal() + 1)


def contains_whole_periods(length: PeriodLength | None, other_length: PeriodLength | None) -> bool:
    """Return whether each period of `other_length` lies within one of `length`. None is all chats."""
    if length is None or other_length in (length, "day"):
        return True
    return (other_length, length) in (("month", "quarter"), ("month", "year"), ("quarter", "year"))


def compute_budget_start(unix_seconds: float) -> date:
    """Return the first day whose chats a private job without periods does not read at `unix_seconds`.

    A local time without an offset can be in the next UTC day.
    """
    return datetime.fromtimestamp(unix_seconds, UTC).date() + timedelta(days=2)


def delay_budget_start(budget_start: date | None, recorded_starts: Iterable[date | None]) -> date | None:
    """Return the latest of a policy's `budget_start` and those that jobs without periods have recorded."""
    return budget_start and max([budget_start, *filter(None, recorded_starts)])


class BudgetScope(NamedTuple):
    """The chats that a job reads. Without `periods` it reads all, and every cost counts against it."""

    periods: Periods = ()
    budget_start: date | None = None
    """As in PrivacyPolicy, after delay_budget_start."""

    def sum_costs(self, costs: Iterable[tuple[Periods, float]]) -> float:
        """Return the largest total of any of the periods. Each cost comes with the periods of its job."""
        if not self.periods:
            return sum(cost for _, cost in costs)
        items = list(costs)
        return max(
            sum(cost for periods, cost in items if _has_read_period(periods, name, self.budget_start))
            for name in self.periods
        )


@functools.lru_cache(4096)
def _has_read_period(job_periods: Periods, name: str, budget_start: date | None) -> bool:
    """Compare days and not names, so that another period length gives no chat a second budget."""
    days = parse_period(name).days
    if not job_periods:
        return budget_start is None or days.start < budget_start.toordinal()
    job_days = (parse_period(item).days for item in job_periods)
    return any(item.start < days.stop and days.start < item.stop for item in job_days)
