"""The ModelBackend of the native engine."""

import contextlib
import threading
from collections.abc import Iterator, Sequence
from pathlib import Path

import fedlap_engine

from fedlap.client.revision import Revision
from fedlap.client.trainer import BlockBits, CallCancelledError
from fedlap.codec.floats import convert_to_float32
from fedlap.codec.stripes import get_block_values
from fedlap.model.gguf.checkpoint import list_frozen_tensors
from fedlap.model.value_sources import ArrayValues
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.job import JobDescriptor
from fedlap.training.backend import BlockReader, UnsupportedModelError, Values
from fedlap.training.encoding.examples import Example
from fedlap.training.engine.architecture import read_architecture
from fedlap.training.engine.tensors import describe_block, describe_frozen_tensor

_VALUE_TYPES = {"bfloat16": fedlap_engine.TensorType.BF16, "float16": fedlap_engine.TensorType.F16}
_CHUNK_ROWS = 128


@contextlib.contextmanager
def _convert_errors() -> Iterator[None]:
    try:
        yield
    except fedlap_engine.IntegrityError as error:
        raise IntegrityError(str(error)) from error
    except fedlap_engine.CancelledError as error:
        raise CallCancelledError from error


class EngineBackend:
    """Holds no weights: the engine reads and verifies the store's files in every pass."""

    packs_examples = True

    def __init__(
        self,
        job: JobDescriptor,
        asset_directory: Path,
        read_block: BlockReader,
        *,
        thread_count: int,
        memory_bytes: int,
    ) -> None:
        """Raise UnsupportedModelError unless the engine computes this model."""
        self._job, self._cancel_event = job, threading.Event()
        self._options = fedlap_engine.Options(thread_count, memory_bytes, self._cancel_event.is_set)
        frozen_tensors = list_frozen_tensors(job.layout, asset_directory)
        block_names = [[tensor.name for tensor in block.tensors] for block in job.layout.blocks]
        config, slots = read_architecture(
            asset_directory, {tensor.name for tensor in frozen_tensors}.union(*block_names)
        )
        self.vocabulary_size = config.vocabulary_size
        self._block_slots = [[slots[name] for name in names] for names in block_names]
        if any(
            not name.startswith(f"model.layers.{block}.")
            for block, names in enumerate(block_names)
            for name in names
        ):
            raise UnsupportedModelError("its blocks are not its layers")
        try:
            with _convert_errors():
                self._model = fedlap_engine.Model(config)
                for tensor in frozen_tensors:
                    self._model.set_tensor(*slots[tensor.name], describe_frozen_tensor(tensor))
            for block in range(len(block_names)):
                self.write_block(block, read_block(block))
        except fedlap_engine.InvalidArgumentError as error:
            raise UnsupportedModelError(str(error)) from error

    def write_block(self, block: int, bits: BlockBits | Revision) -> None:
        layout, source = self._job.layout, bits.source if isinstance(bits, Revision) else ArrayValues(bits)
        tensors = describe_block(
            layout.blocks[block], _VALUE_TYPES[layout.dtype], get_block_values(self._job, block), source
        )
        with _convert_errors():
            for slot, tensor in zip(self._block_slots[block], tensors, strict=True):
                self._model.set_tensor(*slot, tensor)

    def read_block(self, block: int) -> Iterator[BlockBits]:
        with _convert_errors():
            for slot in self._block_slots[block]:
                row_count = self._model.get_tensor(*slot).row_count
                for first_row in range(0, row_count, _CHUNK_ROWS):
                    yield self._model.read_rows(*slot, first_row, min(_CHUNK_ROWS, row_count - first_row))

    def confirm_block(self, block: int) -> bool:
        with _convert_errors():
            for slot in self._block_slots[block]:
                self._model.verify_tensor(*slot)
        return True

    def read_trained_values(self, block: int) -> Values:
        bits = get_block_values(self._job, block).gather_chunks(self.read_block(block))
        return convert_to_float32(bits, self._job.layout.dtype)

    def accumulate_gradients(
        self,
        examples: Sequence[Example],
        block: int,
        values: Values,
        gradient: Values,
    ) -> list[float]:
        return self._run_passes(examples, fedlap_engine.Training(block, values, gradient))

    def compute_losses(self, examples: Sequence[Example]) -> list[float]:
        return self._run_passes(examples, None)

    def _run_passes(
        self, examples: Sequence[Example], training: fedlap_engine.Training | None
    ) -> list[float]:
        pairs = [(example.token_ids, example.target_positions) for example in examples]
        with _convert_errors():
            return self._model.compute_losses(pairs, self._options, training)

    def cancel(self) -> None:
        self._cancel_event.set()

    def close(self) -> None:
        del self._model  # A running call keeps it until it returns.
