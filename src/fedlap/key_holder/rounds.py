"""The sums that the leader builds ahead of a release, from the hints and from the record."""

import asyncio
import contextlib
import secrets
from collections.abc import Awaitable, Callable, Iterable
from concurrent.futures import Executor
from dataclasses import dataclass, field

import numpy as np

from fedlap.aggregation.masking.keystream import KeystreamReader
from fedlap.aggregation.masking.masked_format import FIRST_STATISTICS_SUM, compute_check_digest
from fedlap.codec.ring import Words
from fedlap.key_holder.ledger import CheckedEnvelope, list_masks
from fedlap.key_holder.mask_sums import SEGMENT_SIZE, Mask, MaskSegment, create_segments
from fedlap.key_holder.state import JobKeyRecord, KeyHolderState
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import NotFoundError, UnavailableError
from fedlap.protocol.job import JobDescriptor
from fedlap.runtime.tasks import run_all

# Masks per pass of the background work, which a release may have to wait for.
_MAX_PASS_MASKS = 64
# More threads would delay the envelope checks, with which they share the interpreter lock.
_BACKGROUND_THREAD_COUNT = 2
# A pass moves the whole sum through the cache, which costs as much as several masks. So they are collected.
_PASS_INTERVAL_SECONDS_PER_SEGMENT = 0.03
_PASS_INTERVAL_RANGE_SECONDS = (0.2, 1.0)


@dataclass
class _RoundSums:
    draw_secrets: dict[int, bytes]
    segments: list[MaskSegment]
    check_segment: MaskSegment
    """The check words alone, which a release needs before it is recorded."""
    read_batches: set[str] = field(default_factory=set)
    known_masks: set[Mask] = field(default_factory=set)
    pending_masks: list[Mask] = field(default_factory=list)

    def queue_masks(self, masks: Iterable[Mask]) -> None:
        new_masks = [mask for mask in masks if mask not in self.known_masks]
        self.known_masks.update(new_masks)
        self.pending_masks += new_masks


