"""examples/javascript with deploy/cdn.conf."""

import asyncio
import shutil

import pytest

from fedlap.protocol.job import JobSpec
from tests.javascript.test_example_client import MAIN_SCRIPT, read_output_lines, start_script
from tests.support.cluster import run_cluster
from tests.support.nginx import read_access_log, requires_nginx, run_cdn
from tests.support.trainer import submit_tiny_job

pytestmark = [requires_nginx, pytest.mark.skipif(shutil.which("node") is None, reason="needs Node.js")]


async def test_clients_share_the_cached_blocks_and_patches(tmp_path):
    async with run_cluster(tmp_path / "cluster", 1, 2) as cluster, run_cdn(cluster, tmp_path / "nginx"):
        spec = JobSpec(rounds=2, clients_per_round=2, local_steps=2)
        await submit_tiny_job(cluster.operator, tmp_path / "model", spec)
        async with (
            start_script(MAIN_SCRIPT, cluster.directory, "first") as first,
            start_script(MAIN_SCRIPT, cluster.directory, "second") as second,
        ):
            await asyncio.gather(read_output_lines(first), read_output_lines(second))

    hit_paths = {item.path for item in read_access_log(tmp_path / "nginx") if item.cache_status == "HIT"}
    assert {path.split("_")[0] for path in hit_paths} == {"/v1/cdn/blobs", "/v1/cdn/revisions"}
