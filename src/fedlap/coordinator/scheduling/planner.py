"""The period, deadline and cohort size of a round, as one pure function of the fleet's estimated times.

journal/planner.md has the alternatives and the measurements behind the constants.
"""

import bisect
import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.sizing.upload_margin import LARGER_WIDTH_FACTOR
from fedlap.protocol.device_messages import LinkRates
from fedlap.protocol.job import MAX_SELECTION_FACTOR, JobDescriptor

Seconds = NDArray[np.float64]

# The plan minimises period / counted work ** _WORK_EXPONENT. With 1, the fastest client would set the
# period: a shorter round never has fewer steps per second, but a job has a fixed number of rounds.
_WORK_EXPONENT = 2.5
# Below this counted work the exponent doubles, so that a very uneven fleet does not trade away its steps.
_LOW_WORK = 0.93
# Above 1, so that timing noise costs equal clients no step.
_PERIOD_FACTOR = 1.005
# Time that every round reserves for jitter and reconnects, as a share of its period.
_MARGIN_SHARE = 0.1
# The deadline allows this share of the clients their preferred upload width, if that costs no time.
_PREFERRED_WIDTH_QUANTILE = 0.9
# The cohort is the smallest that loses at most this much counted work against the largest.
_WORK_TOLERANCE = 0.002
_MIN_SELECTION_FACTOR = 1.05
# The cohort suffices with this many standard deviations fewer updates than the mean.
_COHORT_DEVIATION_COUNT = 2.5
# A round below min_updates takes over twice as long, and replaces members. So that margin is larger.
_MIN_UPDATES_DEVIATION_COUNT = 5.0
# The period lets at least 40% of the clients finish every step, so that no fast minority can set it.
_CANDIDATE_QUANTILES = np.linspace(0.4, 1, 25)
_STALL_TIMEOUT_RANGE_SECONDS = (1.0, 20.0)

UNMEASURED_SECONDS = 10.0
"""The period and the stall timeout until clients report their pace."""
UNMEASURED_DELIVERY_SHARE = 0.9


@dataclass(frozen=True, kw_only=True)
class FleetEstimate:
    """The times of one round, with one array element per sampled client, or one for all."""

    train_seconds: Seconds
    download_seconds: Seconds
    """Includes the delays that no client measures."""
    min_upload_seconds: Seconds
    preferred_upload_seconds: Seconds
    rates: LinkRates | None
    """None until clients have measured an upload. The upload times are then assumptions."""
    commit_seconds: float
    delivery_share: float
    """Counted updates / assignments in recent rounds."""
    delay_seconds: float = 0.0
    """As in PaceReport. It occupies neither the processor nor the link."""
    has_standby_clients: bool = False
    """A slow client can then skip a round, and so use the whole window of the next."""
    work_factor: float = 1.0
    """Counted work / modelled_work in recent rounds. It corrects the expectation, and changes no decision."""


@dataclass(frozen=True, kw_only=True)
class PeriodPlan:
    train_seconds: float
    """The median client's time for all its steps."""
    period_seconds: float
    """From the previous round's deadline to this one's."""
    compute_seconds: float
    """The median link's time for training: the period, unless transfers cannot be hidden."""
    window_seconds: float
    """Shortest time from the announcement of the round's base version to its deadline."""
    transfer_seconds: float
    """The median client's download and preferred upload."""
    rates: LinkRates | None
    cohort_size: int
    max_stripes: int | None
    """As in Assignment."""
    counted_work: float
    """Expected steps of the best clients_per_round updates / their local_steps."""
    modelled_work: float
    """The same without work_factor."""
    median_step_share: float
    delivery_share: float
    reasons: tuple[str, ...]

    @property
    def margin_seconds(self) -> float:
        return _MARGIN_SHARE * self.period_seconds

    def count_usual_updates(self, cohort_size: int) -> float:
        """Return the number of updates that most rounds without a fault reach."""
        return _count_updates(cohort_size, self.delivery_share, 1.0)

    def predict_end(self, previous_end: float, opened_at: float) -> float:
        """Keep the clients training without a pause, unless the base version was too late for that."""
        return max(previous_end + self.period_seconds, opened_at + self.window_seconds)


def compute_stall_timeout(period_seconds: float) -> float:
    """Return the time without progress after which a request has failed."""
    shortest, longest = _STALL_TIMEOUT_RANGE_SECONDS
    return min(max(period_seconds / 4, shortest), longest)


