"""What the service knows about one loss of one round."""

from typing import NamedTuple

from fedlap.protocol.encoding import Message

HIGH_LOSS = 6.0
"""Under a guarantee, the losses up to here have the least noise."""


class LossDetail(Message, frozen=True):
    """How far a loss can be trusted. The defaults describe an exact loss."""

    error: float = 0.0
    """The standard deviation of its privacy noise."""
    inlier_mean: float | None = None
    """The mean without a few clients whose losses are far above the others'. None is the loss itself."""
    capped_mean: float | None = None
    """The mean with those losses at the inliers' limit. Unlike inlier_mean, no falling loss raises it."""
    max_shift: float = 0.0
    """The most that one client's forged words can have added. 0 in a cohort that is too small to bound it."""
    diverged_count: int = 0
    """Clients whose loss was not finite, and is not in the mean."""
    has_diverged: bool = False
    """They outnumber the other clients that reported this loss."""
    is_high: bool = False
    """Most losses seem to exceed HIGH_LOSS, even if noise hides their mean. One round proves nothing."""


class MeasuredLoss(NamedTuple):
    value: float | None = None
    """None if too few clients had a finite loss."""
    detail: LossDetail = LossDetail()
