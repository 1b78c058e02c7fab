"""How often a private job pauses itself, with and without a rise of its loss, and with one forging client.

    python -m benchmarks.privacy.self_pause --fleets 2000/20000 --rises 0.2
    python -m benchmarks.privacy.self_pause --fleets 100/1000 100/300 --scenarios step --rises 0.4 0.6

A job has 300 rounds of 30 blocks and the default policy. The losses and the turnover of the cohort are
synthetic. The plan, the sets, the encoding, the noise, the decoding and the decision are the product's.
"""

import argparse
import functools
import math
import statistics
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

import numpy as np

from fedlap.aggregation.evaluation.evaluation_sets import compute_set_index
from fedlap.aggregation.evaluation.statistics import (
    FIELD_COUNT,
    SET_WORD_COUNT,
    compute_difference_clip,
    decode_statistics,
    encode_statistics,
)
from fedlap.aggregation.masking.masked_format import (
    FIRST_STATISTICS_SUM,
    FIRST_VALUE_SUM,
)
from fedlap.aggregation.privacy.noise import generate_noise
from fedlap.aggregation.proof.limits import compute_max_statistics_norm
from fedlap.coordinator.feedback.quality import assess_quality
from fedlap.protocol.evaluation import get_measured_evaluation
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.protocol.statistics import ClientStatistics
from tests.coordinator.jobs import create_summary
from tests.support.masking import MaskedJob
from tests.support.statistics import create_credential

ROUND_COUNT = 300
BLOCK_COUNT = 30
MEAN_TENURE_ROUNDS = 30
# A client's difference is the model's times a log-normal factor, plus a Gaussian offset. Both persist.
FACTOR_SIGMA = 0.4
OFFSET_DEVIATION_NATS = 0.15
# Clients look their words up among this many encoded differences, and the two rows after them.
GRID_SIZE = 129
UNEVALUATED_ROW, DIVERGED_ROW = GRID_SIZE, GRID_SIZE + 1


class Scenario(NamedTuple):
    description: str
    has_gain: bool = True
    rise_rounds: int = 0
    """The rise takes this many rounds, and begins between rounds 50 and 150. 0 is no rise."""
    transient_rise: float = 0.0
    """It builds up over the first pass, and is gone at the end."""
    held_out_share: float = 0.9
    diverged_share: float = 0.0
    """From the same round on."""


SCENARIOS = {
    "learning": Scenario("Learns"),
    "flat": Scenario("Learns nothing", has_gain=False),
    "sparse": Scenario("Learns nothing, and 15% evaluate", has_gain=False, held_out_share=0.15),
    "transient": Scenario("Learns, after its noise has cost 0.15", transient_rise=0.15),
    "minority": Scenario("10% are not finite", diverged_share=0.1),
    "majority": Scenario("All are not finite", diverged_share=1.0),
    "step": Scenario("Learns, then rises at once", rise_rounds=1),
    "ramp": Scenario("Learns, then rises over one pass", rise_rounds=BLOCK_COUNT),
}


class Outcome(NamedTuple):
    pause_delay: int | None
    """Rounds from the start of the rise. None if the job finished."""
    covers_gain: bool | None = None
    """Whether a finished job's interval holds the fleet's mean. None if it states no gain."""
    gain_error: float | None = None


@functools.cache
def plan_job(cohort_size, fleet_size):
    """Return the descriptor, and the set of each client."""
    settings = {"rounds": ROUND_COUNT, "clients_per_round": cohort_size, "fleet_size": fleet_size}
    job = MaskedJob(10**8, PrivacyPolicy(), block_count=BLOCK_COUNT, **settings)
    indices = [compute_set_index(job.masking, job.digest, create_credential(i)) for i in range(fleet_size)]
    return job.descriptor, np.array(indices)


@functools.cache
def encode_rows(fleet, round_number):
    job, generator = plan_job(*fleet)[0], np.random.default_rng(round_number)
    evaluation = get_measured_evaluation(job, round_number)
    clip = compute_difference_clip(job, evaluation) if evaluation else 1.0
    rows = [
        ClientStatistics(train_loss=2.5, loss_difference=difference, step_share=0.8)
        for difference in (*np.linspace(-clip, clip, GRID_SIZE), None, math.inf)
    ]
    return np.array(
        [encode_statistics(job, round_number, row, generator.random(FIELD_COUNT)) for row in rows]
    )


