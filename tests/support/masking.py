"""Masked jobs and updates without a cluster."""

import secrets

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from fedlap.aggregation.evaluation.evaluation_sets import compute_set_index
from fedlap.aggregation.masking.envelope import certify_envelope_key, load_private_key, open_envelope
from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.masking.masked_format import (
    FIRST_VALUE_SUM,
    HEADER_SIZE_BYTES,
    PREFIX_SIZE_BYTES,
    MaskedHeader,
)
from fedlap.aggregation.masking.metadata import UpdateMetadata, UpdateTerms
from fedlap.aggregation.masking.norm_check import MaskSketcher, UpdateSketcher
from fedlap.aggregation.masking.update_hash import hash_update
from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.aggregation.privacy.allowance import Allowance
from fedlap.aggregation.sizing.planning import add_masking
from fedlap.codec.stripes import get_block_values
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.key_holder_messages import UploadHint
from fedlap.protocol.layout import BlockLayout, ModelLayout, TensorLayout
from fedlap.protocol.privacy import DEMO_POLICY, FULL_NORM_FACTOR
from tests.support.forgery import encode_unchecked_words

IDENTITY_KEY = Ed25519PrivateKey.from_private_bytes(bytes(range(32)))
IDENTITY_KEYS = (IDENTITY_KEY.public_key().public_bytes_raw().hex(),)
ENVELOPE_PRIVATE_KEY = "42" * 32
BASE_DIGEST = "ab" * 32
UPDATE_RMS = 1e-3


def create_allowance(job, rounds=()):
    """Return that of a client with the whole budget, after its updates for `rounds`."""
    allowance = Allowance(job, compute_max_cost(job.guarantee.epsilon))
    for number in rounds:
        allowance, _ = allowance.charge_round(number)
    return allowance


def compute_cost(job, rounds):
    return sum(create_allowance(job, rounds).round_costs.values())


def count_affordable_rounds(job):
    return create_allowance(job).count_remaining_rounds()


def choose_norm_factor(job, round_number):
    """Return that of a client that has taken part in every earlier round, while it can pay."""
    if job.guarantee is None or not 0 < round_number <= count_affordable_rounds(job):
        return FULL_NORM_FACTOR
    return create_allowance(job, range(1, round_number)).charge_round(round_number)[1]


class MaskedJob:
    def __init__(
        self,
        parameter_count=70_000,
        policy=DEMO_POLICY,
        envelope_key=None,
        job_id="job",
        origin=None,
        block_count=2,
        **settings,
    ):
        """`origin` is the descriptor of the job that this one continues."""
        settings = {"rounds": 4, "clients_per_round": 40, "update_rms": UPDATE_RMS} | settings
        blocks = tuple(
            BlockLayout(name, parameter_count, (TensorLayout(name, (parameter_count,)),))
            for name in map(str, range(block_count))
        )
        unplanned_job = create_descriptor(
            job_id,
            JobSpec(**settings),
            ModelLayout("test", "bfloat16", 0.02, blocks),
            origin and f"{origin.job_id}@1",
        )
        envelope_key = envelope_key or certify_envelope_key(IDENTITY_KEY, job_id, ENVELOPE_PRIVATE_KEY)
        self.parameter_count = parameter_count
        self.set_descriptor(add_masking(unplanned_job, policy, envelope_key, origin=origin))

    def set_descriptor(self, descriptor):
        self.descriptor, self.masking = descriptor, descriptor.masking
        self.digest = compute_digest(encode_message(descriptor))
        self.scheme = MaskedScheme(descriptor, self.digest)
        self.trained = get_block_values(descriptor, 0)

    def create_metadata(self, index=0, round_number=1, base_digest=BASE_DIGEST, **fields):
        defaults = {
            "width": self.scheme.widths[0],
            "step_count": self.descriptor.spec.local_steps,
            "weight": 1,
        }
        return UpdateMetadata(
            terms=UpdateTerms(round=round_number, base_digest=base_digest), **defaults | fields
        )

    def encode_update(self, delta, index=0, **fields):
        """Return the payload of client `index` for a whole block's `delta`, and its Contribution."""
        metadata = self.create_metadata(index, **fields)
        encoder = self.scheme.create_encoder(metadata, secrets.token_bytes(32))
        payload = encoder.encode_update(self.trained.gather(delta))
        validator = self.scheme.create_validator(metadata.terms, len(payload))
        validator.feed(payload)
        return payload, validator.create_contribution(f"client-{index}", hash_update(payload))

    def open_envelope(self, payload):
        header, envelope = payload[:HEADER_SIZE_BYTES], payload[HEADER_SIZE_BYTES:PREFIX_SIZE_BYTES]
        return open_envelope(
            bytes(envelope), load_private_key(ENVELOPE_PRIVATE_KEY), self.digest, bytes(header)
        )

    def create_query(self, payload, update_digest="0" * 64, sample_key=None):
        """Return the query of an aggregator that has `sample_key`, or else a new random one."""
        sketcher = UpdateSketcher(self.masking, sample_key or secrets.token_bytes(32))
        sketcher.feed(payload)
        return sketcher.create_query(update_digest)

    def create_verifier(self, query):
        content = self.open_envelope(query.prefix)
        set_index = compute_set_index(self.masking, self.digest, content.credential)
        hint = UploadHint(query.prefix, query.seed)
        return MaskSketcher(self.masking, hint, content, set_index).create_verifier()

    def is_accepted(self, payload):
        """Return the key holders' verdict on the norm of `payload`."""
        query = self.create_query(payload)
        return self.create_verifier(query).is_valid(query)

    def forge_update(self, payload, levels, first_sum=FIRST_VALUE_SUM, set_index=0):
        """Return an update like `payload`, whose unmasked words are `levels` from `first_sum`, and else 0."""
        header, content = MaskedHeader.parse(payload), self.open_envelope(payload)
        words = np.zeros(header.sum_count, np.int64)
        words[first_sum:][: len(levels)] = levels
        return encode_unchecked_words(self.masking, self.digest, header, content, words, set_index)
