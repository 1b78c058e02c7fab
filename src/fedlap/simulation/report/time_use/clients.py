"""What invited clients spent their time on."""

from collections.abc import Mapping

import numpy as np

from fedlap.simulation import history as records
from fedlap.simulation.report.time_use.events import JobEvents, Spans


def measure_activities(events: JobEvents, end_seconds: float) -> dict[str, float]:
    """Return each activity's share of the invited time until `end_seconds`. Training hides the others."""
    starts, ends = events.get_spans(records.InvitationEnded)
    offsets = events.get_offsets(events.history.get_records(records.InvitationEnded))
    invitations = starts, np.minimum(ends, offsets + end_seconds)
    offsets = events.offsets
    spans = {
        "training": events.get_spans(records.RoundTrained),
        "encoding": (offsets + events.trained, offsets + events.encoded),
        "uploading": events.get_spans(records.UploadAnswered),
        "downloading": events.get_spans(records.DownloadFinished),
        "installing": (offsets + events.downloaded, offsets + events.installed),
        "waiting_for_version": (offsets + events.announced, offsets + events.installed),
        "waiting_for_commit": (offsets + events.uploaded, offsets + events.announced),
        "waiting_for_round": invitations,
    }
    seconds = _divide_time(invitations, spans)
    return {name: round(value / (sum(seconds.values()) or 1), 4) for name, value in seconds.items()}


def measure_invited_seconds(events: JobEvents) -> dict[str, float]:
    """Return the parts of the invited time per counted update."""
    invitations = starts, ends = events.get_spans(records.InvitationEnded)
    trainings = events.get_spans(records.RoundTrained)
    training_starts, training_ends = (np.append(np.sort(item), np.inf) for item in trainings)
    first, stop = training_starts.searchsorted(starts), training_starts.searchsorted(ends)
    is_used = first < stop
    spans = {
        "counted_training": events.get_counted_trainings(),
        "uncounted_training": trainings,
        "never_trained": (starts[~is_used], ends[~is_used]),
        "before_first_round": (starts[is_used], training_starts[first[is_used]]),
        "after_last_round": (training_ends[stop[is_used] - 1], ends[is_used]),
        "between_rounds": invitations,
    }
    update_count = int(events.is_counted.sum())
    seconds = _divide_time(invitations, spans) if update_count else {}
    return {name: round(value / update_count, 2) for name, value in seconds.items()}


def _divide_time(total: Spans, parts: Mapping[str, Spans]) -> dict[str, float]:
    """Return the seconds of `total` in each of `parts`. Where they overlap, the earliest part counts."""
    bounds = [
        (np.sort(starts[starts < ends]), np.sort(ends[starts < ends]))
        for starts, ends in (total, *parts.values())
    ]
    positions = np.unique(np.concatenate([item for pair in bounds for item in pair]))
    is_free, *are_covered = (
        starts.searchsorted(positions[:-1], "right") > ends.searchsorted(positions[:-1], "right")
        for starts, ends in bounds
    )
    durations, seconds = np.diff(positions), {}
    for name, is_covered in zip(parts, are_covered, strict=True):
        seconds[name] = float(durations[is_free & is_covered].sum())
        is_free &= ~is_covered
    return seconds
