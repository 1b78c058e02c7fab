"""Times the phases of a job's rounds, from what the leader knows anyway. See journal/round-timeline.md.

No I/O. Whatever concerns clients is an array operation on the client table.
"""

from collections import Counter

import numpy as np
from msgspec.structs import replace

from fedlap.coordinator.scheduling.client_table import ClientTable, Floats, Rows
from fedlap.coordinator.scheduling.round_machine import RoundMachine
from fedlap.coordinator.timeline.histogram import PhaseHistogram
from fedlap.protocol.timeline import RoundPhases, ServerLoad

_UPLOAD_CAUSES = ("late_start", "slow_processor", "slow_link", "norm_check", "lost_aggregator", "")
_INSTALL_CAUSES = ("late_check_in", "slow_download")
_RETAINED_SERVERS_PER_ROLE = 2


class _OpenRound:
    def __init__(self) -> None:
        self.training, self.upload = PhaseHistogram(), PhaseHistogram(_UPLOAD_CAUSES)
        self.delivered_count = self.lost_count = 0


class TimelineRecorder:
    def __init__(self, clients: ClientTable, inherited_round: int) -> None:
        """The rounds up to `inherited_round` were opened by a former leader."""
        self._clients, self._inherited_round = clients, inherited_round
        self._rounds: dict[int, _OpenRound] = {}
        self._install = PhaseHistogram(_INSTALL_CAUSES)
        self._version, self._opened_at, self._announced_at = -1, 0.0, 0.0
        """Of the latest round that this leader has committed."""

    def record_progress(self, item: RoundMachine, new_rows: Rows, check_seconds: float, now: float) -> None:
        """`new_rows` have just delivered. `check_seconds` is the longest wait for a norm check."""
        if (state := self._rounds.get(item.number)) is None:
            state = self._rounds[item.number] = _OpenRound()
        delivered_count, seconds = len(item.progress.delivered_ids), now - item.opened_at
        # A client starts its upload when its training has ended.
        trained_count = min(delivered_count + item.progress.active_upload_count, len(item.client_ids))
        if trained_count > state.training.client_count:
            state.training.add_clients(seconds, np.zeros(trained_count - state.training.client_count, int))
        new_count, state.delivered_count = delivered_count - state.delivered_count, delivered_count
        if new_count > 0:
            causes = np.full(new_count, _UPLOAD_CAUSES.index(""))
            late_seconds = seconds - state.upload.compute_quantile(0.5)
            new_rows = new_rows[:new_count]
            causes[: len(new_rows)] = self._find_upload_causes(item, new_rows, late_seconds, check_seconds)
            causes[: state.lost_count] = _UPLOAD_CAUSES.index("lost_aggregator")
            state.upload.add_clients(seconds, causes)
        state.lost_count = max(state.lost_count - new_count, 0)

    def record_installs(self, now: float) -> None:
        """Predict each install from the client's missing bytes and its rate. Its next check-in is later."""
        clients = self._clients
        rows = np.flatnonzero(clients.is_install_awaited & (clients.manifest_version >= self._version))
        download_seconds = clients.pending_bytes[rows] / np.maximum(clients.download_rate[rows], 1.0)
        reported_at = np.maximum(clients.reported_at[rows], self._announced_at)
        is_done = reported_at + download_seconds <= now
        if is_done.any():
            causes = (download_seconds > reported_at - self._announced_at).astype(int)
            seconds = reported_at + download_seconds - self._opened_at
            self._install.add_clients(seconds[is_done], causes[is_done])
            clients.is_install_awaited[rows[is_done]] = False

    def summarize_round(self, item: RoundMachine, servers: tuple[ServerLoad, ...]) -> RoundPhases:
        state = self._rounds.get(item.number) or _OpenRound()
        return RoundPhases(
            opened_unix_seconds=round(item.opened_at, 2),
            training=state.training.summarize_phase(),
            upload=state.upload.summarize_phase(),
            servers=servers,
            is_inherited=item.number <= self._inherited_round,
        )

    def record_commit(self, item: RoundMachine, now: float) -> None:
        """Await the install of the version of `item` by the members of the open rounds."""
        self._rounds.pop(item.number, None)
        self._install = PhaseHistogram(_INSTALL_CAUSES)
        self._version, self._opened_at, self._announced_at = item.number, item.opened_at, now
        self._clients.is_install_awaited[:] = self._clients.member_bits != 0

    def complete_phases(self, phases: RoundPhases) -> RoundPhases:
        """Add the install to the latest committed round, and keep only each role's busiest servers."""
        role_counts, servers = Counter[str](), []
        for server in phases.servers:
            role_counts[server.role] += 1
            if role_counts[server.role] <= _RETAINED_SERVERS_PER_ROLE:
                servers.append(server)
        return replace(phases, install=self._install.summarize_phase(), servers=tuple(servers))

    def _find_upload_causes(
        self, item: RoundMachine, rows: Rows, late_seconds: float, check_seconds: float
    ) -> Rows:
        """Return the largest part of each client's `late_seconds`. The unexplained part is a late start."""
        clients, parts = self._clients, np.zeros((4, len(rows)))
        if plan := item.plan:
            members = clients.list_rows()
            members = members[clients.is_member(members, item.number)]
            with np.errstate(divide="ignore"):
                byte_seconds = 1 / clients.upload_rate
            parts[1] = plan.train_seconds * _compute_excess(clients.pace_seconds, members, rows)
            parts[2] = plan.transfer_seconds * _compute_excess(byte_seconds, members, rows)
        parts[3] = check_seconds
        parts[0] = late_seconds - parts.sum(axis=0)
        return np.asarray(parts.argmax(axis=0))


def _compute_excess(values: Floats, members: Rows, rows: Rows) -> Floats:
    """Return the share by which each of `rows` exceeds the median of `members`. Infinity is unknown."""
    known_values = values[members][np.isfinite(values[members])]
    median = np.median(known_values) if known_values.size else 1.0
    return np.asarray(np.nan_to_num(values[rows] / median - 1, posinf=0.0).clip(min=0.0))
