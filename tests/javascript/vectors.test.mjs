// The example client against docs/vectors. The decoder and the fold here also follow docs/formats.md alone.

import assert from "node:assert/strict";
import { createPrivateKey } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import test from "node:test";

import { Budget, computeMaxCost, Ledger } from "../../examples/javascript/budget.mjs";
import { computeWorstRms } from "../../examples/javascript/candidates.mjs";
import { computeDigest, ManifestChain } from "../../examples/javascript/chain.mjs";
import { sealEnvelope } from "../../examples/javascript/envelope.mjs";
import { decodeBlock, decodeFloat, encodeFloat, roundHalfToEven } from "../../examples/javascript/floats.mjs";
import { computeSetIndex, encodeStatistics } from "../../examples/javascript/statistics.mjs";
import { hashUpdate } from "../../examples/javascript/hash.mjs";
import { computeBlinding, computeRmsLimits, encodeWords, roundToLevels } from "../../examples/javascript/masked.mjs";
import { applyPatch, computeMaxPatchSize, PatchError } from "../../examples/javascript/patch.mjs";
import { findPolicyViolation } from "../../examples/javascript/policy.mjs";
import { arrangeForUpload } from "../../examples/javascript/stripes.mjs";
import { encodeUpdate } from "../../examples/javascript/update.mjs";

const readVectors = (name) =>
  JSON.parse(readFileSync(new URL(`../../docs/vectors/${name}.json`, import.meta.url)));
const parseHex = (text) => Buffer.from(text, "hex");
const formatNumbers = (numbers, digits = 6) => numbers.map((number) => number.toFixed(digits));
const formatHex = (array) => Buffer.from(array.buffer).toString("hex");

/** Return each value as [level, scale]. A 16-bit value has level 1. */
function decodeTerms(payload) {
  const [bits, count] = [payload[5], payload.readUInt32LE(8)];
  const readFloat = (offset) => decodeFloat(payload.readUInt16LE(offset), "bfloat16");
  const [maxLevel, groupBytes] = [2 ** bits - 1, 16 * bits];
  return Array.from({ length: count }, (_, index) => {
    if (bits === 16) return [1, readFloat(96 + 2 * index)];
    const chunk = index >> 16;
    const start = 96 + chunk * 512 * (2 + groupBytes);
    const groupCount = Math.min(Math.ceil(count / 128) - 512 * chunk, 512);
    const [group, position] = [(index >> 7) % 512, index % 128];
    const byte = payload[start + 2 * groupCount + group * groupBytes + (position % groupBytes)];
    const code = (byte >> (bits * Math.floor(position / groupBytes))) & maxLevel;
    return [2 * code - maxLevel, readFloat(start + 2 * group)];
  });
}

const decodeValues = (payload) => Float32Array.from(decodeTerms(payload), ([level, scale]) => level * scale);

for (const dtype of ["bfloat16", "float16"]) {
  test(`${dtype}: every finite pattern round-trips, and ties round to even`, () => {
    for (let bits = 0; bits < 0x10000; bits++) {
      const [value, nextValue] = [decodeFloat(bits, dtype), decodeFloat(bits + 1, dtype)];
      if (Number.isFinite(value)) assert.equal(encodeFloat(value, dtype), bits);
      if (Number.isFinite(value + nextValue))
        assert.equal(encodeFloat((value + nextValue) / 2, dtype), bits + (bits & 1));
    }
  });
}

test("tree hash", () => {
  for (const { size_bytes: length, ...expected } of readVectors("update").hashes)
    assert.deepEqual(hashUpdate(Buffer.from(Uint8Array.from({ length }, (_, index) => index % 251))), expected);
});

const masked = readVectors("masked");
function encodeVector({ statistics, max_level, has_guarantee: guarantee, uniforms }) {
  const [trainLoss, relativeDifference, ...shares] = statistics.map((value) => (value === "inf" ? Infinity : value));
  return encodeStatistics({ trainLoss, relativeDifference, shares }, { max_level, guarantee }, uniforms);
}

