"""CPU time of an aggregator per masked update, for several variants of the data path side by side.

    python -m journal.experiments.aggregator.data_path product no-file-reuse aiohttp

Each variant (see launch_variant.py; join several with commas) is one aggregator process. All receive the
same updates at the same time, on links that `tc` shapes, so that a busy machine affects them alike.
"""

import argparse
import asyncio
import contextlib
import json
import os
import secrets
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import psutil
import uvloop
from fedlap.aggregation.stripes import get_first_stripe

from fedlap.aggregation import create_scheme
from fedlap.aggregation.scheme import UpdateMetadata, UpdateTerms
from fedlap.operations.provisioning import create_access_profile, get_node_directory
from fedlap.protocol import device_messages as api
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.key_holder_messages import MaskSumRequest, RoundReference
from fedlap.protocol.privacy import ROW_PARAMETERS
from fedlap.runtime.node import raise_open_file_limit
from fedlap.transport.http_client import HttpClient, create_client_context
from tests.support.aggregators import Seal, iterate_chunks, serve_leader
from tests.support.cluster import provision_cluster, wait_until

_NAMESPACE_VARIABLE = "FEDLAP_BENCHMARK_NAMESPACE"
_CLIENT_PROCESS_COUNT = 3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("variants", nargs="+")
    parser.add_argument("--parameters", type=int, default=100_000_000, help="per block")
    parser.add_argument("--uploads", type=int, default=48)
    parser.add_argument("--clients-per-round", type=int, default=2000, help="selects the ring and the noise")
    parser.add_argument("--link-mbit", type=float, default=30)
    parser.add_argument("--download-ratio", type=float, default=0.4, help="bytes down per byte up")
    parser.add_argument("--threads", type=int, default=2, help="thread_limit of each node")
    parser.add_argument("--rounds", type=int, default=3)
    return parser.parse_args()


def get_client_address(index: int) -> str:
    return f"127.1.{index // 250}.{index % 250 + 1}"


def shape_links(client_count: int, link_mbit: float) -> None:
    """Give each client address one class per direction on the namespace's loopback device."""
    burst_bytes = max(int(link_mbit * 125_000 * 0.02), 3028)
    gso_bytes = min(burst_bytes, 65_536) if link_mbit else 65_536
    subprocess.run(f"ip link set lo up mtu 1500 gso_max_size {gso_bytes}".split(), check=True)
    if not link_mbit:
        return
    commands = ["qdisc add dev lo root handle 1: htb direct_qlen 100000"]
    add_filter = "filter add dev lo parent 1: prio 1 protocol ip"
    for table, direction, header_offset in ((2, "src", 12), (3, "dst", 16)):
        commands += [
            f"{add_filter} handle {table}: u32 divisor 256",
            f"{add_filter} u32 match ip {direction} 127.1.0.0/16 "
            f"hashkey mask 0xff at {header_offset} link {table}:",
        ]
        for index in range(client_count):
            class_id = f"1:{2 * index + table:x}"
            commands += [
                f"class add dev lo parent 1: classid {class_id} htb rate {link_mbit}mbit quantum 1514 "
                f"burst {burst_bytes} cburst {burst_bytes}",
                f"{add_filter} u32 ht {table}:{index % 250 + 1:x}: "
                f"match ip {direction} {get_client_address(index)} flowid {class_id}",
            ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def run_clients(directory, chain, urls, ticket, indices, has_download) -> None:
    """Upload one update and download the asset concurrently, as each of `indices`, at each of `urls`."""
    job, round_number = chain.descriptor, chain.latest_version + 1
    scheme, delta = create_scheme(job, chain.descriptor_digest), np.zeros(job.count_parameters(1), np.float32)

    def create_update(index):
        profile = create_access_profile(directory, "device", f"client-{index}")
        terms = UpdateTerms(
            round=round_number,
            base_digest=chain.digests[job.get_base_version(round_number)],
            first_stripe=get_first_stripe(job, round_number, index),
        )
        metadata = UpdateMetadata(
            terms=terms, width=scheme.widths[0], step_count=1, weight=1, credential=profile.privacy.credential
        )
        payload = scheme.create_encoder(metadata, secrets.token_bytes(32)).encode_update(delta)
        return profile, payload, compute_digest(payload)

    async def upload_payload(http, url, payload, digest):
        size = str(len(payload))
        headers = {api.TICKET_HEADER: ticket, api.UPLOAD_LENGTH_HEADER: size, "Content-Length": size}
        url, body = url + api.UPLOAD_PATH.format(digest=digest), iterate_chunks(memoryview(payload))
        async with http.request("PUT", url, headers=headers, data=body) as response:
            assert (await response.json())["status"] == "received"

    async def download_asset(http, url):
        if has_download:
            async with http.request(
                "GET", url + api.BLOB_PATH.format(digest=job.layout.assets[0].digest)
            ) as response:
                async for _ in response.content.iter_any():
                    pass

    async def run_client(link_index, url, profile, payload, digest):
        context = create_client_context(profile.ca_certificate)
        async with HttpClient(context, profile.token, local_address=get_client_address(link_index)) as http:
            await asyncio.gather(upload_payload(http, url, payload, digest), download_asset(http, url))

    async def run_all(updates):
        await asyncio.gather(
            *(
                run_client(index * len(urls) + url_index, url, *update)
                for index, update in updates.items()
                for url_index, url in enumerate(urls)
            )
        )

    uvloop.run(run_all({index: create_update(index) for index in indices}))


def read_peak_rss_bytes(process: psutil.Process) -> int:
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) * 1024


