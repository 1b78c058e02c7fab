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

/** Return the factor on the blinding and the limits of a committed update. Above 1, the sums are over buckets. */
export const computeSumFactor = (formatVersion, levelCount) =>
  formatVersion === 6 ? Math.sqrt(Math.max(levelCount / SAMPLE_COUNT, 1)) : 1;

/** Return the words before the levels, and then the buckets. */
function sumBuckets(seed, words) {
  const statistics = words.subarray(FIRST_STATISTICS_WORD, FIRST_VALUE_WORD);
  const drawCount = words.length + Math.floor((words.length - FIRST_VALUE_WORD - 1) / SAMPLE_COUNT) * statistics.length;
  const [keystream, sums] = [generateKeystream(seed, 2 * drawCount), new Int32Array(FIRST_VALUE_WORD + SAMPLE_COUNT)];
  sums.set(words.subarray(0, FIRST_VALUE_WORD));
  for (let index = FIRST_VALUE_WORD; index < drawCount; index++) {
    const draw = keystream.readUInt16LE(2 * index);
    const word = index < words.length ? words[index] : statistics[(index - words.length) % statistics.length];
    sums[FIRST_VALUE_WORD + (((draw >> 1) * SAMPLE_COUNT) >> 15)] += draw & 1 ? word : -word;
  }
  return sums;
}

/** Return the signed sums of each array of `wordArrays`: SUM_COUNT for candidate 0, then for candidate 1, and so on. */
export function computeCandidateSums(header, wordArrays) {
  const digest = createHash("sha256").update(header).digest();
  const hasBuckets = computeSumFactor(header[4], wordArrays[0].length - FIRST_VALUE_WORD) > 1;
  const keystream = generateKeystream(digest.subarray(0, 16), 4 * (CANDIDATE_COUNT + 1) * DRAW_COUNT);
  return wordArrays.map((allWords) => {
    const words = hasBuckets ? sumBuckets(digest.subarray(16), allWords) : allWords;
    const valueCount = words.length - FIRST_VALUE_WORD;
    const sums = Float64Array.from({ length: CANDIDATE_COUNT * SUM_COUNT }, (_, index) => words[index % SUM_COUNT]);
    for (let candidate = 0; candidate < CANDIDATE_COUNT; candidate++) {
      for (let sample = 0; sample < DRAW_COUNT; sample++) {
        const draw = keystream.readUInt32LE(4 * ((candidate + 1) * DRAW_COUNT + sample));
        let index = FIRST_STATISTICS_WORD + sample - SAMPLE_COUNT;
        if (sample < SAMPLE_COUNT) {
          if (!hasBuckets && draw % 32 === 0) continue;
          const position = Math.floor((sample + (draw >>> 8) / 2 ** 24) * (valueCount / SAMPLE_COUNT));
          index = FIRST_VALUE_WORD + Math.min(position, valueCount - 1);
        }
        const sumIndex = hasBuckets ? (keystream[4 * sample] & 28) | (draw & 3) : keystream[4 * sample] % SUM_COUNT;
        sums[candidate * SUM_COUNT + sumIndex] += draw & 128 ? words[index] : -words[index];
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
