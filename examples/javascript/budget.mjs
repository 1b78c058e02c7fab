// The privacy budget and its durable ledger (docs/formats.md, "Budget").

import { FULL_NORM_FACTOR } from "./limits.mjs";
import { readRecord, writeRecord } from "./record.mjs";

const DELTA = 1e-6;
const REPORTED_ROUND_COUNT = 2;
const COST_MARGIN = 1e-7;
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

export function computeMaxCost(epsilon, maxDelta = DELTA) {
  if (epsilon === Infinity) return Infinity;
  let [lower, upper] = [0, 700];
  for (let step = 0; step < 100; step++) {
    const cost = (lower + upper) / 2;
    const [ratio, half] = [epsilon / Math.sqrt(cost), Math.sqrt(cost) / 2];
    const delta = computeNormalTail(ratio - half) - Math.exp(epsilon) * computeNormalTail(ratio + half);
    [lower, upper] = delta <= Math.min(maxDelta, DELTA) ? [cost, upper] : [lower, cost];
  }
  return lower;
}

const sumCosts = (jobs) => sumValues(jobs.map((job) => job.cost));

/** The charges of all jobs, by descriptor digest. A file has one instance, and a damaged file throws. */
export class Ledger {
  #path;

  constructor(path) {
    this.#path = path;
    this.jobs = readRecord(path).jobs ?? {};
  }

  saveCharges() {
    writeRecord(this.#path, { jobs: this.jobs });
  }
}

/** The budget of one job with a guarantee. Other jobs may charge its `ledger` at any time. */
export class Budget {
  #ledger;
  #clusterId;
  #charges;
  #descriptor;
  #maxAccountCost;
  #maxTotalCost;
  #statisticsCost;
  #valueCost;
  /** The key holders have counted more than the ledger, which a reinstallation may have deleted. */
  isRefused = false;

