// The encoder of masked updates (docs/formats.md, "Masked update").

import { createHash, hkdfSync, randomBytes } from "node:crypto";

import { addValues, computeCandidateSums, computeSumFactor, computeTagTable, computeWorstRms, generateKeystream, GROUP_SIZE, SUM_COUNT } from "./candidates.mjs";
import { sealEnvelope } from "./envelope.mjs";
import { hashUpdate, PREFIX_BYTES, TAG_TABLE_BYTES } from "./hash.mjs";
import { computeSetIndex, encodeStatistics, FIELD_COUNT, SET_COUNT, SET_WORD_COUNT } from "./statistics.mjs";
import { arrangeForUpload, listTrainedIndices } from "./stripes.mjs";

const HEADER_BYTES = 88;
export const FULL_NORM_FACTOR = 65536;
const CHECK_WORDS = 14;
const SALT_WORDS = 8;
const SUM_DEVIATION = Math.sqrt((1024 * 2) / 3);

const computeBlindingFactor = (masking) => Math.max(1.5, 3 * masking.noise_multiplier);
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

function drawNormals(count) {
  const [radii, angles] = [drawUniforms(count), drawUniforms(count)];
  return radii.map((uniform, index) => Math.sqrt(-2 * Math.log(uniform)) * Math.cos(2 * Math.PI * angles[index]));
}

/** Return the blinding words for SUM_COUNT standard `normals`. */
export function computeBlinding(masking, normals, sumFactor = 1) {
  const deviation = computeBlindingFactor(masking) * SUM_DEVIATION * masking.clip_level * sumFactor;
  return normals.map((normal, index) => {
    const start = index - (index % GROUP_SIZE);
    const mean = addValues(normals.slice(start, start + GROUP_SIZE)) / GROUP_SIZE;
    return Math.round(deviation * (masking.guarantee ? 2 * (normal - mean) + Math.sqrt(8 / 26) * mean : normal));
  });
}

/** Return the limits on the two results of computeWorstRms. */
export function computeRmsLimits(masking) {
  const factor = computeBlindingFactor(masking);
  return [2.75 * factor + 1.15, factor + 2.3].map((limit) => limit * SUM_DEVIATION * masking.clip_level);
}

function passesEverySelection(sums, masking, sumFactor) {
  const limits = computeRmsLimits(masking);
  return computeWorstRms(sums).every((rms, index) => rms <= sumFactor * limits[index]);
}

function encodeHeader(fields, commitment = "") {
  const { ringBits, stripeCount, parameterCount, timeShare, round, baseDigest, normFactor = FULL_NORM_FACTOR } = fields;
  const header = Buffer.alloc(HEADER_BYTES);
  header.write("FLUP");
  header.set([fields.formatVersion ?? 5, ringBits], 4);
  header.writeUInt16LE(stripeCount, 6);
  [parameterCount, timeShare, round, normFactor].forEach((value, index) => header.writeUInt32LE(value, 8 + 4 * index));
  header.write(baseDigest, 24, "hex");
  header.write(commitment, 56, "hex");
  return header;
}

function maskWords(words, ringBits, maskSeed) {
  const [wordBytes, modulus] = [ringBits <= 16 ? 2 : 4, 2 ** ringBits];
  const keystream = generateKeystream(maskSeed, wordBytes * words.length);
  const readMask = (index) => keystream.readUIntLE(wordBytes * index, wordBytes);
  return Uint32Array.from(words, (word, index) => (word + readMask(index) + 2 ** 32) % modulus);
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

/** Return the header, the bytes after the envelope, and the own set's digest. A committed update also has its candidate sums. */
export function encodeWords(fields, { blinding, setIndex, salt, statistics, levels }, maskSeed, isCommitted) {
  const words = Int32Array.from([...blinding, ...new Int32Array(CHECK_WORDS + SET_COUNT * (SALT_WORDS + SET_WORD_COUNT)), ...levels]);
  const saltStart = SUM_COUNT + CHECK_WORDS + setIndex * SALT_WORDS;
  const statisticsStart = SUM_COUNT + CHECK_WORDS + SET_COUNT * SALT_WORDS + setIndex * SET_WORD_COUNT;
  words.set(salt, saltStart);
  words.set(statistics, statisticsStart);
  const maskedWords = maskWords(words, fields.ringBits, maskSeed);
  const readWords = (start, count) => maskedWords.subarray(start, start + count);
  const setWords = [...readWords(saltStart, SALT_WORDS), ...readWords(statisticsStart, SET_WORD_COUNT)];
  const setDigest = createHash("sha256").update(packWords(setWords, 32)).digest("hex").slice(0, 32);
  const packed = packWords(maskedWords, fields.ringBits);
  if (!isCommitted) return { header: encodeHeader(fields), body: packed, setDigest };
  const { commitment } = hashUpdate(Buffer.concat([Buffer.alloc(PREFIX_BYTES), packed, Buffer.alloc(TAG_TABLE_BYTES)]));
  const header = encodeHeader(fields, commitment);
  const [sums, maskedSums] = computeCandidateSums(header, [words, maskedWords]);
  const body = Buffer.concat([packed, computeTagTable(maskedSums, fields.ringBits, maskSeed)]);
  return { header, body, setDigest, sums };
}

/** Encode the whole block's Float32Array `delta` under the mask of a new random `secret`. `fields` are the header's, and the statistics. */
export function encodeMaskedUpdate(delta, fields, { descriptor, descriptorDigest }, credential, secret) {
  const { masking, format_version: formatVersion } = descriptor;
  fields = { ...fields, formatVersion, ringBits: masking.ring_bits, parameterCount: delta.length };
  const maskSeed = Buffer.from(hkdfSync("sha256", secret, "", "mask", 16));
  const clipLevel = masking.clip_level * ((fields.normFactor ?? FULL_NORM_FACTOR) / FULL_NORM_FACTOR);
  const maxNorm = clipLevel * Math.sqrt(listTrainedIndices(0, delta.length, fields.stripeCount).length);
  const levels = roundToLevels(arrangeForUpload(delta, fields.stripeCount), maxNorm, { ...masking, clip_level: clipLevel });
  const statistics = encodeStatistics(fields.statistics ?? {}, masking, drawUniforms(FIELD_COUNT));
  const setIndex = computeSetIndex(masking, descriptorDigest, credential);
  const salt = drawUniforms(SALT_WORDS).map((uniform) => Math.floor(uniform * 2 ** 32));
  const sumFactor = masking.guarantee ? computeSumFactor(formatVersion, levels.length) : 1;
  let encoded;
  do {
    const words = { blinding: computeBlinding(masking, drawNormals(SUM_COUNT), sumFactor), setIndex, salt, statistics, levels };
    encoded = encodeWords(fields, words, maskSeed, Boolean(masking.guarantee));
  } while (masking.guarantee && !passesEverySelection(encoded.sums, masking, sumFactor));
  const envelope = sealEnvelope(
    { mask_seed: maskSeed.toString("hex"), credential, set_digest: encoded.setDigest },
    { publicKey: masking.envelope_key.public_key, descriptorDigest, header: encoded.header },
  );
  return Buffer.concat([encoded.header, envelope, encoded.body]);
}
