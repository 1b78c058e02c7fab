"""The Trainer for Transformers language models and chat files."""

import contextlib
import gc
import logging
import math
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import torch

from fedlap.client.revision import Revision
from fedlap.client.trainer import BlockBits, ModelLoadError, RoundResult, StepTimes
from fedlap.model.checkpoint import FROZEN_FILE_NAME
from fedlap.model.tensor_file import list_tensors
from fedlap.protocol.errors import IntegrityError, InvalidInputError
from fedlap.protocol.job import JobDescriptor
from fedlap.training.causal_model import choose_compute_dtype, load_encoder
from fedlap.training.chats import ChatFile
from fedlap.training.dataset import ClientDataset
from fedlap.training.examples import Example, ExampleEncoder
from fedlap.training.first_losses import MIN_DIVERGENCE_NATS, FirstLosses
from fedlap.training.history import HistoryWriter, TrainingHistory, load_history
from fedlap.training.isolated_encoder import IsolatedEncoder
from fedlap.training.step_meter import StepMeter
from fedlap.training.stored_model import StoredModel, map_tensors, split_block
from fedlap.training.update_rules import UpdateRule, create_update_rule
from fedlap.training.working_copy import WorkingCopy

# On a CPU the fused attention kernel is slower on short sequences; on long ones it saves memory.
_MAX_EAGER_ATTENTION_LENGTHS = {torch.bfloat16: 512, torch.float32: 256}
# A smaller activation budget under a guarantee compensates for the memory of the tokenizer's process.
_PRIVATE_ACTIVATION_FACTOR = 0.8

logger = logging.getLogger(__name__)


@dataclass
class _Round:
    working_copy: WorkingCopy
    update_rule: UpdateRule
    first_losses: FirstLosses
    loss_sums: list[tuple[Example, float]] = field(default_factory=list)
    """In training order, each from before its own step."""


