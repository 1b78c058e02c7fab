"""Signatures of exports. The leader signs a GGUF file or a delta only after it has rebuilt the same bytes."""

import asyncio
import time
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from fedlap.coordinator.leader import Leader
from fedlap.coordinator.state.service_state import JobRecord
from fedlap.model.gguf.delta import DeltaHeader, write_delta_content
from fedlap.model.gguf.exporter import GgufExporter, list_gguf_blobs
from fedlap.model.provenance import compute_signed_digest
from fedlap.protocol.accountability import Actor, AuditEntry, FileRequest, SignatureReply
from fedlap.protocol.errors import ConflictError, IntegrityError, InvalidInputError, NotFoundError
from fedlap.protocol.manifest import ManifestChain
from fedlap.security.manifest_signatures import sign_manifest, verify_manifest_signature
from fedlap.security.signing_keys import KeyPair
from fedlap.storage.blobs import BlobStore, compute_file_digest
from fedlap.storage.scratch import open_scratch_directory

_MAX_CACHED_FILES = 64


class _SignedFile(NamedTuple):
    digest: str
    reply: SignatureReply


class ExportSigner:
    def __init__(self, key: KeyPair | None) -> None:
        self._key = key
        self._files: dict[tuple[str, FileRequest], asyncio.Task[_SignedFile]] = {}
        """By manifest digest and request, oldest first. Only the last one can be running."""
        self._recorded_signatures: set[tuple[int, Actor, str, str]] = set()

    async def sign_version(
        self, leader: Leader, job: JobRecord, version: int, actor: Actor
    ) -> SignatureReply:
        """An actor's repetitions add no audit entry within one epoch, because any viewer can cause them."""
        signature = self._sign_digest(digest := _get_manifest_digest(job, version))
        if (
            signature
            and (key := (leader.store.epoch, actor, job.job_id, digest)) not in self._recorded_signatures
        ):
            await _record_signatures(leader, actor, job, f"manifest {digest} of version {version}")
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
                task.add_done_callback(lambda item: item.cancelled() or item.exception())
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
        await _record_signatures(
            leader, actor, job, *(f"file {item} as version {version}" for item in digests)
        )
        return file.reply

    async def _rebuild_file(
        self, leader: Leader, job: JobRecord, version: int, request: FileRequest
    ) -> _SignedFile:
        chain = (await leader.blobs.load_chain(job)).copy_prefix(version + 1)
        for digest in list_gguf_blobs(chain, version):
            await leader.blobs.ensure_blob(digest)
        try:
            return await asyncio.to_thread(self._sign_rebuilt_file, chain, leader.blobs.store, request)
        except OSError as error:
            raise ConflictError(f"the leader cannot rebuild the file in order to sign it: {error}") from error

    def _sign_rebuilt_file(self, chain: ManifestChain, store: BlobStore, request: FileRequest) -> _SignedFile:
        def sign_path(path: Path) -> tuple[str, str | None]:
            digest = compute_file_digest(path)
            return digest, self._sign_digest(compute_signed_digest(chain.head_digest, digest), is_file=True)

        exporter = GgufExporter(chain, chain.latest_version, store.get_path)
        with open_scratch_directory() as directory:
            header_bytes, _ = exporter.write_file(model_path := directory / "model", request.matrix_type)
            digest, signature = sign_path(model_path)
            if not request.has_delta:
                return _SignedFile(digest, SignatureReply(signature))
            header = DeltaHeader(
                base_header_bytes=exporter.base_header_bytes,
                header_bytes=header_bytes,
                size_bytes=model_path.stat().st_size,
                digest=digest,
                signature=signature,
            )
            write_delta_content(exporter.base_path, model_path, header, delta_path := directory / "delta")
            return _SignedFile(digest, SignatureReply(signature, *sign_path(delta_path)))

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


async def _record_signatures(leader: Leader, actor: Actor, job: JobRecord, *details: str) -> None:
    entries = [AuditEntry(time.time(), actor, "sign", job.job_id, detail) for detail in details]
    await leader.store.update_state(
        lambda state: replace(state, audit_log=state.audit_log.append(*entries)), actor
    )
