"""A round's aggregation for benchmarks/quality.py: the shipped schemes and key-holder arithmetic, no I/O."""

import math
import random

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from fedlap.aggregation.stripes import get_first_stripe
from msgspec.structs import replace

from fedlap.aggregation import create_scheme
from fedlap.aggregation.envelope import certify_envelope_key, open_envelope
from fedlap.aggregation.masked_format import HEADER_SIZE_BYTES, PREFIX_SIZE_BYTES
from fedlap.aggregation.planning import add_masking
from fedlap.aggregation.scheme import UpdateMetadata, UpdateTerms
from fedlap.key_holder.mask_sums import Mask, create_segments
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import DEFAULT_MIN_SUM_SIZE, DEMO_MIN_SUM_SIZE, STRIPE_COUNT, PrivacyPolicy

DIGEST = "0" * 64
ENVELOPE_PRIVATE_KEY = "42" * 32


def plan_masking(job: JobDescriptor, parameter_count: int | None) -> JobDescriptor:
    """Return `job` with the masking that blocks of `parameter_count` values would get, and their noise."""
    is_large = job.spec.clients_per_round >= DEFAULT_MIN_SUM_SIZE
    policy = PrivacyPolicy(min_sum_size=DEFAULT_MIN_SUM_SIZE if is_large else DEMO_MIN_SUM_SIZE)
    key = certify_envelope_key(Ed25519PrivateKey.generate(), job.job_id, ENVELOPE_PRIVATE_KEY)
    real_count = max(block.parameter_count for block in job.layout.blocks)
    blocks = tuple(
        replace(block, parameter_count=parameter_count or real_count) for block in job.layout.blocks
    )
    planned = add_masking(replace(job, layout=replace(job.layout, blocks=blocks)), policy, key)
    # The noise on each value is proportional to the L2 norm of an update.
    noise = planned.get_masking().noise_multiplier * math.sqrt(blocks[0].parameter_count / real_count)
    return replace(planned, layout=job.layout, masking=replace(planned.get_masking(), noise_multiplier=noise))


class RoundSum:
    """A round, in which each of `trained_count` updates stands for an equal part of the cohort."""

    def __init__(self, job: JobDescriptor, round_number: int, trained_count: int) -> None:
        self._job, self._round_number = job, round_number
        self._scheme = create_scheme(job, DIGEST)
        self._sums = np.zeros(
            self._scheme.count_sums(job.count_parameters(round_number)), self._scheme.sum_dtype
        )
        self._random = random.Random(f"{job.spec.seed} {round_number}")
        self._contributions, self._masks = [], set()
        # The clients that one update stands for cover every stripe that the cohort sends.
        self._copy_count = 1
        if trained_count < job.spec.clients_per_round and job.masking and not job.masking.guarantee:
            self._copy_count = STRIPE_COUNT // math.gcd(STRIPE_COUNT, job.masking.max_stripes)
        self._multiplicity = max(round(job.spec.clients_per_round / (trained_count * self._copy_count)), 1)

    def add_update(self, delta: np.ndarray, step_count: int, weight: int) -> None:
        for _ in range(self._copy_count):
            first_stripe = get_first_stripe(self._job, self._round_number, len(self._contributions))
            terms = UpdateTerms(round=self._round_number, base_digest=DIGEST, first_stripe=first_stripe)
            metadata = UpdateMetadata(
                terms=terms, width=self._scheme.widths[0], step_count=step_count, weight=weight
            )
            payload = bytes(
                self._scheme.create_encoder(metadata, self._random.randbytes(32)).encode_update(delta)
            )
            validator = self._scheme.create_validator(terms, len(payload))
            validator.feed(payload)
            self._contributions.append(validator.create_contribution("client", compute_digest(payload)))
            self._scheme.fold_updates(self._sums, 0, [payload])
            if self._job.masking:
                header, envelope = payload[:HEADER_SIZE_BYTES], payload[HEADER_SIZE_BYTES:PREFIX_SIZE_BYTES]
                seed = bytes.fromhex(open_envelope(envelope, ENVELOPE_PRIVATE_KEY, DIGEST, header).mask_seed)
                self._masks.add(Mask(seed, first_stripe, metadata.width, compute_digest(envelope)))

    def compute_mean(self) -> np.ndarray:
        job, sums = self._job, self._sums
        divisors = self._scheme.compute_divisors(self._contributions * self._multiplicity)
        if job.masking is None:
            return self._scheme.finalise_mean(sums * self._multiplicity, divisors)
        noiseless_job = replace(job, masking=replace(job.masking, noise_multiplier=0.0))
        sums = (
            sums - self._release_masks(noiseless_job, frozenset(self._masks), divisors)
        ) * self._multiplicity
        sums -= self._release_masks(job, frozenset(), divisors)
        return self._scheme.finalise_mean(sums, divisors)[: job.count_parameters(self._round_number)]

    def _release_masks(
        self, job: JobDescriptor, masks: frozenset[Mask], divisors: tuple[int, ...]
    ) -> np.ndarray:
        segments = create_segments(job, self._round_number, self._random.randbytes(32))
        return np.concatenate([segment.read_sums(masks, divisors) for segment in segments])
