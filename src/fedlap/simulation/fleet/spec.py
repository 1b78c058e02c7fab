"""The interface of a worker process: `python -m fedlap.simulation.fleet.worker RUN SPEC.json PHONES.npy`.

The worker prints READY_LINE when its kernels are compiled and its phones hold version 0. They start
to check in when it reads START_LINE. It then reads one JSON ClientFault per line, and stops at the end of its
input or on SIGTERM.
"""

from typing import Literal

import msgspec

from fedlap.protocol.privacy import Enrolment
from fedlap.simulation.network.namespaces import SegmentCounts
from fedlap.simulation.network.shaping import Link
from fedlap.simulation.scenario.availability import AvailabilityModel

READY_LINE = "ready"
START_LINE = "start"
WORKER_FILE_PREFIX = "worker"
"""Start of the names of the workers' history files."""


class PhoneSpec(msgspec.Struct, frozen=True, kw_only=True):
    client_id: str
    token: str
    privacy: Enrolment | None
    link: Link | None = None
    """The source address of the phone's sockets. Only the shaper reads the rates."""
    attributes: dict[str, str | int | float | bool] = {}
    train_seconds: float = 0.0
    """This phone's time for local_steps steps. A real trainer is slowed down to it, but never sped up."""
    example_count: int = 1
    """Synthetic: the phone's number of examples, which caps the weight of its updates."""
    chat_path: str | None = None
    """Real training: the phone's chats. Such a phone is the only one of its worker."""


class Behaviour(AvailabilityModel, frozen=True, kw_only=True):
    """The [fleet] keys of a scenario that phones emulate."""

    median_example_count: float = 0.0
    """If it is set, a phone stops after one pass over its examples."""
    reconnect_fraction: float = 0.0
    delayed_fraction: float = 0.0
    dropout_fraction: float = 0.0
    invalid_fraction: float = 0.0


class WorkerSpec(msgspec.Struct, frozen=True, kw_only=True):
    seed: int
    index: int = 0
    coordinator_urls: tuple[str, ...]
    aggregator_urls: tuple[str, ...] = ()
    """A phone that has checked in before the run has stored one of them."""
    ca_certificate: str
    behaviour: Behaviour
    history_directory: str
    initial_blob_directory: str
    """Version 0's blocks and assets, each in a file named by its digest. Workers only read it."""
    scratch_directory: str
    """One directory for all workers of a host."""
    arrival_seconds: float = 0.0
    """The first check-ins of the phones that are online at the start are spread over this time."""
    job_start_seconds: float = 0.0
    """From the start until the daily cycle begins."""
    segment_counts: SegmentCounts | None = None
    """None if links are not shaped."""
    has_link_priority: bool = True


class ClientFault(msgspec.Struct, frozen=True, kw_only=True):
    """A fault on phones. A worker ignores the ids of other workers' phones."""

    index: int = 0
    """Position among the scenario's faults."""
    action: Literal[
        "kill", "pause", "hang_load", "wipe_disk", "restore_old_disk", "corrupt_disk", "fill_disk"
    ]
    client_ids: tuple[str, ...]
    duration_seconds: float
    """Time until the phones restart, resume, load their model or have free disk space. 0 means never."""
