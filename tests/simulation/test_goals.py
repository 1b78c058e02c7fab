"""benchmarks/run_scenarios.py checks each limit of goals.toml."""

import pytest

from benchmarks.run_scenarios import COMMON_KEYS, GOALS, compare_with_goals
from fedlap.simulation.report.figures import Report


def create_report_at_limits(name):
    report = dict.fromkeys(Report.__struct_fields__) | dict.fromkeys(COMMON_KEYS, 1.0)
    report |= {"max_selection_factor": 1.3, "privacy_epsilon": 8.0}
    for key, limit in (GOALS[name].get("max", {}) | GOALS[name].get("min", {})).items():
        field, _, entry = key.partition(".")
        assert field in report
        report[field] = (report[field] or {}) | {entry: limit} if entry else limit
    return report


@pytest.mark.parametrize("name", GOALS)
def test_report_at_the_limits_meets_the_goals(name):
    assert compare_with_goals(name, create_report_at_limits(name))[1]


@pytest.mark.parametrize(
    ("name", "key", "value"),
    [
        ("main_job", "rescaled_aggregation_error", 0.061),
        ("main_job", "aggregation_error", 0.061),
        ("full_size", "aggregation_error", 0.051),
        ("wide", "aggregation_error", 0.051),
        ("wide", "aggregation_error", None),
    ],
)
def test_aggregation_error_above_its_limit_misses_the_goal(name, key, value):
    figures, are_goals_met = compare_with_goals(name, create_report_at_limits(name) | {key: value})
    assert not are_goals_met and f"{key}={value or 'null'}!" in figures
