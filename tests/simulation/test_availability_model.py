import math
import random

import pytest

from fedlap.simulation.scenario.availability import AvailabilityModel, Task, Window


def measure_running_shares(model, times, phone_count=5000):
    generator, counts = random.Random(1), [0] * len(times)
    for _ in range(phone_count):
        window = model.draw_first_window(times[0], generator)
        for index, now in enumerate(times):
            window, task = model.find_task(window, now, generator)
            counts[index] += task.start <= now
    return [count / phone_count for count in counts]


@pytest.mark.parametrize("day_rounds", [300, 40])
def test_online_share_follows_a_sine_that_falls_first(day_rounds):
    model = AvailabilityModel(
        train_seconds=2, online_rounds=24, offline_rounds=96, daily_range=4, day_rounds=day_rounds
    )
    phases = [index / 8 for index in range(-1, 10)]
    shares = measure_running_shares(model, [2 * day_rounds * phase for phase in phases])
    assert shares == pytest.approx([0.2 - 0.12 * math.sin(math.tau * max(x, 0)) for x in phases], abs=0.02)


@pytest.mark.parametrize(("window_rounds", "expected_share"), [(0, 0.25), (400, 0.125)])
def test_tasks_start_in_steady_state(window_rounds, expected_share):
    windows = {"online_rounds": window_rounds, "offline_rounds": window_rounds}
    model = AvailabilityModel(train_seconds=1, task_limit_rounds=2, task_gap_rounds=6, **windows)
    assert measure_running_shares(model, range(9)) == pytest.approx([expected_share] * 9, abs=0.02)


def test_task_limit_does_not_reveal_the_end_of_the_window():
    model = AvailabilityModel(
        train_seconds=2, online_rounds=1, offline_rounds=1, task_limit_rounds=2, task_gap_rounds=3
    )
    tasks = [model.find_task(Window(5, 17), now, random.Random(1))[1] for now in (0, 8, 9, 16)]
    assert tasks == [Task(5, 9, 9), Task(5, 9, 9), Task(15, 17, 19), Task(15, 17, 19)]
