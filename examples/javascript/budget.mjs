// The privacy budget and its durable ledger (docs/formats.md, "Budget").

import { readRecord, writeRecord } from "./record.mjs";

const DELTA = 1e-6;
const REPORTED_ROUND_COUNT = 5;
const INTEGRATION_POINTS = 1000;

const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);

/** Return Phi(-x) by Craig's integral, because JavaScript has no erfc. */
function computeNormalTail(x) {
  const terms = Array.from({ length: INTEGRATION_POINTS }, (_, index) =>
    Math.exp(-((x / Math.sin((Math.PI * (index + 0.5)) / (2 * INTEGRATION_POINTS))) ** 2) / 2),
  );
  const tail = sumValues(terms) / (2 * INTEGRATION_POINTS);
  return x < 0 ? 1 - tail : tail;
}

export function computeMaxCost(epsilon) {
  if (epsilon === Infinity) return Infinity;
  let [lower, upper] = [0, 700];
  for (let step = 0; step < 100; step++) {
    const cost = (lower + upper) / 2;
    const [ratio, half] = [epsilon / Math.sqrt(cost), Math.sqrt(cost) / 2];
    const delta = computeNormalTail(ratio - half) - Math.exp(epsilon) * computeNormalTail(ratio + half);
    [lower, upper] = delta <= DELTA ? [cost, upper] : [lower, cost];
  }
  return lower;
}

/** Return what an update for `round` adds to the cost of the rounds `chargedRounds`. */
export function computeRoundCost({ layout, masking }, chargedRounds, round) {
  if (chargedRounds.includes(round)) return 0;
  const passes = chargedRounds.map((other) => Math.abs(other - round) / layout.blocks.length);
  const overlaps = passes.filter(Number.isInteger).map((count) => (masking.guarantee.noise_correlation ?? 0) ** count);
  return (1 + 2 * sumValues(overlaps)) / masking.noise_multiplier ** 2;
}

/** The budget of one job with a guarantee. The file at `ledgerPath` covers all jobs; a damaged one throws. */
export class Budget {
  #ledgerPath;
  #jobs;
  #charges;
  #descriptor;
  #remainingCost;
  /** The key holders have counted more than the ledger, which a reinstallation may have deleted. */
  isRefused = false;

  /** An account is a job id, so it belongs to one cluster. A cost without a cluster_id counts in all of them. */
  constructor(ledgerPath, { descriptor, descriptorDigest }, totalEpsilon, clusterId) {
    const { epsilon, account = "" } = descriptor.masking.guarantee;
    [this.#ledgerPath, this.#jobs, this.#descriptor] = [ledgerPath, readRecord(ledgerPath).jobs ?? {}, descriptor];
    this.#charges = this.#jobs[descriptorDigest] ??= { account, cost: 0, rounds: [] };
    this.#charges.cluster_id = clusterId;
    const allJobs = Object.values(this.#jobs);
    const jobs = allJobs.filter((job) => !job.cluster_id || !clusterId || job.cluster_id === clusterId);
    this.#remainingCost = Math.min(
      computeMaxCost(epsilon) - sumValues(jobs.filter((job) => job.account === account).map((job) => job.cost)),
      computeMaxCost(totalEpsilon) - sumValues(allJobs.map((job) => job.cost)),
    );
  }

  get isExhausted() {
    return this.isRefused || computeRoundCost(this.#descriptor, [], 1) > this.#remainingCost;
  }

  canAfford(round) {
    if (this.isRefused) return false;
    return computeRoundCost(this.#descriptor, this.#charges.rounds, round) <= Math.max(this.#remainingCost, 0);
  }

  /** Return once the charge is durable. */
  chargeRound(round) {
    const cost = computeRoundCost(this.#descriptor, this.#charges.rounds, round);
    this.#remainingCost -= cost;
    this.#charges.cost += cost;
    this.#charges.rounds = [...new Set([...this.#charges.rounds, round])].sort((first, second) => first - second);
    writeRecord(this.#ledgerPath, { jobs: this.#jobs });
  }

  /** Return the `budget` of a check-in. */
  createReport(manifestVersion) {
    if (this.isRefused) return { remaining_cost: 0 };
    const { rounds } = this.#charges;
    return {
      remaining_cost: Math.max(this.#remainingCost, 0),
      charged_count: rounds.length,
      last_charged_round: rounds.at(-1) ?? 0,
      next_costs: Array.from({ length: REPORTED_ROUND_COUNT }, (_, index) =>
        computeRoundCost(this.#descriptor, rounds, manifestVersion + 1 + index),
      ),
    };
  }
}
