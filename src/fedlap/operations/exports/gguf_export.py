"""Export of a version as a GGUF file or as a delta from its base, and the application of such a delta."""

import asyncio
import contextlib
import shutil
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import get_args

from fedlap.aggregation.sizing.planning import describe_privacy
from fedlap.model import provenance
from fedlap.model.gguf.delta import DeltaHeader, apply_delta_body, write_delta_content
from fedlap.model.gguf.exporter import GgufExporter, get_base, list_estimate_blobs
from fedlap.operations.exports.kept_gain import ComputeLoss, write_checked_model
from fedlap.operations.exports.verification import Verification, verify_export
from fedlap.operations.job_control.jobs import (
    ReportProgress,
    download_chain,
    ignore_progress,
    resolve_version,
    warn_if_diverged,
    warn_if_unfinished,
)
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.accountability import MatrixType as MatrixType
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import ConflictError, IntegrityError, InvalidInputError
from fedlap.storage.blobs import BlobStore, compute_file_digest
from fedlap.storage.durable import create_directory_durably, sync_directory, sync_files
from fedlap.storage.locks import lock_output_directory
from fedlap.storage.scratch import open_scratch_directory


@dataclass(frozen=True)
class ExportedFile:
    job_id: str
    version: int
    path: str
    is_signed: bool
    is_finished: bool
    kept_share: float | None
    """The share of the job's gain that the file keeps by `compute_loss`, or None without that function."""


def _require_new_file(path: Path) -> None:
    if path.exists():  # A running assistant maps its file.
        raise ConflictError(f"the output {path} exists; name a new file")


@contextlib.contextmanager
def _stage_file(output_path: Path) -> Iterator[Path]:
    """Yield a path in a scratch directory. It and any provenance file durably become `output_path`'s.

    The provenance file is renamed first, so one without its model is the remainder of an interruption.
    """
    _require_new_file(output_path)
    create_directory_durably(output_path.parent)
    with open_scratch_directory(output_path.parent, ".fedlap-export-") as directory:
        yield (path := directory / "output")
        targets = {
            provenance.get_sidecar_path(path): provenance.get_sidecar_path(output_path),
            path: output_path,
        }
        sync_files(sources := [source for source in targets if source.exists()])
        with lock_output_directory(output_path.parent):
            _require_new_file(output_path)
            for source in sources:
                source.replace(targets[source])
                sync_directory(output_path.parent)


async def export_gguf(
    client: OperatorClient,
    reference: str,
    output_path: Path,
    report_progress: ReportProgress = ignore_progress,
    *,
    matrix_type: MatrixType | None = None,
    as_delta: bool = False,
    compute_loss: ComputeLoss | None = None,
) -> ExportedFile:
    """Export JOB or JOB@VERSION of a job whose model is a GGUF file.

    The tensors keep their types, except that trained matrices with fewer bits get `matrix_type`.
    With `compute_loss`, the measured share of the gain decides whether the types suffice.
    """
    if matrix_type not in (None, *get_args(MatrixType)):
        raise InvalidInputError(
            f"the type must be one of {', '.join(get_args(MatrixType))}; got {matrix_type!r}"
        )
    with _stage_file(output_path) as path:
        status, version = await resolve_version(client, reference)
        store, model_path = BlobStore(path.with_name("blobs"), is_durable=False), path.with_name("model")
        chain = await download_chain(client, status, version, store, list_estimate_blobs, report_progress)
        privacy = describe_privacy(chain.descriptor)
        report_progress("Quantising and evaluating" if compute_loss else "Quantising tensors", 0, None)
        exporter = await asyncio.to_thread(GgufExporter, chain, version, store.get_path)
        header_bytes, share, _ = await asyncio.to_thread(
            write_checked_model, exporter, model_path, matrix_type, compute_loss
        )
        digest = await asyncio.to_thread(compute_file_digest, model_path)
        report_progress("Waiting for the leader to rebuild and sign the file", 0, None)
        reply = await client.sign_file(status.job_id, version, digest, matrix_type, has_delta=as_delta)
        signature = reply.signature
        if as_delta:
            content_path = path.with_name("content")
            header = DeltaHeader(
                base_header_bytes=exporter.base_header_bytes,
                header_bytes=header_bytes,
                size_bytes=model_path.stat().st_size,
                digest=digest,
                signature=signature,
            )
            await asyncio.to_thread(write_delta_content, exporter.base_path, model_path, header, content_path)
            digest = await asyncio.to_thread(compute_file_digest, content_path)
            if signature is not None and digest != reply.delta_digest:
                raise IntegrityError(
                    f"the delta has SHA-256 {digest}, but the leader signed {reply.delta_digest}. "
                    "Export with the coordinators' release of fedlap and of zlib"
                )
            with content_path.open("rb") as content, path.open("wb") as output:
                output.write(
                    provenance.DELTA_MAGIC
                    + provenance.encode_provenance(chain, version, reply.delta_signature, privacy, digest)
                    + b"\n"
                )
                await asyncio.to_thread(shutil.copyfileobj, content, output)
        else:
            provenance.write_provenance(chain, version, model_path.replace(path), signature, privacy, digest)
    warn_if_unfinished(version, status.spec.rounds)
    warn_if_diverged(status)
    is_finished = version == status.spec.rounds
    return ExportedFile(status.job_id, version, str(output_path), signature is not None, is_finished, share)


def apply_delta(
    base_path: Path,
    delta_path: Path,
    output_path: Path,
    trusted_authorities: str | None = None,
    received_at: datetime | None = None,
) -> Verification:
    """Write the GGUF file and the provenance file of export_gguf. See verify_export for the checks."""
    if not provenance.is_delta(delta_path):
        raise InvalidInputError(f"{delta_path} is not a delta from `job export --delta`")
    verify_export(delta_path, trusted_authorities, received_at)
    chain = provenance.read_provenance(delta_path)
    if (digest := compute_file_digest(base_path)) != (base_digest := get_base(chain)[1].digest):
        raise IntegrityError(
            f"{base_path} has SHA-256 {digest}, but the delta needs {chain.descriptor.layout.source!r} "
            f"with {base_digest}"
        )
    with _stage_file(output_path) as path, provenance.open_content(delta_path) as content:
        header = decode_message(content.readline(), DeltaHeader)
        apply_delta_body(base_path, content, header, path)
        privacy = describe_privacy(chain.descriptor)
        provenance.write_provenance(
            chain, chain.latest_version, path, header.signature, privacy, header.digest
        )
        return verify_export(path, trusted_authorities, received_at)
