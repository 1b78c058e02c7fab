"""What the service knows about one loss of one round."""

from typing import NamedTuple

from fedlap.protocol.encoding import Message

HIGH_LOSS = 6.0
"""Under a guarantee, the losses up to here have the least noise."""
RISE_ERRORS = 4.0
"""The self-pause needs a rise of this many standard errors."""


class LossDetail(Message, frozen=True):
    """How far a loss can be trusted. The defaults describe an exact loss."""

    error: float = 0.0
    """The standard deviation of its privacy noise."""
    inlier_mean: float | None = None
    """The mean without a few clients whose losses are far above the others'. None is the loss itself."""
    outlier_share: float = 0.0
    """The share of the histogram's weight that inlier_mean omits."""
    capped_mean: float | None = None
    """Only in a record without `bins`: the mean with the outliers at the inliers' limit."""
    max_shift: float = 0.0
    """The most that one client's forged words can have added. 0 in a cohort that is too small to bound it."""
    diverged_count: int = 0
    """Clients whose loss was not finite, and is not in the mean."""
    has_diverged: bool = False
    """They outnumber the other clients that reported this loss."""
    is_high: bool = False
    """Most losses seem to exceed HIGH_LOSS, even if noise hides their mean. One round proves nothing."""
    bins: tuple[float, ...] = ()
    """A masked round's histogram in clients. With noise it has every bin, also if the loss is None.
    Without noise it ends at the highest finite loss."""
    bin_error: float = 0.0
    """The standard deviation of the privacy noise on each bin."""
    report_count: int = 0
    """Only for a plain job's held-out loss: the number of reports in the median."""
    reporter_digest: str = ""
    """Only for a held-out loss: identifies the set of clients that reported it. Empty if that is unknown."""


class MeasuredLoss(NamedTuple):
    value: float | None = None
    """None if too few clients had a finite loss."""
    detail: LossDetail = LossDetail()
