"""What a client measures in a round, which travels only inside its update, and what the sums show."""

from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from fedlap.protocol.encoding import Message
from fedlap.protocol.evaluation import Evaluation


@dataclass(frozen=True, kw_only=True)
class ClientStatistics:
    """The values are raw: aggregation/evaluation/statistics.py clips them."""

    train_loss: float | None = None
    """None if the trainer reports none. NaN or infinity reports a round that diverged."""
    loss_difference: float | None = None
    """loss(candidate) - loss(reference) on the same held-out chats, for get_reported_evaluation of the round.
    None if the client did not measure it. NaN or infinity if the candidate's loss is not finite."""
    step_share: float = 0.0
    """The steps that ran on real examples / local_steps."""
    token_share: float = 0.0
    target_share: float = 0.0
    """The real tokens, and those with a loss, as shares of the round's public budget of each."""


class StatisticsFields(NamedTuple):
    """One number per field. A client's are from -1 to 1. See aggregation/evaluation/statistics.py."""

    client_count: float = 0
    train_count: float = 0
    train_loss: float = 0
    evaluated_count: float = 0
    difference: float = 0
    squared_difference: float = 0
    diverged_count: float = 0
    step_share: float = 0
    """In an evaluation job: 1 if the candidate has the lower loss, and else -1."""
    token_share: float = 0
    target_share: float = 0


class RoundStatistics(Message, frozen=True, kw_only=True):
    set_sums: tuple[StatisticsFields, ...]
    """The sums of the clients' fields, for each of the job's disjoint evaluation sets."""
    noise_deviation: float = 0.0
    """The standard deviation of the privacy noise on the sum of a field of amplitude 1."""
    evaluation: Evaluation | None = None
    difference_clip: float = 0.0
    """The limit on one client's loss difference, in nats."""


class Estimate(NamedTuple):
    value: float
    error: float
    """The standard error."""


class Gain(Message, frozen=True, kw_only=True):
    """The clients' mean of loss(reference_version) - loss(version), on their held-out chats, in nats."""

    version: int
    first_version: int
    """Below `version` if the noise hides a single evaluation, and the mean is over several."""
    reference_version: int
    value: float
    error: float
    """Half the width of the 95% interval, for the privacy noise and the sampling of clients."""
    clip: float
    """The limit on one client's difference."""
    skew_allowance: float = 0.0
    """The part of `error` for kinds of clients or chats that a small sample may lack."""

    @property
    def sample_error(self) -> float:
        """The error for comparisons between a job's evaluations, which mostly share their clients."""
        return self.error - self.skew_allowance

    @property
    def is_near_clip(self) -> bool:
        return abs(self.value) > self.clip / 2

    def format_value(self) -> str:
        return f"{self.value:+.3f} ±{self.error:.3f}"

    def format_clause(self) -> str:
        subject = f"version {self.version} gains"
        if self.first_version < self.version:
            subject = f"versions {self.first_version} to {self.version} gain"
        note = "95% interval"
        if self.is_near_clip:
            note += f"; a client counts with at most ±{self.clip:.2g}, so the real change can be larger"
        return (
            f"{subject} {self.format_value()} nats of held-out loss "
            f"over version {self.reference_version} ({note})"
        )


class ComparisonResult(msgspec.Struct, frozen=True, kw_only=True):
    """The result of an evaluation job. Each error is half the width of a 95% interval, with the noise."""

    baseline: str
    candidate: str
    difference: float
    """The clients' mean of the clipped loss(candidate) - loss(baseline), in nats."""
    error: float
    improved_share: float
    improved_error: float
    client_count: int
    """Those with a held-out loss. With noise it is an estimate."""
    clip: float
    max_forger_shift: float
    """About the most by which one client with forged values can have changed `difference`."""

    @property
    def is_worse(self) -> bool:
        return self.difference > self.error

    def list_clauses(self) -> list[str]:
        verdict = (
            "worse" if self.is_worse else "better" if self.difference < -self.error else "no clear change"
        )
        note = ", so the real change can be larger" if abs(self.difference) > self.clip / 2 else ""
        return [
            f"the held-out loss changes by {self.difference:+.3f} ±{self.error:.3f} nats "
            f"from {self.baseline} to {self.candidate} (95% interval): {verdict}",
            f"it improves on {self.improved_share:.0%} ±{min(self.improved_error, 1):.0%} "
            f"of about {self.client_count:,} clients",
            f"a client's change is clipped at ±{self.clip:g}{note}",
            f"one forger can have shifted the result by up to {self.max_forger_shift:.3f}",
        ]


UNVERIFIED_WORK = "the noise hides whether the clients' trainers work, so failing ones would go unnoticed"
"""A clause of JobQuality.limitation."""


class JobQuality(Message, frozen=True, kw_only=True):
    """What the evaluations up to a job's latest commit show."""

    gain: Gain | None = None
    """The latest one against version 0."""
    divergence: str | None = None
    """The reason to pause."""
    limitation: str | None = None
    """The lasting rise of the loss that the self-pause detects, or why it detects none."""
    warning: str | None = None
    """The recent updates hold no work, or some of them have a loss that is not finite."""
    comparison: ComparisonResult | None = None
    """Only in an evaluation job."""

    def list_clauses(self) -> list[str]:
        if self.comparison:
            return self.comparison.list_clauses()
        gain = self.gain.format_clause() if self.gain else None
        return list(filter(None, (self.warning, gain, self.limitation)))
