"""How loaded the aggregators are while clients upload, and each one's share of the clients. No I/O.

Clients are spread at random, so every aggregator sees the same mix of links. One whose uploads take
longer than the others' is therefore the limit itself. journal/saturation.md has the alternatives.
"""

from collections import defaultdict
from collections.abc import Set
from dataclasses import dataclass

from fedlap.coordinator.state.service_state import TimingHints

# Uploads of a saturated aggregator slow down in proportion to its clients, so a gain of 1 would level it in
# one round. A lower gain, and a lower one still for few uploads, keep noise from moving clients.
_WEIGHT_GAIN = 0.8
_HALF_GAIN_UPLOAD_COUNT = 40
# With fewer uploads per aggregator, the mix of links decides their time, and a busy host has other causes.
_MIN_UPLOAD_COUNT = 64
# Without saturation nothing else returns a weight to 1.
_WEIGHT_DECAY = 0.95
# Bounds an aggregator's spool, the loss when it fails, and the effect of deliberately slow uploads.
_WEIGHT_RANGE = (0.5, 1.5)
# From the first value on, a host's CPU may delay transfers. A saturated virtual machine measured 0.87.
BUSY_SHARE_RANGE = (0.75, 0.9)
# Transfer time / training time: from the first value on, slack is short, and at the second there is none.
_TRANSFER_SHARE_RANGE = (0.65, 0.85)


@dataclass(frozen=True, slots=True)
class LoadSample:
    delivered_count: int
    active_upload_count: int
    busy_share: float


@dataclass(slots=True)
class _UploadTotals:
    """One aggregator's uploads of one round, since this leader first saw them."""

    initial_count: int
    sampled_at: float
    delivered_count: int = 0
    upload_seconds: float = 0.0
    busy_seconds: float = 0.0


class AggregatorLoad:
    def __init__(self, hints: TimingHints, clients_per_round: int) -> None:
        self._clients_per_round = clients_per_round
        self._totals: defaultdict[int, dict[str, _UploadTotals]] = defaultdict(dict)
        self.weights = dict(hints.aggregator_weights)
        self.busy_share = hints.aggregator_busy_share
        """The aggregators' mean busy share during the last round's uploads."""

    def record_sample(self, round_number: int, node_id: str, sample: LoadSample, now: float) -> None:
        totals = self._totals[round_number].setdefault(node_id, _UploadTotals(sample.delivered_count, now))
        upload_seconds = sample.active_upload_count * (now - totals.sampled_at)
        totals.sampled_at = now
        totals.delivered_count = sample.delivered_count - totals.initial_count
        totals.upload_seconds += upload_seconds
        totals.busy_seconds += sample.busy_share * upload_seconds

    def retain_aggregators(self, live_ids: Set[str]) -> None:
        """Forget the samples of lost aggregators, whose unfinished uploads would look slow."""
        for totals_by_node in self._totals.values():
            for node_id in totals_by_node.keys() - live_ids:
                del totals_by_node[node_id]

    def close_round(self, round_number: int) -> None:
        """Update the weights and `busy_share`, unless this leader missed most of the round's uploads."""
        measured = {
            node_id: totals
            for node_id, totals in self._totals[round_number].items()
            if totals.delivered_count > 0 and totals.upload_seconds > 0
        }
        for number in [number for number in self._totals if number <= round_number]:
            del self._totals[number]
        delivered_count = sum(totals.delivered_count for totals in measured.values())
        if 2 * delivered_count < self._clients_per_round:
            return
        if delivered_count < _MIN_UPLOAD_COUNT * len(measured):
            self.weights, self.busy_share = {}, 0.0
            return
        upload_seconds = sum(totals.upload_seconds for totals in measured.values())
        self.busy_share = sum(totals.busy_seconds for totals in measured.values()) / upload_seconds
        weights = {
            node_id: self._adjust_weight(node_id, totals, upload_seconds / delivered_count)
            for node_id, totals in measured.items()
        }
        scale = len(weights) / sum(weights.values())
        for node_id, weight in weights.items():
            self.weights[node_id] = round(_clamp_value(scale * weight, _WEIGHT_RANGE), 2)

    def compute_saturation(self, transfer_share: float) -> float:
        """Return how much of a round's slack busy aggregators have used up, from 0 to 1.

        Slow transfers with idle aggregators are due to the links, and less load would not shorten them.
        """
        return min(
            _scale_to_range(self.busy_share, BUSY_SHARE_RANGE),
            _scale_to_range(transfer_share, _TRANSFER_SHARE_RANGE),
        )

    def _adjust_weight(self, node_id: str, totals: _UploadTotals, mean_seconds: float) -> float:
        weight = self.weights.get(node_id, 1.0)
        speed = mean_seconds * totals.delivered_count / totals.upload_seconds
        gain = _WEIGHT_GAIN * totals.delivered_count / (totals.delivered_count + _HALF_GAIN_UPLOAD_COUNT)
        return float(weight**_WEIGHT_DECAY * speed**gain)


def _clamp_value(value: float, bounds: tuple[float, float]) -> float:
    return min(max(value, bounds[0]), bounds[1])


def _scale_to_range(value: float, bounds: tuple[float, float]) -> float:
    """Return 0 up to the lower bound, 1 from the upper one, and a linear value between them."""
    return _clamp_value((value - bounds[0]) / (bounds[1] - bounds[0]), (0.0, 1.0))