async def measure_round(arguments, leader, processes, pool) -> dict:
    def read_cpu_seconds():
        return np.array([sum(process.cpu_times()[:2]) for process in processes])

    async def are_all_offered():
        statuses = await asyncio.gather(*map(leader.get_status, leader.urls))
        return all(len(status.rounds[0].new_client_ids) == arguments.uploads for status in statuses)

    round_number, start_cpu = leader.chain.latest_version + 1, read_cpu_seconds()
    for url in leader.urls:
        await leader.assign_clients([f"client-{index}" for index in range(arguments.uploads)], url)
    common = (leader.directory, leader.chain, leader.urls, leader.create_ticket(round_number))
    shards = [
        range(index, arguments.uploads, _CLIENT_PROCESS_COUNT) for index in range(_CLIENT_PROCESS_COUNT)
    ]
    futures = [pool.submit(run_clients, *common, shard, arguments.download_ratio > 0) for shard in shards]
    await asyncio.gather(*map(asyncio.wrap_future, futures))
    await wait_until(are_all_offered)

    upload_cpu, key_holders = read_cpu_seconds(), leader.node.key_holders
    reference, contributions = RoundReference(leader.chain.descriptor_digest, round_number), None
    for url in leader.urls:
        seal = await leader.freeze_round(round_number)
        seal = Seal(seal.label, {other: seal.contributions if other == url else [] for other in leader.urls})
        await leader.select_updates(seal)
        sums, contributions = await leader.reduce_sums(seal), seal.contributions
    start_time = time.monotonic()
    await key_holders.request_release(reference, contributions, 60)
    for start in range(0, sums.size, 2**20):
        request = MaskSumRequest(reference, start, min(start + 2**20, sums.size))
        sums[start : request.stop] -= np.frombuffer(await key_holders.fetch_mask_sum(request, 60), sums.dtype)
    release_seconds = time.monotonic() - start_time
    leader.scheme.verify_check_row(sums[-ROW_PARAMETERS:], leader.scheme.compute_divisors(contributions))
    await leader.commit_version(seal, np.zeros(arguments.parameters, np.float32))
    await asyncio.sleep(1)
    names, end_cpu = [*arguments.variants, "key holder"], read_cpu_seconds()
    return {
        "cpu_ms_per_update": dict(
            zip(names, (1e3 * (upload_cpu - start_cpu) / arguments.uploads).round(2), strict=True)
        ),
        "seal_cpu_seconds": list((end_cpu - upload_cpu).round(2)),
        "release_seconds": round(release_seconds, 2),
        "peak_rss_megabytes": [read_peak_rss_bytes(process) // 10**6 for process in processes],
    }


async def run_benchmark(arguments: argparse.Namespace, directory: Path) -> None:
    provision_cluster(directory, 1, len(arguments.variants), thread_limit=arguments.threads)
    launcher = [sys.executable, Path(__file__).with_name("launch_variant.py")]
    commands = [
        [*launcher, *variant.split(","), get_node_directory(directory, f"aggregator-{number}")]
        for number, variant in enumerate(arguments.variants, start=1)
    ]
    commands.append([sys.executable, "-m", "fedlap", "node", get_node_directory(directory, "key-holder-1")])
    async with serve_leader(directory) as leader, contextlib.AsyncExitStack() as stack:
        processes = [psutil.Popen(command) for command in commands]
        for process in processes:
            stack.callback(process.wait)
            stack.callback(process.terminate)
        pool = stack.enter_context(ProcessPoolExecutor(_CLIENT_PROCESS_COUNT, get_context("spawn")))
        await wait_until(lambda: len(leader.addresses) == len(arguments.variants))
        await leader.start_job(
            arguments.parameters,
            asset=os.urandom(int(arguments.parameters * 0.5 * arguments.download_ratio)),
            secure_aggregation=True,
            clients_per_round=arguments.clients_per_round,
            upload_bits=4,
        )
        for _ in range(arguments.rounds):
            print(json.dumps(await measure_round(arguments, leader, processes, pool)), flush=True)


def main() -> None:
    arguments = parse_arguments()
    if _NAMESPACE_VARIABLE not in os.environ:
        command = ["unshare", "-n" if os.geteuid() == 0 else "-rn", *sys.orig_argv]
        os.execvpe("unshare", command, os.environ | {_NAMESPACE_VARIABLE: "1"})
    raise_open_file_limit()
    shape_links(len(arguments.variants) * arguments.uploads, arguments.link_mbit)
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_benchmark(arguments, Path(directory)))


if __name__ == "__main__":
    main()
