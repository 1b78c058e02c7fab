"""What a run records beside the audit's evidence: stages, faults, resource use and round summaries."""

from fedlap.protocol.operator_messages import RoundSummary
from fedlap.simulation.history import TimedRecord

HOST_FILE_PREFIX = "host"
"""Start of the names of the files that runners write."""


class HostReady(TimedRecord, frozen=True):
    """The host's servers run, and its phones wait for the job on their shaped links."""

    host_index: int


class HostFinished(TimedRecord, frozen=True):
    """The host's last record. A host that was lost has none."""

    host_index: int
    errors: tuple[str, ...] = ()


class FaultStarted(TimedRecord, frozen=True):
    index: int
    """Position among the scenario's faults."""
    step: str
    target_ids: tuple[str, ...]


class FaultObserved(TimedRecord, frozen=True):
    """Evidence that a fault had an effect, such as dropped packets, blocked calls or killed processes."""

    index: int
    effect_count: int


class UsageSampled(TimedRecord, frozen=True):
    """Resource use so far of a server, or of a host's fleet workers, over all processes and restarts."""

    name: str
    role: str
    cpu_seconds: float = 0.0
    peak_rss_bytes: int = 0
    peak_disk_bytes: int = 0
    disk_written_bytes: int = 0
    received_bytes: int = 0
    sent_bytes: int = 0
    kernel_seconds: float = 0.0
    """The part of cpu_seconds in the kernel, which sends, receives and writes."""
    loop_seconds: float = 0.0
    loop_queue_seconds: float = 0.0
    """The time that the event loop's thread ran, and waited for a core. A fleet has its workers' mean."""
    computing_seconds: float = 0.0
    disk_seconds: float = 0.0
    """The time in which any thread was runnable, and in which any waited for the disk. Both are sampled."""
    host_busy_seconds: float = 0.0
    host_steal_seconds: float = 0.0
    """The mean over the host's cores. Steal time went to other virtual machines."""


class SiteTrafficSampled(TimedRecord, frozen=True):
    """What servers have sent to other sites so far."""

    size_bytes: int


class ClientStartsSampled(TimedRecord, frozen=True):
    """The starts of idle phones' clients on one worker since its previous sample."""

    start_count: int
    max_delay_seconds: float


class RoundSummarised(TimedRecord, frozen=True):
    summary: RoundSummary
    job_id: str = ""


class JobSubmitted(TimedRecord, frozen=True):
    """The submission of a job began."""

    job_id: str


class LeaderObserved(TimedRecord, frozen=True):
    """A coordinator began to lead `epoch`."""

    node_id: str
    epoch: int


RunRecord = (
    HostReady
    | HostFinished
    | FaultStarted
    | FaultObserved
    | UsageSampled
    | RoundSummarised
    | JobSubmitted
    | ClientStartsSampled
    | LeaderObserved
    | SiteTrafficSampled
)
