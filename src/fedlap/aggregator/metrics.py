"""Prometheus metrics of an aggregator."""

from collections.abc import Iterator

from prometheus_client import CollectorRegistry, Counter, Gauge
from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from fedlap.aggregator.download.cache import FileCache
from fedlap.aggregator.state import AggregatorState


class _VersionCollector(Collector):
    def __init__(self, state: AggregatorState) -> None:
        self._state = state

    def collect(self) -> Iterator[Metric]:
        name, description = "fedlap_aggregator_latest_version", "The job's latest version that is served."
        family = GaugeMetricFamily(name, description, labels=["job_id"])
        for catalog in self._state.list_viewed_catalogs():
            family.add_metric([catalog.job.job_id], catalog.chain.latest_version)
        yield family


class AggregatorMetrics:
    def __init__(self, registry: CollectorRegistry, state: AggregatorState, cache: FileCache) -> None:
        def create_counter(name: str, description: str, *labels: str) -> Counter:
            return Counter(f"fedlap_aggregator_{name}", description, labels, registry=registry)

        registry.register(_VersionCollector(state))
        self.upload_replies = create_counter("upload_replies", "Upload replies by status.", "status")
        self.upload_refusals = create_counter("upload_refusals", "Refused uploads by reason.", "reason")
        self.upload_refusals.labels("overloaded")  # An alert's rate needs the series from the start.
        self.upload_bytes = create_counter("upload_bytes", "Payload bytes spooled.")
        self.downloads = create_counter("downloads", "Download requests by kind.", "kind")
        self.worker_check_ins = create_counter(
            "worker_check_ins", "Connections given to check-in workers, by status.", "status"
        )
        self.seals = create_counter("seals", "Freeze requests accepted.")
        for name, description, get_value in (
            ("spool_bytes", "Bytes reserved by uploads.", lambda: state.spool.reserved_bytes),
            ("spool_limit_bytes", "Limit of spool_bytes.", lambda: state.spool.limit_bytes),
            (
                "corrupt_files",
                "Damaged spool and cache files since the start.",
                lambda: state.spool.corrupt_count + cache.corrupt_count,
            ),
            ("cache_bytes", "Bytes in the download cache.", lambda: cache.size_bytes),
            (
                "active_uploads",
                "Bodies arriving now.",
                lambda: sum(len(each.transfers) for each in state.list_rounds()),
            ),
            (
                "updates",
                "Complete updates held.",
                lambda: sum(len(each.contributions) for each in state.list_rounds()),
            ),
        ):
            Gauge(f"fedlap_aggregator_{name}", description, registry=registry).set_function(get_value)
