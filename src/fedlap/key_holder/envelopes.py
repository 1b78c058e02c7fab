"""Opens and judges envelopes. A hint does the costly part while the upload is still arriving."""

import asyncio
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from fedlap.aggregation.evaluation.evaluation_sets import compute_set_index
from fedlap.aggregation.masking.envelope import EnvelopeContent, load_private_key, open_envelope
from fedlap.aggregation.masking.masked_format import HEADER_SIZE_BYTES, MaskedHeader
from fedlap.aggregation.masking.range_check import MaskSample, sample_mask
from fedlap.key_holder.ledger import CheckedEnvelope
from fedlap.key_holder.mask_sums import Mask
from fedlap.key_holder.state import JobKeyRecord
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import InvalidInputError, UnauthenticatedError
from fedlap.protocol.job import FULL_CHECK_FORMAT_VERSION, JobDescriptor
from fedlap.protocol.key_holder_messages import RangeQuery, RoundReference, UploadHint
from fedlap.security.tokens import TokenVerifier

_MAX_CACHED_ENVELOPES_PER_CREDENTIAL = 3


@dataclass(frozen=True, slots=True)
class _OpenedEnvelope:
    digest: str
    header: MaskedHeader
    content: EnvelopeContent
    sample: MaskSample
    set_index: int


class EnvelopeChecker:
    """Serves one round. After open_ahead a call takes under a millisecond. No result depends on the hints."""

    def __init__(
        self,
        reference: RoundReference,
        job: JobKeyRecord,
        descriptor: JobDescriptor,
        verifier: TokenVerifier,
        get_confirmed_time: Callable[[], float],
    ) -> None:
        self._reference = reference
        self._private_key = load_private_key(job.private_key)
        self._descriptor = descriptor
        self._verifier = verifier
        self._get_confirmed_time = get_confirmed_time
        self._opened: dict[UploadHint, _OpenedEnvelope] = {}
        self._opened_counts: Counter[str] = Counter()
        self._opened_ahead: dict[UploadHint, _OpenedEnvelope | None] = {}
        self._opening_task: asyncio.Task[None] | None = None

    async def open_ahead(self, items: Iterable[UploadHint | RangeQuery]) -> None:
        """Open the envelopes of the next calls on threads, if the range check generates whole masks.

        Calls must not overlap. The work of a cancelled call is kept, because its request will be repeated.
        """
        if self._descriptor.format_version == FULL_CHECK_FORMAT_VERSION:
            if self._opening_task is not None:
                await asyncio.wait([self._opening_task])
            hints = {UploadHint(item.prefix, item.seed) for item in items}.difference(self._opened)
            self._opening_task = asyncio.create_task(self._open_on_threads(hints))
            await asyncio.shield(self._opening_task)

    async def _open_on_threads(self, hints: set[UploadHint]) -> None:
        envelopes = await asyncio.gather(*(asyncio.to_thread(self._open_envelope, item) for item in hints))
        self._opened_ahead = dict(zip(hints, envelopes, strict=True))
        for hint in hints:
            self._load_envelope(hint)

    def prepare_check(self, hint: UploadHint) -> Mask | None:
        """Return the mask of `hint` if it is worth summing ahead."""
        self._load_envelope(hint)
        if (opened := self._opened.get(hint)) is None:
            return None
        return Mask(
            bytes.fromhex(opened.content.mask_seed), opened.header.sum_count, opened.digest, opened.set_index
        )

    def check_envelope(self, query: RangeQuery) -> CheckedEnvelope | None:
        """None stands for an invalid envelope. A verdict must stay secret until a RoundLedger admits it."""
        opened = self._load_envelope(UploadHint(query.prefix, query.seed))
        if opened is None or (subject := self._find_subject(opened.content)) is None:
            return None
        is_accepted = opened.sample.is_in_range(query, self._descriptor.get_masking())
        return CheckedEnvelope(
            envelope_digest=opened.digest,
            update_digest=query.update_digest,
            verdict="accepted" if is_accepted else "values",
            subject=subject,
            header=opened.header,
            mask_seed=bytes.fromhex(opened.content.mask_seed),
            set_index=opened.set_index,
        )

    def _load_envelope(self, hint: UploadHint) -> _OpenedEnvelope | None:
        """Keep a few envelopes per credential, so that a repeated request adds no work to an overload."""
        if opened := self._opened.get(hint):
            return opened
        if opened := self._opened_ahead.get(hint) or self._open_envelope(hint):
            subject = self._find_subject(opened.content)
            if subject is not None and self._opened_counts[subject] < _MAX_CACHED_ENVELOPES_PER_CREDENTIAL:
                self._opened_counts[subject] += 1
                self._opened[hint] = opened
        return opened

    def _open_envelope(self, hint: UploadHint) -> _OpenedEnvelope | None:
        header_bytes, envelope = hint.prefix[:HEADER_SIZE_BYTES], hint.prefix[HEADER_SIZE_BYTES:]
        try:
            header = MaskedHeader.parse(header_bytes)
            header.check_limits(self._descriptor, self._reference.round)
            content = open_envelope(
                envelope, self._private_key, self._reference.descriptor_digest, header_bytes
            )
        except InvalidInputError:
            return None
        masking, digest = self._descriptor.get_masking(), self._reference.descriptor_digest
        set_index = compute_set_index(masking, digest, content.credential)
        sample = sample_mask(header, hint.seed, content, set_index)
        return _OpenedEnvelope(compute_digest(hint.prefix), header, content, sample, set_index)

    def _find_subject(self, content: EnvelopeContent) -> str | None:
        """One fast clock must not expire a credential: a client that was told "received" never resends."""
        try:
            identity = self._verifier.verify_token(content.credential, self._get_confirmed_time())
        except (InvalidInputError, UnauthenticatedError):
            return None
        return identity.subject if identity.role == "device" else None
