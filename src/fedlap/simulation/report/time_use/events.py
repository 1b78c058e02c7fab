"""A job's records as NumPy columns, with one row for each assignment of a client to a round."""

import itertools
from collections import defaultdict
from collections.abc import Sequence
from operator import attrgetter
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedlap.simulation import history as records
from fedlap.simulation.audit.ledger import Ledger, find_announcements
from fedlap.simulation.history_files import History

Floats = NDArray[np.float64]
Spans = tuple[Floats, Floats]
"""Start and end positions."""

_CLIENT_STRIDE = 2.0**20
"""Over twice the seconds and the rounds of any run."""


def get_column(items: Sequence[Any], field: str) -> Floats:
    return np.fromiter(map(attrgetter(field), items), np.float64, len(items))


class JobEvents:
    """A position is a client's offset + the seconds since `origin`, so one sorted array serves all clients.

    The columns hold seconds since `origin`, or NaN if the event did not occur.
    """

    def __init__(self, history: History, ledger: Ledger | None, origin: float) -> None:
        self.history, self.origin = history, origin
        self._client_indices: defaultdict[str, int] = defaultdict(itertools.count().__next__)
        assignments = history.get_records(records.AssignmentReceived)
        self._keys = np.unique(self.get_offsets(assignments) + get_column(assignments, "round"))
        self.rounds = (self._keys % _CLIENT_STRIDE).astype(int)
        self.offsets = self._keys - self.rounds
        self.announcement_seconds = {
            version: item.time - origin for version, item in find_announcements(history).items()
        }
        trainings = history.get_records(records.RoundTrained)
        uploads = history.get_records(records.UploadAnswered)
        self.assigned = self._find_first_times(assignments)
        self.started = self._find_first_times(trainings[::-1], "start_time")
        self.trained = self._find_first_times(trainings[::-1])
        self.encoded = self._find_first_times(history.get_records(records.UpdateCreated)[::-1])
        self.uploaded = self._find_first_times([x for x in uploads if x.status in ("received", "counted")])
        failures = [x for x in uploads if x.status == "failed" or x.misbehaviour in ("cut", "held_back")]
        self.upload_failed = self._find_first_times(failures)
        self.announced = np.array([self.announcement_seconds.get(x, np.nan) for x in self.rounds.tolist()])
        self.installed = self._find_first_times(history.get_records(records.VersionInstalled), key="version")
        self.download_started, self.downloaded = self._find_downloads()
        departures = [item for item in history.get_records(records.PresenceChanged) if not item.is_online]
        positions = np.append(np.sort(self.get_positions(departures)), np.inf)
        self.departed = positions[positions.searchsorted(self.offsets + self.assigned)] - self.offsets
        """The first departure after the assignment, or a time after the run."""
        self._counted_keys = [
            self._client_indices[item.client_id] * _CLIENT_STRIDE + number
            for number, contributors in (ledger.list_rounds() if ledger else ())
            for item in contributors.contributions
        ]
        self.is_counted = np.isin(self._keys, self._counted_keys)

    def get_offsets(self, items: Sequence[Any]) -> Floats:
        indices = map(self._client_indices.__getitem__, map(attrgetter("client_id"), items))
        return np.fromiter(indices, np.float64, len(items)) * _CLIENT_STRIDE

    def get_positions(self, items: Sequence[Any], field: str = "time") -> Floats:
        return self.get_offsets(items) + (get_column(items, field) - self.origin)

    def get_spans(self, record_type: type[records.TimedRecord]) -> Spans:
        """Return the spans of the records, in their order in the history."""
        items = self.history.get_records(record_type)
        return self.get_positions(items, "start_time"), self.get_positions(items)

    def get_counted_trainings(self) -> Spans:
        items = self.history.get_records(records.RoundTrained)
        is_counted = np.isin(self.get_offsets(items) + get_column(items, "round"), self._counted_keys)
        starts, ends = self.get_spans(records.RoundTrained)
        return starts[is_counted], ends[is_counted]

    def _find_first_times(self, items: Sequence[Any], field: str = "time", key: str = "round") -> Floats:
        """Return, for each row, `field` of the first of `items` with its client and its round in `key`."""
        keys = self.get_offsets(items) + get_column(items, key)
        _, rows, indices = np.intersect1d(self._keys, keys, return_indices=True)
        times = np.full(len(self._keys), np.nan)
        times[rows] = get_column(items, field)[indices] - self.origin
        return times

    def _find_downloads(self) -> tuple[Floats, Floats]:
        """Return the first start and the last end of the downloads between announcement and install."""
        starts, ends = self.get_spans(records.DownloadFinished)
        order = np.argsort(ends)
        starts, ends = np.append(starts[order], np.nan), np.append(ends[order], np.nan)
        first, stop = (ends.searchsorted(self.offsets + x, "right") for x in (self.announced, self.installed))
        offsets = np.where((first < stop) & np.isfinite(self.installed), self.offsets, np.nan)
        return starts.take(first, mode="clip") - offsets, ends[stop - 1] - offsets
