"""CPU time of each party's step of the norm check, beside the time of the memory passes that it needs.

python -m benchmarks.norm_proof
"""

import secrets
import statistics
import time

import numpy as np

from fedlap.aggregation.masking.keystream import KeystreamReader
from fedlap.aggregation.masking.masked_format import PREFIX_SIZE_BYTES, MaskedHeader
from fedlap.aggregation.masking.norm_check import Prover, UpdateSketcher
from fedlap.protocol.privacy import DEMO_POLICY
from tests.support.masking import MaskedJob

CALL_COUNT = 51
PIECE_SIZE_BYTES = 2**16
CASES = {
    "target": (10**8, {"clients_per_round": 6500, "fleet_size": 10**6, "privacy_epsilon": 2}),
    "no noise": (16_000_000, {"clients_per_round": 200, "upload_bits": 4}),
    "dense": (10**8, {"clients_per_round": 2000, "upload_bits": 4, "privacy_epsilon": 8}),
    "small": (20_000, {"clients_per_round": 4}),
}


def measure_milliseconds(function):
    """Return the median CPU time of a call."""
    times = []
    for _ in range(CALL_COUNT):
        start_time = time.thread_time()
        function()
        times.append(time.thread_time() - start_time)
    return 1000 * statistics.median(times)


def measure_case(job):
    delta = np.random.default_rng(1).standard_normal(job.trained.count, np.float32)

    def encode_update():
        return job.scheme.create_encoder(job.create_metadata(), secrets.token_bytes(32)).encode_update(delta)

    payload = memoryview(encode_update())
    header, query = MaskedHeader.parse(payload), job.create_query(payload)
    mask_seed, verifier = bytes.fromhex(job.open_envelope(payload).mask_seed), job.create_verifier(query)
    assert verifier.is_valid(query)

    def create_proof():
        prover = Prover(job.masking, query.prefix, mask_seed)
        prover.feed(payload[PREFIX_SIZE_BYTES : header.proof_offset])
        prover.create_proof(bytes(16))

    def create_query():
        sketcher = UpdateSketcher(job.masking, bytes(32))
        for start in range(0, len(payload), PIECE_SIZE_BYTES):
            sketcher.feed(payload[start : start + PIECE_SIZE_BYTES])
        sketcher.create_query(query.update_digest)

    def expand_mask():
        reader, chunk = KeystreamReader(mask_seed), np.empty(2**16, job.scheme.sum_dtype)
        for start in range(0, header.sum_count, chunk.size):
            reader.fill_array(chunk[: header.sum_count - start])

    steps = {
        "client's proof": create_proof,
        "whole encoding": encode_update,
        "aggregator": create_query,
        "key holder": lambda: job.create_verifier(query),
        "verdict": lambda: verifier.is_valid(query),
        "mask alone": expand_mask,
    }
    return len(payload), {name: measure_milliseconds(step) for name, step in steps.items()}


def main():
    for name, (parameter_count, settings) in CASES.items():
        job = MaskedJob(parameter_count, DEMO_POLICY, block_count=30, rounds=300, **settings)
        size_bytes, times = measure_case(job)
        cells = ", ".join(f"{step} {milliseconds:.2f}" for step, milliseconds in times.items())
        print(
            f"{name}: {size_bytes / 1e6:.2f} MB at {job.masking.ring_bits} bits. CPU ms: {cells}", flush=True
        )


if __name__ == "__main__":
    main()
