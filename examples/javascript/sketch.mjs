// The sketch of an update's value words (docs/formats.md, "Sketch").

import { createHash } from "node:crypto";

import { openKeystream } from "./keystream.mjs";

const [REPETITION_COUNT, BUCKET_COUNT] = [8, 4159];
const [GROUP_ROWS, ROW_WORDS] = [16, 4096];

/** Return the sums of `words` modulo 2^ringBits, one repetition after another. */
export function computeSketch(words, ringBits, prefix) {
  const challenge = createHash("sha256").update("fedlap sketch 1").update(prefix).digest().subarray(0, 16);
  const [readBytes, sums] = [openKeystream(challenge), new Uint32Array(REPETITION_COUNT * BUCKET_COUNT)];
  for (let start = 0; start < words.length; start += GROUP_ROWS * ROW_WORDS) {
    const group = new Uint32Array(GROUP_ROWS * ROW_WORDS);
    group.set(words.subarray(start, start + group.length));
    const shifts = readBytes(4 * REPETITION_COUNT * GROUP_ROWS);
    for (let repetition = 0; repetition < REPETITION_COUNT; repetition++) {
      const signs = readBytes(2 * (BUCKET_COUNT + 1));
      for (let row = 0; row < GROUP_ROWS; row++) {
        const shift = Math.floor((shifts.readUInt32LE(4 * (repetition * GROUP_ROWS + row)) * BUCKET_COUNT) / 2 ** 32);
        for (let bucket = 0; bucket < BUCKET_COUNT; bucket++) {
          const index = (bucket + shift) % BUCKET_COUNT;
          const word = index < ROW_WORDS ? group[row * ROW_WORDS + index] : 0;
          sums[repetition * BUCKET_COUNT + bucket] += (signs.readUInt16LE(2 * bucket) >> row) & 1 ? ~word : word;
        }
      }
    }
  }
  return sums.map((sum) => sum % 2 ** ringBits);
}
