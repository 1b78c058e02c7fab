"""Checks that an evaluation's clients compared the named versions. The audit recomputes its result."""

from collections.abc import Iterable, Iterator, Sequence

from fedlap.simulation.audit.ledger import Ledger
from fedlap.simulation.history import compute_model_digest

_SYNTHETIC_GAIN_PER_PASS = 0.05
_TOLERANCE = 1e-12


def compute_device_loss(block_digests: Iterable[str]) -> float:
    """Return the held-out loss that a device reports. It depends on every bit, and pauses no job."""
    return 1 + int(compute_model_digest(block_digests)[:6], 16) / 2**34


def check_differences(ledger: Ledger, baseline_blocks: Sequence[str]) -> Iterator[str]:
    blocks = ledger.versions[0].manifest.blocks
    changed_share = sum(map(str.__ne__, blocks, baseline_blocks)) / len(blocks)
    expected_differences = {
        "device": compute_device_loss(blocks) - compute_device_loss(baseline_blocks),
        "synthetic": -_SYNTHETIC_GAIN_PER_PASS * changed_share,
    }
    for update in ledger.updates.values():
        if (difference := update.loss_difference) is None:
            continue
        if abs(difference - expected_differences[update.client_id.partition("-")[0]]) > _TOLERANCE:
            yield f"{update.client_id} compared other models than {ledger.job.job_id} names"
