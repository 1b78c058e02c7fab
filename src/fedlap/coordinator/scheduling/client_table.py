"""A job's invited clients in NumPy columns: what they last reported, and their progress. No I/O.

A report writes one row. Whatever concerns all clients is an array operation. See journal/leader-load.md.
"""

import enum
import itertools
import math
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence, Set

import numpy as np
from numpy.typing import NDArray

from fedlap.protocol.device_messages import CheckIn

Rows = NDArray[np.intp]
Flags = NDArray[np.bool_]
Floats = NDArray[np.float64]
Integers = NDArray[np.int64]

# Above 1, because a current client still lacks a patch when two commits follow each other at once.
_READY_PATCH_COUNT = 1.25
_MAX_SUSPENSION_SECONDS = 3600.0
# One for a lost base model, and one for a corrupt download of it.
_MAX_RESTART_COUNT = 2
_MIN_ROW_COUNT = 64
# A client that is invited again keeps these columns of its former row.
_INHERITED_COLUMNS = ("is_leaving", "fault", "outcome")


class ClientState(enum.IntEnum):
    """A client's state at the latest refresh."""

    FORMER = 0
    """Its invitation has ended. Unused rows have this state too."""
    NEW = 1
    """It was invited after that refresh."""
    READY = 2
    CATCHING_UP = 3
    STALLED = 4
    """Present, but without progress for the progress timeout."""
    ABSENT = 5


def get_task_end(report: CheckIn, reported_at: float) -> float:
    return math.inf if report.task_end_seconds is None else reported_at + report.task_end_seconds


def create_id_set(client_ids: Iterable[str]) -> Set[str]:
    """Each garbage collection visits every element of a set, but skips a dict of strings."""
    return dict.fromkeys(client_ids).keys()


class _Columns:
    """Each class attribute holds the value of an unused row. A ClientTable has the arrays of all rows.

    NaN stands for an unknown number, 0 for an unknown rate, and -1 for no round.
    """

    client_id: NDArray[np.object_] = np.full(1, None)
    token_id: NDArray[np.object_] = np.full(1, None)
    report: NDArray[np.object_] = np.full(1, None)
    """Its latest CheckIn."""
    state: Integers = np.full(1, ClientState.FORMER)
    is_leaving: Flags = np.full(1, False)
    """A member that was released while it was ready. It stays for its open round."""
    member_bits: Integers = np.full(1, 0)
    """One bit per open round to which it is assigned."""
    delivered_bits: Integers = np.full(1, 0)
    was_assigned: Flags = np.full(1, False)
    has_delivered: Flags = np.full(1, False)
    invited_at: Floats = np.full(1, 0.0)
    reported_at: Floats = np.full(1, 0.0)
    present_until: Floats = np.full(1, 0.0)
    """Its next report is due before this time."""
    progress_at: Floats = np.full(1, 0.0)
    """When it last had fewer bytes to download than before, was ready and unassigned, or delivered."""
    failure_count: Integers = np.full(1, 0)
    """Its recent invitations that ended without an update. Clients with fewer have priority."""
    load_seconds: Floats = np.full(1, math.nan)
    """From its invitation until it first had nothing to download."""
    load_progress_at: Floats = np.full(1, -math.inf)
    """When its first load last advanced or ended. An absence does not reset it."""
    min_missing_bytes: Floats = np.full(1, math.inf)
    restart_count: Integers = np.full(1, 0)
    """How often min_missing_bytes was reset for a discarded file, since its last delivery."""
    # From its latest report.
    manifest_version: Integers = np.full(1, -1)
    pending_bytes: Floats = np.full(1, math.nan)
    suspension_seconds: Floats = np.full(1, 0.0)
    task_end: Floats = np.full(1, math.inf)
    contributed_rounds: Integers = np.full(1, 0)
    is_credential_refused: Flags = np.full(1, False)
    remaining_rounds: Floats = np.full(1, math.inf)
    first_paid_round: Integers = np.full(1, -1)
    """Of the two that BudgetReport.paid_rounds can have."""
    last_paid_round: Integers = np.full(1, -1)
    upload_rate: Floats = np.full(1, 0.0)
    download_rate: Floats = np.full(1, 0.0)
    first_download_rate: Floats = np.full(1, 0.0)
    """The last one that it reported without an upload rate. Downloads just after a commit are slower."""
    pace_round: Integers = np.full(1, -1)
    pace_seconds: Floats = np.full(1, math.inf)
    delay_seconds: Floats = np.full(1, 0.0)
    finished_round: Integers = np.full(1, -1)
    finished_seconds: Floats = np.full(1, math.inf)
    attributes_index: Integers = np.full(1, 0)
    """Into ClientTable.attribute_sets."""
    # From the estimator and the forecast.
    offset: Floats = np.full(1, math.nan)
    """Logarithm of its training time / the block's cost."""
    idle_at: Floats = np.full(1, -math.inf)
    """When it could start the first of its open rounds."""
    step_share: Floats = np.full(1, 1.0)
    """The share of a round's steps that its processor can train between the median client's transfers."""
    capacity: Floats = np.full(1, 1.0)
    """The share of the rounds that it can serve, from the first that a new invitation could fill."""
    is_install_awaited: Flags = np.full(1, False)
    """The timeline has not yet seen it install the latest version."""
    # Reason codes of funnel/outcomes.py.
    fault: Integers = np.full(1, 0)
    outcome: Integers = np.full(1, 0)