def forge_words(job, rows, sign):
    """Return words of the largest norm that passes the norm proof, for (+1) or against (-1) a pause."""
    direction = rows[GRID_SIZE - 1] - rows[GRID_SIZE // 2] + rows[DIVERGED_ROW] - rows[UNEVALUATED_ROW]
    factor = sign * compute_max_statistics_norm(job.masking) / np.linalg.norm(direction)
    return np.rint(factor * direction).astype(np.int64)


def simulate_job(scenario, fleet, rise, forger_sign, seed):
    """`fleet` is the cohort's and the fleet's size. The forger is client 0, and is in every round."""
    (job, set_indices), (cohort_size, fleet_size) = plan_job(*fleet), fleet
    generator, versions = np.random.default_rng(seed), np.arange(ROUND_COUNT + 1)
    start_round = int(generator.integers(50, 151))
    # docs/quality.md has the gain of 2,000 clients a round.
    losses = -(0.7 if cohort_size >= 1000 else 0.15) * scenario.has_gain * np.log1p(versions) / np.log1p(300)
    losses += np.interp(versions, (0, BLOCK_COUNT, ROUND_COUNT), (0, scenario.transient_rise, 0))
    if scenario.rise_rounds:
        losses[start_round:] = losses[start_round - 1]
        losses += rise * np.clip((versions - start_round + 1) / scenario.rise_rounds, 0, 1)
    factors = generator.lognormal(-(FACTOR_SIGMA**2) / 2, FACTOR_SIGMA, fleet_size)
    offsets = generator.normal(0, OFFSET_DEVIATION_NATS, fleet_size)
    has_held_out = generator.random(fleet_size) < scenario.held_out_share
    diverges = generator.random(fleet_size) < scenario.diverged_share
    clients, join_versions = np.arange(fleet_size), np.zeros(fleet_size, int)
    client_rows, rows, history, true_gains = (
        np.full(fleet_size, UNEVALUATED_ROW),
        encode_rows(fleet, 1),
        [],
        {},
    )
    for number in range(1, ROUND_COUNT + 1):
        count = min(generator.binomial(cohort_size - 1, 1 / MEAN_TENURE_ROUNDS), fleet_size - cohort_size)
        leaving = 1 + generator.choice(cohort_size - 1, count, replace=False)
        joining = cohort_size + generator.choice(fleet_size - cohort_size, count, replace=False)
        clients[leaving], clients[joining] = clients[joining], clients[leaving]
        join_versions[clients[leaving]] = job.get_base_version(number)
        client_rows[clients[leaving]] = UNEVALUATED_ROW
        if evaluation := get_measured_evaluation(job, number):
            # A client holds no version between 0 and the one at which it joined.
            references = np.maximum(join_versions, evaluation.reference_version)
            references *= evaluation.reference_version > 0
            clip, rows = compute_difference_clip(job, evaluation), encode_rows(fleet, number)
            differences = factors * (losses[evaluation.candidate_version] - losses[references]) + offsets
            differences = differences.clip(-clip, clip)
            grid_rows = np.rint((differences / clip + 1) * (GRID_SIZE // 2)).astype(int)
            client_rows = np.where(has_held_out, grid_rows, UNEVALUATED_ROW)
            if evaluation.kind == "total":
                true_gains[evaluation.candidate_version] = -differences[has_held_out].mean()
        honest = clients[abs(forger_sign) : cohort_size]
        sent_rows = np.where(diverges[honest] & (number >= start_round), DIVERGED_ROW, client_rows[honest])
        sums = generate_noise(job, seed.to_bytes(32), number, FIRST_STATISTICS_SUM, FIRST_VALUE_SUM)
        sums = sums.reshape(-1, SET_WORD_COUNT)
        row_counts = np.bincount(set_indices[honest] * len(rows) + sent_rows, minlength=len(sums) * len(rows))
        sums += row_counts.reshape(len(sums), -1) @ rows
        sums[set_indices[0]] += forge_words(job, rows, forger_sign)
        history.append(create_summary(number, statistics=decode_statistics(job, number, sums, cohort_size)))
        if (quality := assess_quality(job, history)).divergence:
            return Outcome(number - start_round)
    if (gain := quality.gain) is None:
        return Outcome(None)
    gains = [value for version, value in true_gains.items() if gain.first_version <= version <= gain.version]
    return Outcome(None, abs(gain.value - statistics.fmean(gains)) <= gain.error, gain.error)


def describe_outcomes(outcomes, should_pause):
    delays = [item.pause_delay for item in outcomes if item.pause_delay is not None]
    if should_pause:
        delays = [delay for delay in delays if delay >= 0]
        return f"{len(delays)}, after {statistics.median(delays):.0f} rounds" if delays else "0"
    stated = [item for item in outcomes if item.gain_error is not None]
    error = statistics.median([item.gain_error for item in stated] or [math.nan])
    covered_count = sum(item.covers_gain for item in stated)
    return f"{len(delays)}; gain within ±{error:.2f} in {covered_count} of {len(stated)}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", type=int, default=200)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--fleets", nargs="+", default=["2000/20000"], help="COHORT_SIZE/FLEET_SIZE")
    parser.add_argument("--rises", type=float, nargs="+", default=[0.2], help="in nats")
    parser.add_argument("--scenarios", nargs="+", choices=list(SCENARIOS), default=list(SCENARIOS))
    options = parser.parse_args()
    print(f"| Fleet | Job | Pauses in {options.seeds} jobs | With a forger |\n|---|---|---|---|")
    with ProcessPoolExecutor(options.processes) as pool:
        for fleet_text in options.fleets:
            fleet = tuple(map(int, fleet_text.split("/")))
            for scenario in map(SCENARIOS.get, options.scenarios):
                should_pause = scenario.rise_rounds > 0 or scenario.diverged_share > 0.5
                for rise in options.rises if scenario.rise_rounds else [0.0]:
                    cells = [fleet_text, scenario.description + (f" by {rise:g}" if rise else "")]
                    for forger_sign in (0, -1 if should_pause else 1):
                        run_job = functools.partial(simulate_job, scenario, fleet, rise, forger_sign)
                        outcomes = list(pool.map(run_job, range(options.seeds)))
                        cells.append(describe_outcomes(outcomes, should_pause))
                    print(f"| {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