test("evaluation sets", () => {
  for (const { credential, set_index: expected } of masked.sets)
    assert.equal(computeSetIndex({ evaluation_set_count: 3 }, masked.descriptor_digest, credential), expected);
});

test("statistics words", () => {
  for (const vector of masked.statistics) assert.deepEqual(encodeVector(vector).map((word) => word + 0), vector.words);
});

for (const vector of masked.updates) {
  test(`masked update: ${vector.name}`, () => {
    const toCamelCase = (name) => name.replace(/_(.)/g, (_, letter) => letter.toUpperCase());
    const fields = Object.fromEntries(Object.entries(vector.header).map(([key, value]) => [toCamelCase(key), value]));
    const levels = Array.from({ length: fields.parameterCount }, (_, index) => ((7 * index) % 11) - 5);
    const words = {
      blinding: Array.from({ length: 32 }, (_, index) => 30 * index - 1000),
      setIndex: vector.set_index,
      salt: Array.from({ length: 8 }, (_, index) => 500 * index - 2000),
      statistics: encodeVector(vector),
      levels: arrangeForUpload(levels, fields.stripeCount),
    };
    const { header, body, setDigest, sums } = encodeWords(fields, words, parseHex(vector.content.mask_seed), "commitment" in fields);
    assert.equal(setDigest, vector.content.set_digest);
    if (vector.worst_rms) assert.deepEqual(formatNumbers(computeWorstRms(sums)), formatNumbers(vector.worst_rms));
    else assert.equal(sums, undefined);
    const key = Buffer.concat([parseHex("302e020100300506032b656e04220420"), parseHex(vector.ephemeral_private_key)]);
    const envelope = sealEnvelope(
      vector.content,
      { publicKey: masked.envelope_key.public_key, descriptorDigest: masked.descriptor_digest, header },
      createPrivateKey({ key, format: "der", type: "pkcs8" }),
    );
    assert.equal(Buffer.concat([header, envelope, body]).toString("hex"), vector.payload);
  });
}

test("blinding and limits of the range check", () => {
  const normals = Array.from({ length: 32 }, (_, index) => (((7 * index) % 11) - 5) / 3);
  for (const vector of masked.range_checks) {
    assert.deepEqual(computeBlinding(vector, normals).map((word) => word + 0), vector.blinding);
    assert.deepEqual(formatNumbers(computeRmsLimits(vector), 3), formatNumbers(vector.limits, 3));
  }
});

test("levels are unbiased, and within the limits whatever the update", () => {
  const masking = { scale: 0.5, max_level: 20, clip_level: 4 };
  const levels = roundToLevels(new Float64Array(40000).fill(-0.65), 800, masking);
  assert.ok(Math.abs(levels.reduce((sum, level) => sum + level) / levels.length + 1.3) < 0.02);
  for (const values of [new Float64Array(1000).fill(1e9), Float64Array.of(1e9, ...Array(999).fill(0))]) {
    const clipped = roundToLevels(values, 4 * Math.sqrt(1000), masking);
    assert.ok(Math.hypot(...clipped) <= 4 * Math.sqrt(1000) && clipped[0] > 0 && clipped[0] <= 20);
  }
});

test("under a guarantee a small update is scaled up to the norm, and zeros stay zeros", () => {
  const masking = { scale: 0.5, max_level: 20, clip_level: 4, guarantee: {} };
  const norms = [1e-20, 0].map((value) => Math.hypot(...roundToLevels(new Float64Array(400).fill(value), 80, masking)));
  assert.ok(norms[0] > 72 && norms[0] <= 80 && norms[1] === 0);
});

const privacyVectors = readVectors("privacy");
for (const { name, policy, changes, is_accepted: isAccepted } of privacyVectors.policy_checks) {
  test(`policy: ${name}`, () => {
    const descriptor = structuredClone(privacyVectors.descriptor);
    for (const [path, value] of Object.entries(changes)) {
      const keys = path.split(".");
      keys.slice(0, -1).reduce((parent, key) => parent[key], descriptor)[keys.at(-1)] = value;
    }
    const violation = findPolicyViolation(descriptor, { identity_keys: [masked.identity_key], ...policy });
    assert.equal(violation === null, isAccepted, violation);
  });
}

