"""The ModelBackend for any decoder-only Transformers model."""

import gc
import math
from collections.abc import Iterator, Sequence
from pathlib import Path

import torch

from fedlap.client.revision import Revision
from fedlap.client.trainer import BlockBits
from fedlap.model.gguf.checkpoint import list_frozen_tensors
from fedlap.protocol.job import JobDescriptor
from fedlap.training.backend import BlockReader, Values
from fedlap.training.encoding.examples import Example
from fedlap.training.pytorch.causal_model import choose_compute_dtype
from fedlap.training.pytorch.stored_model import StoredModel, map_tensors, split_block
from fedlap.training.pytorch.working_copy import WorkingCopy

# On a CPU the fused attention kernel is slower on short sequences; on long ones it saves memory.
_MAX_EAGER_ATTENTION_LENGTHS = {torch.bfloat16: 512, torch.float32: 256}
# A smaller activation budget under a guarantee compensates for the memory of the tokenizer's process.
_PRIVATE_ACTIVATION_FACTOR = 0.8


class PyTorchBackend:
    """Revisions and file mappings are not copied: their large tensors are read and verified at every use."""

    packs_examples = False

    def __init__(self, job: JobDescriptor, asset_directory: Path, read_block: BlockReader) -> None:
        self._job = job
        self._block_dtype: torch.dtype = getattr(torch, job.layout.dtype)
        tensors = map_tensors(frozen_tensors := list_frozen_tensors(job.layout, asset_directory))
        for block, layout in enumerate(job.layout.blocks):
            tensors |= split_block(layout, self._block_dtype, read_block(block))
        compute_dtype = choose_compute_dtype(job.layout.dtype)
        activation_factor = 1.0 if job.guarantee is None else _PRIVATE_ACTIVATION_FACTOR
        self.model = StoredModel(asset_directory, compute_dtype, tensors, activation_factor=activation_factor)
        self.vocabulary_size = len(self.model.module.get_input_embeddings().weight)
        if job.spec.max_length <= _MAX_EAGER_ATTENTION_LENGTHS[compute_dtype]:
            self.model.module.set_attn_implementation("eager")
        for tensor in (tensor for layout in job.layout.blocks for tensor in layout.tensors):
            self.model.get_parameter(tensor.name)  # Refuses a block that the model does not use.
        # A tile's first read sets its checksums, so it must precede the caller's verification of the assets.
        for name in (tensor.name for tensor in frozen_tensors if tensor.source is not None):
            for _ in self.model.iterate_bits(name, self._block_dtype):
                pass

    def write_block(self, block: int, bits: BlockBits | Revision) -> None:
        for name, tensor in split_block(self._job.layout.blocks[block], self._block_dtype, bits).items():
            self.model.write_tensor(name, tensor)

    def read_block(self, block: int) -> Iterator[BlockBits]:
        for tensor in self._job.layout.blocks[block].tensors:
            yield from self.model.iterate_bits(tensor.name, self._block_dtype)

    def confirm_block(self, block: int) -> bool:
        """Resident tensors have no checksums."""
        return False

    def read_trained_values(self, block: int) -> Values:
        self.model.add_stored_values(working_copy := self._create_working_copy(block))
        return working_copy.values.numpy()

    def accumulate_gradients(
        self, examples: Sequence[Example], block: int, values: Values, gradient: Values
    ) -> list[float]:
        return self.model.accumulate_gradients(examples, self._create_working_copy(block, (values, gradient)))

    def compute_losses(self, examples: Sequence[Example]) -> list[float]:
        return self.model.compute_losses(examples)

    def cancel(self) -> None:
        """A pass of PyTorch cannot be interrupted."""

    def close(self) -> None:
        del self.model
        gc.collect()  # Its modules have reference cycles.

    def _create_working_copy(self, block: int, arrays: tuple[Values, Values] | None = None) -> WorkingCopy:
        element_counts = {item.name: math.prod(item.shape) for item in self._job.layout.blocks[block].tensors}
        return WorkingCopy(element_counts, self._job.stripe_count, arrays)
