"""The order in which an update holds a block's values, and which of them the audit recomputes."""

import functools
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedlap.simulation.audit.arithmetic import CHUNK_PARAMETERS

MAX_SMALL_BLOCK_PARAMETERS = 10_000_000
"""Above this size phones share the decoding of patches, skip the provisional block and regenerate their
uploads, and the audit recomputes sampled chunks."""

_SAMPLED_CHUNK_COUNT = 8
_STRIPE_COUNT, _RUN_PARAMETERS = 256, 64


class UploadOrder:
    """The value words of a complete update."""

    def __init__(self, parameter_count: int, stripe_count: int) -> None:
        self.parameter_count = parameter_count
        runs = np.arange(-(-parameter_count // _RUN_PARAMETERS))
        stripes = (159 * runs + runs // _STRIPE_COUNT) % _STRIPE_COUNT
        self._is_trained = stripes < stripe_count
        self._runs = runs[self._is_trained]
        self.stripe_stops = np.cumsum(np.bincount(stripes, minlength=_STRIPE_COUNT)) * _RUN_PARAMETERS
        """For each stripe, the number of words up to its end."""
        self._runs = self._runs[np.argsort(stripes[self._runs], kind="stable")]
        self.word_count = int(self.stripe_stops[stripe_count - 1])
        self.value_count = int(
            np.minimum(parameter_count - self._runs * _RUN_PARAMETERS, _RUN_PARAMETERS).sum()
        )
        self.all_chunks = range(-(-self.word_count // CHUNK_PARAMETERS))
        self.sampled_chunks = sorted(
            {
                self.all_chunks[-1] * index // (_SAMPLED_CHUNK_COUNT - 1)
                for index in range(_SAMPLED_CHUNK_COUNT)
            }
        )
        self.error_chunks = self.sampled_chunks[::3]
        """Those on which the audit measures the error of the mean."""

    def get_chunk_range(self, chunk: int) -> tuple[int, int]:
        return chunk * CHUNK_PARAMETERS, min((chunk + 1) * CHUNK_PARAMETERS, self.word_count)

    def list_words(self, chunks: Sequence[int]) -> NDArray[np.int64]:
        return np.concatenate([np.arange(*self.get_chunk_range(chunk)) for chunk in chunks])

    def find_indices(self, words: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return the block's index of each word. That of padding is at least parameter_count."""
        return np.asarray(self._runs[words // _RUN_PARAMETERS] * _RUN_PARAMETERS + words % _RUN_PARAMETERS)

    def list_value_indices(self, chunks: Sequence[int]) -> NDArray[np.int64]:
        indices = self.find_indices(self.list_words(chunks))
        return indices[indices < self.parameter_count]

    def find_positions(self, indices: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return the rank of each of the block's `indices` among the trained ones."""
        ranks = np.cumsum(self._is_trained) - 1
        return np.asarray(ranks[indices // _RUN_PARAMETERS] * _RUN_PARAMETERS + indices % _RUN_PARAMETERS)

    @functools.cached_property
    def compared_indices(self) -> NDArray[np.int64]:
        """The sample of a large revision: the sampled chunks, then some values that must not change."""
        leading = np.arange(min(CHUNK_PARAMETERS, self.parameter_count))
        untrained = leading[~self._is_trained[leading // _RUN_PARAMETERS]]
        return np.concatenate((self.list_value_indices(self.sampled_chunks), untrained))


@functools.lru_cache(4)
def get_upload_order(parameter_count: int, stripe_count: int) -> UploadOrder:
    return UploadOrder(parameter_count, stripe_count)
