// The update encoder (src/fedlap/codec/README.md, "Plain update").

import { decodeFloat, encodeFloat } from "./floats.mjs";
import { encodeStatistics } from "./statistics.mjs";

const HEADER_BYTES = 96;
const CHUNK_VALUES = 65536;
const GROUP_VALUES = 128;

/** Encode the Float32Array `delta`. `drawUniform` returns numbers in [0, 1). */
export function encodeUpdate(delta, { bits, stepCount, weight, baseDigest, round, statistics = {} }, drawUniform = Math.random) {
  const header = Buffer.alloc(HEADER_BYTES);
  header.write("FLUP");
  header.writeUInt8(1, 4);
  header.writeUInt8(bits, 5);
  header.writeUInt32LE(delta.length, 8);
  header.writeUInt32LE(stepCount, 12);
  header.writeBigInt64LE(BigInt(weight), 16);
  header.write(baseDigest, 24, "hex");
  header.writeUInt32LE(round, 56);
  header.set(encodeStatistics(statistics), 60);
  const chunks = splitValues(delta, CHUNK_VALUES).map((chunk) =>
    bits === 16 ? encodePlainChunk(chunk) : encodeQuantisedChunk(chunk, bits, drawUniform),
  );
  return Buffer.concat([header, ...chunks]);
}

function splitValues(values, size) {
  const length = Math.ceil(values.length / size);
  return Array.from({ length }, (_, index) => values.subarray(index * size, (index + 1) * size));
}

function encodePlainChunk(chunk) {
  const bytes = Buffer.alloc(2 * chunk.length);
  chunk.forEach((value, index) => bytes.writeUInt16LE(encodeFloat(value, "bfloat16"), 2 * index));
  return bytes;
}

function encodeQuantisedChunk(chunk, bits, drawUniform) {
  const maxLevel = 2 ** bits - 1;
  const groupBytes = 16 * bits;
  const groups = splitValues(chunk, GROUP_VALUES);
  const scales = Buffer.alloc(2 * groups.length);
  const codes = Buffer.alloc(groupBytes * groups.length);
  groups.forEach((group, groupIndex) => {
    const scaleBits = encodeFloat(Math.max(...group.map(Math.abs)) / maxLevel, "bfloat16", Math.ceil);
    const scale = decodeFloat(scaleBits, "bfloat16");
    scales.writeUInt16LE(scaleBits, 2 * groupIndex);
    if (scale === 0) return;
    group.forEach((value, index) => {
      const code = Math.min(Math.floor(value / (2 * scale) + maxLevel / 2 + drawUniform()), maxLevel);
      codes[groupIndex * groupBytes + (index % groupBytes)] |=
        code << (bits * Math.floor(index / groupBytes));
    });
  });
  return Buffer.concat([scales, codes]);
}
