"""Refuses a GGUF export whose tensor types lose too much of a job's gain. See journal/gguf-export.md.

That share depends on the chats, so only a measurement states it. Without chats, only the error is limited.
"""

from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, get_args

from fedlap.model.gguf.exporter import GgufExporter, RoundingError
from fedlap.protocol.accountability import MatrixType
from fedlap.protocol.errors import InvalidInputError

MIN_KEPT_SHARE = 0.95
# Of the gain, per squared relative error. Measured costs range from 0 to 0.6, so this bounds no share.
_MAX_COST_PER_SQUARED_ERROR = 0.3

ComputeLoss = Callable[[Path, int], float]
"""Returns the loss of a GGUF file on the caller's chats, with a job's max_length."""


class WrittenModel(NamedTuple):
    header_bytes: int
    kept_share: float | None
    """None if it was not measured."""
    refusal_cause: str | None


class _GainMeter:
    """Compares the gain of a file with that of the unrounded version, in temporary files at `path`."""

    def __init__(self, exporter: GgufExporter, compute_loss: ComputeLoss, path: Path) -> None:
        self._compute_loss, self._path, self._max_length = compute_loss, path, exporter.max_length
        self._origin = exporter.create_origin_exporter()
        exporter.write_base_file(path)
        self._base_loss = compute_loss(path, self._max_length)
        path.unlink()
        exact_loss = self._compute_export_loss(exporter, "F32")
        self._gains = [self._base_loss - exact_loss]
        if self._origin:
            self._gains.append(self._compute_export_loss(self._origin, "F32") - exact_loss)
        for gain, reference in zip(self._gains, ("the base", "version 0"), strict=False):
            if not gain > 0:
                raise InvalidInputError(
                    f"the job gains {gain:+.4f} nats over {reference} on the chats of --data, so no kept "
                    "share can be measured. Use chats that resemble the fleet's, or omit --data"
                )

    def measure_kept_share(self, model_path: Path, matrix_type: MatrixType | None) -> float:
        """For a continuation, return the lower of the shares since the base and since version 0's export."""
        reference_losses = [self._base_loss]
        if self._origin:
            reference_losses.append(self._compute_export_loss(self._origin, matrix_type))
        loss = self._compute_loss(model_path, self._max_length)
        return min((item - loss) / gain for item, gain in zip(reference_losses, self._gains, strict=True))

    def _compute_export_loss(self, exporter: GgufExporter, matrix_type: MatrixType | None) -> float:
        exporter.write_file(self._path, matrix_type)
        loss = self._compute_loss(self._path, self._max_length)
        self._path.unlink()
        return loss


def _describe_excessive_error(error: RoundingError | None) -> str | None:
    if error is None:
        return None
    if error.held_share - _MAX_COST_PER_SQUARED_ERROR * error.relative_error**2 >= MIN_KEPT_SHARE:
        return None
    return (
        f"the file holds {error.held_share:.0%} of that change, with a rounding error of "
        f"{error.relative_error:.0%} of its norm, so it might keep less than {MIN_KEPT_SHARE:.0%} of the "
        "gain. `--data CHATS` measures that instead"
    )


def write_checked_model(
    exporter: GgufExporter, path: Path, matrix_type: MatrixType | None, compute_loss: ComputeLoss | None
) -> WrittenModel:
    """Write the model to `path`, or raise InvalidInputError with a sufficient type."""
    meter = _GainMeter(exporter, compute_loss, path.with_suffix(".reference")) if compute_loss else None

    def write_model(output_type: MatrixType | None) -> WrittenModel:
        header_bytes, error = exporter.write_file(path, output_type)
        if meter is None:
            cause = _describe_excessive_error(error) or _describe_excessive_error(
                exporter.measure_continuation_error(output_type)
            )
            return WrittenModel(header_bytes, None, cause)
        share = meter.measure_kept_share(path, output_type)
        cause = f"the file keeps {share:.1%} of the gain on --data, and must keep {MIN_KEPT_SHARE:.0%}"
        return WrittenModel(header_bytes, share, None if share >= MIN_KEPT_SHARE else cause)

    if not (model := write_model(matrix_type)).refusal_cause:
        return model
    for sufficient_type in get_args(MatrixType):
        if not write_model(sufficient_type).refusal_cause:
            break
    types = matrix_type or "the base's tensor types"
    raise InvalidInputError(
        f"the job's change is too fine for {types}: {model.refusal_cause}. "
        f"`--type {sufficient_type}` is accepted, with {path.stat().st_size / 1e6:,.0f} MB"
    )
