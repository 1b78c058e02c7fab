// The patch decoder (docs/formats.md, "Patch").

import { getMantissaBits } from "./floats.mjs";

const HEADER_BYTES = 12;
const CHUNK_VALUES = 262144;
const STATE_COUNT = 1024;
const SYMBOL_COUNT = 60;

export class PatchError extends Error {}

function requireCondition(condition, message) {
  if (!condition) throw new PatchError(message);
}

export function computeMaxPatchSize(parameterCount) {
  return HEADER_BYTES + 4 * Math.ceil(parameterCount / CHUNK_VALUES) + 2 * parameterCount;
}

/** Return the bytes of the new revision. `source` is the old one's, or null. Verify the result's checksum. */
export function applyPatch(patch, source, parameterCount, dtype) {
  const mantissaBits = getMantissaBits(dtype);
  const header = Buffer.from([...Buffer.from("FLPA"), 1, mantissaBits, source ? 1 : 0, 0, 0, 0, 0, 0]);
  header.writeUInt32LE(parameterCount, 8);
  requireCondition(header.equals(patch.subarray(0, HEADER_BYTES)), "the header does not match the block");
  const revision = Buffer.alloc(2 * parameterCount);
  let offset = HEADER_BYTES;
  for (let start = 0; start < revision.length; start += 2 * CHUNK_VALUES) {
    const output = revision.subarray(start, start + 2 * CHUNK_VALUES);
    requireCondition(offset + 4 <= patch.length, `no frame at offset ${offset}`);
    const size = patch.readUInt32LE(offset);
    const body = patch.subarray(offset + 4, offset + 4 + size);
    requireCondition(size <= output.length && size === body.length, `invalid frame size ${size}`);
    if (size === output.length) body.copy(output);
    else decodeChunk(new BitReader(body), source?.subarray(start), output, mantissaBits);
    offset += 4 + size;
  }
  requireCondition(offset === patch.length, "bytes follow the last frame");
  return revision;
}

class BitReader {
  #position = 0;

  constructor(body) {
    this.body = body;
  }

  get unreadBitCount() {
    return 8 * this.body.length - this.#position;
  }

  readBits(count) {
    requireCondition(count <= this.unreadBitCount, "the bit stream is truncated");
    let value = 0;
    for (let bit = 0; bit < count; bit++, this.#position++) {
      value |= ((this.body[this.#position >> 3] >> (this.#position & 7)) & 1) << bit;
    }
    return value;
  }
}

function readTable(reader) {
  const frequencies = [];
  let total = 0;
  while (total < STATE_COUNT) {
    let zeroCount = 0;
    while (reader.readBits(1) === 0) requireCondition(++zeroCount <= 10, "a frequency is too long");
    frequencies.push((1 << zeroCount) + reader.readBits(zeroCount) - 1);
    total += frequencies.at(-1);
    requireCondition(total <= STATE_COUNT && frequencies.length <= SYMBOL_COUNT, "invalid frequencies");
  }
  const symbols = new Array(STATE_COUNT);
  let slot = 0;
  frequencies.forEach((frequency, symbol) => {
    for (let count = 0; count < frequency; count++, slot = (slot + 643) % STATE_COUNT) symbols[slot] = symbol;
  });
  return symbols.map((symbol) => {
    const rank = frequencies[symbol]++;
    const bitCount = 11 - (32 - Math.clz32(rank));
    return { symbol, bitCount, base: (rank << bitCount) - STATE_COUNT };
  });
}

function decodeChunk(reader, source, output, mantissaBits) {
  const lowestExponent = source ? reader.readBits(8) : 0;
  const contextCount = source ? reader.readBits(4) + 1 : 1;
  const reference = source ? 0 : reader.readBits(15);
  const tables = Array.from({ length: contextCount }, () => readTable(reader));
  const states = Array.from({ length: 4 }, () => reader.readBits(10));
  for (let index = 0; index < output.length / 2; index++) {
    const old = source ? source.readUInt16LE(2 * index) : 0;
    const context = Math.min(
      Math.max(((old & 0x7fff) >> mantissaBits) - lowestExponent, 0),
      contextCount - 1,
    );
    const { symbol, bitCount, base } = tables[context][states[index & 3]];
    states[index & 3] = base + reader.readBits(bitCount);
    const extraBits = Math.max((symbol >> 2) - 1, 0);
    const residual = ((symbol - 4 * extraBits) << extraBits) + reader.readBits(extraBits);
    output.writeUInt16LE(
      source ? addResidual(old, residual) : expandResidual(reference, residual),
      2 * index,
    );
  }
  requireCondition(!states.some(Boolean) && reader.unreadBitCount < 8, "the bit stream ends incorrectly");
}

function addResidual(old, residual) {
  const ordered = ((old & 0x7fff) + ((residual >> 1) ^ -(residual & 1))) & 0xffff;
  return (ordered >= 0x8000 ? ordered ^ 0x7fff : ordered) ^ (old & 0x8000);
}

function expandResidual(reference, residual) {
  return ((reference - (residual >> 1)) & 0x7fff) | ((residual & 1) << 15);
}
