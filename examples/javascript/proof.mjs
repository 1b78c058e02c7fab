// The proof that an update's norm is within its limits (docs/formats.md, "Norm proof").

import { createHmac } from "node:crypto";

import { createExtension, MODULUS, reduceElement } from "./field.mjs";
import { openKeystream } from "./keystream.mjs";
import { computeIntegerRoot } from "./limits.mjs";
import { computeSketch } from "./sketch.mjs";

export const [FIRST_STATISTICS_WORD, FIRST_VALUE_WORD] = [38, 128];
const [ROW_COUNT, ROW_SUMS, COLUMN_COUNT] = [256, 131, 393];
const [SLACK_BITS, BIT_COLUMN_SIZE, ELEMENT_COUNT] = [48, 128, 862];

const [extendColumn, extendBitColumn] = [ROW_COUNT, BIT_COLUMN_SIZE].map(createExtension);

function generateElements(seed, count) {
  const [readBytes, elements] = [openKeystream(seed), []];
  while (elements.length < count) {
    const element = readBytes(8).readBigUInt64LE();
    if (element < MODULUS) elements.push(element);
  }
  return elements;
}

/** These two return the square that a server's `sum` adds, and then its three elements. */
function splitAggregatorSum(sum, ringBits) {
  const residue = BigInt.asIntN(ringBits, sum);
  const isNegative = BigInt(residue < 0n);
  return [residue ** 2n, 2n * residue, (2n << BigInt(ringBits)) * residue * isNegative, isNegative];
}

function splitKeyHolderSum(sum, ringBits) {
  const ringSize = 1n << BigInt(ringBits);
  const shifted = BigInt.asIntN(ringBits, ringSize / 4n - sum);
  const [mask, isNegative] = [shifted - ringSize / 4n, BigInt(shifted < 0n)];
  return [mask ** 2n, mask, isNegative, (2n * ringSize * mask + ringSize ** 2n) * isNegative];
}

/** Return one server's `columns`, and its sums of `squares` over the sketch and over the statistics. */
function fillMatrix(words, ringBits, prefix, wireSeeds, splitSum) {
  const shift = ringBits === 32 ? 8 : 0;
  const columns = wireSeeds.map((seed) => [seed, ...Array(ROW_COUNT - 1).fill(0n)]);
  function fillRows(firstRow, sums) {
    let squareSum = 0n;
    sums.forEach((sum, index) => {
      const [square, ...elements] = splitSum(BigInt(sum >>> shift), ringBits - shift);
      const row = firstRow + Math.floor(index / ROW_SUMS);
      elements.forEach((element, part) => (columns[part * ROW_SUMS + (index % ROW_SUMS)][row] = element));
      squareSum += square;
    });
    return squareSum;
  }
  const sketch = computeSketch(words.subarray(FIRST_VALUE_WORD), ringBits, prefix);
  const statistics = words.subarray(FIRST_STATISTICS_WORD, FIRST_VALUE_WORD);
  return { columns, squares: [fillRows(1, sketch), fillRows(ROW_COUNT - 1, statistics)] };
}

/** Return T2 and S2 for the circuit. */
export function narrowLimits({ sketchLimit, statisticsLimit }, ringBits) {
  if (ringBits < 32) return [sketchLimit, statisticsLimit];
  return [(computeIntegerRoot(sketchLimit) / 256n + 184n) ** 2n, (computeIntegerRoot(statisticsLimit) / 256n + 7n) ** 2n];
}

/** Return the proof's bytes, or null if a slack is too large. `masks` and `maskedWords` are modulo 2^ringBits. */
export function createProof({ masks, maskedWords, maskSeed }, ringBits, limits, prefix, proofSeed) {
  const keyHolderSeed = createHmac("sha256", maskSeed).update("fedlap proof 1").update(prefix).digest().subarray(0, 16);
  const [aggregatorBitSeed, ...aggregatorSeeds] = generateElements(proofSeed, 1 + COLUMN_COUNT);
  const [keyHolderBitSeed, ...keyHolderSeeds] = generateElements(keyHolderSeed, 1 + COLUMN_COUNT + ELEMENT_COUNT);
  const share = keyHolderSeeds.splice(COLUMN_COUNT);
  const aggregator = fillMatrix(maskedWords, ringBits, prefix, aggregatorSeeds, splitAggregatorSum);
  const keyHolder = fillMatrix(masks, ringBits, prefix, keyHolderSeeds, splitKeyHolderSum);

  const products = Array(2 * ROW_COUNT - 1).fill(0n);
  for (let column = 0; column < COLUMN_COUNT; column++) {
    const [first, second] = [aggregator, keyHolder].map(({ columns }) => extendColumn(columns[column]));
    for (let index = 0; index < products.length; index++) products[index] += first[index] * second[index];
  }

  const rowSums = products.filter((_, index) => index > 0 && index % 2 === 0);
  const crossTerms = [rowSums.slice(0, -1).reduce((total, sum) => total + sum), rowSums.at(-1)];
  const slacks = narrowLimits(limits, ringBits).map((limit, index) =>
    reduceElement(limit - aggregator.squares[index] - keyHolder.squares[index] - crossTerms[index]),
  );
  if (slacks.some((slack) => slack >= 2 ** SLACK_BITS)) return null;
  const bits = slacks.flatMap((slack) => Array.from({ length: SLACK_BITS }, (_, index) => (slack >> BigInt(index)) & 1n));
  const bitColumn = [aggregatorBitSeed + keyHolderBitSeed, ...bits, ...Array(BIT_COLUMN_SIZE - 1 - bits.length).fill(0n)];
  const bitProducts = extendBitColumn(bitColumn).map((value) => value * (value - 1n));

  const elements = Buffer.alloc(8 * ELEMENT_COUNT);
  [...products, ...bitProducts.slice(0, -1), ...bits].forEach((element, index) => {
    elements.writeBigUInt64LE(reduceElement(element - share[index]), 8 * index);
  });
  return Buffer.concat([proofSeed, elements]);
}
