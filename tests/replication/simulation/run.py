"""Run seeds of the simulation: python -m tests.replication.simulation.run --seeds 10000 [--mutation NAME]."""

import argparse
import asyncio
import functools
import logging
import multiprocessing
import random
from collections import Counter
from contextlib import nullcontext
from unittest import mock

from tests.replication.simulation.cluster import Cluster
from tests.replication.simulation.faults import ExclusionFaultInjector, FaultInjector, PartialOutageInjector
from tests.replication.simulation.mutations import EXCLUSION_MUTATIONS, MUTATIONS, apply_mutation
from tests.replication.simulation.virtual_loop import VirtualLoop

FAULT_SECONDS = 30.0
HEALING_TIMEOUT_SECONDS = 90.0


def run_seed(seed, mutation_name=None, has_outages=False, has_partial_outages=False):
    """Return the finished Cluster. Even seeds have three replicas and odd seeds have five."""
    mutation = (MUTATIONS | EXCLUSION_MUTATIONS).get(mutation_name)
    replica_count = mutation.replica_count if mutation else 3 + 2 * (seed % 2)
    injector_type = ExclusionFaultInjector if has_outages else FaultInjector
    if has_partial_outages:
        injector_type = PartialOutageInjector
    with apply_mutation(mutation) if mutation else nullcontext():
        return run_in_virtual_time(_simulate_faults(seed, replica_count, injector_type))


def run_in_virtual_time(coroutine):
    logging.disable(logging.ERROR)
    loop = VirtualLoop()
    try:
        with (
            mock.patch("time.time", loop.time),
            mock.patch("time.monotonic", loop.time),
            mock.patch("random._urandom", random.Random(0).randbytes),
        ):
            return loop.run_until_complete(coroutine)
    finally:
        while tasks := asyncio.all_tasks(loop):
            for task in tasks:
                task.cancel()
            loop.run_until_complete(asyncio.wait(tasks, timeout=1.0))
        loop.close()
        logging.disable(logging.NOTSET)


async def wait_for_healing(cluster):
    """Return whether new commits succeed and every replica catches up."""
    commit_count = cluster.event_counts["commit"]
    for _ in range(int(HEALING_TIMEOUT_SECONDS / 0.1)):
        await asyncio.sleep(0.1)
        cluster.check_disks()
        if cluster.violations or (
            cluster.event_counts["commit"] > commit_count + 3 and cluster.has_converged()
        ):
            return True
    return False


async def _simulate_faults(seed, replica_count, injector_type):
    cluster = Cluster(seed, replica_count)
    await injector_type(cluster).inject_faults(FAULT_SECONDS)
    if not await wait_for_healing(cluster):
        cluster.violations.append(f"no progress {HEALING_TIMEOUT_SECONDS} s after the last fault")
    cluster.check_histories()
    cluster.stop_machines()
    return cluster


def _summarise_seed(seed, **options):
    cluster = run_seed(seed, **options)
    return seed, cluster.violations, cluster.event_counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=1000)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--mutation", choices=MUTATIONS | EXCLUSION_MUTATIONS)
    parser.add_argument("--outages", action="store_true", help="exclude and readmit replicas often")
    parser.add_argument("--partial-outages", action="store_true", help="the same, also one of five")
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    summarise_seed = functools.partial(
        _summarise_seed,
        mutation_name=options.mutation,
        has_outages=options.outages,
        has_partial_outages=options.partial_outages,
    )
    event_counts, failed_seeds = Counter(), []
    with multiprocessing.Pool(options.processes) as pool:
        for seed, violations, counts in pool.imap(summarise_seed, seeds, chunksize=10):
            event_counts += counts
            if violations:
                failed_seeds.append(seed)
                print(f"seed {seed}: {violations[0]}", flush=True)
    print(dict(sorted(event_counts.items())))
    print(f"{len(failed_seeds)} of {len(seeds)} seeds failed")
    raise SystemExit(bool(failed_seeds))


if __name__ == "__main__":
    main()
