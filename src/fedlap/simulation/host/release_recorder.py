"""Records, inside a key holder's process, each release and each sum of masks before it is sent."""

import functools
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

from fedlap.codec.ring import Words
from fedlap.key_holder.leader import KeyHolderLeader
from fedlap.key_holder.server import ENDPOINTS
from fedlap.protocol import key_holder_messages as api
from fedlap.simulation.history import SHORT_DIGEST_LENGTH, MaskSumServed, ReleaseServed
from fedlap.simulation.history_files import HistoryWriter

_Method = Callable[[KeyHolderLeader, Any], Awaitable[Any]]


def create_recording_endpoints(
    writer: HistoryWriter, sum_ranges: Sequence[tuple[int, int]] = ()
) -> dict[str, Any]:
    """Return replacements for entries of ENDPOINTS. They record the sums of `sum_ranges`, or else all."""
    recorders: dict[str, Callable[..., Awaitable[object]]] = {
        api.RELEASE_PATH: _record_release,
        api.RECORDED_RELEASE_PATH: _record_release,
        api.MASK_SUM_PATH: functools.partial(_record_mask_sum, sum_ranges),
    }
    return {
        path: (message_type, functools.partial(recorders[path], writer, method), roles)
        for path, (message_type, method, roles) in ENDPOINTS.items()
        if path in recorders
    }


async def _record_release(
    writer: HistoryWriter,
    method: _Method,
    leader: KeyHolderLeader,
    request: api.ReleaseRequest | api.RoundReference,
) -> object:
    reply = await method(leader, request)
    reference = request.round if isinstance(request, api.ReleaseRequest) else request
    if release := reply.release if isinstance(reply, api.RecordedRelease) else reply:
        digests = tuple(item.digest[:SHORT_DIGEST_LENGTH] for item in release.contributions)
        writer.flush_records(
            ReleaseServed(time.time(), reference.round, digests, reference.descriptor_digest)
        )
    return reply


async def _record_mask_sum(
    sum_ranges: Sequence[tuple[int, int]],
    writer: HistoryWriter,
    method: _Method,
    leader: KeyHolderLeader,
    request: api.MaskSumRequest,
) -> Words:
    words: Words = await method(leader, request)
    reference = request.round
    for first, last in sum_ranges or [(request.start, request.stop)]:
        if (start := max(first, request.start)) < min(last, request.stop):
            data = words[start - request.start : last - request.start].tobytes()
            writer.write_record(
                MaskSumServed(time.time(), reference.round, start, data, reference.descriptor_digest)
            )
    writer.flush_records()
    return words
