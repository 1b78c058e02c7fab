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