test("policy: a parameter outside its range is refused", () => {
  const findViolation = (changes, guaranteeChanges) => {
    const descriptor = structuredClone(privacyVectors.descriptor);
    Object.assign(Object.assign(descriptor.masking, changes).guarantee, guaranteeChanges);
    return findPolicyViolation(descriptor, { identity_keys: [masked.identity_key] });
  };
  assert.equal(findViolation(), null);
  for (const changes of [{ ring_bits: 40 }, { ring_bits: "16" }, { max_level: 0.5 }, { scale: -1 }]) {
    assert.match(findViolation(changes) ?? "", /outside its range/);
  }
  for (const changes of [{ statistics_share: 1e30 }, { noise_correlation: -0.5 }, { account: {} }, { epsilon: null }]) {
    assert.match(findViolation({}, changes) ?? "", /outside its range/);
  }
});

test("costs", (context) => {
  const directory = mkdtempSync(join(tmpdir(), "ledger-"));
  context.after(() => rmSync(directory, { recursive: true }));
  for (const { epsilon, cost } of privacyVectors.max_costs) assert.ok(Math.abs(computeMaxCost(epsilon) / cost - 1) < 1e-9);
  for (const vector of privacyVectors.charges) {
    const chain = { descriptor: privacyVectors.descriptor, descriptorDigest: "digest" };
    const budget = new Budget(new Ledger(join(directory, vector.rounds.join("-"))), chain, Infinity);
    assert.deepEqual(vector.rounds.map((round) => budget.chargeRound(round)), vector.norm_factors);
    assert.ok(Math.abs(budget.createReport().remaining_cost - vector.remaining_cost) < 1e-8);
    const rounds = chain.descriptor.schedule.map((_, index) => index + 1);
    assert.deepEqual(rounds.filter((round) => !budget.canAfford(round)), vector.refused_rounds);
  }
});

