"""The order in which the workers get their tasks."""

from collections import Counter

from fedlap.key_holder.workers.queue import Lane, TaskKind, TaskQueue
from fedlap.protocol.key_holder_messages import RoundReference


def create_lane(job="a", round_number=1, kind=TaskKind.QUERY):
    return Lane(RoundReference(job * 64, round_number), kind)


def fill_lane(queue, lane, count, cost=1.0):
    for index in range(count):
        queue.put_task(lane, index, cost)


def test_a_job_gets_its_oldest_round_first_and_there_its_complete_uploads():
    queue, lanes = TaskQueue(), [create_lane("a", number, kind) for number in (1, 2) for kind in TaskKind]
    for lane in reversed(lanes):
        fill_lane(queue, lane, 3)
    assert [queue.take_tasks(10.0)[:2] for _ in lanes] == [(lane, [0, 1, 2]) for lane in lanes]
    assert not queue


def test_jobs_get_equal_shares_of_the_time_whatever_their_rounds_and_sizes():
    queue, costs = TaskQueue(), Counter()
    fill_lane(queue, large := create_lane("a", 1), 1000, cost=5.0)
    for _ in range(100):
        queue.take_tasks(1.0)
    fill_lane(queue, small := create_lane("b", 90, TaskKind.HINT), 1000, cost=0.5)
    for _ in range(120):
        lane, _, cost = queue.take_tasks(1.0)
        costs[lane] += cost
    assert abs(costs[large] - costs[small]) <= 5.0


def test_a_repeated_task_is_queued_once():
    queue = TaskQueue()
    for count in (3, 2):
        fill_lane(queue, create_lane(), count)
    assert queue.take_tasks(10.0) == (create_lane(), [0, 1, 2], 3.0)


def test_the_wait_of_a_task_omits_later_rounds_and_the_backlog_of_other_jobs_beyond_their_share():
    queue = TaskQueue()
    fill_lane(queue, create_lane("a", 1), 10)
    fill_lane(queue, create_lane("a", 2), 100)
    fill_lane(queue, create_lane("b", 1), 1000)
    assert queue.compute_cost_ahead(create_lane("a", 1)) == 20
    assert queue.compute_cost_ahead(create_lane("a", 2)) == 220
    assert queue.compute_cost_ahead(create_lane("c", 1)) == 0
