"""Recomputation of every version from version 0 and the updates that its contributor list names.

Of a large synthetic block only sampled chunks are recomputed, and compared with the same chunks of the
revision that phones verified.
"""

import hashlib
import math
import multiprocessing
import os
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import AbstractContextManager
from pathlib import Path
from types import TracebackType

import numpy as np
from numpy.typing import NDArray

from fedlap.simulation.audit import arithmetic
from fedlap.simulation.audit.documents import ContributorsDocument
from fedlap.simulation.audit.evaluation import check_evaluation
from fedlap.simulation.audit.ledger import MISSING_EVIDENCE, Ledger, Violation
from fedlap.simulation.audit.round_sums import RoundInput, RoundSums, sum_round
from fedlap.simulation.audit.sampling import MAX_SMALL_BLOCK_PARAMETERS
from fedlap.simulation.audit.unmasking import Unmasker
from fedlap.simulation.history import (
    EvaluationPublished,
    MaskSumServed,
    RevisionSampled,
    VersionInstalled,
    get_payload_directory,
)
from fedlap.simulation.history_files import History

_MIN_PARALLEL_PARAMETERS = 10**9
"""Below this total, starting processes takes longer than the sums."""


class Recomputation(AbstractContextManager["Recomputation"]):
    """Sums the rounds on all cores from its construction on, so that the other checks can run meanwhile."""

    def __init__(self, ledger: Ledger, history: History, initial_blob_directory: Path) -> None:
        self.aggregation_errors: list[float] = []
        """Per checked round: the RMS error of its mean without noise, over the RMS of one update."""
        self.rescaled_errors: list[float] = []
        """The same, with the best factor for each range of stripes that has one set of senders."""
        self._ledger, self._initial_blob_directory = ledger, initial_blob_directory
        self._sample_digests = {
            item.digest: item.sample_digest for item in history.get_records(RevisionSampled)
        }
        installs = history.get_records(VersionInstalled)
        self._last_installed_version = max((item.version for item in installs), default=0)
        self._unmasker = Unmasker(ledger.job, history.get_records(MaskSumServed))
        self._published = history.get_records(EvaluationPublished)
        self._masters: dict[int, NDArray[np.float32]] = {}
        self._inputs = [_plan_round(ledger, history, *item) for item in ledger.list_rounds()]
        self._executor = _create_executor(self._inputs)
        self._results = self._executor.map(sum_round, self._inputs)

    def __exit__(
        self, _: type[BaseException] | None, __: BaseException | None, ___: TracebackType | None
    ) -> None:
        self._executor.shutdown(cancel_futures=True)

    def check_versions(self) -> Iterator[Violation]:
        """Check that each version is exactly its parent plus the mean of its listed updates and its noise."""
        unknown_blocks: set[int] = set()
        for (number, contributors), source, result in zip(
            self._ledger.list_rounds(), self._inputs, self._results, strict=True
        ):
            block = self._ledger.job.schedule[number - 1]
            yield from result.findings
            # Other checks report missing updates. Every later version of the block depends on them.
            if result.findings or len(source.updates) < max(len(contributors.contributions), 1):
                unknown_blocks.add(block)
                continue
            means = self._unmasker.unmask_round(number, source, result)
            yield from means.findings
            if self._ledger.job.spec.kind == "evaluation":
                if self._published and means.set_noise is not None:
                    yield from check_evaluation(source, means.set_noise, self._published[-1])
                continue
            self._record_error(source, result, means.noiseless)
            if means.committed is None:
                unknown_blocks.add(block)
            elif block not in unknown_blocks and (
                finding := self._check_version(number, block, source, means.committed)
            ):
                yield finding
                if finding.promise != MISSING_EVIDENCE:
                    unknown_blocks.add(block)
        yield from self._unmasker.check_statistics()

    def _record_error(self, source: RoundInput, result: RoundSums, mean: NDArray[np.float32]) -> None:
        order, words = source.order, source.order.list_words(source.order.error_chunks)
        words = words[order.find_indices(words) < source.parameter_count]
        mean, exact_mean = mean[order.list_words(source.chunks).searchsorted(words)], result.exact_mean
        stops = np.unique([order.stripe_stops[item.width - 1] for item in source.updates])
        groups = stops.searchsorted(words, "right")
        products, squares = np.bincount(groups, mean * exact_mean), np.bincount(groups, mean * mean)
        factors = np.maximum(products, 0) / np.where(squares > 0, squares, 1)
        for errors, values in (
            (self.aggregation_errors, mean),
            (self.rescaled_errors, factors[groups] * mean),
        ):
            errors.append(math.sqrt(np.mean((values - exact_mean) ** 2) / (result.mean_square or 1)))

    def _check_version(
        self, number: int, block: int, source: RoundInput, mean: NDArray[np.float32]
    ) -> Violation | None:
        subject, manifest = f"block {block} of version {number}", self._ledger.versions[number].manifest
        assert manifest.change is not None
        job, order = source.job, source.order
        indices = order.find_indices(order.list_words(source.chunks))
        mean, indices = mean[indices < source.parameter_count], indices[indices < source.parameter_count]
        initial_digest = self._ledger.versions[0].manifest.blocks[block]
        initial_bits = np.memmap(self._initial_blob_directory / initial_digest, "<u2", "r")
        tensors = job.layout.blocks[block].tensors
        tensor_indices = np.cumsum([math.prod(item.shape) for item in tensors]).searchsorted(indices, "right")

        def expand_table(table: Sequence[Sequence[float]]) -> NDArray[np.float64]:
            return np.asarray(table[block] if table else [0.0] * len(tensors), np.float64)[tensor_indices]

        if (master := self._masters.get(block)) is None:
            master, widths = (
                arithmetic.widen_bits(initial_bits[indices], job.layout.dtype),
                expand_table(job.dithers),
            )
            dither = arithmetic.compute_dither(order.find_positions(indices), initial_digest, widths)
            master = np.where(widths > 0, master + dither, master)
        vector_factor = job.masking.vector_rate_factor
        factors = (
            vector_factor if len(item.shape) < 2 else item.rate_factor if job.guarantee else 1.0
            for item in tensors
        )
        rates = [job.server_learning_rate * factor for factor in factors]
        self._masters[block] = master = master + np.asarray(rates, np.float32)[tensor_indices] * mean
        bits = arithmetic.round_master(
            arithmetic.snap_to_grid(master, expand_table(job.quanta)), job.layout.dtype
        )
        if not source.is_sampled:
            revision = np.array(initial_bits)
            revision[indices] = bits
            arrays = [revision, master[np.argsort(indices, kind="stable")]]
            expected_digests = [manifest.blocks[block], manifest.change.master]
        elif manifest.blocks[block] in self._sample_digests:
            arrays = [np.concatenate((bits, initial_bits[order.compared_indices[bits.size :]]))]
            expected_digests = [self._sample_digests[manifest.blocks[block]]]
        elif number > self._last_installed_version and number < job.spec.rounds:
            return None  # The run ended with another job, before any phone used this version.
        else:
            return Violation(MISSING_EVIDENCE, f"no phone verified {subject}")
        if [hashlib.sha256(array.data).hexdigest() for array in arrays] != expected_digests:
            return Violation("P2", f"{subject} is not the sum of its contributors")
        return None


def _plan_round(
    ledger: Ledger, history: History, number: int, contributors: ContributorsDocument
) -> RoundInput:
    job = ledger.job
    listed = (ledger.updates.get((item.client_id, item.digest)) for item in contributors.contributions)
    updates = [item for item in listed if item and not item.defect and item.round == number]
    parameter_count = job.layout.blocks[job.schedule[number - 1]].parameter_count
    is_synthetic = not get_payload_directory(history.directory).exists()
    return RoundInput(
        *(job, ledger.descriptor_text),
        updates=updates,
        parameter_count=parameter_count,
        is_sampled=is_synthetic and parameter_count > MAX_SMALL_BLOCK_PARAMETERS,
        payload_directory=get_payload_directory(history.directory),
    )


def _create_executor(inputs: Sequence[RoundInput]) -> Executor:
    if (
        sum(len(source.updates) * len(source.chunks) * arithmetic.CHUNK_PARAMETERS for source in inputs)
        < _MIN_PARALLEL_PARAMETERS
    ):
        return ThreadPoolExecutor(1)
    return ProcessPoolExecutor(len(os.sched_getaffinity(0)), multiprocessing.get_context("spawn"))
