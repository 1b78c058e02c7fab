"""Records, inside an aggregator's process, each "stale" answer. It may never reach its client."""

import contextlib
import time
from collections.abc import Iterator

from aiohttp import web

from fedlap.aggregator.upload.service import UploadService
from fedlap.protocol.device_messages import Ticket, UploadReply
from fedlap.simulation.history import UpdateRefused
from fedlap.simulation.history_files import HistoryWriter


@contextlib.contextmanager
def record_refusals(writer: HistoryWriter) -> Iterator[None]:
    process_upload = UploadService._process_upload

    async def record_refusal(
        self: UploadService, request: web.Request, ticket: Ticket, digest: str
    ) -> UploadReply:
        reply = await process_upload(self, request, ticket, digest)
        if reply.status == "stale":
            writer.flush_records(
                UpdateRefused(time.time(), ticket.client_id, ticket.round, digest, job_id=ticket.job_id)
            )
        return reply

    UploadService._process_upload = record_refusal  # type: ignore[method-assign]
    try:
        yield
    finally:
        UploadService._process_upload = process_upload  # type: ignore[method-assign]
