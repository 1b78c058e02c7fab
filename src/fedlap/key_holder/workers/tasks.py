"""What a worker computes. All of its state is a cache, so its loss costs only time."""

from collections import Counter
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from typing import NamedTuple, TypeVar

from fedlap.aggregation.evaluation.evaluation_sets import compute_set_index
from fedlap.aggregation.masking.envelope import load_private_key, open_envelope
from fedlap.aggregation.masking.masked_format import HEADER_SIZE_BYTES, MaskedHeader
from fedlap.aggregation.masking.norm_check import MaskSketcher, NormVerifier
from fedlap.codec.ring import Words
from fedlap.key_holder.mask_sums import Mask, NoiseSegment, PartialSum, Term, decode_terms
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import InvalidInputError, UnauthenticatedError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.key_holder_messages import RoundReference, UploadHint, Verdict
from fedlap.security.tokens import Identity, TokenKey, TokenVerifier

MAX_CACHED_ENVELOPES_PER_CREDENTIAL = 3

ResultT = TypeVar("ResultT")


@dataclass(frozen=True, repr=False)
class RoundSettings:
    reference: RoundReference
    descriptor: JobDescriptor
    private_key: str
    draw_secrets: dict[int, bytes]
    token_keys: list[TokenKey]
    cached_count: int
    """The leading sums that each worker keeps in memory."""


class OpenedEnvelope(NamedTuple):
    """Its credential has a valid signature, but may be expired or revoked."""

    header: MaskedHeader
    mask: Mask
    identity: Identity
    expiry_unix_seconds: float
    verifier: NormVerifier | Verdict
    """The leader replaces it by the recorded verdict."""
    is_summed: bool
    """The worker has added `mask` to its part of the sum."""


class RoundTasks:
    """One worker's part of one round. The methods block."""

    def __init__(self, settings: RoundSettings) -> None:
        self._reference, self._descriptor = settings.reference, settings.descriptor
        self._private_key = load_private_key(settings.private_key)
        self._token_verifier = TokenVerifier(settings.token_keys)
        self._sum = PartialSum(
            settings.descriptor, settings.reference.round, settings.draw_secrets, settings.cached_count
        )
        self._envelope_counts: Counter[str] = Counter()
        self._selected_terms: frozenset[Term] = frozenset()

    def open_envelopes(self, hints: Iterable[UploadHint]) -> list[OpenedEnvelope | None]:
        """None stands for an invalid envelope."""
        envelopes = list(map(self._open_envelope, hints))
        summed = (item for item in envelopes if item and item[0].is_summed)
        self._sum.add_expansions({opened.mask: sketcher.expand_mask() for opened, sketcher in summed})
        return [item and item[0]._replace(verifier=item[1].create_verifier()) for item in envelopes]

    def add_terms(self, encoded_terms: bytes) -> None:
        self._sum.add_terms(decode_terms(encoded_terms))

    def compute_sums(self, encoded_terms: bytes, start: int, stop: int) -> Words:
        return self._sum.compute_sums(decode_terms(encoded_terms), start, stop)

    def select_terms(self, encoded_terms: bytes) -> None:
        self._selected_terms = decode_terms(encoded_terms)
        self._sum.set_terms(self._selected_terms)

    def read_selected_sums(self, start: int, stop: int, has_masks: bool) -> Words:
        """Return the sums [start, stop) of the latest select_terms, or only of the noise among them."""
        terms = self._selected_terms
        if not has_masks:
            terms = frozenset(term for term in terms if isinstance(term, NoiseSegment))
        return self._sum.compute_sums(terms, start, stop)

    def _open_envelope(self, hint: UploadHint) -> tuple[OpenedEnvelope, MaskSketcher] | None:
        """The envelope counts as refused until the sketcher has created its verifier."""
        header_bytes, envelope = hint.prefix[:HEADER_SIZE_BYTES], hint.prefix[HEADER_SIZE_BYTES:]
        masking, digest = self._descriptor.get_masking(), self._reference.descriptor_digest
        try:
            header = MaskedHeader.parse(header_bytes)
            header.check_limits(self._descriptor, self._reference.round)
            content = open_envelope(envelope, self._private_key, digest, header_bytes)
            identity, expiry_unix_seconds = self._token_verifier.verify_signature(content.credential)
        except (InvalidInputError, UnauthenticatedError):
            return None
        if identity.role != "device":
            return None
        set_index = compute_set_index(masking, digest, content.credential)
        mask = Mask(
            bytes.fromhex(content.mask_seed), header.sum_count, compute_digest(hint.prefix), set_index
        )
        # A release has to subtract every mask that it does not select.
        self._envelope_counts[identity.subject] += 1
        is_summed = self._envelope_counts[identity.subject] <= MAX_CACHED_ENVELOPES_PER_CREDENTIAL
        opened = OpenedEnvelope(header, mask, identity, expiry_unix_seconds, "values", is_summed)
        return opened, MaskSketcher(masking, hint, content, set_index)


class WorkerState:
    def __init__(self) -> None:
        self._rounds: dict[RoundReference, RoundTasks] = {}

    def run_task(
        self, target: RoundSettings | RoundReference, method: Callable[..., ResultT], *arguments: object
    ) -> ResultT:
        """Call a `method` of RoundTasks. The first task of a round has its settings as `target`."""
        if isinstance(target, RoundSettings):
            self._rounds[target.reference], target = RoundTasks(target), target.reference
        return method(self._rounds[target], *arguments)

    def delete_rounds(self, references: Collection[RoundReference]) -> None:
        for reference in references:
            del self._rounds[reference]
