// The patch decoder (src/fedlap/codec/README.md).

import { getMantissaBits } from "./floats.mjs";
import { listTrainedIndices, STRIPE_COUNT } from "./stripes.mjs";

const HEADER_BYTES = 12;
const CHUNK_VALUES = 262144;
const STATE_COUNT = 1024;
const SYMBOL_COUNT = 60;
const MASK_SYMBOL_COUNT = 16;
const SEGMENT_HEADER_BYTES = 9;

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
  const version = [2, 3].includes(patch[4]) ? patch[4] : 1;
  const stripeCount = version === 3 ? patch[7] : 0;
  requireCondition(version !== 3 || (source && stripeCount), "format 3 needs a source and a stripe count");
  const header = Buffer.alloc(HEADER_BYTES);
  header.set([...Buffer.from("FLPA"), version, mantissaBits, source ? 1 : 0, stripeCount]);
  header.writeUInt32LE(parameterCount, 8);
  requireCondition(header.equals(patch.subarray(0, HEADER_BYTES)), "the header does not match the block");
  const revision = source ? Buffer.from(source) : Buffer.alloc(2 * parameterCount);
  let offset = HEADER_BYTES;
  for (let start = 0; start < parameterCount; start += CHUNK_VALUES) {
    const stop = Math.min(start + CHUNK_VALUES, parameterCount);
    const indices = listTrainedIndices(start, stop, stripeCount || STRIPE_COUNT);
    const [old, output] = [source && Buffer.alloc(2 * indices.length), Buffer.alloc(2 * indices.length)];
    if (old) indices.forEach((index, position) => old.writeUInt16LE(source.readUInt16LE(2 * index), 2 * position));
    requireCondition(offset + 4 <= patch.length, `no frame at offset ${offset}`);
    const size = patch.readUInt32LE(offset);
    const body = patch.subarray(offset + 4, offset + 4 + size);
    requireCondition(size <= output.length && size === body.length, `invalid frame size ${size}`);
    if (size === output.length) body.copy(output);
    else (version === 1 ? decodeBits : decodeSegments)(body, old, output, mantissaBits);
    indices.forEach((index, position) => revision.writeUInt16LE(output.readUInt16LE(2 * position), 2 * index));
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

function readTable(reader, symbolCount) {
  const frequencies = [];
  let total = 0;
  while (total < STATE_COUNT) {
    let zeroCount = 0;
    while (reader.readBits(1) === 0) requireCondition(++zeroCount <= 10, "a frequency is too long");
    frequencies.push((1 << zeroCount) + reader.readBits(zeroCount) - 1);
    total += frequencies.at(-1);
    requireCondition(total <= STATE_COUNT && frequencies.length <= symbolCount, "invalid frequencies");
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

/** Return one value per entry of `contexts`. */
function readStream(reader, contextCount, contexts, symbolCount = SYMBOL_COUNT) {
  const tables = Array.from({ length: contextCount }, () => readTable(reader, symbolCount));
  const states = Array.from({ length: 4 }, () => reader.readBits(10));
  const values = Uint16Array.from(contexts, (context, index) => {
    const { symbol, bitCount, base } = tables[context][states[index & 3]];
    states[index & 3] = base + reader.readBits(bitCount);
    const extraBits = symbolCount === MASK_SYMBOL_COUNT ? 0 : Math.max((symbol >> 2) - 1, 0);
    return ((symbol - 4 * extraBits) << extraBits) + reader.readBits(extraBits);
  });
  requireCondition(!states.some(Boolean), "a stream ends in a state other than 0");
  return values;
}

function decodeSegments(body, source, output, mantissaBits) {
  let offset = 0;
  for (let start = 0; start < output.length; ) {
    requireCondition(offset + SEGMENT_HEADER_BYTES <= body.length, `no segment at offset ${offset}`);
    const stop = start + 2 * body.readUInt32LE(offset);
    const bodyStart = offset + SEGMENT_HEADER_BYTES;
    const gridExponent = body[offset + 8];
    offset = bodyStart + body.readUInt32LE(offset + 4);
    requireCondition(start < stop && stop <= output.length && offset <= body.length, "invalid segment size");
    requireCondition(gridExponent << mantissaBits <= 0x7fff, `invalid grid exponent ${gridExponent}`);
    const segment = output.subarray(start, stop);
    decodeBits(body.subarray(bodyStart, offset), source?.subarray(start), segment, mantissaBits, gridExponent);
    start = stop;
  }
  requireCondition(offset === body.length, "bytes follow the last segment");
}

function decodeBits(body, source, output, mantissaBits, gridExponent = 0) {
  const reader = new BitReader(body);
  const old = new Uint16Array(output.length / 2).map((_, index) => source?.readUInt16LE(2 * index) ?? 0);
  let values;
  if (gridExponent) values = decodeSteps(reader, old, mantissaBits, gridExponent);
  else if (source) values = decodeDifferences(reader, old, mantissaBits);
  else values = decodeMagnitudes(reader, old.length);
  requireCondition(reader.unreadBitCount < 8, "bytes follow the bit stream");
  values.forEach((value, index) => output.writeUInt16LE(value, 2 * index));
}

function decodeDifferences(reader, old, mantissaBits) {
  const lowestExponent = reader.readBits(8);
  const contextCount = reader.readBits(4) + 1;
  const contexts = old.map((value) =>
    Math.min(Math.max(((value & 0x7fff) >> mantissaBits) - lowestExponent, 0), contextCount - 1),
  );
  return readStream(reader, contextCount, contexts).map((residual, index) => addResidual(old[index], residual));
}

function decodeMagnitudes(reader, count) {
  const reference = reader.readBits(15);
  return readStream(reader, 1, new Uint8Array(count)).map((residual) => expandResidual(reference, residual));
}

function decodeSteps(reader, old, mantissaBits, gridExponent) {
  const threshold = reader.readBits(8);
  const positions = Int32Array.from(old, (value) => locateValue(value, mantissaBits, gridExponent));
  const getOffset = (index) => (positions[index] & 255) - 128;
  const contexts = new Uint8Array(Math.ceil(old.length / 4));
  for (let index = 0; threshold && index < old.length; index++) {
    if (Math.abs(getOffset(index)) >= threshold) contexts[index >> 2] |= 1 << (index & 3);
  }
  const masks = readStream(reader, threshold ? 16 : 1, contexts, MASK_SYMBOL_COUNT);
  const changed = [];
  for (let index = 0; index < 4 * masks.length; index++) {
    if ((masks[index >> 2] >> (index & 3)) & 1) changed.push(index);
  }
  requireCondition(!(changed.at(-1) >= old.length), "a mask names a value past the segment");
  const steps = new Int32Array(old.length);
  readStream(reader, 1, new Uint8Array(changed.length)).forEach((residual, change) => {
    steps[changed[change]] = ((residual >> 1) + 1) * (residual & 1 ? -1 : 1);
  });
  return old.map((value, index) => {
    const target = (((positions[index] >> 8) + (getOffset(index) < 0 ? -1 : 1) * steps[index]) << 16) >> 16;
    const magnitude = computeMagnitude(Math.abs(target) & 0x7fff, mantissaBits, gridExponent);
    return magnitude && magnitude | ((value ^ target) & 0x8000);
  });
}

/** Return 256 x the nearest grid index of a value's magnitude, plus its offset, plus 128. */
function locateValue(value, mantissaBits, gridExponent) {
  const magnitude = value & 0x7fff;
  const exponent = Math.min(Math.max(magnitude >> mantissaBits, 1), gridExponent);
  const significand = magnitude - ((exponent - 1) << mantissaBits);
  return ((significand << 8) >> Math.min(gridExponent - exponent, 31)) + 128;
}

function computeMagnitude(gridIndex, mantissaBits, gridExponent) {
  const shift = Math.min(Math.max(mantissaBits + 1 - (32 - Math.clz32(gridIndex)), 0), gridExponent - 1);
  return gridIndex && ((gridIndex << shift) + ((gridExponent - 1 - shift) << mantissaBits)) & 0x7fff;
}

function addResidual(old, residual) {
  const ordered = ((old & 0x7fff) + ((residual >> 1) ^ -(residual & 1))) & 0xffff;
  return (ordered >= 0x8000 ? ordered ^ 0x7fff : ordered) ^ (old & 0x8000);
}

function expandResidual(reference, residual) {
  return ((reference - (residual >> 1)) & 0x7fff) | ((residual & 1) << 15);
}
