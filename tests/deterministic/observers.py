"""Callers that ask every node directly, leader or not, while faults are injected."""

import asyncio
import contextlib

import msgspec
import numpy as np

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.masking.masked_format import FIRST_STATISTICS_SUM, compute_check_digest
from fedlap.protocol import key_holder_messages as key_holder_api
from fedlap.protocol.errors import FedlapError
from fedlap.protocol.manifest import Contribution
from fedlap.protocol.operator_messages import JOB_PATH, JobStatus
from fedlap.runtime.config import load_node_config
from fedlap.transport.config import load_access_profile
from fedlap.transport.http_client import HttpClient, create_client_context
from tests.deterministic.cluster import JOB_ID

INTERVAL_SECONDS = 1.5


def start_observers(cluster):
    for url in cluster.operator_profile.coordinator_urls:
        cluster.run_as_operator(read_status_continuously(cluster, url))
    cluster.run_as_operator(request_other_releases(cluster))


async def read_status_continuously(cluster, url):
    while True:
        min_version = cluster.checker.get_announced_version()
        with contextlib.suppress(FedlapError):
            status = await cluster.operator.http.request_json(
                "GET", url + JOB_PATH.format(job_id=JOB_ID), reply_type=JobStatus, timeout_seconds=10.0
            )
            cluster.event_counts["status_read"] += 1
            cluster.checker.check_status(status, min_version)
        await asyncio.sleep(INTERVAL_SECONDS)


async def request_other_releases(cluster):
    """Ask for what the key holders must refuse: one update alone, and a released round without one update."""
    node_directory = cluster.get_data_directory(cluster.list_hosts("coordinator")[0]).parent
    profile = load_access_profile(load_node_config(node_directory).key_holder_profile_path)
    checker = cluster.checker

    async def request_release(url, reference, updates):
        job = checker.get_descriptor(reference.descriptor_digest)
        scheme = MaskedScheme(job, reference.descriptor_digest)
        sums = np.zeros(FIRST_STATISTICS_SUM, scheme.sum_dtype)
        scheme.fold_updates(sums, 0, [checker.payloads[update["digest"]] for update in updates])
        selection = key_holder_api.create_selection(msgspec.convert(updates, list[Contribution]))
        check_digest = compute_check_digest(sums, job.masking.ring_bits)
        request = key_holder_api.ReleaseRequest(reference, selection, check_digest)
        with contextlib.suppress(FedlapError):
            await http.request_json("POST", url + key_holder_api.RELEASE_PATH, request, timeout_seconds=5.0)
        cluster.event_counts["release_request"] += 1

    async def request_continuously(url):
        while True:
            await asyncio.sleep(INTERVAL_SECONDS)
            for reference, updates in list(checker.releases.items())[-1:]:
                await request_release(url, reference, updates[1:])

    async def request_single_update(host, step, round_number):
        """The masked sums are collected, and the leader has not asked for their release yet."""
        if step == "release.sums_collected" and checker.descriptor_digest is not None:
            round_number = max(checker.offered_updates)
            reference = key_holder_api.RoundReference(checker.descriptor_digest, round_number)
            updates = list(checker.offered_updates[round_number].values())[:1]
            requests = [request_release(url, reference, updates) for url in profile.coordinator_urls]
            await asyncio.wait(list(map(cluster.run_as_operator, requests)), timeout=0.1)

    async with HttpClient(create_client_context(profile.ca_certificate), profile.token) as http:
        cluster.step_handlers.append(request_single_update)
        await asyncio.gather(*map(request_continuously, profile.coordinator_urls))
