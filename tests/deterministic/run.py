"""Run seeds of the service's simulation: python -m tests.deterministic.run --seeds 200 [--mutation NAME]."""

import argparse
import functools
import multiprocessing
from collections import Counter
from contextlib import nullcontext
from dataclasses import replace

from fedlap.codec.warm_up import compile_kernels
from fedlap.protocol.eligibility import AttributeRange
from tests.deterministic.cluster import PRODUCTION_SETTINGS, Settings, run_simulation
from tests.deterministic.faults import FaultInjector
from tests.deterministic.mutations import MUTATIONS
from tests.deterministic.observers import start_observers
from tests.replication.simulation.mutations import apply_mutation
from tests.support.hash_seed import restart_with_fixed_hash_seed

FAULT_ROUNDS = 5
OTHER_JOBS = ({"priority": 2}, {"clients_per_round": 2, "eligibility": {"index": AttributeRange(max=2)}})


async def run_random_faults(cluster):
    await cluster.start()
    start_observers(cluster)
    await FaultInjector(cluster).inject_faults(FAULT_ROUNDS * cluster.settings.train_seconds)
    for job_id in cluster.job_ids:
        await cluster.finish_job(job_id)
    if not await cluster.wait_until(lambda: not cluster.checker.list_incomplete_replicas(), 30.0):
        cluster.checker.report("P1", f"{cluster.checker.list_incomplete_replicas()} lack blobs of versions")


def run_seed(seed, mutation_name=None, is_production=False, has_other_jobs=False):
    """Return the finished Cluster. Every fourth seed trains a part of each block."""
    with apply_mutation(MUTATIONS[mutation_name]) if mutation_name else nullcontext():
        settings = Settings(key_holder_count=3, rounds=FAULT_ROUNDS + 1)
        if seed % 4 == 3:
            settings = replace(settings, upload_bits=8, client_count=5, clients_per_round=6)
        if is_production:
            settings = replace(PRODUCTION_SETTINGS, rounds=settings.rounds)
        if has_other_jobs:
            settings = replace(settings, other_jobs=OTHER_JOBS, client_count=7 + seed % 5)
        return run_simulation(run_random_faults, seed, settings)


def _summarise_seed(seed, **options):
    cluster = run_seed(seed, **options)
    cluster.log_lines.append(f"seed {seed}: trace {cluster.network.trace.hexdigest()}")
    return seed, cluster.checker.violations, cluster.event_counts, cluster.log_lines


def main():
    restart_with_fixed_hash_seed()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=100)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--mutation", choices=MUTATIONS)
    parser.add_argument("--production", action="store_true", help="130 clients under the default policy")
    parser.add_argument("--other-jobs", action="store_true", help="three jobs compete for the clients")
    parser.add_argument("--verbose", action="store_true", help="print the hosts' log of passing seeds too")
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    summarise_seed = functools.partial(
        _summarise_seed,
        mutation_name=options.mutation,
        is_production=options.production,
        has_other_jobs=options.other_jobs,
    )
    compile_kernels()
    event_counts, failed_count = Counter(), 0
    with multiprocessing.Pool(options.processes, maxtasksperchild=20) as pool:
        for seed, violations, counts, log_lines in pool.imap_unordered(summarise_seed, seeds):
            event_counts += counts
            if violations or options.verbose:
                print(*log_lines, sep="\n")
            if violations:
                failed_count += 1
                print(f"seed {seed}: {': '.join(violations[0])}", flush=True)
    print(dict(sorted(event_counts.items())))
    print(f"{failed_count} of {len(seeds)} seeds failed")
    raise SystemExit(bool(failed_count))


if __name__ == "__main__":
    main()
