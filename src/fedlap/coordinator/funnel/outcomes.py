"""The state of a job's invited clients, and the outcome of its latest round for each member. No I/O."""

from collections.abc import Collection, Iterator, Set

from fedlap.coordinator.scheduling.client_registry import InvitedClient
from fedlap.coordinator.scheduling.invitations import Invitations

COUNTED = "counted"
"""In place of a reason code: the client's update is in the latest version."""


class ClientOutcomes:
    def __init__(self, invitations: Invitations) -> None:
        self._invitations = invitations
        self._readiness = invitations.readiness
        self._clients: dict[str, InvitedClient] = {}
        """Those that were invited at any time since the latest commit, or members of its round."""
        self._faults: dict[str, str] = {}
        """By client id. They outlast the invitation, which the scheduler ends because of them."""
        self._round_outcomes: dict[str, str] = {}

    @property
    def is_estimate(self) -> bool:
        """Until its first commit, a new leader relies on the clients' reports of their contributions."""
        return self._invitations.latest_version > 0 and not self._round_outcomes

    def record_readiness(self, member_ids: Set[str]) -> None:
        if (readiness := self._invitations.readiness) is self._readiness:
            return
        self._readiness = readiness
        self._clients |= self._invitations.clients
        for client in readiness.ready if self._faults else ():
            # A member that has failed is ready again after a restart, but has recovered only if it delivers.
            if client.has_delivered or self._faults.get(client.client_id) in ("offline", "load_stalled"):
                self._faults.pop(client.client_id, None)
        for client in readiness.stalled:
            is_loaded = client.was_assigned and client.report.pending_bytes is not None
            self._faults[client.client_id] = "no_update" if is_loaded else "load_stalled"
        for client in readiness.absent:
            if client.client_id in member_ids:
                self._faults[client.client_id] = "dropped_out"
            else:
                self._faults.setdefault(client.client_id, "offline")

    def record_commit(self, member_ids: Collection[str], counted_ids: Collection[str], now: float) -> None:
        invited = self._invitations.clients

        def find_reason_code(client_id: str) -> str:
            if (client := invited.get(client_id)) is None:
                return self._faults.get(client_id, "withdrawn")
            return "dropped_out" if now > client.expected_until else "no_update"

        outcomes = {key: find_reason_code(key) for key in member_ids} | dict.fromkeys(counted_ids, COUNTED)
        self._round_outcomes = outcomes
        retained_ids = outcomes.keys() | self._invitations.withdrawn_ids
        self._clients = {key: self._clients[key] for key in retained_ids & self._clients.keys()} | invited
        self._faults = {
            key: code
            for key, code in self._faults.items()
            if key in self._clients and outcomes.get(key) != COUNTED
        }

    def classify_clients(self, member_ids: Set[str]) -> Iterator[tuple[InvitedClient, str]]:
        """Yield each client with its reason code, or with COUNTED."""
        invited, is_estimate = self._invitations.clients, self.is_estimate
        ready_ids = {client.client_id for client in self._readiness.ready}
        for client_id, client in (self._clients | invited).items():
            if code := self._faults.get(client_id) or self._round_outcomes.get(client_id):
                yield client, code
            elif client_id in invited and client_id in member_ids:
                yield client, COUNTED if is_estimate and client.report.contributed_rounds else "training"
            elif client_id in invited:
                yield client, "standby" if client_id in ready_ids else "loading"
