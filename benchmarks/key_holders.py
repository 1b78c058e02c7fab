"""Three key-holder processes under the checks and releases of a private job, without any upload.

python -m benchmarks.key_holders --updates 2600 --parameters 100000000 --round-seconds 12
"""

import argparse
import asyncio
import contextlib
import json
import secrets
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from fedlap.aggregation.evaluation.evaluation_sets import compute_set_index
from fedlap.aggregation.masking.envelope import EnvelopeContent, seal_envelope
from fedlap.aggregation.masking.masked_format import (
    FIRST_STATISTICS_SUM,
    FULL_TIME_SHARE,
    MaskedHeader,
    compute_check_digest,
)
from fedlap.aggregation.masking.range_candidates import compute_tags, select_candidates
from fedlap.aggregation.masking.range_check import sample_mask
from fedlap.aggregation.sizing.planning import add_masking
from fedlap.codec.ring import get_word_dtype
from fedlap.key_holder.mask_sums import Mask, add_masks
from fedlap.operations.cluster.changes import create_cluster
from fedlap.operations.cluster.processes import NodeProcesses
from fedlap.operations.cluster.provisioning import (
    KEY_HOLDER_DIRECTORY_NAME,
    get_node_directory,
    load_authority,
)
from fedlap.operations.custody.key_holders import PolicyOptions
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.job import MAX_SELECTION_FACTOR, JobDescriptor, JobSpec, create_descriptor
from fedlap.protocol.layout import BlockLayout, ModelLayout, TensorLayout
from fedlap.protocol.manifest import Contribution
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.transport.config import load_access_profile

_AGGREGATOR_COUNT = 8
_ENVELOPES_PER_REQUEST = 128
_HINT_INTERVAL_SECONDS = 0.25
_UPLOADS_PER_ABANDONED = 50
_TIMEOUT_SECONDS = 60.0


class ZeroUpdates:
    """What aggregators and the leader would send about one round of updates that are all zero."""

    def __init__(self, job: JobDescriptor, round_number: int, credentials: list[str]) -> None:
        masking, digest = job.get_masking(), compute_digest(encode_message(job))
        self.reference = api.RoundReference(digest, round_number)
        self.header = header = MaskedHeader(
            *(masking.ring_bits, masking.max_stripes, job.count_parameters(round_number)),
            *(FULL_TIME_SHARE, round_number, digest),
            commitment=digest,
            format_version=job.format_version,
        )
        self.queries, self.contributions, self.abandoned_digests = [], [], set()
        check_sums = np.zeros(FIRST_STATISTICS_SUM, get_word_dtype(masking.ring_bits))
        for index, credential in enumerate(credentials):
            mask_seed, seed = secrets.token_bytes(16), secrets.token_bytes(16)
            content, key = EnvelopeContent(mask_seed.hex(), credential), masking.envelope_key.public_key
            prefix = header.encode() + seal_envelope(content, key, digest, header.encode())
            set_index = compute_set_index(masking, digest, credential)
            sample, name = sample_mask(header, seed, content, set_index), compute_digest(prefix)
            tags = compute_tags(sample.tag_key, select_candidates(seed), sample.sums)
            self.queries.append(
                api.RangeQuery(name, prefix, seed, sample.sums.tobytes(), sample.check_digest, tags)
            )
            if index % _UPLOADS_PER_ABANDONED == 0:
                self.abandoned_digests.add(name)
                continue
            add_masks(check_sums, 0, [Mask(mask_seed, header.sum_count, name)])
            self.contributions.append(
                Contribution(
                    client_id=f"client-{index}",
                    digest=name,
                    weight=1,
                    step_count=job.spec.local_steps,
                    bits=masking.ring_bits,
                    envelope_digest=name,
                    stripe_count=masking.max_stripes,
                )
            )
        self.check_digest = compute_check_digest(check_sums, masking.ring_bits)


async def send_checks(aggregator: KeyHolderClient, updates: ZeroUpdates, round_seconds: float) -> float:
    """Uploads start in the round's first 80% and end with it. Return the last verdict's delay."""
    start_time, hint_count = time.monotonic(), round(0.8 * round_seconds / _HINT_INTERVAL_SECONDS)

    async def send_share(queries: list[api.RangeQuery]) -> None:
        for index in range(hint_count):
            await asyncio.sleep(start_time + index * _HINT_INTERVAL_SECONDS - time.monotonic())
            hints = tuple(api.UploadHint(query.prefix, query.seed) for query in queries[index::hint_count])
            await aggregator.check_updates(api.CheckRequest(updates.reference, (), hints), _TIMEOUT_SECONDS)
        await asyncio.sleep(start_time + round_seconds - time.monotonic())
        queries = [query for query in queries if query.update_digest not in updates.abandoned_digests]
        for start in range(0, len(queries), _ENVELOPES_PER_REQUEST):
            request = api.CheckRequest(
                updates.reference, tuple(queries[start : start + _ENVELOPES_PER_REQUEST])
            )
            reply = await aggregator.check_updates(request, _TIMEOUT_SECONDS)
            assert all(result.verdict == "accepted" for result in reply.results)

    await asyncio.gather(
        *(send_share(updates.queries[index::_AGGREGATOR_COUNT]) for index in range(_AGGREGATOR_COUNT))
    )
    return time.monotonic() - start_time - round_seconds


