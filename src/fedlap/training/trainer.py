"""The Trainer for chat files and language models, over any ModelBackend."""

import contextlib
import logging
import math
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path

import numpy as np

from fedlap.client.revision import Revision
from fedlap.client.trainer import BlockBits, CallCancelledError, ModelLoadError, RoundResult, StepTimes
from fedlap.protocol.errors import IntegrityError, InvalidInputError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.periods import Periods
from fedlap.protocol.work import EXAMPLE_TOKENS, TARGET_SHARE, count_round_tokens, count_step_tokens
from fedlap.training.backend import BlockReader, ModelBackend, Values
from fedlap.training.backend_choice import BackendOptions, open_backend
from fedlap.training.chats.files import ChatFile
from fedlap.training.chats.reply_counter import ReplyCounter
from fedlap.training.dataset import ClientDataset
from fedlap.training.encoding.client_encoder import ClientEncoder
from fedlap.training.encoding.examples import Example
from fedlap.training.memorisation import MemorisationGuard
from fedlap.training.step_meter import MIN_STEP_TOKENS, StepMeter, count_packed_tokens
from fedlap.training.update_rules import UpdateRule, create_update_rule

_MIN_DIVERGENCE_NATS = 2.0
# Without noise, an interval follows from the clients' spread, so their samples must hold the rare kinds of
# chat. The smallest permitted cohort evaluates this many examples in all, and a client at least this many.
_COHORT_SAMPLE_EXAMPLES, _MIN_SAMPLE_EXAMPLES = 24, 3
# The part of round_seconds that a sample of more than EXAMPLE_TOKENS may take from the steps.
_MAX_SAMPLE_TIME_SHARE = 0.25

logger = logging.getLogger(__name__)


def count_sample_tokens(job: JobDescriptor, step_seconds: float | None = None) -> int:
    """Return the nominal tokens of an evaluation, whose two passes take as long as training them."""
    if job.comparison:
        token_count = count_round_tokens(job.spec) // 4
    elif job.guarantee:
        token_count = EXAMPLE_TOKENS
    else:
        example_count = max(math.ceil(_COHORT_SAMPLE_EXAMPLES / job.min_updates), _MIN_SAMPLE_EXAMPLES)
        token_count = EXAMPLE_TOKENS * example_count
    if job.spec.round_seconds is None or not step_seconds:
        return token_count
    step_count = _MAX_SAMPLE_TIME_SHARE * job.spec.round_seconds / step_seconds
    return min(token_count, max(int(step_count * count_step_tokens(job.spec)), EXAMPLE_TOKENS))


@dataclass
class _Round:
    block: int
    update_rule: UpdateRule
    gradient: Values
    generator: np.random.Generator
    get_held_out_loss: Callable[[], float | None]
    """Of the stored weights. It is computed at most once."""
    loss_sums: list[tuple[Example, float]] = field(default_factory=list)
    """In training order, each from before its own step."""