  /** An account is a job id, so it belongs to one cluster. A cost without a cluster_id counts in all of them. */
  constructor(ledger, { descriptor, descriptorDigest }, totalEpsilon, clusterId) {
    const { epsilon, delta, account = "", statistics_share: share = 0.5 } = descriptor.masking.guarantee;
    const fullCost = descriptor.masking.noise_multiplier ** -2;
    [this.#statisticsCost, this.#valueCost] = [share * fullCost, (1 - share) * fullCost];
    [this.#ledger, this.#clusterId, this.#descriptor] = [ledger, clusterId, descriptor];
    this.#charges = ledger.jobs[descriptorDigest] ??= { account, cost: 0 };
    this.#charges.round_costs ??= {};
    [this.#maxAccountCost, this.#maxTotalCost] = [computeMaxCost(epsilon, delta), computeMaxCost(totalEpsilon)];
  }

  get #accountCost() {
    const isInCluster = (job) => !job.cluster_id || !this.#clusterId || job.cluster_id === this.#clusterId;
    const isInAccount = (job) => job === this.#charges || (job.account === this.#charges.account && isInCluster(job));
    return sumCosts(Object.values(this.#ledger.jobs).filter(isInAccount));
  }

  get #totalCost() {
    return sumCosts(Object.values(this.#ledger.jobs));
  }

  get #remainingCost() {
    return Math.min(this.#maxAccountCost - this.#accountCost, this.#maxTotalCost - this.#totalCost);
  }

  get isExhausted() {
    return this.isRefused || this.#countRemainingRounds() === 0;
  }

  canAfford(round) {
    if (this.isRefused) return false;
    if (round in this.#charges.round_costs) return true;
    return this.#countRemainingRounds() > 0 && this.#listBlockCharges(round).every(([distance]) => distance > 0);
  }

  /** Return the update's norm_factor, once the charge is durable. A failed write charges nothing. canAfford must hold. */
  chargeRound(round) {
    const { round_costs: roundCosts } = this.#charges;
    const { noise_correlation: correlation = 0, spending_exponent: exponent = 1 } = this.#descriptor.masking.guarantee;
    const getSquare = (cost) => Math.max(cost - this.#statisticsCost, 0) / this.#valueCost;
    const squares = this.#listBlockCharges(round).map(([distance, cost]) => correlation ** (2 * distance) * getSquare(cost));
    const overlap = Math.sqrt(sumValues(squares));
    const computeNormFactor = (cost) =>
      FULL_NORM_FACTOR * Math.min(Math.max(Math.sqrt(overlap ** 2 + getSquare(cost)) - overlap, 0), 1);
    if (round in roundCosts) return Math.round(computeNormFactor(roundCosts[round]));

    // The key holders may have counted more than this client, and the plan has used their remainder.
    const { planned_rounds: plannedCount = 1e9, budget_per_round: roundBudget = 1 } = this.#descriptor.masking.guarantee;
    const costs = Object.values(roundCosts);
    const partCount = plannedCount - (costs.length % plannedCount);
    const budget = Math.min(this.#remainingCost, (costs.length + partCount) * roundBudget - sumValues(costs));
    const clientCount = Math.min(this.#countRemainingRounds(), partCount);
    // The open round before this one may be assigned later.
    const { rounds: lastRound, overlap: hasOverlap = true } = this.#descriptor.spec;
    const firstRound = Math.max(hasOverlap ? round - 1 : round, 1);
    const paidCount = Object.keys(roundCosts).filter((other) => other >= firstRound).length;
    const jobCount = Math.max(lastRound - firstRound + 1 - paidCount, 1);
    const valueBudget = budget * (1 - COST_MARGIN) - Math.min(clientCount, jobCount) * this.#statisticsCost;
    const share = Math.max(1 - (1 - 1 / clientCount) ** exponent, 1 / jobCount);
    const normFactor = Math.floor(computeNormFactor(this.#statisticsCost + share * valueBudget));
    const norm = normFactor / FULL_NORM_FACTOR;
    const { cost: previousCost, cluster_id: previousClusterId } = this.#charges;
    roundCosts[round] = this.#statisticsCost + this.#valueCost * norm * (norm + 2 * overlap);
    this.#charges.cost += roundCosts[round];
    this.#charges.cluster_id = this.#clusterId;
    try {
      this.#ledger.saveCharges();
    } catch (error) {
      delete roundCosts[round];
      Object.assign(this.#charges, { cost: previousCost, cluster_id: previousClusterId });
      throw error;
    }
    return normFactor;
  }

  /** Return the `budget` of a check-in. */
  createReport() {
    if (this.isRefused) return { remaining_cost: 0 };
    return {
      remaining_cost: Math.max(this.#remainingCost, 0),
      remaining_rounds: this.#countRemainingRounds(),
      paid_rounds: Object.keys(this.#charges.round_costs).map(Number).slice(-REPORTED_ROUND_COUNT), // Integer keys ascend.
      spent_cost: this.#accountCost,
      spent_total_cost: this.#maxTotalCost < Infinity ? this.#totalCost : undefined,
    };
  }

  #countRemainingRounds() {
    const [{ spec, masking }, costs] = [this.#descriptor, Object.values(this.#charges.round_costs)];
    const budget = this.#remainingCost + sumValues(costs);
    const roundCount = Math.min(budget / (masking.guarantee.budget_per_round ?? 1), spec.rounds);
    const count = Math.floor(Math.min(roundCount - costs.length, this.#remainingCost / this.#statisticsCost));
    return count > 0 ? count : 0;
  }

  /** Return [passes before `round`, cost] for the other charged rounds of its block. */
  #listBlockCharges(round) {
    return Object.entries(this.#charges.round_costs)
      .map(([other, cost]) => [(round - other) / this.#descriptor.layout.blocks.length, cost])
      .filter(([distance]) => distance !== 0 && Number.isInteger(distance));
  }
}