test("the ledger limits an account and all jobs, across restarts", (context) => {
  const directory = mkdtempSync(join(tmpdir(), "ledger-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const ledgerPath = join(directory, "ledger.json");
  function spendBudget(descriptorDigest, account, totalEpsilon) {
    const descriptor = structuredClone(privacyVectors.descriptor);
    descriptor.masking.guarantee.account = account;
    const openBudget = () => new Budget(new Ledger(ledgerPath), { descriptor, descriptorDigest }, totalEpsilon);
    let count = 0;
    while (openBudget().canAfford(count + 1)) openBudget().chargeRound(++count);
    const report = openBudget().createReport();
    return [count, report.paid_rounds.at(-1) ?? 0];
  }
  const expectedCharges = Array(2).fill(privacyVectors.affordable_round_count);
  assert.deepEqual(spendBudget("first", "a", Infinity), expectedCharges);
  assert.deepEqual(spendBudget("continued", "a", Infinity), [0, 0]);
  assert.deepEqual(spendBudget("limited", "b", 8), [0, 0]);
  assert.deepEqual(spendBudget("other", "b", Infinity), expectedCharges);
  writeFileSync(ledgerPath, "{");
  assert.throws(() => spendBudget("damaged", "c", Infinity), SyntaxError);
});

const { updates, fold } = readVectors("update");
for (const vector of updates) {
  test(`update: ${vector.name}`, () => {
    const payload = parseHex(vector.payload);
    const values = decodeValues(payload);
    assert.equal(hashUpdate(payload).digest, vector.digest);
    assert.equal(computeDigest(values), vector.values_sha256);
    const header = { ...vector, stepCount: vector.step_count, baseDigest: vector.base_digest };
    const encoded = encodeUpdate(values, header, () => 0.5);
    assert.equal(encoded.length, payload.length);
    assert.deepEqual(encoded.subarray(0, 96), payload.subarray(0, 96));
    decodeTerms(encoded).forEach(([level, scale], index) => {
      assert.ok(Math.abs(level * scale - values[index]) <= (vector.bits === 16 ? 0 : scale));
    });
  });
}

for (const bits of [2, 4, 8]) {
  test(`${bits} bits: the encoder is unbiased in every chunk`, () => {
    const delta = Float32Array.from({ length: 65536 + 131 }, (_, index) => 1e-3 * Math.sin(index));
    const header = { bits, stepCount: 1, weight: 1, baseDigest: "00".repeat(32), round: 1 };
    const drawCount = 8;
    const samples = Array.from({ length: drawCount }, (_, draw) =>
      decodeTerms(encodeUpdate(delta, header, () => (draw + 0.5) / drawCount)),
    );
    delta.forEach((value, index) => {
      const mean = samples.reduce((sum, terms) => sum + terms[index][0] * terms[index][1], 0) / drawCount;
      assert.ok(Math.abs(mean - value) <= (1.001 * samples[0][index][1]) / drawCount);
    });
  });
}

test("fold", () => {
  const payloads = updates.slice(0, fold.update_count).map((vector) => parseHex(vector.payload));
  const exponent = Math.floor(Math.log2(fold.max_update_magnitude)) + 1;
  const fractionBits = Math.min(46 - fold.max_update_weight.toString(2).length - exponent, 100);
  assert.equal(fractionBits, fold.fraction_bits);
  const old = decodeBlock(parseHex(fold.old), fold.dtype);
  const sums = new BigInt64Array(old.length);
  let totalWeight = 0n;
  for (const payload of payloads) {
    const weight = payload.readBigInt64LE(16);
    totalWeight += weight;
    decodeTerms(payload).forEach(([level, scale], index) => {
      sums[index] += weight * BigInt(level) * BigInt(roundHalfToEven(scale * 2 ** fractionBits));
    });
  }
  const mean = Float32Array.from(sums, (sum) => (Number(sum) / Number(totalWeight)) * 2 ** -fractionBits);
  const master = old.map(
    (value, index) => value + Math.fround(Math.fround(fold.server_learning_rate) * mean[index]),
  );
  const revision = Uint16Array.from(master, (value) => encodeFloat(value, fold.dtype));
  assert.deepEqual([sums, mean, master, revision].map(formatHex), [
    fold.sums,
    fold.mean,
    fold.master,
    fold.new,
  ]);
});

const { patches, invalid_for_first_patch: invalidPatches } = readVectors("patch");
function applyVector({ patch, old, parameter_count: parameterCount, dtype }) {
  const source = old && Buffer.alloc(2 * parameterCount, parseHex(old));
  return applyPatch(parseHex(patch), source, parameterCount, dtype);
}
for (const vector of patches) {
  test(`patch: ${vector.name}`, () => {
    assert.equal(computeDigest(applyVector(vector)), vector.new_sha256);
    assert.ok(vector.patch.length / 2 <= computeMaxPatchSize(vector.parameter_count));
  });
}
for (const { name, patch } of invalidPatches) {
  test(`invalid patch: ${name}`, () =>
    assert.throws(() => applyVector({ ...patches[0], patch }), PatchError));
}

const chainVectors = readVectors("manifest");
test("manifest chain", () => {
  const chain = new ManifestChain(Buffer.from(chainVectors.descriptor));
  assert.equal(chain.descriptorDigest, chainVectors.descriptor_digest);
  for (const { text, digest } of chainVectors.manifests)
    assert.equal(chain.appendManifest(text).digest, digest);
});
for (const { name, text } of chainVectors.invalid_successors_of_version_0) {
  test(`invalid manifest: ${name}`, () => {
    const chain = new ManifestChain(Buffer.from(chainVectors.descriptor));
    chain.appendManifest(chainVectors.manifests[0].text);
    assert.throws(() => chain.appendManifest(text), /has an invalid/);
  });
}
