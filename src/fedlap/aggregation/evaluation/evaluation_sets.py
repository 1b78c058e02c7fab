"""The disjoint sets of clients whose statistics are summed apart, so that one forger spoils only one.

A masked update has words for every set. Those of the client's own set hold a random salt and its statistics,
and the key holders verify that the others are zero. Only they and the client know which set that is.
See journal/paired-evaluation.md.
"""

import hmac
from collections import Counter
from collections.abc import Iterable, Sequence

import numpy as np

from fedlap.aggregation.masking.masked_format import (
    CHECK_WORD_COUNT,
    FIRST_STATISTICS_SUM,
    FIRST_VALUE_SUM,
    compute_check_digest,
    compute_words_digest,
)
from fedlap.codec.kernels import Integers
from fedlap.codec.ring import Words
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.privacy import MAX_EVALUATION_SET_COUNT, MaskingParameters
from fedlap.security.tokens import read_unverified_claims

SALT_SUMS = np.arange(CHECK_WORD_COUNT, FIRST_STATISTICS_SUM).reshape(MAX_EVALUATION_SET_COUNT, -1)
STATISTICS_SUMS = np.arange(FIRST_STATISTICS_SUM, FIRST_VALUE_SUM).reshape(MAX_EVALUATION_SET_COUNT, -1)
"""Both have one row of indices per set."""
_SET_DIGEST_LENGTH = 32


def compute_set_index(masking: MaskingParameters, descriptor_digest: str, credential: str) -> int:
    """A malformed credential has set 0, and the key holders refuse it."""
    try:
        claims = read_unverified_claims(credential)
    except InvalidInputError:
        return 0
    digest = hmac.digest((claims.set_key or claims.jti).encode(), descriptor_digest.encode(), "sha256")
    return int.from_bytes(digest[:4], "little") % masking.evaluation_set_count


def list_set_digests(summed_words: Words, ring_bits: int) -> list[str]:
    """Return the digest of each set's masked words. The salt hides a client's own from the key holders."""
    return [
        compute_words_digest(summed_words[indices], ring_bits)[:_SET_DIGEST_LENGTH]
        for indices in np.hstack((SALT_SUMS, STATISTICS_SUMS))
    ]


def compute_query_digest(summed_words: Words, ring_bits: int, set_digests: Sequence[str]) -> str:
    """Return NormQuery.check_digest.

    The key holders compute it from the mask, with the digest of the client's own set from the envelope.
    So every other digest is refused, and no verdict shows an aggregator which set that is.
    """
    return compute_digest("".join((compute_check_digest(summed_words, ring_bits), *set_digests)).encode())


def list_withheld_sums(masking: MaskingParameters, set_indices: Iterable[int]) -> Integers:
    """Return the leading sums that stay masked in a release of updates with `set_indices`.

    Without noise, the counts of successive rounds reveal a client's set, so each set needs min_sum_size.
    """
    counts = Counter(set_indices)
    is_withheld = [
        masking.guarantee is None and counts[index] < masking.min_sum_size
        for index in range(MAX_EVALUATION_SET_COUNT)
    ]
    return np.append(SALT_SUMS, STATISTICS_SUMS[is_withheld])
