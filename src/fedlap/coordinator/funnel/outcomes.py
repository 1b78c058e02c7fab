"""The state of a job's invited clients, and the outcome of its latest round for each member. No I/O."""

from collections.abc import Collection

import numpy as np

from fedlap.coordinator.scheduling.client_table import ClientState, Flags, Integers
from fedlap.coordinator.scheduling.invitations import Invitations

COUNTED = "counted"
"""In place of a reason code: the client's update is in the latest version."""
REASON_CODES = (
    *("", COUNTED, "training", "standby", "loading"),
    *("withdrawn", "dropped_out", "no_update", "load_stalled", "offline"),
)
"""The columns `fault` and `outcome` hold indices into it."""
_INDEXES = {code: index for index, code in enumerate(REASON_CODES)}


class ClientOutcomes:
    """A client's fault outlasts the invitation, which the scheduler ends because of it."""

    def __init__(self, invitations: Invitations) -> None:
        self._invitations, self._clients = invitations, invitations.clients
        self._refresh_count = invitations.refresh_count
        self._has_commit = False

    @property
    def is_estimate(self) -> bool:
        """Until its first commit, a new leader relies on the clients' reports of their contributions."""
        return self._invitations.latest_version > 0 and not self._has_commit

    def record_readiness(self) -> None:
        if self._refresh_count == self._invitations.refresh_count:
            return
        self._refresh_count, clients = self._invitations.refresh_count, self._clients
        # A member that has failed is ready again after a restart, but has recovered only if it delivers.
        rows = clients.list_rows(ClientState.READY)
        is_resolved = (clients.fault[rows] == _INDEXES["offline"]) | (
            clients.fault[rows] == _INDEXES["load_stalled"]
        )
        clients.fault[rows[clients.has_delivered[rows] | is_resolved]] = 0
        rows = clients.list_rows(ClientState.STALLED)
        is_loaded = clients.was_assigned[rows] & ~np.isnan(clients.pending_bytes[rows])
        clients.fault[rows] = np.where(is_loaded, _INDEXES["no_update"], _INDEXES["load_stalled"])
        rows = clients.list_rows(ClientState.ABSENT)
        clients.fault[rows[clients.fault[rows] == 0]] = _INDEXES["offline"]
        clients.fault[rows[clients.member_bits[rows] != 0]] = _INDEXES["dropped_out"]

    def record_commit(self, member_ids: Collection[str], counted_ids: Collection[str], now: float) -> None:
        clients, self._has_commit = self._clients, True
        rows = clients.find_rows(member_ids, has_former=True)
        is_former, faults = clients.state[rows] == ClientState.FORMER, clients.fault[rows]
        clients.outcome[:] = 0
        clients.outcome[rows] = np.select(
            [is_former & (faults != 0), is_former, now > clients.get_expected_times(rows)],
            [faults, _INDEXES["withdrawn"], _INDEXES["dropped_out"]],
            _INDEXES["no_update"],
        )
        rows = clients.find_rows(counted_ids, has_former=True)
        clients.outcome[rows], clients.fault[rows] = _INDEXES[COUNTED], 0

    def classify_clients(self, is_running: bool) -> Integers:
        """Return, by row of the client table, an index into REASON_CODES. A row without a client has 0."""
        clients = self._clients
        rows = np.arange(clients.row_count)
        states, is_member = clients.state[rows], clients.member_bits[rows] != 0
        faults, outcomes = clients.fault[rows], clients.outcome[rows]
        is_presumed = is_member & (clients.contributed_rounds[rows] > 0) & self.is_estimate
        conditions: list[tuple[Flags, Integers | int]] = [
            (faults != 0, faults),
            (outcomes != 0, outcomes),
            (states == ClientState.FORMER, 0),
            (is_presumed, _INDEXES[COUNTED]),
            (is_member, _INDEXES["training"]),
            (states == ClientState.READY, _INDEXES["standby"]),
        ]
        codes = np.select(
            [item for item, _ in conditions], [code for _, code in conditions], _INDEXES["loading"]
        )
        if not is_running:
            return np.where(codes == _INDEXES[COUNTED], codes, 0)
        rows = clients.find_rows(self._invitations.withdrawn_ids, has_former=True)
        codes[rows[codes[rows] == _INDEXES[COUNTED]]] = _INDEXES["withdrawn"]
        return codes
