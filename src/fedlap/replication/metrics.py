"""Prometheus metrics that are read from the replica's components at scrape time."""

from collections.abc import Iterator
from dataclasses import dataclass

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from fedlap.replication.participant import Participant
from fedlap.replication.storage.disk import FileDisk
from fedlap.replication.storage.garbage import GarbageCollector

PREFIX = "fedlap_replication_"


@dataclass(eq=False)
class ReplicaCollector(Collector):
    participant: Participant
    disk: FileDisk
    garbage: GarbageCollector

    def collect(self) -> Iterator[Metric]:
        status = self.participant.get_status()
        gauges = [
            ("is_leader", "1 on the leader.", status.role == "leader"),
            ("is_recovering", "1 until recovery has ended.", status.role == "recovering"),
            ("has_leader", "1 while this replica knows a leader.", status.leader_id is not None),
            ("promised_epoch", "Highest promised epoch.", status.promised_epoch),
            ("record_index", "Index of the stored record.", status.record_index),
            ("missing_blobs", "Referenced blobs that are not on the disk.", status.missing_blob_count),
            ("awaited_peers", "Peers that a quorum waits for.", len(status.awaited_peer_ids)),
        ]
        counters = [
            ("epochs_started", "Campaigns of this replica.", self.participant.epoch_count),
            ("fetched_blobs", "Blobs copied from peers.", self.participant.replica.fetcher.fetched_count),
            ("corrupt_files", "Corrupt blobs and state files found.", self.disk.corrupt_file_count),
            ("collected_blobs", "Unreferenced blobs deleted.", self.garbage.deleted_count),
        ]
        for name, description, value in gauges:
            yield GaugeMetricFamily(PREFIX + name, description, float(value))
        for name, description, value in counters:
            yield CounterMetricFamily(PREFIX + name, description, value)
