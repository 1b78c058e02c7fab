"""Computes the digest of a GGUF export in a child process, which stores nothing.

The child holds one block at a time. If the host still lacks memory, the kernel kills the child first.
"""

import asyncio
import contextlib
import hashlib
import os
import pickle
import sys
import threading
from pathlib import Path
from typing import NamedTuple

from fedlap.model.gguf.delta import DeltaHeader, iterate_delta_content
from fedlap.model.gguf.exporter import GgufExporter
from fedlap.protocol.errors import ConflictError, FedlapError, describe_error
from fedlap.protocol.layout import GgufType
from fedlap.protocol.manifest import ManifestChain


class DigestRequest(NamedTuple):
    chain: ManifestChain
    """Its latest version is exported."""
    blob_paths: dict[str, Path]
    matrix_type: GgufType | None
    delta_header: DeltaHeader | None = None
    """Selects the content of the delta in place of the model's file."""


async def compute_export_digest(request: DigestRequest) -> DeltaHeader:
    """Return the sizes of the model's file, with the `digest` of the requested content."""
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-P", "-m", __name__, stdin=pipe, stdout=pipe
    )
    assert process.stdin and process.stdout
    try:
        process.stdin.write(await asyncio.to_thread(pickle.dumps, request))
        output = await process.stdout.read()
    finally:
        process.stdin.close()  # The child exits at the end of its input, also after the leader's death.
    if status := await process.wait():
        raise ConflictError(
            f"the leader cannot sign the file, because the process that rebuilds it ended with status "
            f"{status}. Check the leader's log, and the free memory of its host"
        )
    result: DeltaHeader | str = pickle.loads(output)
    if isinstance(result, str):
        raise ConflictError(f"the leader cannot rebuild the file in order to sign it: {result}")
    return result


def _hash_export(request: DigestRequest) -> DeltaHeader:
    exporter = GgufExporter(request.chain, request.chain.latest_version, request.blob_paths.__getitem__)
    header_bytes, size_bytes, chunks = exporter.stream_file(request.matrix_type)
    if request.delta_header:
        chunks = iterate_delta_content(exporter.base_path, chunks, request.delta_header)
    checksum = hashlib.sha256()
    for chunk in chunks:
        checksum.update(chunk)
    return DeltaHeader(
        base_header_bytes=exporter.base_header_bytes,
        header_bytes=header_bytes,
        size_bytes=size_bytes,
        digest=checksum.hexdigest(),
    )


def _exit_with_parent() -> None:
    os.read(sys.stdin.fileno(), 1)
    os._exit(1)


def _serve_request() -> None:
    os.nice(10)
    with contextlib.suppress(OSError):  # Only Linux has this file.
        Path("/proc/self/oom_score_adj").write_text("1000")
    request = pickle.load(sys.stdin.buffer)
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    result: DeltaHeader | str
    try:
        result = _hash_export(request)
    except (FedlapError, MemoryError, OSError) as error:
        result = describe_error(error)
    sys.stdout.buffer.write(pickle.dumps(result))
    sys.stdout.buffer.flush()
    os._exit(0)  # The parent closes the input once the output has ended, which must not change the status.


if __name__ == "__main__":
    _serve_request()
