"""What aggregators and the coordinator send to the key holders about a round, without any upload."""

import asyncio
import functools
import secrets
import time
from concurrent.futures import Executor

import numpy as np

from fedlap.aggregation.evaluation.evaluation_sets import compute_set_index
from fedlap.aggregation.masking.envelope import EnvelopeContent, seal_envelope
from fedlap.aggregation.masking.masked_format import (
    FIRST_STATISTICS_SUM,
    FULL_TIME_SHARE,
    MaskedHeader,
    compute_check_digest,
)
from fedlap.aggregation.masking.norm_check import MaskSketcher
from fedlap.aggregation.privacy.noise import MAX_NOISE_DEVIATIONS, compute_max_deviation
from fedlap.aggregation.sizing.planning import add_masking
from fedlap.aggregator.upload.verdicts import check_continuously
from fedlap.codec.field64 import subtract_elements
from fedlap.codec.ring import centre_words, get_word_dtype
from fedlap.key_holder.mask_sums import Mask, add_masks
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.job import MAX_SELECTION_FACTOR, JobDescriptor, JobSpec, create_descriptor
from fedlap.protocol.layout import BlockLayout, ModelLayout, TensorLayout
from fedlap.protocol.manifest import Contribution
from fedlap.protocol.privacy import MaskingParameters
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.runtime.signals import ChangeSignal
from fedlap.runtime.tasks import run_all, run_until_first_exit

_UPLOADS_PER_ABANDONED = 50
_TIMEOUT_SECONDS = 20.0
_VERIFIED_SUM_COUNT = 1024


async def register_job(
    coordinator: KeyHolderClient, update_count: int, parameter_count: int, job_id: str = "job"
) -> JobDescriptor:
    tensors = (TensorLayout("weight", (1, parameter_count)),)
    layout = ModelLayout("zeros", "bfloat16", 0.02, (BlockLayout("layer", parameter_count, tensors),) * 30)
    cohort_size = round(update_count / MAX_SELECTION_FACTOR)
    spec = JobSpec(rounds=300, clients_per_round=cohort_size)
    policy, key = (await coordinator.get_policy()).policy, await coordinator.create_key(job_id)
    job = add_masking(create_descriptor(job_id, spec, layout), policy, key, 10 * cohort_size)
    await coordinator.register_job(encode_message(job))
    return job


def _create_query(
    masking: MaskingParameters, header: MaskedHeader, credential: str
) -> tuple[api.NormQuery, Mask]:
    """Knowing the mask and the query's seed, it forges a valid share at a fifth of a proof's cost."""
    mask_seed, seed, digest = secrets.token_bytes(16), secrets.token_bytes(16), header.base_digest
    content, key = EnvelopeContent(mask_seed.hex(), credential), masking.envelope_key.public_key
    prefix = header.encode() + seal_envelope(content, key, digest, header.encode())
    set_index, name = compute_set_index(masking, digest, credential), compute_digest(prefix)
    verifier = MaskSketcher(masking, api.UploadHint(prefix, seed), content, set_index).create_verifier()
    share = np.zeros_like(other_share := np.frombuffer(verifier.share, "<u8").copy())
    share[-4:] = subtract_elements(share[-4:], other_share[-4:])
    query = api.NormQuery(name, prefix, seed, share.tobytes(), verifier.check_digest)
    return query, Mask(mask_seed, header.sum_count, name)


class ZeroUpdates:
    """One round of updates that are all zero. Some are abandoned after their hint."""

    def __init__(
        self, job: JobDescriptor, round_number: int, credentials: list[str], executor: Executor | None = None
    ) -> None:
        self.job, masking, digest = job, job.get_masking(), compute_digest(encode_message(job))
        self.reference = api.RoundReference(digest, round_number)
        self.header = MaskedHeader(
            *(masking.ring_bits, masking.max_stripes, job.count_parameters(round_number)),
            *(FULL_TIME_SHARE, round_number, digest),
            commitment=digest,
        )
        apply = functools.partial(executor.map, chunksize=64) if executor else map
        self.queries, masks = zip(
            *apply(functools.partial(_create_query, masking, self.header), credentials), strict=True
        )
        self.abandoned_digests = {query.update_digest for query in self.queries[1::_UPLOADS_PER_ABANDONED]}
        self.masks = [mask for mask in masks if mask.envelope_digest not in self.abandoned_digests]
        self.contributions = [
            Contribution(
                client_id=f"client-{index}",
                digest=mask.envelope_digest,
                weight=1,
                step_count=job.spec.local_steps,
                bits=masking.ring_bits,
                envelope_digest=mask.envelope_digest,
                stripe_count=masking.max_stripes,
            )
            for index, mask in enumerate(self.masks)
        ]
        self.check_digest = compute_check_digest(self._sum_masks(0, FIRST_STATISTICS_SUM), masking.ring_bits)
        self._last_sums = self._sum_masks(self.header.sum_count - _VERIFIED_SUM_COUNT, _VERIFIED_SUM_COUNT)

    def verify_last_sums(self, data: bytes) -> None:
        """`data` ends with the key holders' last sums, from which only the noise may differ."""
        words = np.frombuffer(data, self._last_sums.dtype)[-_VERIFIED_SUM_COUNT:]
        noise = centre_words(self._last_sums - words, self.header.ring_bits)
        deviation = compute_max_deviation(self.job.get_masking(), self.header.parameter_count)
        assert 0 < noise.std() < 1.2 * deviation and np.abs(noise).max() < MAX_NOISE_DEVIATIONS * deviation

    def _sum_masks(self, start: int, count: int) -> np.ndarray:
        add_masks(sums := np.zeros(count, get_word_dtype(self.header.ring_bits)), start, self.masks)
        return sums


