// The encoder of masked updates (docs/formats.md, "Masked update").

import { createCipheriv, randomBytes } from "node:crypto";

import { sealEnvelope } from "./envelope.mjs";
import { encodeLosses } from "./losses.mjs";
import { arrangeForUpload, listTrainedIndices } from "./stripes.mjs";

const HEADER_BYTES = 64;
const CHECK_WORDS = 64;
const BLINDING_WORDS = 32;
const SUM_DEVIATION = Math.sqrt((1024 * 2) / 3);

const generateKeystream = (seed, length) =>
  createCipheriv("aes-128-ctr", seed, Buffer.alloc(16)).update(Buffer.alloc(length));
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

function drawBlinding(masking) {
  const [radii, angles] = [drawUniforms(BLINDING_WORDS), drawUniforms(BLINDING_WORDS)];
  const deviation = Math.max(1.5, 3 * masking.noise_multiplier) * SUM_DEVIATION * masking.clip_level;
  return radii.map((uniform, index) =>
    Math.round(deviation * Math.sqrt(-2 * Math.log(uniform)) * Math.cos(2 * Math.PI * angles[index])),
  );
}

export function encodeHeader({ ringBits, stripeCount, parameterCount, timeShare, round, baseDigest }) {
  const header = Buffer.alloc(HEADER_BYTES);
  header.write("FLUP");
  header.set([3, ringBits], 4);
  header.writeUInt16LE(stripeCount, 6);
  [parameterCount, timeShare, round].forEach((value, index) => header.writeUInt32LE(value, 8 + 4 * index));
  header.write(baseDigest, 24, "hex");
  return header;
}

/** Return the blinding values, the check words, the statistics and the levels, masked and packed. */
export function maskWords(blinding, statistics, levels, ringBits, maskSeed) {
  const words = Int32Array.from([...blinding, ...new Int32Array(CHECK_WORDS), ...statistics, ...levels]);
  const [wordBytes, modulus] = [ringBits <= 16 ? 2 : 4, 2 ** ringBits];
  const keystream = generateKeystream(maskSeed, wordBytes * words.length);
  const packed = Buffer.alloc((words.length * ringBits) / 8);
  let [pending, pendingBits, offset] = [0, 0, 0];
  words.forEach((word, index) => {
    const masked = (word + keystream.readUIntLE(wordBytes * index, wordBytes) + 2 ** 32) % modulus;
    pending += masked * 2 ** pendingBits;
    for (pendingBits += ringBits; pendingBits >= 8; pendingBits -= 8) {
      packed[offset++] = pending % 256;
      pending = Math.floor(pending / 256);
    }
  });
  return packed;
}

/** Encode the whole block's Float32Array `delta` under a new mask. `fields` are the header's, and the losses. */
export function encodeMaskedUpdate(delta, fields, { descriptor: { masking, spec }, descriptorDigest }, credential) {
  fields = { ...fields, ringBits: masking.ring_bits, parameterCount: delta.length };
  const [header, maskSeed] = [encodeHeader(fields), randomBytes(16)];
  const envelope = sealEnvelope(
    { mask_seed: maskSeed.toString("hex"), credential },
    { publicKey: masking.envelope_key.public_key, descriptorDigest, header },
  );
  const maxNorm = masking.clip_level * Math.sqrt(listTrainedIndices(0, delta.length, fields.stripeCount).length);
  const levels = roundToLevels(arrangeForUpload(delta, fields.stripeCount), maxNorm, masking);
  const losses = [fields.trainLoss ?? null];
  if ((fields.round - 1) % Math.ceil(100 / spec.local_steps) === 0) losses.push(fields.heldOutLoss ?? null);
  const statistics = encodeLosses(losses, masking, masking.guarantee ? drawUniforms(2) : undefined);
  const words = maskWords(drawBlinding(masking), statistics, levels, masking.ring_bits, maskSeed);
  return Buffer.concat([header, envelope, words]);
}
