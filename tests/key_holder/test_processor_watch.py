"""Only consecutive rounds that are both slow and short of CPU time count as a shortage."""

from types import SimpleNamespace

import pytest

from fedlap.key_holder import processor_watch

STARVED, LARGE, SHORT = (2.0, 0.2), (45.0, 44.0), (0.1, 0.001)


@pytest.mark.parametrize(
    ("rounds", "is_shortage"),
    [
        ([LARGE, STARVED, STARVED, STARVED], True),
        ([STARVED, STARVED], False),
        ([STARVED, STARVED, SHORT, STARVED], False),
        ([LARGE] * 5, False),
        ([SHORT] * 5, False),
    ],
)
async def test_shortage_needs_three_starved_rounds(monkeypatch, rounds, is_shortage):
    times = SimpleNamespace(wall=0.0, cpu=0.0)
    clocks = SimpleNamespace(monotonic=lambda: times.wall, process_time=lambda: times.cpu)
    monkeypatch.setattr(processor_watch, "time", clocks)
    watch = processor_watch.ProcessorWatch()
    for number, (wall_seconds, cpu_seconds) in enumerate([*rounds, SHORT]):
        times.wall += 100.0
        with watch.measure_sums(number), watch.measure_sums(number), watch.measure_sums(number):
            times.wall, times.cpu = times.wall + wall_seconds, times.cpu + cpu_seconds
    expected = "it got 10% of one core, and took 2.0 s to unmask a round" if is_shortage else None
    assert watch.find_shortage() == expected


@pytest.mark.parametrize(("period_seconds", "max_age_seconds"), [(3.0, 30.0), (160.0, 480.0)])
async def test_shortage_ends_when_no_round_follows(monkeypatch, period_seconds, max_age_seconds):
    times = SimpleNamespace(wall=0.0)
    clocks = SimpleNamespace(monotonic=lambda: times.wall, process_time=lambda: 0.0)
    monkeypatch.setattr(processor_watch, "time", clocks)
    watch = processor_watch.ProcessorWatch()
    for number in range(4):
        times.wall += period_seconds - 2.0 + 86_400.0 * (number == 1)
        with watch.measure_sums(number):
            times.wall += 2.0
    times.wall += max_age_seconds - 1.0
    assert watch.find_shortage() is not None
    times.wall += 2.0
    assert watch.find_shortage() is None


async def test_shortage_lasts_between_the_rounds_of_two_jobs_that_commit_together(monkeypatch):
    times = SimpleNamespace(wall=0.0)
    clocks = SimpleNamespace(monotonic=lambda: times.wall, process_time=lambda: 0.0)
    monkeypatch.setattr(processor_watch, "time", clocks)
    watch = processor_watch.ProcessorWatch()
    for number in range(4):
        times.wall += 176.0 * (number % 2 == 0)
        with watch.measure_sums(number):
            times.wall += 2.0
    times.wall += 176.0
    assert watch.find_shortage() is not None
