"""Compare waiting and smaller cohorts over one day of a scarce fleet. See journal/availability.md.

python journal/experiments/scarce_fleet.py
"""

import itertools

from fedlap.simulation.fleet_model.service import Assumptions, Service
from fedlap.simulation.scenario import FleetTable, ModelTable, Scenario

COHORT_SIZE, DAY_ROUNDS, TRAIN_SECONDS = 60, 80, 12.0
NOISE_COST = 0.25
"""The loss that one round's noise adds, as a share of a full round's gain."""
FLEETS = {
    "windows": {"population": 280},
    "tasks": {"population": 1500, "task_limit_rounds": 3.65, "task_gap_rounds": 7.5},
}

for (name, fields), share in itertools.product(FLEETS.items(), (0.25, 0.5, 0.75)):
    fleet = FleetTable(
        clients_per_round=COHORT_SIZE,
        train_seconds=TRAIN_SECONDS,
        online_rounds=24,
        offline_rounds=96,
        daily_range=4,
        day_rounds=DAY_ROUNDS,
        **fields,
    )
    # A plain job has no minimum sum size, which would limit min_updates.
    job = {"min_updates": round(share * COHORT_SIZE)}
    model = ModelTable(block_count=12, block_parameters=1_000_000)
    service = Service(
        Scenario(rounds=DAY_ROUNDS, model=model, fleet=fleet, job=job), Assumptions(patch_bits=0.1)
    )
    figures = service.run_job()
    commits = zip(figures.commit_times, figures.update_counts, strict=True)
    sizes = [count / COHORT_SIZE for time, count in commits if time < DAY_ROUNDS * TRAIN_SECONDS]
    gain = sum(sizes) - NOISE_COST * len(sizes)
    print(name, share, f"per period {gain / DAY_ROUNDS:.2f}, per budget {gain / sum(sizes):.2f}", flush=True)
