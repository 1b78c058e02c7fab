// The example client against docs/vectors.

import assert from "node:assert/strict";
import { createPrivateKey, hkdfSync } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import test from "node:test";

import { Budget, computeMaxCost, Ledger } from "../../examples/javascript/budget.mjs";
import { computeDigest, ManifestChain } from "../../examples/javascript/chain.mjs";
import { sealEnvelope } from "../../examples/javascript/envelope.mjs";
import { decodeFloat } from "../../examples/javascript/floats.mjs";
import { computeSetIndex, encodeStatistics } from "../../examples/javascript/statistics.mjs";
import { hashUpdate } from "../../examples/javascript/hash.mjs";
import { computeLimits, hasSafeLimits } from "../../examples/javascript/limits.mjs";
import { encodeMaskedUpdate, encodeWords, roundToLevels } from "../../examples/javascript/masked.mjs";
import { applyPatch, computeMaxPatchSize, PatchError } from "../../examples/javascript/patch.mjs";
import { findPolicyViolation } from "../../examples/javascript/policy.mjs";
import { createProof, narrowLimits } from "../../examples/javascript/proof.mjs";
import { arrangeForUpload } from "../../examples/javascript/stripes.mjs";

const readVectors = (name) =>
  JSON.parse(readFileSync(new URL(`../../docs/vectors/${name}.json`, import.meta.url)));
const parseHex = (text) => Buffer.from(text, "hex");
const toCamelCase = (name) => name.replace(/_(.)/g, (_, letter) => letter.toUpperCase());
const convertKeys = (fields) => Object.fromEntries(Object.entries(fields).map(([key, value]) => [toCamelCase(key), value]));

test("16-bit floats", () => {
  const decodeAll = (dtype, patterns) => patterns.map((bits) => decodeFloat(bits, dtype));
  assert.deepEqual(decodeAll("bfloat16", [0x3f80, 0xc020, 0x0001, 0x7f80, 0x7fc0]), [1, -2.5, 2 ** -133, Infinity, NaN]);
  assert.deepEqual(decodeAll("float16", [0x3c00, 0xc100, 0x0001, 0x7bff, 0xfc00]), [1, -2.5, 2 ** -24, 65504, -Infinity]);
});

test("tree hash", () => {
  for (const { size_bytes: length, ...expected } of readVectors("masked").hashes)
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
    const fields = convertKeys(vector.header);
    const levels = Array.from({ length: fields.parameterCount }, (_, index) => (((7 * index) % 11) - 5) * vector.level_factor);
    const words = {
      setIndex: vector.set_index,
      salt: Array.from({ length: 8 }, (_, index) => 500 * index - 2000),
      statistics: encodeVector(vector),
      levels: arrangeForUpload(levels, fields.stripeCount),
    };
    const encoded = encodeWords(fields, words, parseHex(vector.content.mask_seed));
    const { header, packed, setDigest } = encoded;
    assert.deepEqual([setDigest, computeDigest(packed)], [vector.content.set_digest, vector.results.words_sha256]);
    const key = Buffer.concat([parseHex("302e020100300506032b656e04220420"), parseHex(vector.ephemeral_private_key)]);
    const envelope = sealEnvelope(
      vector.content,
      { publicKey: masked.envelope_key.public_key, descriptorDigest: masked.descriptor_digest, header },
      createPrivateKey({ key, format: "der", type: "pkcs8" }),
    );
    const prefix = Buffer.concat([header, envelope]);
    assert.equal(prefix.toString("hex"), vector.prefix);
    const limits = computeLimits({ ...vector, guarantee: vector.has_guarantee }, fields);
    const proof = createProof(encoded, fields.ringBits, limits, prefix, parseHex(vector.proof_seed));
    assert.equal(computeDigest(proof), vector.results.proof_sha256);
    assert.equal(hashUpdate(Buffer.concat([prefix, packed, proof])).digest, vector.results.digest);
    if (fields.ringBits === 32) return; // Its limit has a margin for the narrowing.
    const lowLimits = { ...limits, sketchLimit: 0n };
    assert.equal(createProof(encoded, fields.ringBits, lowLimits, prefix, parseHex(vector.proof_seed)), null);
  });
}

test("limits", () => {
  for (const { results, ...vector } of masked.limits) {
    const [masking, fields] = [{ ...vector, guarantee: vector.has_guarantee }, convertKeys(vector)];
    const limits = computeLimits(masking, fields);
    assert.deepEqual(results, {
      max_norm: Number(limits.maxNorm),
      bucket_deviation: Number(limits.deviation),
      circuit_limits: narrowLimits(limits, vector.ring_bits).map(Number),
      is_accepted: hasSafeLimits(masking, fields),
    });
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

test("an update without a proof is replaced by one under a new mask", () => {
  const secret = Buffer.alloc(32);
  const maskSeed = Buffer.from(hkdfSync("sha256", secret, "", "mask", 16));
  const fields = { baseDigest: masked.descriptor_digest, round: 1, stripeCount: 256, timeShare: 16 };
  const { packed } = encodeWords({ ...fields, ringBits: 12 }, { setIndex: 0, salt: [], statistics: [], levels: [] }, maskSeed);
  function hasFirstMask(clipLevel) {
    const masking = { ring_bits: 12, clip_level: clipLevel, max_level: 1500, scale: 1e-6, envelope_key: masked.envelope_key };
    const chain = { descriptor: { masking }, descriptorDigest: masked.descriptor_digest };
    const payload = encodeMaskedUpdate(new Float32Array(1024).fill(1), fields, chain, "", secret);
    return payload.subarray(856, 856 + 21).equals(packed.subarray(0, 21)); // The 14 check words.
  }
  // No policy accepts the second job: its levels exceed a quarter of the ring, so the circuit overestimates them.
  assert.deepEqual([4, 1500].map(hasFirstMask), [true, false]);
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
