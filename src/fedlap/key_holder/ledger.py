"""The key holders' decisions on one round: the verdict on each envelope, and on a selection. No I/O."""

import hmac
from collections import Counter
from collections.abc import Container, Iterable, Sequence

import msgspec

from fedlap.aggregation.masking.masked_format import MaskedHeader
from fedlap.key_holder.mask_sums import Mask
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.errors import ConflictError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.key_holder_messages import CheckResult, Verdict
from fedlap.protocol.manifest import Contribution

# This bounds the record. An honest client needs another envelope after a resync or the loss of its directory.
MAX_ENVELOPES_PER_CREDENTIAL = 32


class CheckedEnvelope(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, gc=False):
    envelope_digest: str
    update_digest: str
    verdict: Verdict
    subject: str
    """Of the credential."""
    header: MaskedHeader
    mask_seed: bytes
    set_index: int = 0
    cost: float = 0.0
    """The largest of these is what the round costs `subject`."""


def list_masks(envelopes: Iterable[CheckedEnvelope]) -> list[Mask]:
    return [
        Mask(item.mask_seed, item.header.sum_count, item.envelope_digest, item.set_index)
        for item in envelopes
        if item.verdict == "accepted"
    ]


class RoundLedger:
    """The recorded envelopes of a round. The first query about an envelope fixes its verdict."""

    def __init__(self, descriptor: JobDescriptor, tag_key: bytes) -> None:
        self._descriptor = descriptor
        self._tag_key = tag_key
        self.envelopes: dict[str, CheckedEnvelope] = {}
        self.envelope_counts: Counter[str] = Counter()
        self.costs: dict[str, float] = {}
        """By subject."""
        self._paid_norm_factors: dict[str, int] = {}
        self._refused_subjects: set[str] = set()
        """An honest client's update is never refused, so a subject gets no second try in the round."""

    def add_envelopes(self, envelopes: Iterable[CheckedEnvelope]) -> None:
        for envelope in envelopes:
            self.envelopes[envelope.envelope_digest] = envelope
            self.envelope_counts[envelope.subject] += 1
            self.costs[envelope.subject] = max(envelope.cost, self.costs.get(envelope.subject, 0.0))
            if not self.is_paid(envelope):
                self._paid_norm_factors[envelope.subject] = envelope.header.norm_factor
            if envelope.verdict != "accepted":
                self._refused_subjects.add(envelope.subject)

    def is_paid(self, envelope: CheckedEnvelope) -> bool:
        """Return whether the subject has a recorded envelope of at least this norm."""
        return envelope.header.norm_factor <= self._paid_norm_factors.get(envelope.subject, -1)

    def admit_envelope(
        self, envelope: CheckedEnvelope | None, charged_subjects: Container[str]
    ) -> CheckResult:
        """Record `envelope` if it is new. The result may be sent once the new envelopes are durable.

        It is refused unless it is_paid, or its subject is in `charged_subjects`.
        """
        if envelope is None:
            return CheckResult("envelope")
        if envelope.envelope_digest not in self.envelopes:
            envelope_count = self.envelope_counts[envelope.subject]
            if envelope_count >= MAX_ENVELOPES_PER_CREDENTIAL or envelope.subject in self._refused_subjects:
                return CheckResult("repeated")
            if not self.is_paid(envelope) and envelope.subject not in charged_subjects:
                return CheckResult("budget")
            self.add_envelopes([envelope])
        recorded = self.envelopes[envelope.envelope_digest]
        if recorded.update_digest != envelope.update_digest:
            return CheckResult("repeated")
        tag = hmac.digest(self._tag_key, recorded.subject.encode(), "sha256")
        return CheckResult(recorded.verdict, tag[:16].hex())

    def expand_selection(self, selection: api.Selection) -> tuple[api.Release, list[CheckedEnvelope]]:
        """Return the contributions of `selection`, and their accepted envelopes."""
        digest, tags, size = selection.terms_digest, selection.tags, api.SELECTION_TAG_SIZE_BYTES
        accepted = {
            api.compute_selection_tag(digest, key): item
            for key, item in self.envelopes.items()
            if item.verdict == "accepted"
        }
        try:
            envelopes = [accepted[tags[start : start + size]] for start in range(0, len(tags), size)]
        except KeyError:
            raise ConflictError("the key holders have not accepted an update of the selection") from None
        contributions = tuple(
            Contribution(
                client_id=item.subject,
                digest=item.update_digest,
                weight=1,
                step_count=item.header.count_allowed_steps(self._descriptor),
                bits=item.header.ring_bits,
                envelope_digest=item.envelope_digest,
                stripe_count=item.header.stripe_count,
                norm_factor=item.header.norm_factor,
            )
            for item in envelopes
        )
        if api.compute_terms_digest(contributions) != digest:
            raise ConflictError("terms_digest shows that a selected update differs from its envelope")
        return api.Release(contributions), envelopes

    def check_selection(self, envelopes: Sequence[CheckedEnvelope]) -> None:
        """Raise ConflictError unless the sum of `envelopes` may be released."""
        if len({envelope.subject for envelope in envelopes}) < len(envelopes):
            raise ConflictError("the selection has two updates of one credential")
        if len({envelope.header.base_digest for envelope in envelopes}) > 1:
            raise ConflictError("the selection has updates of different bases")
        masking = self._descriptor.get_masking()
        if not masking.min_sum_size <= len(envelopes) <= masking.max_stripe_updates:
            raise ConflictError(
                f"the selection has {len(envelopes)} updates, "
                f"expected {masking.min_sum_size} to {masking.max_stripe_updates}"
            )
