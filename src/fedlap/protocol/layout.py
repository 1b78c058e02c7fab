"""Partition of a model into trainable blocks and frozen assets."""

from typing import Annotated, Literal

import msgspec

from fedlap.protocol.encoding import Count, Digest, Message
from fedlap.protocol.privacy import STRIPE_COUNT

BlockDtype = Literal["bfloat16", "float16"]
GgufType = Literal["F32", "F16", "BF16", "Q4_0", "Q4_1", "Q5_0", "Q5_1", "Q8_0", "Q4_K", "Q5_K", "Q6_K"]
FROZEN_FILE_NAME = "frozen.safetensors"
"""The asset that holds every tensor outside the blocks."""
TABLE_FILE_NAME = "fedlap_template.json"
"""The asset that holds the compiled chat template."""
BYTES_PER_PARAMETER = 2
MAX_BLOCK_PARAMETERS = 2**31 - 1
MAX_BLOCK_COUNT = 1024
RATE_FACTOR_EXPONENT = -0.7
"""A matrix's best rate is its signal over its information, and the signal grows with the 0.3rd power."""


class TensorLayout(Message, frozen=True):
    """One tensor of a block. A block is its tensors' row-major elements, concatenated in order."""

    name: str
    shape: tuple[Count, ...]
    rate_factor: Annotated[float, msgspec.Meta(gt=0, le=1)] = 1.0
    """A factor on the server rate under a guarantee. It is lower for a matrix that noise harms more."""


class BlockLayout(Message, frozen=True):
    name: str
    parameter_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_BLOCK_PARAMETERS)]
    tensors: tuple[TensorLayout, ...]

    @property
    def size_bytes(self) -> int:
        return self.parameter_count * BYTES_PER_PARAMETER


class Asset(Message, frozen=True):
    """A file that no round changes: configuration, tokenizer or frozen tensors."""

    file_name: Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9_][A-Za-z0-9._-]*(?!\n)$", max_length=128)]
    digest: Digest
    size_bytes: Count


class GgufTensor(Message, frozen=True):
    """Where a GGUF file holds the tensor that Transformers calls `name`."""

    name: str
    shape: Annotated[tuple[Annotated[int, msgspec.Meta(ge=1)], ...], msgspec.Meta(min_length=1, max_length=2)]
    type: GgufType
    offset: Count
    head_size: Annotated[int, msgspec.Meta(ge=0, multiple_of=2)] = 0
    """Unless 0, the file interleaves the two halves of each run of this many rows."""


class ModelBase(Message, frozen=True):
    """Blocks that a client may already hold, and that differ from version 0's only in the leading stripes."""

    blocks: tuple[Digest, ...]
    stripe_count: Annotated[int, msgspec.Meta(ge=0, le=STRIPE_COUNT)]
    file: Asset | None = None
    """A GGUF file. Its `tensors`, rounded to bfloat16, are those of `blocks` and the frozen ones."""
    tensors: tuple[GgufTensor, ...] = ()


class ModelLayout(Message, frozen=True):
    source: str
    """Hub name or directory name of the imported checkpoint, for provenance."""
    dtype: BlockDtype
    weight_rms: Annotated[float, msgspec.Meta(ge=0)]
    """Root mean square of the blocks' matrix weights. The default learning rate scales with it."""
    blocks: Annotated[tuple[BlockLayout, ...], msgspec.Meta(min_length=1, max_length=MAX_BLOCK_COUNT)]
    assets: tuple[Asset, ...] = ()
    origin: Annotated[str, msgspec.Meta(max_length=100)] | None = None
    """JOB@VERSION, if the checkpoint is an export. No new account covers the training of that job."""
    noise_sensitivity: Annotated[float, msgspec.Meta(gt=0)] | None = None
    """The loss that noise on every matrix, times its rate_factor, adds per unit of variance, if measured."""
    base: ModelBase | None = None
    """The model that a continuation's first job imported, or an imported GGUF file."""

    @property
    def base_file(self) -> Asset | None:
        return self.base.file if self.base else None

    @property
    def stored_assets(self) -> tuple[Asset, ...]:
        """Those that the service keeps and serves."""
        return (*self.assets, *filter(None, [self.base_file]))

    @property
    def client_assets(self) -> tuple[Asset, ...]:
        """Those that a Trainer gets. A GGUF file replaces the frozen tensors."""
        if self.base_file is None:
            return self.assets
        return tuple(asset for asset in self.stored_assets if asset.file_name != FROZEN_FILE_NAME)

    def __post_init__(self) -> None:
        if self.base is not None and len(self.base.blocks) != len(self.blocks):
            raise ValueError(
                f"base lists {len(self.base.blocks)} blocks, but the model has {len(self.blocks)}"
            )
