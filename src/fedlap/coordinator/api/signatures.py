"""Signatures of exports. The leader signs a GGUF file or a delta only after it has rebuilt the same bytes."""

import asyncio
import time
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from fedlap.coordinator.api.deferred_entries import DeferredEntries
from fedlap.coordinator.api.disk_space import DiskSpace
from fedlap.coordinator.api.export_digests import DigestRequest, compute_export_digest
from fedlap.coordinator.leader import Leader
from fedlap.coordinator.state.service_state import JobRecord
from fedlap.model.gguf.delta import DeltaHeader
from fedlap.model.gguf.exporter import list_gguf_blobs
from fedlap.model.provenance import compute_signed_digest
from fedlap.protocol.accountability import Actor, AuditEntry, FileRequest, SignatureReply
from fedlap.protocol.errors import ConflictError, IntegrityError, InvalidInputError, NotFoundError
from fedlap.security.manifest_signatures import sign_manifest, verify_manifest_signature
from fedlap.security.signing_keys import KeyPair

_MAX_CACHED_FILES = 64
_ERROR_RETENTION_SECONDS = 5.0
"""How long the error of a rebuild is kept for a caller that is between two requests."""


class _SignedFile(NamedTuple):
    digest: str
    reply: SignatureReply


class ExportSigner:
    def __init__(self, key: KeyPair | None, space: DiskSpace, deferred: DeferredEntries) -> None:
        self._key, self._space, self._deferred = key, space, deferred
        self._files: dict[tuple[str, FileRequest], asyncio.Task[_SignedFile]] = {}
        """By manifest digest and request, oldest first. Only the last one can be running."""
        self._recorded_signatures: set[tuple[int, Actor, str, str]] = set()

    async def sign_version(
        self, leader: Leader, job: JobRecord, version: int, actor: Actor
    ) -> SignatureReply:
        """An actor's repetitions add no audit entry within one epoch, because any viewer can cause them."""
        signature = self._sign_digest(digest := _get_manifest_digest(job, version))
        key = leader.store.epoch, actor, job.job_id, digest
        if signature and key not in self._recorded_signatures:
            await self._record_signatures(leader, actor, job, f"manifest {digest} of version {version}")
            self._recorded_signatures.add(key)
        return SignatureReply(signature)

    async def sign_file(
        self,
        leader: Leader,
        job: JobRecord,
        version: int,
        actor: Actor,
        digest: str,
        request: FileRequest,
    ) -> SignatureReply:
        """The rebuild outlasts this call, so a caller that waits only `request.wait_seconds` repeats it."""
        key = _get_manifest_digest(job, version), replace(request, wait_seconds=None)
        if self._sign_digest(key[0]) is None:
            return SignatureReply()
        while not ((task := self._files.get(key)) and task.done()):
            running_tasks = [item for item in self._files.values() if not item.done()]
            if not running_tasks:
                if len(self._files) >= _MAX_CACHED_FILES:
                    del self._files[next(iter(self._files))]
                task = self._files[key] = asyncio.create_task(
                    self._rebuild_file(leader, job, version, request)
                )
                task.add_done_callback(partial(self._schedule_error_expiry, key))
                running_tasks = [task]
            await asyncio.wait(running_tasks, timeout=request.wait_seconds)
            if request.wait_seconds is not None and not (task and task.done()):
                return SignatureReply(is_pending=True)
        if task.exception():
            del self._files[key]
        if (file := task.result()).digest != digest:
            raise InvalidInputError(
                f"the leader does not sign the file {digest}, because its own export of version {version} "
                f"has SHA-256 {file.digest}. Run `fedlap job export` with the coordinators' release"
            )
        digests = filter(None, (digest, file.reply.delta_digest))
        await self._record_signatures(
            leader, actor, job, *(f"file {item} as version {version}" for item in digests)
        )
        return file.reply

    def _schedule_error_expiry(self, key: tuple[str, FileRequest], task: asyncio.Task[_SignedFile]) -> None:
        def delete_task() -> None:
            if self._files.get(key) is task:
                del self._files[key]

        if task.cancelled() or task.exception():
            task.get_loop().call_later(_ERROR_RETENTION_SECONDS, delete_task)

    async def _rebuild_file(
        self, leader: Leader, job: JobRecord, version: int, request: FileRequest
    ) -> _SignedFile:
        chain = (await leader.blobs.load_chain(job)).copy_prefix(version + 1)
        for digest in (digests := list_gguf_blobs(chain, version)):
            await leader.blobs.ensure_blob(digest)
        paths = {digest: leader.blobs.store.get_path(digest) for digest in digests}

        async def sign_content(delta_header: DeltaHeader | None) -> DeltaHeader:
            try:
                file = await compute_export_digest(
                    DigestRequest(chain, paths, request.matrix_type, delta_header)
                )
            except OSError as error:
                raise ConflictError(f"the leader cannot start the rebuild of the file: {error}") from error
            signed_digest = compute_signed_digest(chain.head_digest, file.digest)
            return replace(file, signature=self._sign_digest(signed_digest, is_file=True))

        model = await sign_content(None)
        if not request.has_delta:
            return _SignedFile(model.digest, SignatureReply(model.signature))
        # A delta starts with the model's signature, so it takes a second pass.
        delta = await sign_content(model)
        return _SignedFile(model.digest, SignatureReply(model.signature, delta.digest, delta.signature))

    async def _record_signatures(self, leader: Leader, actor: Actor, job: JobRecord, *details: str) -> None:
        """With full disks, a commit would end the leadership."""
        entries = [AuditEntry(time.time(), actor, "sign", job.job_id, detail) for detail in details]
        if not await self._space.can_commit_record():
            return await self._deferred.add_entries(entries)
        await leader.store.update_state(
            lambda state: replace(state, audit_log=state.audit_log.append(*entries)), actor
        )

    def _sign_digest(self, digest: str, *, is_file: bool = False) -> str | None:
        if self._key is None:
            return None
        signature = sign_manifest(self._key, digest, is_file_rebuilt=is_file)
        try:
            verify_manifest_signature(signature, digest)
        except IntegrityError as error:
            raise ConflictError(
                f"the leader cannot sign an export: {error}. Check its clock, or run `fedlap cluster renew` "
                "and deploy the coordinators"
            ) from error
        return signature


def _get_manifest_digest(job: JobRecord, version: int) -> str:
    if version > job.latest_version:
        raise NotFoundError(f"job {job.job_id} has versions 0 to {job.latest_version}, not {version}")
    return job.manifest_digests[version]
