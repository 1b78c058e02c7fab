"""Evaluation of a job's successive versions, against limits on regression and drift."""

import math
from dataclasses import dataclass
from pathlib import Path

from fedlap.protocol.errors import InvalidInputError
from fedlap.training.chats.files import read_chats
from fedlap.training.evaluation.drift import Baseline
from fedlap.training.evaluation.general_prompts import read_prompts
from fedlap.training.evaluation.models import choose_max_length, create_baseline, evaluate_model


@dataclass(frozen=True)
class VersionEvaluation:
    version: int
    loss: float
    drift: float
    best_version: int
    """The evaluated version with the lowest loss among those within the limits."""
    violation: str | None
    """The limit that this version exceeds, in words."""


class VersionMonitor:
    def __init__(
        self, chat_path: Path, prompt_path: Path | None, max_regression: float | None, max_drift: float | None
    ) -> None:
        """The limits are in nats per token. An invalid file raises here."""
        if any(math.isnan(limit or 0) for limit in (max_regression, max_drift)):
            raise InvalidInputError("the limits on regression and drift must be numbers, not NaN")
        self._chats, self._prompts = read_chats(chat_path), read_prompts(prompt_path)
        self._max_regression, self._max_drift = max_regression, max_drift
        self._baseline: Baseline | None = None
        self._best_loss, self._best_version = math.inf, 0

    def evaluate_version(self, version: int, export_directory: Path) -> VersionEvaluation:
        """The first call must be for version 0, which becomes the baseline."""
        if self._baseline is None:
            self._baseline = create_baseline(export_directory, self._prompts)
        max_length = choose_max_length([export_directory])
        evaluation = evaluate_model(export_directory, self._chats, max_length, baseline=self._baseline)
        loss, drift = evaluation.loss, evaluation.drift
        assert drift is not None  # All versions of a job have one tokenizer.
        violation = self._find_violation(loss, drift) if version else None
        if violation is None and loss < self._best_loss:
            self._best_loss, self._best_version = loss, version
        return VersionEvaluation(version, loss, drift, self._best_version, violation)

    def _find_violation(self, loss: float, drift: float) -> str | None:
        """The comparisons are negated so that NaN exceeds every limit."""
        if self._max_regression is not None and not loss <= self._best_loss + self._max_regression:
            return (
                f"the loss {loss:.4f} is more than {self._max_regression:g} above "
                f"{self._best_loss:.4f} of version {self._best_version}"
            )
        if self._max_drift is not None and not drift <= self._max_drift:
            return f"the drift {drift:.4f} exceeds {self._max_drift:g}"
        return None
