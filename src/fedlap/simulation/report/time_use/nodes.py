"""How busy each server and each host of the fleet was."""

from collections import defaultdict
from collections.abc import Sequence

import msgspec
import numpy as np

from fedlap.simulation.report.time_use.events import get_column
from fedlap.simulation.results import UsageSampled


class NodeUse(msgspec.Struct, frozen=True):
    """The rates of the counters of UsageSampled in an interval."""

    cores: float
    kernel_cores: float
    loop_share: float
    loop_queue_share: float
    computing_share: float
    disk_share: float
    host_busy_share: float
    host_steal_share: float
    received_bytes_per_second: float
    sent_bytes_per_second: float
    written_bytes_per_second: float


_COUNTERS = (
    *("cpu_seconds", "kernel_seconds", "loop_seconds", "loop_queue_seconds", "computing_seconds"),
    *("disk_seconds", "host_busy_seconds", "host_steal_seconds"),
    *("received_bytes", "sent_bytes", "disk_written_bytes"),
)
"""In the order of NodeUse's fields."""


class NodeCounters:
    def __init__(self, samples: Sequence[UsageSampled]) -> None:
        node_samples: defaultdict[str, list[UsageSampled]] = defaultdict(list)
        for sample in samples:
            node_samples[sample.name].append(sample)
        self._server_names = {name for name, items in node_samples.items() if items[0].role != "fleet"}
        self._columns = {
            name: [get_column(items, field) for field in ("time", *_COUNTERS)]
            for name, items in sorted(node_samples.items())
        }

    def measure_nodes(self, start_time: float, end_time: float) -> dict[str, NodeUse]:
        nodes = {}
        for name, (times, *counters) in self._columns.items() if start_time < end_time else ():
            values = np.array([np.interp((start_time, end_time), times, counter) for counter in counters])
            nodes[name] = NodeUse(*(np.diff(values)[:, 0] / (end_time - start_time)).round(3).tolist())
        return nodes

    def find_busiest_server(self, start_time: float, end_time: float) -> tuple[str, NodeUse] | None:
        """Return the server whose event loop was idle for the least time."""
        nodes = self.measure_nodes(start_time, end_time)
        servers = (item for item in nodes.items() if item[0] in self._server_names)
        return max(servers, key=lambda item: item[1].loop_share + item[1].loop_queue_share, default=None)