class TransformersTrainer:
    """Trains the job's stripes of one decoder layer at a time, on a chat file's assistant tokens.

    Revisions and file mappings are not copied: their large tensors are read, and verified, at every use.
    A method that reads a tensor which has changed since it was written raises IntegrityError.
    """

    reads_revisions = True
    model: StoredModel
    dataset: ClientDataset

    def __init__(
        self, chat_path: Path, client_id: str | None = None, history_path: Path | None = None
    ) -> None:
        """Use the chats of `client_id` in `chat_path`, or all of them. An invalid file raises here.

        The file `history_path` keeps the held-out chat and the memorisation guard across restarts.
        """
        if history_path and Path(history_path).resolve() == Path(chat_path).resolve():
            raise InvalidInputError(
                f"the chat file {chat_path} would be replaced by the client's training history: "
                "rename the file, or use another directory for the client"
            )
        self._history_writer = HistoryWriter(history_path) if history_path else None
        self._history = load_history(history_path) if history_path else TrainingHistory()
        self._chat_file = ChatFile(Path(chat_path), client_id)
        self._round: _Round | None = None
        self._isolated_encoder: IsolatedEncoder | None = None

    def load_model(
        self, job: JobDescriptor, asset_directory: Path, read_block: Callable[[int], BlockBits | Revision]
    ) -> int:
        self._job = job
        self._block_dtype: torch.dtype = getattr(torch, job.layout.dtype)
        self.unload_model()
        try:
            encoder: ExampleEncoder | IsolatedEncoder = load_encoder(asset_directory, job.spec.max_length)
            if job.guarantee is not None:
                encoder = self._isolated_encoder = IsolatedEncoder(asset_directory, encoder.max_length)
            self._build_model(asset_directory, read_block)
        except InvalidInputError as error:  # No chat has been read, so the operator may see the message.
            if error.__cause__ is None:
                raise ModelLoadError(str(error)) from error
            # A library's error can quote any file that the job's assets made it open.
            logger.error("%s", error)
            step, error_name = str(error).partition(":")[0], type(error.__cause__).__name__
            raise ModelLoadError(f"{step}: {error_name}, see the client's log") from error
        self._history.select_job(job)
        self._round_number, self._has_started_calls = 1, False
        self.dataset = ClientDataset(self._chat_file, encoder, self._history)
        self._step_meter = StepMeter(self._time_synthetic_round, encoder.max_length)
        if isinstance(encoder, IsolatedEncoder):
            encoder.wait_until_ready()  # The operator sees the time of the load, so it encodes no chat.
        else:
            self.dataset.refresh_chats()
            self._evaluate_held_out_example()  # The guard's first reference.
        return self.count_examples()

    def measure_steps(self) -> StepTimes:
        """Time the first block, whose backward pass is the longest. This reads no chat."""
        self._round = None  # That of a cancelled call.
        steps = self._step_meter.measure_steps()
        if self._isolated_encoder is not None and not self._has_started_calls:
            self._isolated_encoder.complete_restart()  # No chat can have caused a kill yet.
        return steps

    def _time_synthetic_round(self, token_count: int) -> tuple[float, float]:
        """Return the seconds of a step on random tokens, and those of the whole round of that step."""
        vocabulary_size = self._get_vocabulary_size()
        shape = (self._job.spec.batch_size, token_count)
        rows = torch.randint(vocabulary_size, shape, generator=torch.Generator().manual_seed(0))
        batch = [Example(token_ids, torch.arange(1, token_count)) for token_ids in rows]
        round_start_time = time.monotonic()
        current = self._create_round(0)
        step_start_time = time.monotonic()
        self.model.accumulate_gradients(batch, current.working_copy)
        current.update_rule.apply_gradient(1.0)
        step_seconds = time.monotonic() - step_start_time
        current.update_rule.compute_update()
        return step_seconds, time.monotonic() - round_start_time

    def _get_vocabulary_size(self) -> int:
        return len(self.model.module.get_input_embeddings().weight)

    def set_cancel_event(self, event: threading.Event) -> None:
        """Once `event` is set, a call that waits for the job's chat template raises CallCancelledError."""
        if self._isolated_encoder is not None:
            self._isolated_encoder.cancel_event = event

    def interrupt_call(self) -> None:
        """End a call that waits for the job's chat template. The model must then be loaded again."""
        if (encoder := self._isolated_encoder) is not None:
            encoder.close()

    def unload_model(self) -> None:
        """Free the model's memory, and the disk space of the files that it maps."""
        self.interrupt_call()
        self._round = self._isolated_encoder = None
        vars(self).pop("dataset", None)  # The time to free its cache depends on the chats.
        if vars(self).pop("model", None) is not None:
            gc.collect()  # Its modules have reference cycles.

    def _build_model(self, asset_directory: Path, read_block: Callable[[int], BlockBits | Revision]) -> None:
        job = self._job
        tensors = map_tensors(list_tensors(asset_directory / FROZEN_FILE_NAME))
        for block in range(len(job.layout.blocks)):
            tensors |= split_block(job.layout.blocks[block], self._block_dtype, read_block(block))
        compute_dtype = choose_compute_dtype(job.layout.dtype)
        activation_factor = 1.0 if job.guarantee is None else _PRIVATE_ACTIVATION_FACTOR
        self.model = StoredModel(asset_directory, compute_dtype, tensors, activation_factor=activation_factor)
        if job.spec.max_length <= _MAX_EAGER_ATTENTION_LENGTHS[compute_dtype]:
            self.model.module.set_attn_implementation("eager")
        for tensor in (tensor for layout in job.layout.blocks for tensor in layout.tensors):
            self.model.get_parameter(tensor.name)  # Refuses a block that the model does not use.

    def count_examples(self) -> int:
        """Return the number of usable examples in the chat file as it is now. Not during a round.

        Under a guarantee it counts the chats with a reply to train on, whatever the template drops.
        """
        if self._job.guarantee is None:
            return self.dataset.count_examples()
        self._chat_file.refresh_index()
        return int(np.count_nonzero(self._chat_file.index["reply_count"]))

    def write_block(self, block: int, bits: BlockBits | Revision) -> None:
        for name, tensor in split_block(self._job.layout.blocks[block], self._block_dtype, bits).items():
            self.model.write_tensor(name, tensor)

    def read_block(self, block: int) -> Iterator[BlockBits]:
        for tensor in self._job.layout.blocks[block].tensors:
            yield from self.model.iterate_bits(tensor.name, self._block_dtype)

    def set_round_number(self, round_number: int) -> None:
        self._round_number = round_number

    def start_round(self, block: int, seed: int) -> None:
        self._round, self._has_started_calls = None, True
        self.dataset.start_round(seed)
        if not self.dataset.guard.has_held_out_loss:
            self._evaluate_held_out_example()
        self._round = self._create_round(block)

    def _create_round(self, block: int) -> _Round:
        element_counts = {item.name: math.prod(item.shape) for item in self._job.layout.blocks[block].tensors}
        working_copy = WorkingCopy(element_counts, self._job.stripe_count)
        self.model.add_stored_values(working_copy, 1)
        update_rule = create_update_rule(self._job, block, self.model, working_copy)
        first_losses = FirstLosses(
            self._job, self.dataset, self._history, self.model.compute_mean_loss, self._get_vocabulary_size()
        )
        return _Round(working_copy, update_rule, first_losses)

    def train_step(self) -> bool:
        current = self._round
        assert current is not None
        if not (batch := self.dataset.draw_batch(self._job.spec.batch_size)):
            return False
        current.working_copy.gradient.zero_()
        with self._hide_model_errors():
            # The loss is a sum, so every token weighs the same; both update rules ignore its scale.
            losses = self.model.accumulate_gradients(batch, current.working_copy)
            current.loss_sums += zip(batch, losses, strict=True)
            step_factor = self.dataset.guard.compute_step_factor(batch, losses, should_record=False)
            current.update_rule.apply_gradient(step_factor)
            current.first_losses.add_step(batch, losses)
        return True

    def finish_round(self) -> RoundResult:
        current, self._round = self._round, None
        assert current is not None
        with self._hide_model_errors():
            current.first_losses.record_losses(self._round_number, current.update_rule.moves_working_copy)
        if self._history_writer is not None:
            write = self._history_writer.save_history(self._history)
            if self._job.guarantee is None:  # The fixed schedule has no time for an fsync.
                write.result()
        delta = current.update_rule.compute_update().numpy()
        train_loss = None
        with self._hide_model_errors():
            train_loss = self._compute_train_loss(current.loss_sums) if current.loss_sums else None
        return RoundResult(delta, len(current.loss_sums), train_loss, is_trained_only=True)

    def evaluate_held_out(self) -> float | None:
        if not self._has_started_calls and self._isolated_encoder and self._isolated_encoder.has_exited:
            return None  # It reads no chat, so the next measure_steps may wait for the restart.
        self._has_started_calls = True
        self.dataset.count_examples()  # This also caches an example, for rounds during an encoder's restart.
        loss, example = self._evaluate_held_out_example(), self.dataset.held_out_example
        if loss is None or example is None:
            return None
        # The leader compares a job's held-out losses, so they must all be of one example.
        reported_keys, job_digest = self._history.reported_example_keys, self._history.job_digest
        if job_digest not in reported_keys:
            reported_keys[job_digest] = example.key
            # Under a guarantee the loss leaves only in an update, and finish_round saves the history.
            if self._history_writer is not None and self._job.guarantee is None:
                self._history_writer.save_history(self._history).result()
        return loss if reported_keys[job_digest] == example.key else None

    @contextlib.contextmanager
    def _hide_model_errors(self) -> Iterator[None]:
        """Under a guarantee, only log an error: a chat may cause it, and the operator sees failures."""
        try:
            yield
        except Exception as error:  # A model can fail in any way.
            if self._job.guarantee is None or isinstance(error, IntegrityError):
                raise
            logger.warning("skipped an example that the job's model cannot process: %s", type(error).__name__)

    def _evaluate_held_out_example(self) -> float | None:
        loss = None
        if self.dataset.held_out_example is not None:
            with self._hide_model_errors():
                loss = self.model.compute_mean_loss([self.dataset.held_out_example])
                self.dataset.record_held_out_loss(loss)
        return loss

    def _compute_train_loss(self, loss_sums: list[tuple[Example, float]]) -> float:
        """Return the mean loss per token, or infinity if the round's own steps made the loss explode.

        A step size that is far too large raises the loss within round 1, so the service sees no rise.
        """
        examples, losses = zip(*loss_sums, strict=True)
        first_loss, last_loss = (losses[index] / len(examples[index].target_positions) for index in (0, -1))
        min_initial_loss = (last_loss - MIN_DIVERGENCE_NATS) / self._job.spec.divergence_factor
        # The first comparison is free, but between two examples. The second confirms it on one.
        if first_loss < min_initial_loss and self.model.compute_mean_loss(examples[-1:]) < min_initial_loss:
            return math.inf
        return float(sum(losses) / sum(len(example.target_positions) for example in examples))
