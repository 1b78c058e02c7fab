"""P5: one release per round, no sum below the minimum size, and masked bytes that look random."""

from collections.abc import Iterator
from operator import attrgetter

import numpy as np

from fedlap.simulation.audit.documents import MaskingDocument
from fedlap.simulation.audit.ledger import MISSING_EVIDENCE, Ledger, Violation
from fedlap.simulation.audit.masking import PREFIX_SIZE_BYTES, get_word_dtype
from fedlap.simulation.history import (
    SHORT_DIGEST_LENGTH,
    MaskSumServed,
    ReleaseServed,
    SpoolSampled,
    UpdateCreated,
)
from fedlap.simulation.history_files import History

SAMPLE_STOP = PREFIX_SIZE_BYTES + 4096
"""The bytes of a masked payload from its envelope's end to this offset are tested for uniformity."""
# The statistic has 255 degrees of freedom. Random bytes exceed this limit less than once in 1e20 samples.
_MAX_CHI_SQUARED = 600.0


def compute_chi_squared(leading_bytes: bytes) -> float:
    """Return the statistic of the byte frequencies after the envelope in the start of a payload."""
    counts = np.bincount(np.frombuffer(leading_bytes[PREFIX_SIZE_BYTES:SAMPLE_STOP], np.uint8), minlength=256)
    return round(float(256 * counts.var() / counts.mean()), 1)


def check_masked_bytes(history: History) -> Iterator[Violation]:
    mask_samples: set[bytes] = set()
    for update in history.get_records(UpdateCreated):
        subject = f"the round {update.round} update of {update.client_id}"
        if update.defect:
            continue
        if update.masking.chi_squared > _MAX_CHI_SQUARED:
            yield Violation("P5", f"{subject} does not look random")
        elif update.masking.mask_bytes in mask_samples:
            yield Violation("P5", f"{subject} repeats the mask of another update")
        else:
            mask_samples.add(update.masking.mask_bytes)
    for sample in history.get_records(SpoolSampled):
        if sample.chi_squared > _MAX_CHI_SQUARED:
            yield Violation("P5", f"a spool file of {sample.node_id} does not look random")


def check_releases(ledger: Ledger, history: History) -> Iterator[Violation]:
    """Compare what key holders served with each other, with the phones' records and with the versions."""
    releases: dict[int, ReleaseServed] = {}
    for release in history.get_records(ReleaseServed):
        if set(release.update_digests) != set(releases.setdefault(release.round, release).update_digests):
            yield Violation("P5", f"round {release.round} has a second release with other updates")
    for number, contributors in ledger.list_rounds():
        digests = {item.digest[:SHORT_DIGEST_LENGTH] for item in contributors.contributions}
        if number not in releases:
            yield Violation(MISSING_EVIDENCE, f"no key holder recorded the release of round {number}")
        elif digests != set(releases[number].update_digests):
            yield Violation("P5", f"version {number} lists other updates than the round's release")
    senders = {digest[:SHORT_DIGEST_LENGTH]: client_id for client_id, digest in ledger.updates}
    for number, release in releases.items():
        # Other checks report unknown updates. Several updates of one phone count as one.
        if (
            len({senders.get(item, item) for item in release.update_digests})
            < ledger.job.masking.min_sum_size
        ):
            yield Violation("P5", f"round {number} released a sum below the minimum sum size")
    for number in {reply.round for reply in history.get_records(MaskSumServed)} - releases.keys():
        yield Violation("P5", f"round {number} has a sum of masks and no release")


def check_mask_sums(masking: MaskingDocument, history: History) -> Iterator[Violation]:
    """Replies of one round, committed or not, must be equal where their index ranges overlap."""
    word_size_bytes = np.dtype(get_word_dtype(masking)).itemsize
    # By round: the end offset and the bytes of the reply that ends last. It covers every later overlap.
    last_replies: dict[int, tuple[int, bytes]] = {}
    for reply in sorted(history.get_records(MaskSumServed), key=attrgetter("round", "start")):
        stop, words = last_replies.get(reply.round, (0, b""))
        start = reply.start * word_size_bytes
        if start < stop and not reply.words.startswith(words[start - stop :][: len(reply.words)]):
            yield Violation("P5", f"round {reply.round} has two sums of masks from index {reply.start}")
        if start + len(reply.words) > stop:
            last_replies[reply.round] = start + len(reply.words), reply.words
