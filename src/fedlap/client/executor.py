"""Performs the state machine's operations on the network, the store and the learner. It decides nothing."""

import asyncio
import logging
import math
import time
from collections.abc import Callable

import aiohttp
import numpy as np

from fedlap.aggregation.masking.masked_format import HEADER_SIZE_BYTES, MaskedHeader
from fedlap.client.access import TokenSource
from fedlap.client.compute.payload import encode_payload
from fedlap.client.device import DeviceDescription
from fedlap.client.download.request import DownloadAttempt
from fedlap.client.events import CheckInAnswered, Observer
from fedlap.client.interfaces import Learner, ModelStore, RoundPlan, StoredJob, UpdatePayload
from fedlap.client.nearest_site import find_nearest_site
from fedlap.client.state import operations as ops
from fedlap.client.state.links import ConnectionTuner
from fedlap.client.state.pacing import StepProgress
from fedlap.client.upload.attempt import UploadAttempt
from fedlap.failpoints import reach_step
from fedlap.protocol.device_messages import CHECK_IN_PATH, CheckInReply
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import UnauthenticatedError, UnavailableError
from fedlap.transport.http_client import JSON_HEADERS, HttpClient, read_reply

logger = logging.getLogger(__name__)

_MAX_REPLY_BYTES = 16 * 2**20


