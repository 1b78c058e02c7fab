"""Failover time of the election designs that lost.

Run from the repository's root: python -m journal.experiments.replication.election_variants VARIANT
`lease_expiry` waits until etcd expires the leader's lease. `no_lease` runs without etcd.
"""

import asyncio
import os
import sys
import tempfile
from pathlib import Path

from benchmarks import replication as benchmark
from benchmarks.replication.process_cluster import ProcessCluster
from benchmarks.replication.replica_process import run_replica
from fedlap.protocol.errors import UnavailableError
from fedlap.replication import service
from fedlap.replication.etcd.election import EtcdElection
from fedlap.runtime.node import run_until_signalled


class LeaseExpiryElection(EtcdElection):
    async def acquire_lease(self, epoch, superseded_epoch):
        try:
            return await super().acquire_lease(epoch, 0)
        except UnavailableError:
            return False


def run_variant_replica(variant, directory):
    service.EtcdElection = LeaseExpiryElection
    if variant == "no_lease":
        os.environ["PATH"] = ""
    run_until_signalled(run_replica(directory))


def measure_variant(variant):
    os.environ["ELECTION_VARIANT"] = variant
    ProcessCluster.module_name = __spec__.name
    if variant == "no_lease":
        ProcessCluster.wait_for_etcd = lambda cluster: asyncio.sleep(1.0)
    for measure in (benchmark.measure_failover, benchmark.measure_restart):
        with tempfile.TemporaryDirectory() as directory:
            asyncio.run(measure(Path(directory)))


if __name__ == "__main__":
    if "ELECTION_VARIANT" in os.environ:
        run_variant_replica(os.environ["ELECTION_VARIANT"], Path(sys.argv[1]))
    else:
        measure_variant(sys.argv[1])
