// The statistics words of an update (docs/formats.md, "Statistics").

import { createHmac } from "node:crypto";

export const SET_COUNT = 3;
export const SET_WORD_COUNT = 30;
const WORD_COUNTS = [1, 1, 8, 1, 4, 4, 1, 4, 3, 3];
const NOISY_AMPLITUDES = [0, 2, 4, 4, 8, 0, 8, 2, 2, 2];
export const FIELD_COUNT = WORD_COUNTS.length;

function normalise(value, low, high) {
  return Number.isNaN(value) ? -1 : Math.max(-1, Math.min((2 * value - low - high) / (high - low), 1));
}

function listFields({ trainLoss = null, relativeDifference = null, shares = [0, 0, 0] }, hasNoise) {
  const shareFields = shares.map((share) => normalise(share, 0, 1));
  if (![trainLoss ?? 0, relativeDifference ?? 0].every(Number.isFinite)) return [1, 0, 0, 0, 0, 0, 1, ...shareFields];
  const lossFields = trainLoss === null ? [0, 0] : [1, normalise(trainLoss, ...(hasNoise ? [0, 8] : [-16384, 16384]))];
  const difference = normalise(relativeDifference ?? 0, -1, 1);
  return [1, ...lossFields, Number(relativeDifference !== null), difference, difference ** 2, 0, ...shareFields];
}

function splitField(value, length) {
  let remainder = Math.round(value * 4 * 16 ** (length - 1));
  return Array.from({ length }, () => {
    const previous = remainder;
    remainder = Math.floor((previous + 8) / 16);
    return previous - 16 * remainder || 0;
  });
}

/**
 * Return the words of the client's own set. `statistics` has `trainLoss`, `relativeDifference`, which is the loss
 * difference over its clip, and the `shares` of steps, tokens and targets.
 */
export function encodeStatistics(statistics, masking, uniforms) {
  return listFields(statistics, Boolean(masking.guarantee)).flatMap((value, index) => {
    if (!masking.guarantee) return splitField(value, WORD_COUNTS[index]);
    const amplitude = NOISY_AMPLITUDES[index] * Math.floor(masking.max_level / 8);
    return Array(WORD_COUNTS[index]).fill(0).fill(Math.floor(value * amplitude + uniforms[index]), 0, 1);
  });
}

export function computeSetIndex(masking, descriptorDigest, credential) {
  if ((masking.evaluation_set_count ?? 1) === 1) return 0;
  const claims = JSON.parse(Buffer.from(credential.split(".")[1], "base64url"));
  return createHmac("sha256", claims.set_key || claims.jti).update(descriptorDigest).digest().readUInt32LE() % SET_COUNT;
}
