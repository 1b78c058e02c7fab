// The candidate sums of the range check, and their tags (docs/formats.md, "Candidate sums").

import { createCipheriv, createHash, hkdfSync } from "node:crypto";

export const SUM_COUNT = 32;
export const GROUP_SIZE = 4;
const CANDIDATE_COUNT = 32;
const SAMPLE_COUNT = 21845;
const FIRST_STATISTICS_WORD = 70;
const FIRST_VALUE_WORD = 160;
const DRAW_COUNT = SAMPLE_COUNT + FIRST_VALUE_WORD - FIRST_STATISTICS_WORD;

export const addValues = (values) => values.reduce((total, value) => total + value);

export const generateKeystream = (seed, length) =>
  createCipheriv("aes-128-ctr", seed, Buffer.alloc(16)).update(Buffer.alloc(length));

/** Return the signed sums of each array of `wordArrays`: SUM_COUNT for candidate 0, then for candidate 1, and so on. */
export function computeCandidateSums(header, wordArrays) {
  const seed = createHash("sha256").update(header).digest().subarray(0, 16);
  const keystream = generateKeystream(seed, 4 * (CANDIDATE_COUNT + 1) * DRAW_COUNT);
  return wordArrays.map((words) => {
    const valueCount = words.length - FIRST_VALUE_WORD;
    const sums = Float64Array.from({ length: CANDIDATE_COUNT * SUM_COUNT }, (_, index) => words[index % SUM_COUNT]);
    for (let candidate = 0; candidate < CANDIDATE_COUNT; candidate++) {
      for (let sample = 0; sample < DRAW_COUNT; sample++) {
        const draw = keystream.readUInt32LE(4 * ((candidate + 1) * DRAW_COUNT + sample));
        let index = FIRST_STATISTICS_WORD + sample - SAMPLE_COUNT;
        if (sample < SAMPLE_COUNT) {
          if (draw % 32 === 0) continue;
          const position = Math.floor((sample + (draw >>> 8) / 2 ** 24) * (valueCount / SAMPLE_COUNT));
          index = FIRST_VALUE_WORD + Math.min(position, valueCount - 1);
        }
        sums[candidate * SUM_COUNT + (keystream[4 * sample] % SUM_COUNT)] += draw & 128 ? words[index] : -words[index];
      }
    }
    return sums;
  });
}

/** Return the largest RMS that a selection gives the single sums, and the groups' normalised totals. */
export function computeWorstRms(sums) {
  return [(group) => addValues(group.map((sum) => sum * sum)), (group) => addValues(group) ** 2].map((computeSquare) => {
    const squares = new Float64Array(SUM_COUNT);
    for (let start = 0; start < sums.length; start += GROUP_SIZE) {
      const square = computeSquare(sums.subarray(start, start + GROUP_SIZE));
      squares[start % SUM_COUNT] = Math.max(squares[start % SUM_COUNT], square);
    }
    return Math.sqrt(addValues(squares) / SUM_COUNT);
  });
}

export function computeTagTable(maskedSums, ringBits, maskSeed) {
  const [key, modulus] = [Buffer.from(hkdfSync("sha256", maskSeed, "", "range tags", 16)), 2 ** ringBits];
  const cipher = createCipheriv("aes-128-ecb", key, null);
  const tags = Array.from(maskedSums, (sum, index) => {
    const message = Buffer.alloc(16);
    message.set([index % SUM_COUNT, Math.floor(index / SUM_COUNT)]);
    message.writeUInt32LE(((sum % modulus) + modulus) % modulus, 2);
    return cipher.update(message).subarray(0, 4);
  });
  return Buffer.concat(tags);
}