class RoundCache:
    """Serves one term. Its masks never decide a result, so it may hold some that no selection will have."""

    def __init__(self, read_blob: Callable[[str], Awaitable[bytes]], executor: Executor) -> None:
        self._read_blob = read_blob
        self._executor = executor
        self._term_secret = secrets.token_bytes(32)
        """It is never stored, so no disk predicts or repeats the noise of an unreleased round."""
        self._descriptors: dict[str, JobDescriptor] = {}
        self._rounds: dict[bytes, _RoundSums] = {}
        """By tag key."""
        self._has_started = False
        self._inherited_keys: set[bytes] = set()
        """The rounds that still lack masks of an earlier leader's term. Their passes use every thread."""

    async def load_descriptor(self, job: JobKeyRecord) -> JobDescriptor:
        digest = job.descriptor_digest or ""
        if digest not in self._descriptors:
            self._descriptors[digest] = decode_message(await self._read_blob(digest), JobDescriptor)
        return self._descriptors[digest]

    def count_clients_per_round(self) -> int:
        """Return the total of the unended jobs whose descriptor is loaded."""
        return sum(descriptor.spec.clients_per_round for descriptor in self._descriptors.values())

    def compute_pass_interval(self) -> float:
        segment_count = max((len(sums.segments) for sums in self._rounds.values()), default=0)
        return float(
            np.clip(_PASS_INTERVAL_SECONDS_PER_SEGMENT * segment_count, *_PASS_INTERVAL_RANGE_SECONDS)
        )

    async def load_batch(self, digest: str) -> tuple[CheckedEnvelope, ...]:
        return decode_message(await self._read_blob(digest), tuple[CheckedEnvelope, ...])

    async def load_draw_secrets(self, job: JobKeyRecord, round_number: int) -> dict[int, bytes]:
        """Return the secrets of the noise that this term serves, which the round's release must record."""
        return (await self._load_round(job, round_number)).draw_secrets

    async def queue_masks(self, job: JobKeyRecord, round_number: int, masks: Iterable[Mask]) -> None:
        (await self._load_round(job, round_number)).queue_masks(masks)

    async def add_pending_masks(self, state: KeyHolderState) -> bool:
        """Follow `state` by one pass over the oldest round that lacks masks. Return whether there was one."""
        digests = {job.descriptor_digest for job in state.jobs.values()}
        tag_keys = state.list_tag_keys()
        if not self._has_started:
            self._has_started, self._inherited_keys = True, tag_keys.copy()
        self._descriptors = {digest: item for digest, item in self._descriptors.items() if digest in digests}
        self._rounds = {tag_key: sums for tag_key, sums in self._rounds.items() if tag_key in tag_keys}
        for job in state.jobs.values():
            # The job's own requests report its unreadable blobs.
            with contextlib.suppress(NotFoundError, UnavailableError):
                if await self._add_job_masks(job):
                    return True
        return False

    async def _add_job_masks(self, job: JobKeyRecord) -> bool:
        for number in sorted(job.rounds.keys() - {job.released_round}):
            sums = await self._load_round(job, number)
            for digest in set(job.rounds[number].batches) - sums.read_batches:
                sums.queue_masks(list_masks(await self.load_batch(digest)))
                sums.read_batches.add(digest)
            if masks := sums.pending_masks[-_MAX_PASS_MASKS:]:
                del sums.pending_masks[-_MAX_PASS_MASKS:]
                await self._add_masks(sums, masks, job.rounds[number].tag_key in self._inherited_keys)
                return True
            self._inherited_keys.discard(job.rounds[number].tag_key)
        return False

    async def _add_masks(self, sums: _RoundSums, masks: list[Mask], is_urgent: bool) -> None:
        """Masks cost the least CPU time segment after segment. An urgent pass takes all segments at once."""
        segments, run = (sums.check_segment, *sums.segments), asyncio.get_running_loop().run_in_executor

        async def add_in_order(part: frozenset[Mask]) -> None:
            readers = {mask: KeystreamReader(mask.seed) for mask in part}
            for segment in segments:
                await run(self._executor, segment.add_masks, part, readers)

        if is_urgent:
            await asyncio.gather(*(run(self._executor, x.add_masks, frozenset(masks)) for x in segments))
        else:
            has_backlog = len(masks) == _MAX_PASS_MASKS
            count = _BACKGROUND_THREAD_COUNT if has_backlog else 1
            await run_all(*(add_in_order(frozenset(masks[index::count])) for index in range(count)))

    async def compute_check_digest(self, job: JobKeyRecord, round_number: int, masks: frozenset[Mask]) -> str:
        """It skips the executor's queue: only the masks that were not summed ahead cost anything."""
        segment = (await self._load_round(job, round_number)).check_segment
        ring_bits = (await self.load_descriptor(job)).get_masking().ring_bits
        return compute_check_digest(segment.read_sums(masks, FIRST_STATISTICS_SUM), ring_bits)

    async def read_sums(
        self, job: JobKeyRecord, masks: frozenset[Mask], released_count: int, start: int, stop: int
    ) -> Words:
        """Return the sums [start, stop) of exactly `masks` in the job's released round."""
        segments = (await self._load_round(job, job.released_round)).segments
        run = asyncio.get_running_loop().run_in_executor
        parts = await asyncio.gather(
            *(
                run(self._executor, segment.read_sums, masks, released_count)
                for segment in segments[start // SEGMENT_SIZE : -(-stop // SEGMENT_SIZE)]
            )
        )
        return np.concatenate(parts)[start % SEGMENT_SIZE :][: stop - start]

    async def _load_round(self, job: JobKeyRecord, round_number: int) -> _RoundSums:
        descriptor, tag_key = await self.load_descriptor(job), job.rounds[round_number].tag_key
        if tag_key not in self._rounds:
            draw_secrets = job.get_draw_secrets(descriptor, round_number, self._term_secret)
            arguments = (descriptor, round_number, draw_secrets)
            check_segment = MaskSegment(*arguments, 0, FIRST_STATISTICS_SUM)
            segments = create_segments(*arguments, job_count=len(self._descriptors))
            self._rounds[tag_key] = _RoundSums(draw_secrets, segments, check_segment)
        return self._rounds[tag_key]