def _get_round_bit(round_number: int) -> int:
    return 1 << round_number % 32


class ClientTable(_Columns, Mapping[str, int]):
    """Maps each invited client to its row. Rows are in the order of the invitations.

    A row outlasts its invitation, until discard_former_rows. Only that method changes the rows' indices.
    """

    def __init__(self, has_budgets: bool = True) -> None:
        """Without `has_budgets` the job costs no privacy budget, whatever its clients report."""
        self._copy_rows(np.arange(0))
        self._has_budgets = has_budgets
        self.attribute_sets: list[Mapping[str, str]] = []
        """The distinct attributes of the rows."""
        self.member_ids: dict[int, Set[str]] = {}
        """By open round."""
        self._cohorts: dict[int, Sequence[str]] = {}
        self._delivered_ids: dict[int, Set[str]] = {}
        self._attribute_indexes: dict[tuple[tuple[str, str], ...], int] = {}
        self._invited_rows: dict[str, int] = {}
        self._known_rows: dict[str, int] = {}
        """The same with the former clients."""
        self._state_counts = [0] * len(ClientState)

    def __getitem__(self, client_id: str) -> int:
        return self._invited_rows[client_id]

    def __contains__(self, client_id: object) -> bool:
        return client_id in self._invited_rows

    def __iter__(self) -> Iterator[str]:
        return iter(self._invited_rows)

    def __len__(self) -> int:
        return len(self._invited_rows)

    def count_clients(self, state: ClientState) -> int:
        return self._state_counts[state]

    def list_rows(self, *states: ClientState) -> Rows:
        """Return the rows in one of `states`, or else those of all invited clients."""
        is_selected = np.array([item in states if states else item > 0 for item in range(len(ClientState))])
        return np.flatnonzero(is_selected[self.state[: self.row_count]])

    def list_ids(self, rows: Rows) -> list[str]:
        return list(self.client_id[rows].tolist())

    def get_row(self, client_id: str) -> int | None:
        """Return the row of an invited client."""
        return self._invited_rows.get(client_id)

    def find_row(self, client_id: str) -> int | None:
        """Return the row of an invited or a former client."""
        return self._known_rows.get(client_id)

    def find_rows(self, client_ids: Collection[str], *, has_former: bool = False) -> Rows:
        """Omit the clients that are not invited, or with `has_former` only those without a row."""
        table = self._known_rows if has_former else self._invited_rows
        rows = np.fromiter(map(table.get, client_ids, itertools.repeat(-1)), np.intp, len(client_ids))
        return rows[rows >= 0]

    def is_member(self, rows: Rows, round_number: int) -> Flags:
        return np.asarray(self.member_bits[rows] & _get_round_bit(round_number), bool)

    def is_delivered(self, rows: Rows, round_number: int) -> Flags:
        return np.asarray(self.delivered_bits[rows] & _get_round_bit(round_number), bool)

    def is_ready(self, rows: Rows, latest_version: int, patch_size_bytes: float, now: float) -> Flags:
        """Predict whether each client is present and within about one patch of `latest_version`."""
        missed_counts = latest_version - self.manifest_version[rows]
        pending_bytes = self.pending_bytes[rows] + missed_counts * float(patch_size_bytes)
        pending_bytes -= self.download_rate[rows] * (now - self.reported_at[rows])
        is_present = now <= np.minimum(self.present_until[rows], self.task_end[rows])
        return is_present & (pending_bytes <= _READY_PATCH_COUNT * patch_size_bytes)

    def can_afford(self, rows: Rows, round_numbers: Sequence[int]) -> Flags:
        """Return whether the privacy budget that each client has reported pays for `round_numbers`."""
        first_paid, last_paid = self.first_paid_round[rows], self.last_paid_round[rows]
        unpaid_counts = sum((first_paid != number) & (last_paid != number) for number in round_numbers)
        return unpaid_counts <= self.remaining_rounds[rows]

    def get_expected_times(self, rows: Rows) -> Floats:
        """Return when each client's absence begins, which an announced suspension delays."""
        return self.present_until[rows] + self.suspension_seconds[rows]

    def compute_median_load_seconds(self) -> float:
        """Return that of the ready clients, or 0 if there is none."""
        seconds = self.load_seconds[self.list_rows(ClientState.READY)]
        return float(np.median(np.nan_to_num(seconds))) if seconds.size else 0.0

    def add_client(self, client_id: str, report: CheckIn, now: float) -> int:
        """Invite a client that is not invited, and return its row. `record_report` must follow."""
        if (row := self.row_count) == len(self.state):
            self._copy_rows(np.arange(row))
        if (former_row := self._known_rows.get(client_id)) is not None:
            for name in _INHERITED_COLUMNS:
                column = getattr(self, name)
                column[row], column[former_row] = column[former_row], column[row]
        self.row_count += 1
        self._invited_rows[client_id] = self._known_rows[client_id] = row
        self._state_counts[ClientState.NEW] += 1
        self.client_id[row], self.report[row], self.state[row] = client_id, report, ClientState.NEW
        self.invited_at[row] = self.present_until[row] = self.progress_at[row] = now
        self.attributes_index[row] = self._intern_attributes(report.attributes)
        for column, sets in ((self.member_bits, self.member_ids), (self.delivered_bits, self._delivered_ids)):
            column[row] = sum(_get_round_bit(number) for number, ids in sets.items() if client_id in ids)
        self.was_assigned[row] = self.member_bits[row]
        return row

    def remove_client(self, client_id: str) -> None:
        if (row := self._invited_rows.pop(client_id, None)) is not None:
            self._state_counts[self.state[row]] -= 1
            self.state[row] = ClientState.FORMER

    def set_states(self, states: Integers) -> None:
        """`states` has one element per invited client."""
        self.state[self.list_rows()] = states
        self._state_counts = np.bincount(states, minlength=len(ClientState)).tolist()

    def record_report(
        self, row: int, report: CheckIn, reported_at: float, timeout_seconds: float, max_growth_bytes: float
    ) -> None:
        """A rise of the missing bytes by over `max_growth_bytes` is a discarded file, not a stall."""
        previous: CheckIn = self.report[row]
        missing_bytes = report.loading_bytes if report.pending_bytes is None else report.pending_bytes
        min_missing_bytes = self.min_missing_bytes.item(row)
        has_missed_versions = report.manifest_version > previous.manifest_version + 1
        has_grown = (missing_bytes or 0) > min_missing_bytes + max_growth_bytes
        if has_grown and not has_missed_versions and self.restart_count[row] < _MAX_RESTART_COUNT:
            min_missing_bytes = math.inf
            self.restart_count[row] += 1
        if has_missed_versions or reported_at > self.present_until.item(row) + timeout_seconds:
            # Its earlier reports did not include the versions that it missed.
            self.progress_at[row], min_missing_bytes = reported_at, math.inf
        is_first_load = math.isnan(self.load_seconds.item(row))
        if missing_bytes is not None and missing_bytes < min_missing_bytes:
            if is_first_load and min_missing_bytes < math.inf:
                self.load_progress_at[row] = reported_at
            self.progress_at[row], min_missing_bytes = reported_at, missing_bytes
        self.min_missing_bytes[row] = min_missing_bytes
        if report.pending_bytes == 0 and is_first_load:
            self.load_progress_at[row] = reported_at
            self.load_seconds[row] = max(reported_at - self.invited_at.item(row), 0.0)
        if report.attributes != previous.attributes:
            self.attributes_index[row] = self._intern_attributes(report.attributes)
        self.reported_at[row], self.present_until[row] = reported_at, reported_at + timeout_seconds
        self.task_end[row] = get_task_end(report, reported_at)
        self._copy_report(row, report)

    def record_cohorts(self, cohorts: Mapping[int, Sequence[str]]) -> None:
        """`cohorts` has the members of each open round."""
        for number in self._cohorts.keys() - cohorts.keys():
            self.member_bits &= ~_get_round_bit(number)
            self.delivered_bits &= ~_get_round_bit(number)
            del self.member_ids[number]
            self._delivered_ids.pop(number, None)
        for number, client_ids in cohorts.items():
            if client_ids is not self._cohorts.get(number):
                rows, self.member_ids[number] = (
                    self.find_rows(client_ids, has_former=True),
                    create_id_set(client_ids),
                )
                self.member_bits &= ~_get_round_bit(number)
                self.member_bits[rows] |= _get_round_bit(number)
                self.was_assigned[rows] = True
        self._cohorts = dict(cohorts)

    def record_deliveries(
        self, round_number: int, delivered_ids: Set[str], new_ids: Collection[str], lost_ids: Collection[str]
    ) -> Rows:
        """`delivered_ids` is the round's set after the change. Return the invited rows of `new_ids`."""
        self._delivered_ids[round_number], rows = delivered_ids, self.find_rows(new_ids)
        self.delivered_bits[self.find_rows(lost_ids)] &= ~_get_round_bit(round_number)
        self.delivered_bits[rows] |= _get_round_bit(round_number)
        self.has_delivered[rows], self.restart_count[rows] = True, 0
        return rows

    def list_known_rows(self) -> Rows:
        """Return the row of each invited or former client."""
        return np.sort(np.fromiter(self._known_rows.values(), np.intp, len(self._known_rows)))

    def discard_former_rows(self) -> None:
        """Keep only the invited clients, the members of the open rounds, and those that delivered one."""
        rows = self.list_known_rows()
        self._copy_rows(rows[(self.state | self.member_bits | self.delivered_bits)[rows] != 0])
        self._known_rows = dict(zip(self.client_id[: self.row_count].tolist(), itertools.count()))
        rows = self.list_rows()
        self._invited_rows = dict(zip(self.list_ids(rows), rows.tolist(), strict=True))
        indexes, new_indexes = np.unique(self.attributes_index[: self.row_count], return_inverse=True)
        if 2 * len(indexes) < len(self.attribute_sets):
            used_sets = [self.attribute_sets[index] for index in indexes]
            self.attributes_index[: self.row_count] = new_indexes
            self.attribute_sets, self._attribute_indexes = [], {}
            for attributes in used_sets:
                self._intern_attributes(attributes)

    def _copy_rows(self, rows: Rows) -> None:
        """Replace each column by its elements in `rows`, and as many unused ones."""
        self.row_count = len(rows)
        for name in _Columns.__annotations__:
            unused = getattr(_Columns, name).repeat(max(self.row_count, _MIN_ROW_COUNT))
            setattr(self, name, np.concatenate((getattr(self, name)[rows], unused)))

    def _copy_report(self, row: int, report: CheckIn) -> None:
        self.report[row] = report
        self.manifest_version[row] = report.manifest_version
        self.pending_bytes[row] = math.nan if report.pending_bytes is None else report.pending_bytes
        self.suspension_seconds[row] = min(report.suspension_seconds, _MAX_SUSPENSION_SECONDS)
        self.contributed_rounds[row] = report.contributed_rounds
        self.is_credential_refused[row] = report.is_credential_refused
        budget = report.budget if self._has_budgets else None
        paid_rounds = (budget and budget.paid_rounds) or (-1,)
        self.remaining_rounds[row] = budget.remaining_rounds if budget else math.inf
        self.first_paid_round[row], self.last_paid_round[row] = paid_rounds[0], paid_rounds[-1]
        self.upload_rate[row] = report.upload_bytes_per_second or 0.0
        self.download_rate[row] = report.download_bytes_per_second or 0.0
        if report.upload_bytes_per_second is None:
            self.first_download_rate[row] = report.download_bytes_per_second or 0.0
        if pace := report.pace:
            self.pace_round[row], self.pace_seconds[row] = pace.round, pace.train_seconds
            self.delay_seconds[row] = pace.delay_seconds
        if pace := report.finished_pace:
            self.finished_seconds[row] = pace.train_seconds
        self.finished_round[row] = pace.round if pace else -1

    def _intern_attributes(self, attributes: Mapping[str, str]) -> int:
        index = self._attribute_indexes.setdefault(tuple(attributes.items()), len(self.attribute_sets))
        if index == len(self.attribute_sets):
            self.attribute_sets.append(attributes)
        return index
