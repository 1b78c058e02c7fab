"""Rebuilds revisions and encodes patches between them chunk by chunk, in constant memory. Calls block."""

import contextlib
import hashlib
import itertools
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from fedlap.codec.grid import Grid, Segment, infer_grid
from fedlap.codec.kernels import Bits
from fedlap.codec.patch import PATCH_CHUNK_PARAMETERS, PatchDecoder, PatchEncoder
from fedlap.codec.stripes import get_trained_values
from fedlap.codec.trained_patch import encode_trained_values
from fedlap.model.history import DeltaChain
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.layout import BYTES_PER_PARAMETER, BlockDtype, BlockLayout


@dataclass(frozen=True)
class RevisionStreams:
    """Its iterators raise IntegrityError or InvalidInputError, at the latest at their end, for a bad file."""

    block: BlockLayout
    dtype: BlockDtype
    paths: Mapping[str, Path]
    """The files of the delta chains, by digest."""

    @property
    def parameter_count(self) -> int:
        return self.block.parameter_count

    def iterate_revision(
        self, digest: str, delta_chain: DeltaChain, base: Iterable[Bits] | None = None
    ) -> Iterator[Bits]:
        """Yield the chunks of the revision `digest`. `base` replaces the file of the chain's base."""
        checksum = hashlib.sha256()
        with contextlib.ExitStack() as stack:
            files = (
                stack.enter_context(self.paths[patch.digest].open("rb")) for patch in delta_chain.patches
            )
            decoders = [PatchDecoder(file, self.parameter_count, self.dtype) for file in files]
            for chunk in base or self._read_base(delta_chain.base_digest):
                for decoder in decoders:
                    chunk = decoder.decode_chunk(chunk)
                assert chunk is not None
                checksum.update(chunk.data)
                yield chunk
        if checksum.hexdigest() != digest:
            raise IntegrityError(f"the rebuilt revision has digest {checksum.hexdigest()}, expected {digest}")

    def encode_stripes(self, target: Iterable[Bits], stripe_count: int) -> Iterator[bytes]:
        """Yield the patch without a source of the leading `stripe_count` stripes."""
        gather = get_trained_values(self.parameter_count, stripe_count).gather
        chunks = itertools.starmap(gather, zip(target, self._list_starts(), strict=True))
        return encode_trained_values(self.block, self.dtype, stripe_count, chunks)

    def encode_patch(
        self, source: Iterable[Bits], target: Iterable[Bits], grid: Grid | None, stripe_count: int
    ) -> Iterator[bytes]:
        """With `grid` None, the patch has all stripes, and each chunk's grid follows from its values."""
        chunks = zip(self._list_starts(), source, target, strict=True)
        if grid is None:
            encoder = PatchEncoder(self.parameter_count, self.dtype, (Segment(0, self.parameter_count, 0.0),))
            yield encoder.encode_header(has_source=True)
            for start, old, new in chunks:
                encoder = PatchEncoder(new.size, self.dtype, infer_grid(self.block, start, new, self.dtype))
                yield encoder.encode_range(0, new.size, old, new)
            return
        encoder = PatchEncoder(self.parameter_count, self.dtype, grid, stripe_count)
        gather = encoder.trained.gather
        yield encoder.encode_header(has_source=True)
        for start, old, new in chunks:
            yield encoder.encode_range(start, start + new.size, gather(old, start), gather(new, start))

    def _list_starts(self) -> range:
        return range(0, self.parameter_count, PATCH_CHUNK_PARAMETERS)

    def _read_base(self, digest: str | None) -> Iterator[Bits | None]:
        if digest is None:
            yield from itertools.repeat(None, len(self._list_starts()))
            return
        with self.paths[digest].open("rb") as file:
            for start in self._list_starts():
                size_bytes = min(PATCH_CHUNK_PARAMETERS, self.parameter_count - start) * BYTES_PER_PARAMETER
                if len(data := file.read(size_bytes)) < size_bytes:
                    raise IntegrityError(f"revision {digest} ends before {self.parameter_count} values")
                yield np.frombuffer(data, np.uint16)
