// The integer limits on an update (docs/formats.md, "Limits").

import { countStripeValues } from "./stripes.mjs";

export const FULL_NORM_FACTOR = 65536;

const findMinimum = (...values) => values.reduce((first, second) => (first < second ? first : second));

export function computeIntegerRoot(square) {
  let root = BigInt(Math.floor(Math.sqrt(Number(square)))) + 1n;
  while (root * root > square) root--;
  return root;
}

/** Return the specification's B, s, T2 and S2 as BigInts. */
export function computeLimits(masking, { parameterCount, stripeCount, normFactor = FULL_NORM_FACTOR }) {
  const { valueCount, wordCount } = countStripeValues(parameterCount, stripeCount);
  const maxLevel = BigInt(masking.max_level);
  const clipLevel = BigInt(Math.floor(256 * masking.clip_level));
  const maxNorm = (clipLevel * BigInt(normFactor) * computeIntegerRoot(BigInt(valueCount) << 16n)) >> 32n;
  const rowCount = (BigInt(wordCount) + 4095n) / 4096n;
  const deviation = findMinimum(maxNorm / 64n + 1n + 6n * maxLevel, computeIntegerRoot(maxLevel ** 2n * rowCount) + 1n, maxNorm);
  const sketchLimit = findMinimum(
    8n * maxNorm ** 2n + 34n * maxNorm * deviation + 72n * deviation ** 2n,
    8n * rowCount * maxNorm ** 2n,
  );
  return { maxNorm, deviation, sketchLimit, statisticsLimit: masking.guarantee ? 112n * (maxLevel / 8n) ** 2n : 1440n };
}

/** Return whether the proof of every honest update of `fields` passes, so that its verdict reveals nothing. */
export function hasSafeLimits(masking, fields) {
  if (!(masking.clip_level <= 1024 && masking.max_level <= 8 * masking.clip_level)) return false;
  const { deviation, sketchLimit } = computeLimits(masking, fields);
  const bounds = [computeIntegerRoot(sketchLimit), 22n * deviation, 2 * masking.max_level];
  return bounds.every((bound) => bound < 2 ** (masking.ring_bits - 1));
}