class ChatTrainer:
    """Trains the job's stripes of one decoder layer at a time, on a chat file's assistant tokens."""

    reads_revisions = True
    backend: ModelBackend
    dataset: ClientDataset
    last_step_seconds = 0.0
    """Of the gradient and its update rule."""

    def __init__(
        self,
        chat_path: Path,
        client_id: str | None = None,
        history_path: Path | None = None,
        backend_options: BackendOptions | None = None,
    ) -> None:
        """Use the chats of `client_id` in `chat_path`, or all of them. An invalid file raises here.

        The file `history_path` keeps the memorisation guard across restarts.
        """
        if history_path and Path(history_path).resolve() == Path(chat_path).resolve():
            raise InvalidInputError(
                f"the chat file {chat_path} would be replaced by the client's training history: "
                "rename the file, or use another directory for the client"
            )
        self._backend_options = backend_options or BackendOptions()
        self._guard = MemorisationGuard(history_path)
        self._chat_file = ChatFile(Path(chat_path), client_id)
        self._reply_counter, self._interrupt_event = ReplyCounter(self._chat_file), threading.Event()
        self._round: _Round | None = None
        self._encoder: ClientEncoder | None = None
        self._measured_job: JobDescriptor | None = None

    def select_periods(self, periods: Periods) -> None:
        self._chat_file.select_periods(periods)

    def load_model(self, job: JobDescriptor, asset_directory: Path, read_block: BlockReader) -> int:
        self._job = job
        self.unload_model()
        self._interrupt_event = threading.Event()
        try:
            encoder = self._encoder = ClientEncoder(
                asset_directory, job.spec.max_length, isolates_jinja=job.guarantee is not None
            )
            self.backend = open_backend(job, asset_directory, read_block, self._backend_options)
        except InvalidInputError as error:  # No chat has been read, so the operator may see the message.
            if error.__cause__ is None:
                raise ModelLoadError(str(error)) from error
            # A library's error can quote any file that the job's assets made it open.
            logger.error("%s", error)
            step, error_name = str(error).partition(":")[0], type(error.__cause__).__name__
            raise ModelLoadError(f"{step}: {error_name}, see the client's log") from error
        self._guard.select_job(job)
        self._chat_file.skip_future_chats(job.guarantee is not None and not job.spec.periods)
        self._max_length, self._round_number = encoder.max_length, 1
        self._held_out_examples: list[Example] | None = None
        self._step_deadline, self._slowdown_factor = math.inf, 1.0
        self.dataset = ClientDataset(self._chat_file, encoder)
        # Under a guarantee the operator sees the time of the load, so it encodes no chat.
        self._packed_tokens: float = count_packed_tokens(job, self.backend)
        # A chat can cause a second load of a job, which must not change the duration of measure_steps.
        if job is not self._measured_job:
            self._measured_job, self._sample_tokens = job, count_sample_tokens(job)
            self._step_meter = StepMeter(
                job, self._time_synthetic_step, encoder.restart_seconds, self._packed_tokens
            )
        if job.guarantee is not None and not job.spec.periods:
            return self._reply_counter.estimate_count()
        return self.count_examples()

    def measure_steps(self) -> StepTimes:
        """This reads no chat, and only the first call uses the model."""
        self._step_times = self._step_meter.measure_steps()
        self._sample_tokens = count_sample_tokens(self._job, self._step_times.step_seconds)
        return self._step_times

    def _time_synthetic_step(self, block: int, token_count: int) -> float:
        token_ids = np.random.default_rng(0).integers(self.backend.vocabulary_size, size=token_count)
        rows = np.array_split(token_ids, math.ceil(token_count / min(EXAMPLE_TOKENS, self._max_length)))
        batch = [Example(row, np.arange(math.ceil((1 - TARGET_SHARE) * len(row)), len(row))) for row in rows]
        current, start_time = self._create_round(block, 0), time.monotonic()
        self._compute_gradient(current, batch)
        current.update_rule.apply_gradient(current.gradient, 1.0)
        return time.monotonic() - start_time

    def set_step_timeout(self, timeout_seconds: float) -> None:
        """The next step crops its examples to the tokens that fit. Only after measure_steps."""
        self._step_deadline = time.monotonic() + timeout_seconds
        if self._encoder is not None:
            self._encoder.deadline = self._step_deadline

    def set_cancel_event(self, event: threading.Event) -> None:
        """Once `event` is set, a call that waits for the job's chat template raises CallCancelledError.

        It also ends a wait for a save of the chat file.
        """
        self._chat_file.save_monitor.cancel_event = event
        if self._encoder is not None:
            self._encoder.cancel_event = event

    def interrupt_call(self) -> None:
        """End the running call as soon as possible. The model must then be loaded again."""
        self._interrupt_event.set()
        if (encoder := self._encoder) is not None:
            encoder.close()
        if (backend := vars(self).get("backend")) is not None:
            backend.cancel()

    def unload_model(self) -> None:
        """Free the model's memory, and the disk space of the files that it maps."""
        self.interrupt_call()
        self._round = self._encoder = None
        vars(self).pop("dataset", None)  # The time to free its cache depends on the chats.
        if (backend := vars(self).pop("backend", None)) is not None:
            backend.close()

    def count_examples(self) -> int:
        """Return the number of usable examples in the chat file as it is now. Not during a round.

        Under a guarantee it counts the chats with a reply, even if they are held out or the template drops
        them: both depend on their text, and the operator sees a count of 0. With periods it is always 1.
        An evaluation counts the same chats, because it needs no training example.
        """
        if self._job.spec.periods:
            return 1
        if self._job.guarantee is None and self._job.comparison is None:
            return self.dataset.count_examples()
        return self._reply_counter.count_chats(self._interrupt_event)

    def write_block(self, block: int, bits: BlockBits | Revision) -> None:
        self.backend.write_block(block, bits)

    def read_block(self, block: int) -> Iterator[BlockBits]:
        return self.backend.read_block(block)

    def confirm_block(self, block: int) -> bool:
        return self.backend.confirm_block(block)

    def set_round_number(self, round_number: int) -> None:
        self._round_number, self._held_out_examples = round_number, None
        self.set_step_timeout(math.inf)

    def start_round(self, block: int, seed: int) -> None:
        self._round = self._held_out_examples = None
        self.dataset.start_round(seed)
        self._round = self._create_round(block, seed)

    def _create_round(self, block: int, seed: int) -> _Round:
        rule, generator = create_update_rule(self._job, block, self.backend), np.random.default_rng(seed)
        return _Round(block, rule, np.empty_like(rule.values), generator, cache(self._evaluate_guard_sample))

    def _compute_gradient(self, current: _Round, batch: Sequence[Example]) -> list[float]:
        current.gradient.fill(0)
        return self.backend.accumulate_gradients(
            batch, current.block, current.update_rule.values, current.gradient
        )

    def _compute_mean_loss(self, examples: Sequence[Example]) -> float:
        """Return the mean of the examples' losses per target, with the stored values."""
        pairs = zip(self.backend.compute_losses(examples), examples, strict=True)
        return sum(loss / len(example.target_positions) for loss, example in pairs) / len(examples)

    def train_step(self) -> bool:
        current = self._round
        assert current is not None
        if not (batch := self._draw_step(current)):
            return False
        start_time = time.monotonic()
        step_share = sum(len(example.token_ids) for example in batch) / count_step_tokens(self._job.spec)
        with self._hide_model_errors():
            # The loss is a sum, so every token weighs the same; both update rules ignore its scale.
            losses = self._compute_gradient(current, batch)
            current.loss_sums += zip(batch, losses, strict=True)
            current.update_rule.apply_gradient(
                current.gradient,
                step_share
                if self._job.guarantee
                else self._guard.record_step(batch, losses, current.get_held_out_loss),
            )
        self.last_step_seconds = time.monotonic() - start_time
        if self._step_deadline < math.inf:
            expected_seconds = step_share * self._step_times.get_step_seconds(current.block)
            self._slowdown_factor = max(self.last_step_seconds / expected_seconds, 1.0)
        return True

    def _draw_step(self, current: _Round) -> list[Example]:
        """Return batch_size examples, or under a guarantee as many as fill the tokens of a step."""
        spec, batch, token_count = self._job.spec, list[Example](), 0
        # If a template takes the whole timeout, the schedule's margin still covers half as many tokens.
        packed_tokens = min(self._packed_tokens, self._count_fitting_tokens(current.block) / 2)
        step_tokens = max(packed_tokens, count_step_tokens(spec))
        with contextlib.suppress(CallCancelledError):  # The template is late, so the round ends here.
            while token_count < step_tokens if self._job.guarantee else len(batch) < spec.batch_size:
                if batch and self._count_fitting_tokens(current.block) - token_count < MIN_STEP_TOKENS:
                    break
                if not (examples := self.dataset.draw_batch(1)):
                    break
                max_length = min(self._count_fitting_tokens(current.block) - token_count, self._max_length)
                batch.append(
                    examples[0].crop_to_length(max(int(max_length), MIN_STEP_TOKENS), current.generator)
                )
                token_count += len(batch[-1].token_ids)
        return batch

    def _count_fitting_tokens(self, block: int) -> float:
        """Return the tokens that can be trained before the step's deadline, at the speed of the last step."""
        if self._step_deadline == math.inf:
            return math.inf
        step_seconds = self._slowdown_factor * self._step_times.get_step_seconds(block)
        return (self._step_deadline - time.monotonic()) / step_seconds * count_step_tokens(self._job.spec)

    def finish_round(self) -> RoundResult:
        current, self._round = self._round, None
        assert current is not None
        if self._job.guarantee is None:
            self._guard.save_counts()
        delta = current.update_rule.compute_update()
        train_loss = None
        with self._hide_model_errors():
            train_loss = self._compute_train_loss(current.loss_sums) if current.loss_sums else None
        return RoundResult(
            delta,
            len(current.loss_sums),
            train_loss,
            is_trained_only=True,
            token_count=sum(len(example.token_ids) for example, _ in current.loss_sums),
            target_count=sum(len(example.target_positions) for example, _ in current.loss_sums),
        )

    def evaluate_held_out(self) -> float | None:
        """The sample changes with set_round_number and start_round, and with nothing else."""
        if self._held_out_examples is None:
            self._held_out_examples = self.dataset.draw_held_out_examples(
                self._sample_tokens, self._round_number
            )
        return self._evaluate_sample(self._held_out_examples)

    def _evaluate_guard_sample(self) -> float | None:
        """It runs during a step, where refresh_chats would end the round."""
        return self._evaluate_sample(
            self.dataset.draw_held_out_examples(EXAMPLE_TOKENS, self._round_number, should_refresh=False)
        )

    def _evaluate_sample(self, examples: Sequence[Example]) -> float | None:
        loss = None
        with self._hide_model_errors():
            loss = self._compute_mean_loss(examples) if examples else None
        return loss

    @contextlib.contextmanager
    def _hide_model_errors(self) -> Iterator[None]:
        """Under a guarantee, only log an error: a chat may cause it, and the operator sees failures."""
        try:
            yield
        except Exception as error:  # A model can fail in any way.
            if self._job.guarantee is None or isinstance(error, IntegrityError):
                raise
            logger.warning("skipped an example that the job's model cannot process: %s", type(error).__name__)

    def _compute_train_loss(self, loss_sums: list[tuple[Example, float]]) -> float:
        """Return the mean loss per token, or infinity if the round's own steps made the loss explode.

        A step size that is far too large raises the loss within round 1, so the service sees no rise.
        """
        examples, losses = zip(*loss_sums, strict=True)
        first_loss, last_loss = (losses[index] / len(examples[index].target_positions) for index in (0, -1))
        min_initial_loss = (last_loss - _MIN_DIVERGENCE_NATS) / self._job.spec.divergence_factor
        # The first comparison is free, but between two examples. The second confirms it on one.
        if first_loss < min_initial_loss and self._compute_mean_loss(examples[-1:]) < min_initial_loss:
            return math.inf
        return float(sum(losses) / sum(len(example.target_positions) for example in examples))