def compute_first_cohort_size(job: JobDescriptor) -> int:
    """Return the size that equal clients need. More would only add to the load of the first uploads."""
    return max(
        _find_cohort_size(
            job, job.spec.clients_per_round, UNMEASURED_DELIVERY_SHARE, _COHORT_DEVIATION_COUNT
        ),
        _find_cohort_size(job, job.min_updates, UNMEASURED_DELIVERY_SHARE, _MIN_UPDATES_DEVIATION_COUNT),
    )


def compute_min_cohort_size(job: JobDescriptor, delivery_share: float) -> int:
    """Return the smallest size that is expected to deliver min_updates.

    It rounds down, because the budgets may not pay for a spare member, which is a quarter of a cohort of 4.
    """
    return math.floor(_MIN_SELECTION_FACTOR * job.min_updates / max(delivery_share, 1 / MAX_SELECTION_FACTOR))


def plan_round(job: JobDescriptor, fleet: FleetEstimate) -> PeriodPlan:
    train_seconds = compute_median(fleet.train_seconds)
    preferred_seconds = fleet.download_seconds + fleet.delay_seconds + fleet.preferred_upload_seconds
    # Without overlap no transfer is hidden, so the smallest width would always win.
    upload_seconds = fleet.min_upload_seconds if job.spec.overlap else fleet.preferred_upload_seconds
    transfer_seconds = fleet.download_seconds + fleet.delay_seconds + upload_seconds
    window_periods = job.open_round_count - _MARGIN_SHARE
    # Per client, the shortest period at which its processor, its links and its window allow every step.
    link_seconds = np.maximum(np.maximum(upload_seconds, fleet.download_seconds), 1e-9)
    cycle_seconds = (fleet.train_seconds + transfer_seconds + fleet.commit_seconds) / window_periods
    required_seconds = np.maximum(
        _PERIOD_FACTOR * fleet.train_seconds, np.maximum(link_seconds, cycle_seconds)
    )
    # The lowest quantile of three clients would be the fastest one.
    quantiles = np.maximum(_CANDIDATE_QUANTILES, 0.5 if len(required_seconds) == 3 else 0.0)
    periods = np.quantile(_clip_maximum(job, required_seconds), quantiles, method="lower")[:, np.newaxis]
    max_windows = window_periods * periods - fleet.commit_seconds
    compute_seconds = usable_seconds = np.minimum(periods / _PERIOD_FACTOR, max_windows - transfer_seconds)
    if fleet.has_standby_clients:
        # Its width lies between the smallest and the preferred one.
        usable_seconds = np.maximum(compute_seconds, max_windows - (transfer_seconds + preferred_seconds) / 2)
    link_shares = np.minimum(periods / link_seconds, 1)
    step_shares = -np.sort(-np.clip(usable_seconds / fleet.train_seconds, 0, 1) * link_shares)

    works = _compute_counted_work(job, step_shares, job.max_cohort_size, fleet.delivery_share, 1.0)
    index = int(np.argmax((works * np.minimum(works / _LOW_WORK, 1)) ** _WORK_EXPONENT / periods[:, 0]))
    period_seconds = float(periods[index, 0])
    lead_seconds = float(np.quantile(_clip_maximum(job, preferred_seconds), _PREFERRED_WIDTH_QUANTILE))
    window_seconds = min(float(max_windows[index, 0]), (1 + _MARGIN_SHARE) * period_seconds + lead_seconds)
    if not job.spec.overlap:
        # With overlap, the margin lies between the window and the deadline that the period gives.
        window_seconds += _MARGIN_SHARE * period_seconds

    required_count = job.spec.clients_per_round
    min_size = max(
        min(math.ceil(_MIN_SELECTION_FACTOR * required_count), job.max_cohort_size),
        _find_cohort_size(job, job.min_updates, fleet.delivery_share, _MIN_UPDATES_DEVIATION_COUNT),
    )
    # Standby clients do not suffice for every slow one, so the size assumes that none skips a round.
    shares = -np.sort(-np.clip(compute_seconds / fleet.train_seconds, 0, 1) * link_shares)[index]
    safe_works = {
        size: _compute_counted_work(job, shares, size, fleet.delivery_share, _COHORT_DEVIATION_COUNT)
        for size in np.linspace(min_size, job.max_cohort_size, 11).round().astype(int).tolist()
    }
    min_work = safe_works[job.max_cohort_size] - _WORK_TOLERANCE
    cohort_size = min(size for size, item in safe_works.items() if item >= min_work)
    work = min(fleet.work_factor * float(works[index]), 1.0)

    is_link_bound = required_seconds > _PERIOD_FACTOR * fleet.train_seconds
    is_limited = required_seconds >= period_seconds
    limit = "transfers and the commit" if is_link_bound[is_limited].mean() > 0.5 else "training"
    return PeriodPlan(
        train_seconds=train_seconds,
        period_seconds=period_seconds,
        compute_seconds=float(np.median(compute_seconds[index])),
        window_seconds=window_seconds,
        transfer_seconds=compute_median(preferred_seconds),
        rates=fleet.rates,
        cohort_size=cohort_size,
        max_stripes=_count_releasable_stripes(job, fleet, period_seconds, cohort_size),
        counted_work=work,
        modelled_work=float(works[index]),
        delivery_share=fleet.delivery_share,
        median_step_share=float(np.median(step_shares[index])),
        reasons=(
            f"the period is {period_seconds:.1f} s, limited by {limit}: the median client trains for "
            f"{train_seconds:.1f} s, and {np.mean(required_seconds <= period_seconds):.0%} finish every step",
            f"the cohort has {cohort_size} clients: {fleet.delivery_share:.0%} of recent assignments were "
            f"counted, so {work:.0%} of the steps of clients_per_round = {required_count} are expected",
        ),
    )


