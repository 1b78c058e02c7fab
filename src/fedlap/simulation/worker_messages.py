"""JSON lines between a host's runner and its fleet workers, on the workers' stdin and stdout."""

import msgspec

from fedlap.simulation.scenario import FaultAction


class WorkerReady(msgspec.Struct, frozen=True, tag="ready"):
    """The worker has loaded everything and has started its phones."""


class ClientFault(msgspec.Struct, frozen=True, tag="fault"):
    """Hit at most `count` phones of the worker that are invited now. The worker also ends the fault.

    For "partition" the worker only chooses the phones, and the runner drops their packets.
    """

    action: FaultAction
    count: int
    duration_seconds: float


class ClientsHit(msgspec.Struct, frozen=True, tag="hit"):
    """Reply to ClientFault."""

    client_ids: tuple[str, ...]


class FinishRun(msgspec.Struct, frozen=True, tag="finish"):
    """Let the invited phones install the final version for at most `timeout_seconds`, then exit."""

    timeout_seconds: float


WorkerCommand = ClientFault | FinishRun
WorkerReply = WorkerReady | ClientsHit
