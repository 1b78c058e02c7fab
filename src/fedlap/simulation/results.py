"""What a host's runner records beside the history: faults, resource use and the job's last status."""

import gzip
from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec

from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.operator_messages import JobStatus, RoundSummary


class FiredFault(msgspec.Struct, frozen=True):
    index: int
    """Position among the scenario's faults."""
    time: float
    step: str
    target_ids: tuple[str, ...]


class NodeUsage(msgspec.Struct):
    """Resource use of a server, or of a host's fleet workers, over all processes and restarts."""

    name: str
    role: str
    cpu_samples: list[tuple[float, float]] = msgspec.field(default_factory=list)
    """Unix time and the CPU seconds used until then."""
    peak_rss_bytes: int = 0
    peak_disk_bytes: int = 0
    disk_written_bytes: int = 0
    received_bytes: int = 0
    sent_bytes: int = 0


class HostResult(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    host_index: int
    errors: list[str] = msgspec.field(default_factory=list)
    status: JobStatus | None = None
    fired_faults: list[FiredFault] = msgspec.field(default_factory=list)
    usages: list[NodeUsage] = msgspec.field(default_factory=list)


def write_host_result(directory: Path, result: HostResult) -> None:
    (directory / f"host-{result.host_index}.json.gz").write_bytes(gzip.compress(encode_message(result)))


def load_host_results(directory: Path) -> list[HostResult]:
    paths = sorted(directory.rglob("host-*.json.gz"))
    return [decode_message(gzip.decompress(path.read_bytes()), HostResult) for path in paths]


def list_round_summaries(results: Sequence[HostResult]) -> Sequence[RoundSummary]:
    """Return the longest job history that a host saw."""
    return max((result.status.history for result in results if result.status), key=len, default=())