async def release_round(coordinator: KeyHolderClient, updates: ZeroUpdates) -> dict[str, float]:
    start_time, reference, count = time.monotonic(), updates.reference, updates.header.sum_count
    await coordinator.request_release(
        reference, updates.contributions, updates.check_digest, _TIMEOUT_SECONDS
    )
    release_time = time.monotonic()
    for start in range(0, count, api.MAX_MASK_SUM_COUNT):
        request = api.MaskSumRequest(reference, start, min(start + api.MAX_MASK_SUM_COUNT, count))
        await coordinator.fetch_mask_sum(request, _TIMEOUT_SECONDS)
    return {"release_seconds": release_time - start_time, "mask_sum_seconds": time.monotonic() - release_time}


def read_usage(nodes: NodeProcesses) -> np.ndarray:
    processes = [psutil.Process(process.pid) for process in nodes.processes.values()]
    return np.array([(sum(item.cpu_times()[:2]), item.io_counters().write_bytes) for item in processes])


async def register_job(
    coordinator: KeyHolderClient, update_count: int, parameter_count: int, upload_bits: int = 0
) -> JobDescriptor:
    tensors = (TensorLayout("weight", (1, parameter_count)),)
    layout = ModelLayout("zeros", "bfloat16", 0.02, (BlockLayout("layer", parameter_count, tensors),) * 30)
    cohort_size = round(update_count / MAX_SELECTION_FACTOR)
    spec = JobSpec(rounds=300, clients_per_round=cohort_size, upload_bits=upload_bits or "auto")
    policy, key = (await coordinator.get_policy()).policy, await coordinator.create_key("job")
    job = add_masking(create_descriptor("job", spec, layout), policy, key, 10 * cohort_size)
    await coordinator.register_job(encode_message(job))
    return job


async def run_rounds(directory: Path, nodes: NodeProcesses, options: argparse.Namespace) -> None:
    coordinator, aggregator = (
        KeyHolderClient(load_access_profile(get_node_directory(directory, node_id) / "key_holders.toml"))
        for node_id in ("coordinator-1", "aggregator-1")
    )
    async with contextlib.aclosing(coordinator), contextlib.aclosing(aggregator):
        job = await register_job(coordinator, options.updates, options.parameters, options.upload_bits)
        issuer = load_authority(nodes.directory).create_token_issuer()
        for number in range(1, options.rounds + 1):
            # Every client is new, so no credential's signature is cached.
            subjects = (f"client-{number}-{index}" for index in range(job.max_cohort_size))
            updates = ZeroUpdates(job, number, [issuer.issue_token("device", name) for name in subjects])
            usage = read_usage(nodes)
            verdict_seconds = await send_checks(aggregator, updates, options.round_seconds)
            figures = await release_round(coordinator, updates)
            cpu_seconds, written_bytes = (read_usage(nodes) - usage).T
            figures |= {
                "verdict_seconds": verdict_seconds,
                "leader_cpu_ms_per_update": 1e3 * cpu_seconds.max() / job.max_cohort_size,
                "total_cpu_ms_per_update": 1e3 * cpu_seconds.sum() / job.max_cohort_size,
                "written_mb_per_node": written_bytes.mean() / 1e6,
            }
            sizes = {"words": updates.header.sum_count, "ring_bits": updates.header.ring_bits}
            print(json.dumps(sizes | {name: round(value, 3) for name, value in figures.items()}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in (("updates", 2600), ("parameters", 10**8), ("upload-bits", 0), ("rounds", 3)):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--round-seconds", type=float, default=12)
    parser.add_argument("--base-port", type=int, default=7400)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as root:
        directory = Path(root)
        create_cluster(directory, "1", "1", options.base_port, None, "3", PolicyOptions(max_epsilon=8))
        nodes = NodeProcesses(directory / KEY_HOLDER_DIRECTORY_NAME)
        try:
            for number in (1, 2, 3):
                nodes.start_node(f"key-holder-{number}")
            asyncio.run(nodes.wait_until_ready())
            asyncio.run(run_rounds(directory, nodes, options))
        finally:
            nodes.stop_nodes()


if __name__ == "__main__":
    main()