class Executor:
    def __init__(
        self,
        http: HttpClient,
        store: ModelStore,
        learner: Learner,
        tokens: TokenSource | None,
        report_event: Observer,
        feed_input: Callable[[ops.Input], None],
        device: DeviceDescription | None = None,
    ) -> None:
        self.training_stop_time = -math.inf
        """The only value that the learner's thread reads."""
        self._http = http
        self._device = device or DeviceDescription(None, None)
        self._store = store
        self._learner = learner
        self._report_event = report_event
        self._feed_input = feed_input
        self._tokens = tokens
        self._download_tuner, self._upload_tuner = ConnectionTuner(), ConnectionTuner()
        self._download_attempt: DownloadAttempt | None = None

    def get_download_progress(self) -> ops.DownloadProgress | None:
        return self._download_attempt.get_progress() if self._download_attempt else None

    async def execute(self, operation: ops.Operation) -> object:
        started_at = time.monotonic()
        try:
            return await self._dispatch(operation)
        except UnauthenticatedError as error:
            if self._tokens is None:
                raise
            url = operation.url if isinstance(operation, ops.SendCheckIn) else ""
            await self._tokens.replace_token(error, started_at, url)
        self._report_enrolment()
        try:
            return await self._dispatch(operation)
        except UnauthenticatedError as error:
            # Only this server may refuse every token, so the machine tries another.
            raise UnavailableError(str(error)) from None

    def record_credential_refusal(self) -> None:
        if self._tokens is not None:
            self._tokens.is_credential_refused = True

    def _report_enrolment(self) -> None:
        if self._tokens is not None and self._tokens.enrolment is not None:
            self._feed_input(ops.EnrolmentLoaded(self._tokens.enrolment))

    async def _reload_enrolment(self, tokens: TokenSource) -> None:
        await tokens.reload_enrolment()
        self._report_enrolment()

    async def _dispatch(self, operation: ops.Operation) -> object:
        reporters = (self._report_event, self._feed_input)
        match operation:
            case ops.SendCheckIn():
                return await self._send_check_in(operation)
            case ops.FindNearestSite():
                return await find_nearest_site(self._http, operation.urls, operation.timeout_seconds)
            case ops.FetchBlob():
                attempt = self._download_attempt = DownloadAttempt(
                    operation, self._http, await self._store.open_download(operation.download)
                )
                # A patch is too short for a probe, and the loss that limits uploads usually limits downloads.
                await attempt.run(self._download_tuner, self._upload_tuner.proven_count, *reporters)
                self._download_attempt = None
                await reach_step("install.block_verified", operation.download.version)
            case ops.SendUpdate():
                reply = await UploadAttempt(operation, self._http, self._upload_tuner).run(*reporters)
                if self._tokens is not None and reply.status != "partial":
                    self._tokens.is_credential_refused = reply.reason == "envelope"
                    if reply.reason == "envelope":
                        await self._reload_enrolment(self._tokens)
                return reply
            case ops.CloseConnections():
                # The next invitation may find the client on another network.
                self._download_tuner, self._upload_tuner = ConnectionTuner(), ConnectionTuner()
                await self._http.close_connections()
            case ops.CollectRound():
                return await operation.pending.collect_result()
            case ops.EncodeUpdate():
                return await self._encode_update(operation)
            case ops.LoadModel() | ops.CountExamples() | ops.WriteBlock() | ops.TrainRound():
                return await self._call_learner(operation)
            case _:
                return await self._call_store(operation)
        return None

    async def _call_store(self, operation: ops.Operation) -> object:
        store = self._store
        match operation:
            case ops.LoadState():
                return await store.load_job(), await store.load_record()
            case ops.SaveRecord():
                await store.save_record(operation.record)
            case ops.OpenChain(descriptor_digest=digest):
                if hasattr(self._learner, "unload_model"):
                    await self._learner.unload_model()
                if digest not in store.get_blob_digests() or not await store.verify_blob(digest):
                    return None
                return await self._open_chain(digest, operation.is_new)
            case ops.SaveJob(job=job):
                await reach_step("install.blocks_durable", job.installed_version)
                await store.save_job(job)
                await reach_step("install.version_durable", job.installed_version)
            case ops.DeleteBlobs():
                await store.delete_blobs(operation.digests)
            case ops.DeleteCorruptBlobs():
                corrupt_digests = [item for item in operation.digests if not await store.verify_blob(item)]
                for digest in corrupt_digests:
                    logger.warning("blob %s is corrupt, and is downloaded again", digest)
                await store.delete_blobs(corrupt_digests)
                return corrupt_digests
            case ops.LoadUpdates():
                return await store.load_updates()
            case ops.SaveUpdate():
                return await store.save_update(operation.update)
            case ops.DeleteUpdate():
                await store.delete_update(operation.update)
            case _:
                raise TypeError(f"{type(operation).__name__} is not an operation of the client")
        return None

    async def _open_chain(self, digest: str, is_new: bool) -> StoredJob:
        # The stored job becomes readable once its damaged descriptor has been downloaded again.
        store, job = self._store, await self._store.load_job()
        is_current = job is not None and job.chain.descriptor_digest == digest
        job = job if is_current else await store.load_inactive_job(digest)
        # With a nonce, a descriptor names the same job in every cluster.
        if job is None or (is_new and not job.chain.descriptor.nonce):
            return StoredJob(await store.create_chain(digest))
        if not is_current:
            await store.save_job(job)
        return job

    async def _call_learner(self, operation: ops.Operation) -> object:
        learner = self._learner
        match operation:
            case ops.LoadModel():
                return await learner.load_model(operation.job, operation.block_digests)
            case ops.WriteBlock():
                return await learner.write_block(operation.block, operation.digest)
            case ops.TrainRound():
                return await self._train_round(operation)
        return await learner.count_examples() if hasattr(learner, "count_examples") else None

    async def _train_round(self, operation: ops.TrainRound) -> object:
        loop, progress = asyncio.get_running_loop(), StepProgress()

        def report_progress(new_progress: StepProgress) -> None:
            nonlocal progress
            progress = new_progress
            loop.call_soon_threadsafe(self._feed_input, ops.StepFinished(operation, progress))

        def should_continue(step_count: int) -> bool:
            now, stop_time = time.monotonic(), self.training_stop_time
            report_progress(progress.add_step(step_count, now, operation.step_count, stop_time))
            return progress.should_continue

        item = operation.assignment
        plan = RoundPlan(
            *(item.round, item.block, item.base_version, item.base_digest),
            seed=operation.seed,
            step_count=operation.step_count,
            should_continue=should_continue,
            scheme=operation.scheme,
            metadata=operation.metadata,
            get_stop_time=lambda: self.training_stop_time,
            report_progress=report_progress,
            reference_blocks=operation.reference_blocks,
            block_digests=operation.block_digests,
        )
        result = await self._learner.train_round(plan)
        return result, progress

    async def _encode_update(self, operation: ops.EncodeUpdate) -> object:
        result = operation.result
        payload: UpdatePayload | None = None
        if operation.metadata is not None and operation.zero_count:
            zeros = np.zeros(operation.zero_count, np.float32)
            payload = await encode_payload(operation.scheme, operation.metadata, zeros)
        elif operation.metadata is not None:
            payload = await result.encode_update(operation.metadata)
            # A Learner that ignores RoundPlan.scheme must not get a readable update sent.
            MaskedHeader.parse(await payload.read(0, HEADER_SIZE_BYTES))
        return payload, await result.find_corrupt_blocks()

    async def _send_check_in(self, operation: ops.SendCheckIn) -> CheckInReply:
        request = self._device.complete_check_in(operation.request)
        timeout_seconds, sent_at = operation.timeout_seconds, time.monotonic()
        # The timeout is per read, not on the total: a long list of manifests takes time on a slow link.
        timeout = aiohttp.ClientTimeout(
            connect=timeout_seconds - request.wait_seconds, sock_read=timeout_seconds
        )
        is_idle = not request.is_invited and (request.is_available or request.is_job_declined)
        async with self._http.request(
            "POST",
            operation.url + CHECK_IN_PATH,
            data=encode_message(request),
            headers=JSON_HEADERS | ({"Connection": "close"} if is_idle else {}),
            timeout=timeout,
            auto_decompress=True,
            **({"ssl": self._http.get_idle_context()} if is_idle else {}),
        ) as response:
            reply = await read_reply(response, CheckInReply, _MAX_REPLY_BYTES)
        self._report_event(CheckInAnswered(operation.url, reply))
        if self._tokens is not None:
            self._tokens.record_acceptance(operation.url, sent_at)
            # The reply's job and assignments are judged by the current policy.
            await self._reload_enrolment(self._tokens)
        return reply
