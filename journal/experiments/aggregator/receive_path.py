"""CPU ms to receive, check, fold and delete one masked update over TLS, without the rest of an aggregator.

    python journal/experiments/aggregator/receive_path.py STRIPE_COUNT product fold-from-file ...

Each variant (see sitecustomize.py; join several with commas) runs three times in turn, in a new process.
"""

import asyncio
import multiprocessing
import os
import runpy
import socket
import ssl
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop
from aiohttp import web
from msgspec.structs import replace
from prometheus_client import CollectorRegistry

from fedlap.aggregation import create_scheme
from fedlap.aggregation.masking.range_check import RangeSampler
from fedlap.aggregation.schemes.scheme import UpdateMetadata, UpdateTerms
from fedlap.aggregation.schemes.update_hash import hash_update
from fedlap.aggregation.sizing.planning import BLANK_KEY, add_masking
from fedlap.aggregator.upload import accumulator, rounds, spool
from fedlap.aggregator.upload.arrival_fold import ArrivalFolder
from fedlap.codec.stripes import get_block_values
from fedlap.codec.warm_up import compile_kernels
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.layout import BlockLayout, ModelLayout
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.transport.request_body import receive_body
from fedlap.transport.server import serve_https
from fedlap.transport.tls.session import create_server_context

UPLOAD_COUNT, ROUND_COUNT, WRITE_BYTES, BYTES_PER_SECOND = 32, 3, 2**17, 400e6
PORT = int(os.environ.get("PORT", "7400"))
TERMS = UpdateTerms(round=1, base_digest="0" * 64)


def send_round():
    """The uploads advance together, as paced ones do."""
    context, start_time = ssl._create_unverified_context(), time.monotonic()
    peers = [context.wrap_socket(socket.create_connection(("127.0.0.1", PORT))) for _ in range(UPLOAD_COUNT)]
    for peer in peers:
        peer.sendall(b"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n" % len(payload))
    for step in range(len(payload) // WRITE_BYTES + 8):
        for index, peer in enumerate(peers):
            if (offset := (step - index % 8) * WRITE_BYTES) >= 0:
                peer.sendall(payload[offset : offset + WRITE_BYTES])
        time.sleep(
            max(start_time + step * WRITE_BYTES * UPLOAD_COUNT / BYTES_PER_SECOND - time.monotonic(), 0)
        )
    assert all(b" 200 " in peer.recv(1000) for peer in peers)


async def measure_rounds():
    async def receive_upload(request):
        folder = ArrivalFolder(segments, job.masking.ring_bits).fold_bytes
        upload = spool.SpooledUpload(
            *(files, "", digest, len(payload), scheme.create_validator(TERMS, len(payload))),
            *(RangeSampler(b"key"), folder if len(payload) > rounds.MAX_INLINE_BYTES else None),
        )
        uploads.append(upload)
        await receive_body(request, len(payload), lambda data: upload.write(upload.received_bytes, data))
        return web.Response(status=200 if upload.contribution else 500)

    files, samples = spool.Spool(Path(directory), 0), []
    context = create_server_context(pem_path, pem_path)
    async with serve_https(
        [web.put("/", receive_upload)], ("127.0.0.1", PORT), context, 4, CollectorRegistry()
    ):
        for _ in range(ROUND_COUNT):
            segments, uploads = accumulator.create_segments(scheme.count_sums(10**8), scheme), []
            (sender := multiprocessing.Process(target=send_round)).start()
            start_seconds = time.process_time()
            while sender.is_alive():
                await asyncio.sleep(0.5)
                for segment in segments:
                    if (planned := accumulator.plan_fold(segment, uploads)) is not None:
                        await asyncio.to_thread(segment.set_uploads, planned)
            assert sender.exitcode == 0
            for segment in segments:
                await asyncio.to_thread(segment.read_sums, frozenset(uploads), segment.start, segment.stop)
            for upload in uploads:
                upload.close()
            samples.append(1000 * (time.process_time() - start_seconds) / UPLOAD_COUNT)
    return np.mean(samples[1:])


def run_variant(names, results):
    variants = runpy.run_path(str(Path(__file__).with_name("sitecustomize.py")))["VARIANTS"]
    for name in names.split(","):
        variants[name]()
    results.put(uvloop.run(measure_rounds()))


multiprocessing.set_start_method("fork")
compile_kernels()
stripe_count = int(sys.argv[1])
layout = ModelLayout("synthetic", "bfloat16", 0.02, (BlockLayout("block", 10**8, ()),) * 2)
job = create_descriptor("job", JobSpec(rounds=20, clients_per_round=2000), layout)
job = add_masking(job, PrivacyPolicy(), replace(BLANK_KEY, public_key="42" * 32))
job = replace(job, masking=replace(job.masking, min_stripes=stripe_count, max_stripes=stripe_count))
scheme, metadata = (
    create_scheme(job, "0" * 64),
    UpdateMetadata(terms=TERMS, width=stripe_count, step_count=1, weight=1),
)
delta = np.ones(get_block_values(job, 0).count, np.float32)
payload = memoryview(scheme.create_encoder(metadata, os.urandom(32)).encode_update(delta))
digest, queue, milliseconds = hash_update(payload).digest, multiprocessing.SimpleQueue(), {}
with tempfile.TemporaryDirectory() as directory:
    pem_path = Path(directory, "server.pem")
    command = f"openssl req -x509 -newkey ed25519 -nodes -subj /CN=a -keyout {pem_path} -out {pem_path}"
    subprocess.run(command.split(), check=True, capture_output=True)
    for variant in sys.argv[2:] * 3:
        (process := multiprocessing.Process(target=run_variant, args=(variant, queue))).start()
        process.join()
        assert process.exitcode == 0
        milliseconds.setdefault(variant, []).append(f"{queue.get():.1f}")
for variant, values in milliseconds.items():
    print(f"{len(payload) / 1e6:.0f} MB, {variant}: {', '.join(values)}")
