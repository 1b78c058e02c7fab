"""The client's side of the paired evaluation: which references it needs, and what its updates report."""

import math
from collections.abc import Set

from fedlap.client.interfaces import LossPair
from fedlap.client.state.catch_up import has_version, list_baseline_blocks
from fedlap.protocol.evaluation import get_measured_evaluation, get_reported_evaluation
from fedlap.protocol.manifest import ManifestChain


class Evaluations:
    def __init__(self, chain: ManifestChain) -> None:
        self._chain = chain
        self._differences: dict[int, float] = {}
        """That of the latest evaluation, by its round."""
        self._reference_versions: dict[int, tuple[int, ...]] = {}
        """The last result of list_reference_versions, by the chain's latest version."""

    def list_reference_versions(self) -> tuple[int, ...]:
        """Return the reference of the next evaluation of each kind, in the order of their rounds."""
        job, latest_version = self._chain.descriptor, self._chain.latest_version
        if latest_version not in self._reference_versions:
            versions: dict[str, int] = {}
            for round_number in range(latest_version + 1, job.spec.rounds + 1):
                if evaluation := get_measured_evaluation(job, round_number):
                    versions.setdefault(evaluation.kind, evaluation.reference_version)
                if len(versions) == 2:
                    break
            known_versions = tuple(item for item in versions.values() if item <= latest_version)
            self._reference_versions = {latest_version: known_versions}
        return self._reference_versions[latest_version]

    def choose_reference(self, round_number: int, stored: Set[str]) -> dict[int, str] | None:
        """Return RoundPlan.reference_blocks. No round waits for a reference.

        Until a "recent" one is complete, the oldest complete version after it takes its place.
        """
        if (evaluation := get_measured_evaluation(self._chain.descriptor, round_number)) is None:
            return None
        if self._chain.descriptor.comparison:
            return list_baseline_blocks(self._chain)
        manifests = self._chain.manifests
        stop_version = evaluation.candidate_version if evaluation.kind == "recent" else 1
        for version in range(evaluation.reference_version, stop_version):
            if has_version(self._chain, version, stored):
                pairs = zip(
                    manifests[version].blocks, manifests[evaluation.candidate_version].blocks, strict=True
                )
                return {block: old for block, (old, new) in enumerate(pairs) if old != new}
        return None

    def record_losses(self, round_number: int, losses: LossPair | None) -> None:
        """Replace the difference of any earlier evaluation."""
        self._differences = {}
        if losses is not None and not math.isfinite(losses.candidate):
            self._differences = {round_number: math.inf}
        elif losses is not None and math.isfinite(losses.reference):
            self._differences = {round_number: losses.candidate - losses.reference}

    def get_difference(self, round_number: int) -> float | None:
        """Return ClientStatistics.loss_difference for the update of `round_number`."""
        evaluation = get_reported_evaluation(self._chain.descriptor, round_number)
        return self._differences.get(evaluation.round) if evaluation else None
