"""The mean that a whole cohort would commit, from the updates of a few of its clients."""

from collections.abc import Sequence
from statistics import fmean

import numpy as np

from fedlap.aggregation.masking.masked import MaskedScheme, Sums
from fedlap.aggregation.masking.masked_format import FIRST_VALUE_SUM
from fedlap.aggregation.masking.metadata import UpdateMetadata, UpdateTerms
from fedlap.aggregation.privacy.noise import generate_noise
from fedlap.codec.kernels import Floats
from fedlap.codec.ring import centre_words
from fedlap.codec.stripes import get_block_values
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.manifest import Contribution
from fedlap.rehearsal.participation import CountedUpdate

_DIGEST = "0" * 64


def compute_mean_norm_factor(updates: Sequence[CountedUpdate]) -> int:
    return max(round(fmean(update.norm_factor for update in updates)), 1)


def compute_terms(
    job: JobDescriptor, number: int, update: CountedUpdate, delta: Floats, secret: bytes
) -> Sums:
    """Return what `delta` adds to the sums of round `number`, with all stripes and without its mask."""
    scheme = MaskedScheme(job, _DIGEST)
    metadata = UpdateMetadata(
        terms=UpdateTerms(round=number, base_digest=_DIGEST),
        width=scheme.widths[0],
        step_count=update.step_count,
        weight=1,
        norm_factor=update.norm_factor,
    )
    terms = np.zeros(scheme.count_sums(job.count_parameters(number)), scheme.sum_dtype)
    scheme.fold_updates(terms, 0, [scheme.create_encoder(metadata, secret).encode_update(delta)])
    mask = scheme.create_encoder(metadata, secret).encode_update(np.zeros_like(delta))
    scheme.fold_updates(terms, 0, [mask], -1)
    return centre_words(terms, job.get_masking().ring_bits)


def compute_mean(
    job: JobDescriptor,
    number: int,
    samples: Sequence[Sums],
    updates: Sequence[CountedUpdate],
    fleet_scale: float,
    active_share: float = 1.0,
) -> Floats:
    """Return the mean of `fleet_scale` copies of `updates`, with the round's noise.

    `samples` has the trained clients' compute_terms at compute_mean_norm_factor.
    They represent `active_share` of the cohort, whose other clients send zeros.
    """
    trained = get_block_values(job, job.get_block(number))
    total: Sums = np.add.reduce(samples, dtype=np.int64)
    sums, sample_norm = np.zeros_like(total), len(samples) * compute_mean_norm_factor(updates)
    for stripe in range(job.stripe_count):
        words = slice(*(FIRST_VALUE_SUM + trained.count_words(stripe + end) for end in (0, 1)))
        sent_norm = fleet_scale * sum(update.norm_factor for update in updates if update.width > stripe)
        sums[words] = np.rint(total[words] * (active_share * sent_norm / sample_norm))
    widths = np.resize([update.width for update in updates], round(fleet_scale * len(updates)))
    contributions = [
        Contribution(client_id="", digest=_DIGEST, weight=1, step_count=1, bits=0, stripe_count=width)
        for width in widths.tolist()
    ]
    noise = generate_noise(job, job.spec.seed.to_bytes(32), number, 0, sums.size)
    scheme = MaskedScheme(job, _DIGEST)
    dtype = scheme.sum_dtype
    return scheme.unmask_round(number, contributions, sums.astype(dtype), (-noise).astype(dtype)).mean
