"""The margin with which clients plan their uploads, and for which the leader's deadlines allow."""

from fedlap.aggregation.masking.masked import MaskedScheme

_MIN_WIDTH_FACTOR = 1.15
# A late update loses all its steps, while fewer bits lose little. So any width but the smallest must leave
# time to send part of the update again.
LARGER_WIDTH_FACTOR = 1.4


def compute_planned_size(scheme: MaskedScheme, parameter_count: int, width: int) -> float:
    """Return the bytes whose transfer time is reserved for an update of `width`."""
    factor = _MIN_WIDTH_FACTOR if width == scheme.widths[-1] else LARGER_WIDTH_FACTOR
    return factor * scheme.compute_update_size(parameter_count, width)