class _Upload:
    def __init__(self, query: api.NormQuery) -> None:
        self.query, self.digest, self.contribution = query, query.update_digest, None
        self.hint = api.UploadHint(query.prefix, query.seed)


class _OpenRound:
    """The part of an aggregator's OpenRound that check_continuously uses."""

    def __init__(self, updates: ZeroUpdates, verdict_times: list[tuple[float, float]]) -> None:
        self.job, self.reference, self.number = updates.job, updates.reference, updates.reference.round
        self.uploads, self.transfers, self.unchecked, self.changed = {}, set(), {}, ChangeSignal()
        self._verdict_times = verdict_times

    def start_upload(self, upload: _Upload) -> None:
        self.uploads[upload.digest] = upload
        self.transfers.add(upload.digest)
        self.changed.notify()

    def end_upload(self, upload: _Upload, is_complete: bool) -> None:
        self.transfers.remove(upload.digest)
        if is_complete:
            self.unchecked[upload] = time.monotonic()
            self.changed.notify()

    def record_verdicts(self, results) -> None:
        for upload, result in results:
            assert result.verdict == "accepted", result
            self._verdict_times.append((self.unchecked.pop(upload), time.monotonic()))


async def send_checks(
    aggregators: list[KeyHolderClient],
    updates: ZeroUpdates,
    start_seconds: float,
    upload_seconds: float,
    deadline_share: float = 0.0,
) -> list[tuple[float, float]]:
    """Run the aggregators' own requests. Return when each upload was complete, and when it got its verdict.

    Uploads start evenly within `start_seconds`. The last `deadline_share` of them end with the last one.
    """
    start_time, verdict_times, events = time.monotonic(), list[tuple[float, float]](), []
    rounds = [_OpenRound(updates, verdict_times) for _ in aggregators]
    for index, query in enumerate(updates.queries):
        open_round, upload, share = rounds[index % len(rounds)], _Upload(query), index / len(updates.queries)
        events.append((share * start_seconds, open_round.start_upload, upload))
        end_seconds = (1 if share >= 1 - deadline_share else share) * start_seconds + upload_seconds
        is_complete = query.update_digest not in updates.abandoned_digests
        events.append((end_seconds, open_round.end_upload, upload, is_complete))

    async def run_uploads() -> None:
        for seconds, function, *arguments in sorted(events, key=lambda event: event[0]):
            if (delay_seconds := start_time + seconds - time.monotonic()) > 0:
                await asyncio.sleep(delay_seconds)
            function(*arguments)
        while len(verdict_times) < len(updates.contributions):
            await asyncio.sleep(0.01)

    await run_until_first_exit(run_uploads(), run_all(*map(check_continuously, rounds, aggregators)))
    return verdict_times


async def release_round(coordinator: KeyHolderClient, updates: ZeroUpdates) -> dict[str, float]:
    start_time, reference, count = time.monotonic(), updates.reference, updates.header.sum_count
    await coordinator.request_release(
        reference, updates.contributions, updates.check_digest, _TIMEOUT_SECONDS
    )
    release_time = time.monotonic()
    for stop in range(count, 0, -api.MAX_MASK_SUM_COUNT):
        request = api.MaskSumRequest(reference, max(stop - api.MAX_MASK_SUM_COUNT, 0), stop)
        data = await coordinator.fetch_mask_sum(request, _TIMEOUT_SECONDS)
        if stop == count:
            updates.verify_last_sums(data)
    return {"release_seconds": release_time - start_time, "mask_sum_seconds": time.monotonic() - release_time}
