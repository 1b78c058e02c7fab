"""The order of the workers' tasks. No I/O.

Jobs that have work get equal shares of the workers. Within a job the oldest round comes first, and within a
round the lowest TaskKind.
"""

import enum
import math
from collections import OrderedDict
from collections.abc import Hashable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from fedlap.protocol.key_holder_messages import RoundReference


class TaskKind(enum.IntEnum):
    QUERY = 0
    """Open an envelope whose upload is complete."""
    SUM = 1
    """Add a term that the release will probably need."""
    HINT = 2
    """Open an envelope whose upload is arriving."""


class Lane(NamedTuple):
    reference: RoundReference
    kind: TaskKind

    @property
    def priority(self) -> tuple[int, int]:
        return self.reference.round, self.kind


@dataclass
class _LaneQueue:
    costs: OrderedDict[Any, float] = field(default_factory=OrderedDict)
    """By task, oldest first."""
    total_cost: float = 0.0


@dataclass
class _JobQueue:
    served_cost: float
    lanes: dict[Lane, _LaneQueue] = field(default_factory=dict)
    """None is empty."""


class TaskQueue:
    """A task is any hashable value, and its cost is an estimate of one worker's seconds."""

    def __init__(self) -> None:
        self._jobs: dict[str, _JobQueue] = {}
        """Those that have tasks, by descriptor digest."""

    def __bool__(self) -> bool:
        return bool(self._jobs)

    @property
    def total_cost(self) -> float:
        return sum(queue.total_cost for job in self._jobs.values() for queue in job.lanes.values())

    def put_task(self, lane: Lane, task: Hashable, cost: float) -> None:
        """A repeated task keeps its position."""
        if (job := self._jobs.get(lane.reference.descriptor_digest)) is None:
            # A job saves up no share while it is idle.
            served_cost = min((item.served_cost for item in self._jobs.values()), default=0.0)
            job = self._jobs[lane.reference.descriptor_digest] = _JobQueue(served_cost)
        if task not in (queue := job.lanes.setdefault(lane, _LaneQueue())).costs:
            queue.costs[task] = cost
            queue.total_cost += cost

    def remove_task(self, lane: Lane, task: Hashable) -> bool:
        """Return whether `lane` had `task`."""
        job = self._jobs.get(lane.reference.descriptor_digest)
        if job is None or (queue := job.lanes.get(lane)) is None or task not in queue.costs:
            return False
        queue.total_cost -= queue.costs.pop(task)
        if not queue.costs:
            self.remove_lane(lane)
        return True

    def remove_lane(self, lane: Lane) -> None:
        if job := self._jobs.get(lane.reference.descriptor_digest):
            job.lanes.pop(lane, None)
            if not job.lanes:
                del self._jobs[lane.reference.descriptor_digest]

    def take_tasks(self, max_cost: float) -> tuple[Lane, list[Any], float]:
        """Remove the next tasks, at least one and all of one lane. Return them with their total cost."""
        job = min(self._jobs.values(), key=lambda item: item.served_cost)
        lane = min(job.lanes, key=lambda item: item.priority)
        tasks, total_cost = list[Any](), 0.0
        for task, cost in job.lanes[lane].costs.items():
            if tasks and total_cost + cost > max_cost:
                break
            tasks.append(task)
            total_cost += cost
        for task in tasks:
            self.remove_task(lane, task)
        job.served_cost += total_cost
        return lane, tasks, total_cost

    def compute_cost_ahead(self, lane: Lane) -> float:
        """Return the cost of the queued tasks that would be served before a new one in `lane`."""
        own_digest, costs = lane.reference.descriptor_digest, dict[str, float]()
        for digest, job in self._jobs.items():
            limit = lane.priority if digest == own_digest else (math.inf, 0)
            costs[digest] = sum(queue.total_cost for key, queue in job.lanes.items() if key.priority <= limit)
        return sum(min(cost, costs.get(own_digest, 0.0)) for cost in costs.values())
