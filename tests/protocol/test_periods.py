from datetime import date

import pytest

from fedlap.protocol.periods import BudgetScope, parse_period


@pytest.mark.parametrize(
    ("name", "first", "last"),
    [
        ("2028-02", "2028-02-01", "2028-02-29"),
        ("2027-Q4", "2027-10-01", "2027-12-31"),
        ("2026-W53", "2026-12-28", "2027-01-03"),
        ("9999", "9999-01-01", "9999-12-31"),
        ("2027-03-31", "2027-03-31", "2027-03-31"),
    ],
)
def test_days_of_a_period(name, first, last):
    days = parse_period(name).days
    assert [date.fromordinal(day).isoformat() for day in (days[0], days[-1])] == [first, last]


@pytest.mark.parametrize(
    "name", ["", "2027-13", "2027-00", "2027-Q0", "2027-W53", "2027-1", "0000", "2027\n"]
)
def test_invalid_name_is_refused(name):
    with pytest.raises(ValueError, match=r"does not exist|must be 'undated' or like"):
        parse_period(name)


@pytest.mark.parametrize(
    ("periods", "expected"),
    [
        ((), 15),
        (("undated",), 1 + 8),
        (("2026-05",), 1),
        (("2027-01",), 2 + 4),
        (("2027-02",), 4),
        (("2027-03",), 0),
        (("2027-02", "2027-03", "2027-01"), 2 + 4),
        (("2026-W53",), 1 + 2 + 4),
        (("2027-02-28",), 4),
        (("2027-Q1",), 2 + 4),
    ],
)
def test_a_cost_counts_against_every_period_whose_chats_its_job_read(periods, expected):
    costs = [((), 1), (("2027-01",), 2), (("2027-01", "2027-02"), 4), (("undated",), 8)]
    assert BudgetScope(periods, date(2027, 1, 1)).sum_costs(iter(costs)) == expected


def test_without_a_start_a_job_without_periods_counts_for_ever():
    assert BudgetScope(("2999",)).sum_costs([((), 1)]) == 1
