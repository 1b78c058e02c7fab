"""How often a healthy job pauses itself, and how often a diverging one does not.

    python -m benchmarks.privacy.self_pause --seeds 200 --processes 8

A job has 300 rounds of 30 blocks, a fleet of ten cohorts and the default policy. The losses are synthetic.
Their encoding, the noise's deviation, the decoding and the decision are the product's.
"""

import argparse
import functools
import math
import statistics
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedlap.aggregation import statistics as encoding
from fedlap.aggregation.loss_decoding import decode_losses, estimate_loss_error
from fedlap.coordinator.feedback.divergence import find_divergence
from fedlap.coordinator.feedback.losses import LossReportStore
from fedlap.protocol.log import Log
from fedlap.protocol.losses import MeasuredLoss
from fedlap.protocol.privacy import DEMO_POLICY, PrivacyPolicy
from tests.coordinator.jobs import create_job, create_summary
from tests.support.masking import MaskedJob

ROUND_COUNT = 300
CHANGE_ROUND = 50
# Clients' losses are log-normal around the level.
CLIENT_SIGMA = 0.3
POPULATION_SIZE = 500


class Scenario(NamedTuple):
    get_train_loss: Callable[[int], float]
    get_held_out_loss: Callable[[int], float] | None = None
    """By version. None is the training loss."""
    held_out_share: float = 1.0
    diverged_share: float = 0.0
    client_sigma: float = CLIENT_SIGMA
    """These two apply after CHANGE_ROUND."""


def create_step(before, after):
    return lambda number: before if number <= CHANGE_ROUND else after


HEALTHY_SCENARIOS = {
    "Constant 2.5": Scenario(create_step(2.5, 2.5)),
    "Constant 6": Scenario(create_step(6, 6)),
    "Constant 0.3": Scenario(create_step(0.3, 0.3)),
    "Falls from 4 to 2": Scenario(lambda number: 2 + 2 * math.exp(-number / 40)),
    "Falls from 4 to 2, and rises to 2.4": Scenario(
        lambda number: 2 + 2 * math.exp(-number / 40) + 0.4 * (number > 200)
    ),
    "Only training, from 2.5 to 3.2": Scenario(create_step(2.5, 3.2), create_step(2.5, 2.5)),
    "15% have a held-out chat": Scenario(create_step(2.5, 2.5), held_out_share=0.15),
    "10% are not finite": Scenario(create_step(2.5, 2.5), diverged_share=0.1),
}
DIVERGING_SCENARIOS = {
    "From 2.5 to 5": Scenario(create_step(2.5, 5)),
    "From 2.5 to 10": Scenario(create_step(2.5, 10)),
    "From 2.5 to 100": Scenario(create_step(2.5, 100)),
    "From 2.5 to 25, widely spread": Scenario(create_step(2.5, 25), client_sigma=1.0),
    "From 2.5 to 300, widely spread": Scenario(create_step(2.5, 300), client_sigma=1.0),
    "Slowly from 2.5 to 5": Scenario(lambda number: 2.5 + max(number - CHANGE_ROUND, 0) / 100),
    "Only held-out, from 2.5 to 4": Scenario(create_step(2.5, 2.5), create_step(2.5, 4)),
    "60% are not finite": Scenario(create_step(2.5, 2.5), diverged_share=0.6),
}
SCENARIOS = HEALTHY_SCENARIOS | DIVERGING_SCENARIOS


@functools.cache
def plan_job(cohort_size, has_noise):
    settings = {"rounds": ROUND_COUNT, "clients_per_round": cohort_size, "fleet_size": 10 * cohort_size}
    return MaskedJob(
        10**7, PrivacyPolicy() if has_noise else DEMO_POLICY, block_count=30, **settings
    ).descriptor


@functools.cache
def encode_population(masking, losses, held_out_share, diverged_share, client_sigma):
    """Return the statistics words of POPULATION_SIZE clients whose mean losses are `losses`."""
    generator, rows = np.random.default_rng(0), []
    factors = generator.lognormal(0, client_sigma, (POPULATION_SIZE, len(losses)))
    for index, client_losses in enumerate((factors / factors.mean(axis=0) * losses).tolist()):
        if index < diverged_share * POPULATION_SIZE:
            client_losses[0] = math.inf
        if index >= held_out_share * POPULATION_SIZE:
            client_losses[1:] = [None] * (len(losses) - 1)
        dithered_losses = encoding.dither_losses(masking, client_losses, generator.random(len(losses)))
        rows.append(encoding.encode_losses(masking, dithered_losses))
    return np.array(rows)


def find_pause_round(name, cohort_size, has_noise, seed, round_count=ROUND_COUNT):
    """Return the round after which the job pauses, or None."""
    scenario, job, generator = SCENARIOS[name], plan_job(cohort_size, has_noise), np.random.default_rng(seed)
    record = replace(create_job()[1], loss_error=estimate_loss_error(job))
    store, history = LossReportStore(job), []
    for number in range(1, round_count + 1):
        version, loss_count = job.get_base_version(number), encoding.count_losses(job, number)
        get_held_out_loss = scenario.get_held_out_loss or scenario.get_train_loss
        losses = (round(scenario.get_train_loss(number), 2), round(get_held_out_loss(version), 2))
        spread = (
            (scenario.diverged_share, scenario.client_sigma) if number > CHANGE_ROUND else (0, CLIENT_SIGMA)
        )
        words = encode_population(job.masking, losses[:loss_count], scenario.held_out_share, *spread)
        levels = generator.multinomial(cohort_size, np.full(POPULATION_SIZE, 1 / POPULATION_SIZE)) @ words
        noise = generator.normal(0, encoding.compute_statistics_deviation(job.masking), levels.size)
        levels += np.rint(noise).astype(np.int64)
        train, held_out = decode_losses(job.masking, levels, cohort_size, loss_count)
        summary = create_summary(
            number,
            assigned_count=cohort_size,
            counted_count=cohort_size,
            train_loss=train.value,
            train_detail=train.detail,
            diverged_count=train.detail.diverged_count,
        )
        released_losses = {} if held_out == MeasuredLoss() else {version: held_out}
        history[-2:] = store.merge_into_summaries([*history[-2:], summary], released_losses)
        if find_divergence(replace(record, history=Log(history))):
            return number
    return None


def describe_pauses(name, rounds):
    paused_rounds = [number for number in rounds if number is not None]
    if name in HEALTHY_SCENARIOS:
        return f"{len(paused_rounds)} pause"
    delays = [number - CHANGE_ROUND for number in paused_rounds]
    delay = f", the others after {statistics.median(delays):.0f} rounds" if delays else ""
    return f"{len(rounds) - len(paused_rounds)} do not pause{delay}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=200)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--cohort-sizes", type=int, nargs="+", default=[100, 2000])
    parser.add_argument("--no-noise", action="store_true")
    parser.add_argument("--scenarios", nargs="+", choices=list(SCENARIOS), default=list(SCENARIOS))
    options = parser.parse_args()
    print(f"| Of {options.seeds} jobs |", *(f"{size:,} a round |" for size in options.cohort_sizes))
    print("|---" * (1 + len(options.cohort_sizes)) + "|")
    with ProcessPoolExecutor(options.processes) as pool:
        for name in options.scenarios:
            cells = []
            for cohort_size in options.cohort_sizes:
                simulate_job = functools.partial(find_pause_round, name, cohort_size, not options.no_noise)
                cells.append(describe_pauses(name, list(pool.map(simulate_job, range(options.seeds)))))
            print(f"| {name} |", *(f"{cell} |" for cell in cells), flush=True)


if __name__ == "__main__":
    main()
