// The encoder of masked updates (docs/formats.md, "Masked update").

import { createHash, hkdfSync, randomBytes } from "node:crypto";

import { sealEnvelope } from "./envelope.mjs";
import { hashUpdate, PREFIX_BYTES, PROOF_BYTES } from "./hash.mjs";
import { openKeystream } from "./keystream.mjs";
import { computeLimits, FULL_NORM_FACTOR } from "./limits.mjs";
import { createProof, FIRST_STATISTICS_WORD, FIRST_VALUE_WORD } from "./proof.mjs";
import { computeSetIndex, encodeStatistics, FIELD_COUNT, SET_WORD_COUNT } from "./statistics.mjs";
import { arrangeForUpload } from "./stripes.mjs";

export const FORMAT_VERSION = 7;
const HEADER_BYTES = 88;
const CHECK_WORDS = 14;
const SALT_WORDS = 8;

const computeNorm = (values) => Math.sqrt(values.reduce((sum, value) => sum + value * value, 0));

/** Return numbers in (0, 1) that no server can predict. */
function drawUniforms(count) {
  const bytes = randomBytes(4 * count);
  return Float64Array.from({ length: count }, (_, index) => (bytes.readUInt32LE(4 * index) + 0.5) / 2 ** 32);
}

/** Round `values` without bias, to levels of a norm of at most `maxNorm`. Noise makes a smaller norm wasteful. */
export function roundToLevels(values, maxNorm, { scale, max_level: maxLevel, clip_level: clipLevel, guarantee }) {
  const uniforms = drawUniforms(values.length);
  const norm = computeNorm(values);
  const fullFactor = norm && (maxNorm * Math.sqrt(Math.max(1 - 0.25 / clipLevel ** 2, 0))) / norm;
  for (let factor = guarantee ? fullFactor : Math.min(1 / scale, fullFactor); ; factor *= 0.98) {
    const levels = values.map((value, index) =>
      Math.max(-maxLevel, Math.min(Math.floor(value * factor + uniforms[index]), maxLevel)),
    );
    if (computeNorm(levels) <= maxNorm) return levels;
  }
}

function encodeHeader(fields, commitment) {
  const { ringBits, stripeCount, parameterCount, timeShare, round, baseDigest, normFactor } = fields;
  const header = Buffer.alloc(HEADER_BYTES);
  header.write("FLUP");
  header.set([FORMAT_VERSION, ringBits], 4);
  header.writeUInt16LE(stripeCount, 6);
  [parameterCount, timeShare, round, normFactor].forEach((value, index) => header.writeUInt32LE(value, 8 + 4 * index));
  header.write(baseDigest, 24, "hex");
  header.write(commitment, 56, "hex");
  return header;
}

function generateMasks(count, ringBits, maskSeed) {
  const wordBytes = ringBits <= 16 ? 2 : 4;
  const bytes = openKeystream(maskSeed)(wordBytes * count);
  return Uint32Array.from({ length: count }, (_, index) => bytes.readUIntLE(wordBytes * index, wordBytes) % 2 ** ringBits);
}

function packWords(words, ringBits) {
  const packed = Buffer.alloc((words.length * ringBits) / 8);
  let [pending, pendingBits, offset] = [0, 0, 0];
  words.forEach((word) => {
    pending += word * 2 ** pendingBits;
    for (pendingBits += ringBits; pendingBits >= 8; pendingBits -= 8) {
      packed[offset++] = pending % 256;
      pending = Math.floor(pending / 256);
    }
  });
  return packed;
}

/** Return the header, the `packed` words, the own set's digest, and the words that createProof needs. */
export function encodeWords(fields, { setIndex, salt, statistics, levels }, maskSeed) {
  const words = new Uint32Array(FIRST_VALUE_WORD + levels.length);
  const saltStart = CHECK_WORDS + setIndex * SALT_WORDS;
  const statisticsStart = FIRST_STATISTICS_WORD + setIndex * SET_WORD_COUNT;
  words.set(salt, saltStart);
  words.set(statistics, statisticsStart);
  words.set(levels, FIRST_VALUE_WORD);
  const masks = generateMasks(words.length, fields.ringBits, maskSeed);
  const maskedWords = words.map((word, index) => (word + masks[index]) % 2 ** fields.ringBits);
  const readWords = (start, count) => maskedWords.subarray(start, start + count);
  const setWords = [...readWords(saltStart, SALT_WORDS), ...readWords(statisticsStart, SET_WORD_COUNT)];
  const setDigest = createHash("sha256").update(packWords(setWords, 32)).digest("hex").slice(0, 32);
  const packed = packWords(maskedWords, fields.ringBits);
  const { commitment } = hashUpdate(Buffer.concat([Buffer.alloc(PREFIX_BYTES), packed, Buffer.alloc(PROOF_BYTES)]));
  return { header: encodeHeader(fields, commitment), packed, setDigest, masks, maskedWords, maskSeed };
}

/** Encode the whole block's Float32Array `delta` under the mask of a new random `secret`. `fields` are the header's, and the statistics. */
export function encodeMaskedUpdate(delta, fields, { descriptor, descriptorDigest }, credential, secret) {
  const { masking } = descriptor;
  const { normFactor = FULL_NORM_FACTOR } = fields;
  fields = { ...fields, normFactor, ringBits: masking.ring_bits, parameterCount: delta.length };
  const limits = computeLimits(masking, fields);
  const setIndex = computeSetIndex(masking, descriptorDigest, credential);

  function encodePayload(levels, statistics, maskSeed) {
    const salt = drawUniforms(SALT_WORDS).map((uniform) => Math.floor(uniform * 2 ** 32));
    const words = encodeWords(fields, { setIndex, salt, statistics, levels }, maskSeed);
    const envelope = sealEnvelope(
      { mask_seed: maskSeed.toString("hex"), credential, set_digest: words.setDigest },
      { publicKey: masking.envelope_key.public_key, descriptorDigest, header: words.header },
    );
    const prefix = Buffer.concat([words.header, envelope]);
    const proof = createProof(words, fields.ringBits, limits, prefix, randomBytes(16));
    return proof && Buffer.concat([prefix, words.packed, proof]);
  }

  const clipLevel = (masking.clip_level * normFactor) / FULL_NORM_FACTOR;
  const values = arrangeForUpload(delta, fields.stripeCount);
  const levels = roundToLevels(values, Number(limits.maxNorm), { ...masking, clip_level: clipLevel });
  const statistics = encodeStatistics(fields.statistics ?? {}, masking, drawUniforms(FIELD_COUNT));
  const maskSeed = Buffer.from(hkdfSync("sha256", secret, "", "mask", 16));
  return encodePayload(levels, statistics, maskSeed) ?? encodePayload(levels.fill(0), [], randomBytes(16));
}
