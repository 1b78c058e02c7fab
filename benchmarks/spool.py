"""An aggregator's CPU time to spool, fold and delete one update, without the network.

Usage: python benchmarks/spool.py [--parameters N] [--updates N] [--directory PATH]
"""

import argparse
import secrets
import time
from pathlib import Path

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from fedlap.aggregation.masking.envelope import certify_envelope_key
from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.masking.metadata import UpdateMetadata, UpdateTerms
from fedlap.aggregation.masking.update_hash import hash_update
from fedlap.aggregation.sizing.planning import add_masking
from fedlap.aggregator.upload.accumulator import create_segments
from fedlap.aggregator.upload.spool import Spool, SpooledUpload
from fedlap.codec.stripes import get_block_values
from fedlap.codec.warm_up import compile_kernels
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.layout import BlockLayout, ModelLayout
from fedlap.protocol.privacy import PrivacyPolicy

BASE_DIGEST = "0" * 64
RECEIVE_SIZE_BYTES = 2**20
REPEAT_COUNT = 5


def measure_round(
    scheme: MaskedScheme, spool: Spool, payload: bytearray, count: int, sum_count: int
) -> np.ndarray:
    """Return the CPU milliseconds per update of the three steps."""
    digest, terms = hash_update(payload).digest, UpdateTerms(round=1, base_digest=BASE_DIGEST)
    uploads = [
        SpooledUpload(spool, str(index), digest, len(payload), scheme.create_validator(terms, len(payload)))
        for index in range(count)
    ]
    times = [time.thread_time()]
    for upload in uploads:
        for offset in range(0, len(payload), RECEIVE_SIZE_BYTES):
            upload.write(offset, memoryview(payload)[offset : offset + RECEIVE_SIZE_BYTES])
    times.append(time.thread_time())
    for segment in create_segments(sum_count, scheme):
        segment.set_uploads(frozenset(uploads))
    times.append(time.thread_time())
    for upload in uploads:
        upload.close()
    return 1000 * np.diff([*times, time.thread_time()]) / count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=int, default=100_000_000)
    parser.add_argument("--updates", type=int, default=16)
    parser.add_argument("--directory", type=Path, default=Path(), help="on the disk to be measured")
    arguments = parser.parse_args()
    compile_kernels()
    layout = ModelLayout("synthetic", "bfloat16", 0.02, (BlockLayout("block", arguments.parameters, ()),) * 2)
    job = create_descriptor("benchmark", JobSpec(rounds=300, clients_per_round=2000), layout)
    key = certify_envelope_key(Ed25519PrivateKey.generate(), job.job_id, "42" * 32)
    job = add_masking(job, PrivacyPolicy(), key, enrolled_count=20_000)
    scheme, terms = MaskedScheme(job, "0" * 64), UpdateTerms(round=1, base_digest=BASE_DIGEST)
    delta = np.random.default_rng(1).standard_normal(get_block_values(job, 0).count, np.float32)
    metadata = UpdateMetadata(terms=terms, width=job.stripe_count, step_count=20, weight=20)
    payload = scheme.create_encoder(metadata, secrets.token_bytes(32)).encode_update(delta)
    spool = Spool(arguments.directory, 0)
    rounds = [
        measure_round(scheme, spool, payload, arguments.updates, scheme.count_sums(arguments.parameters))
        for _ in range(REPEAT_COUNT)
    ]
    print(f"CPU ms per update of {len(payload) / 1e6:.0f} MB, median (range)")
    for name, times in zip(("validate and spool", "fold", "delete"), np.transpose(rounds), strict=True):
        print(f"{name:20} {np.median(times):6.1f} ({times.min():.1f} to {times.max():.1f})")


if __name__ == "__main__":
    main()