def count_storable_stripes(
    job: JobDescriptor, round_number: int, member_count: int, spool_limits: Sequence[int]
) -> int | None:
    """Return the most stripes at which the spools hold one update per member, or None if that is all."""
    masking = job.get_masking()
    scheme, parameter_count = MaskedScheme(job, "0" * 64), job.count_parameters(round_number)

    def exceeds_spools(stripe_count: int) -> bool:
        size_bytes = scheme.compute_update_size(parameter_count, stripe_count)
        return sum(limit_bytes // size_bytes for limit_bytes in spool_limits) < member_count

    wider_counts = range(masking.min_stripes + 1, masking.max_stripes + 1)
    stripe_count = masking.min_stripes + bisect.bisect_left(wider_counts, True, key=exceeds_spools)
    return stripe_count if stripe_count < masking.max_stripes else None


def _count_releasable_stripes(
    job: JobDescriptor, fleet: FleetEstimate, period_seconds: float, cohort_size: int
) -> int | None:
    """Return the most stripes that min_sum_size members can send in a period, or None if that is all."""
    if fleet.rates is None:
        return None
    masking = job.get_masking()
    seconds = np.quantile(fleet.preferred_upload_seconds, min(masking.min_sum_size / cohort_size, 1))
    share = LARGER_WIDTH_FACTOR * period_seconds / float(seconds)
    return math.ceil(share * masking.max_stripes) if share < 1 else None


def _clip_maximum(job: JobDescriptor, seconds: Seconds) -> Seconds:
    """Lower the largest value to the second largest, because one client controls it.

    That client trains fewer steps. A round that needs its update extends the deadline, and with
    clients_per_round = 2 every round would.
    """
    if job.spec.clients_per_round == 2 and np.size(seconds) == 2:
        return seconds
    return np.minimum(seconds, float(np.sort(seconds, axis=None)[-2:].min()))


def compute_median(seconds: Seconds) -> float:
    """Of two values return the lower, because one client controls their mean."""
    return float(np.min(seconds) if np.size(seconds) == 2 else np.median(seconds))


def _count_updates(cohort_size: int, delivery_share: float, deviation_count: float) -> float:
    """Return the number of updates that is `deviation_count` standard deviations below the mean."""
    deviation = deviation_count * math.sqrt(cohort_size * delivery_share * (1 - delivery_share))
    return max(cohort_size * delivery_share - deviation, 1.0)


def _find_cohort_size(job: JobDescriptor, update_count: int, delivery_share: float, deviations: float) -> int:
    """Return the smallest size for which `_count_updates` reaches `update_count`, or max_cohort_size."""
    return bisect.bisect(
        range(job.max_cohort_size),
        False,
        min(update_count, job.max_cohort_size),
        key=lambda size: _count_updates(size, delivery_share, deviations) >= update_count,
    )


def _compute_counted_work(
    job: JobDescriptor, step_shares: Seconds, cohort_size: int, delivery_share: float, deviation_count: float
) -> Seconds:
    """Return the mean step share of the best clients_per_round updates. `step_shares` is descending."""
    update_count = _count_updates(cohort_size, delivery_share, deviation_count)
    sample_count = step_shares.shape[-1]
    required_samples = sample_count * job.spec.clients_per_round / update_count
    weights = np.clip(required_samples - np.arange(sample_count), 0, 1)
    return np.asarray(step_shares @ weights / required_samples)
