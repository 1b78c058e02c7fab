"""Protection of a client's few examples against being memorised. See journal/overfitting.md."""

import logging
import statistics
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from fedlap.client.store.checked_files import encode_with_checksum, read_checked_file
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.errors import IntegrityError, NotFoundError
from fedlap.protocol.job import RELATIVE_LEARNING_RATE, JobDescriptor
from fedlap.storage.durable import SECRET_FILE_MODE, replace_file
from fedlap.training.encoding.examples import Example

logger = logging.getLogger(__name__)

_MIN_FULL_DRAW_COUNT = 2.0
# A client's update is one of clients_per_round in the mean, so a larger cohort memorises more slowly.
_FULL_DRAWS_PER_CLIENT = 0.5
_DRAW_EXPONENT = 4
# The file is written after every round, and has up to 30 bytes per job and drawn example.
_MAX_OTHER_JOB_COUNT = 16
_MIN_LOSS_RATIO, _LOSS_EXPONENT = 0.9, 12


class _JobDraws(msgspec.Struct):
    job_digest: str = ""
    final_version: str = ""
    """JOB@VERSION of the job's end."""
    counts: dict[bytes, int] = msgspec.field(default_factory=dict)
    """By Example.key, in that job and the finished ones that it continues."""


class _DrawCounts(_JobDraws):
    """Its own fields are those of the selected job."""

    format_version: int = 1
    other_jobs: tuple[_JobDraws, ...] = ()
    """The most recent first."""


class MemorisationGuard:
    """Shrinks the steps on examples that were drawn often, and whose loss is below the held-out loss.

    Adam's step does not shrink with the gradient, so a long tenure would memorise a few chats. Both losses
    are those of the current version, so no earlier one, which may have diverged, affects a step.
    """

    def __init__(self, path: Path | None = None) -> None:
        """The file `path` keeps the draw counts across restarts. Its loss only permits a few more draws."""
        self._path = Path(path).absolute() if path else None
        self._draws, self._full_draw_count = _DrawCounts(), _MIN_FULL_DRAW_COUNT
        try:
            self._draws = read_checked_file(path, _DrawCounts)[0] if path else self._draws
        except NotFoundError:
            pass
        except IntegrityError as error:
            logger.warning("%s is unreadable, so the memorisation guard starts again: %s", path, error)

    def select_job(self, job: JobDescriptor) -> None:
        digest, draws = compute_digest(encode_message(job)), self._draws
        jobs = (_JobDraws(draws.job_digest, draws.final_version, draws.counts), *draws.other_jobs)
        sources = [item for item in jobs if item.job_digest == digest]
        sources += [item for item in jobs if item.final_version == job.origin]
        other_jobs = tuple(item for item in jobs if item.counts and item.job_digest != digest)
        self._draws = _DrawCounts(
            job_digest=digest,
            final_version=f"{job.job_id}@{job.spec.rounds}",
            counts=dict(sources[0].counts) if sources else {},
            other_jobs=other_jobs[:_MAX_OTHER_JOB_COUNT],
        )
        slowness = max(RELATIVE_LEARNING_RATE * job.layout.weight_rms / job.learning_rate, 1.0)
        self._full_draw_count = slowness * max(
            _FULL_DRAWS_PER_CLIENT * job.spec.clients_per_round, _MIN_FULL_DRAW_COUNT
        )

    def record_step(
        self, batch: Sequence[Example], losses: Sequence[float], get_held_out_loss: Callable[[], float | None]
    ) -> float:
        """Return the factor on the learning rate. `losses` are sums, and the held-out loss is per target."""
        counts = self._draws.counts
        counts.update({example.key: counts.get(example.key, 0) + 1 for example in batch})
        draw_share = self._full_draw_count / statistics.harmonic_mean([counts[item.key] for item in batch])
        if draw_share >= 1:
            return 1.0
        loss_share = 0.0
        if (held_out_loss := get_held_out_loss()) is not None:
            min_loss = _MIN_LOSS_RATIO * held_out_loss * sum(len(item.target_positions) for item in batch)
            loss_share = sum(losses) / min_loss if sum(losses) < min_loss else 1.0
        return max(draw_share**_DRAW_EXPONENT, loss_share**_LOSS_EXPONENT)

    def save_counts(self) -> None:
        """A failure is only logged, because the round's update is valid without the file."""
        try:
            if self._path is not None:
                replace_file(self._path, encode_with_checksum(self._draws), mode=SECRET_FILE_MODE)
        except OSError as error:
            logger.warning("%s was not saved: %s", self._path, error)
