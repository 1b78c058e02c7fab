// The example client in scripted jobs. It needs no network: the transport is the service.

import assert from "node:assert/strict";
import { generateKeyPairSync, sign } from "node:crypto";
import { mkdtempSync, readFileSync, writeFileSync } from "node:fs";
import test from "node:test";
import { setImmediate as yieldToClient } from "node:timers/promises";

import { computeDigest } from "../../examples/javascript/chain.mjs";
import { Client } from "../../examples/javascript/client.mjs";
import { findPolicyViolation } from "../../examples/javascript/policy.mjs";
import { readRenewedPrivacy } from "../../examples/javascript/profile.mjs";
import { weightDecayTrainer } from "../../examples/javascript/trainer.mjs";
import { RequestError } from "../../examples/javascript/transport.mjs";

const OPTIONS = { timeout: 60_000 };
const TOKEN = `a.${Buffer.from('{"sub": "phone"}').toString("base64url")}.c`;
const ROUND_COUNT = 8;
const AGGREGATOR = { node_id: "a", url: "https://a", incarnation: "1" };
const VECTORS = JSON.parse(readFileSync(new URL("../../docs/vectors/privacy.json", import.meta.url)));
const { privateKey: SIGNING_KEY, publicKey: IDENTITY_KEY } = generateKeyPairSync("ed25519");
const IDENTITY_KEYS = [Buffer.from(IDENTITY_KEY.export({ format: "jwk" }).x, "base64url").toString("hex")];

function createMasking(jobId) {
  const { masking } = VECTORS.descriptor;
  const { public_key: publicKey } = masking.envelope_key;
  const signature = sign(null, Buffer.from(`fedlap envelope key 1 ${jobId} ${publicKey}`), SIGNING_KEY).toString("hex");
  return { ...masking, envelope_key: { public_key: publicKey, signature }, noise_multiplier: 0, guarantee: null };
}

/** A job without noise, whose two blocks keep their bytes, so that only a resync downloads one again. */
function createJob(id, fields = {}) {
  const schedule = Array.from({ length: ROUND_COUNT }, (_, index) => index % 2);
  const layout = { dtype: "bfloat16", blocks: [{ parameter_count: 64 }, { parameter_count: 64 }] };
  const spec = { rounds: ROUND_COUNT, clients_per_round: 100, local_steps: 1, download: "raw" };
  const document = { format_version: VECTORS.descriptor.format_version, job_id: id, spec, layout, schedule };
  const descriptor = Buffer.from(JSON.stringify({ ...document, masking: createMasking(id), ...fields }));
  const job = { id, schedule, digest: computeDigest(descriptor), manifests: [], files: new Map() };
  const addRevision = (byte) => {
    const revision = Buffer.alloc(128, byte);
    job.files.set(`/v1/revisions/${computeDigest(revision)}/raw`, revision);
    return computeDigest(revision);
  };
  job.files.set(`/v1/blobs/${job.digest}`, descriptor);
  const blocks = [addRevision(20), addRevision(21)];
  for (let version = 0; version <= ROUND_COUNT; version++) {
    const change = version ? { block: schedule[version - 1], patch_size_bytes: 1 } : null;
    const parent = version ? computeDigest(job.manifests.at(-1)) : job.digest;
    job.manifests.push(JSON.stringify({ job_id: id, version, parent, blocks, change }));
  }
  return job;
}

/** Holds each check-in and upload request until the test answers it. */
class Service {
  requests = [];
  events = [];
  outcome = null;

  constructor(context, ...jobs) {
    this.jobs = jobs;
    const privacy = { max_epsilon: "inf", identity_keys: IDENTITY_KEYS, credential: "c" };
    const profile = { token: TOKEN, coordinator_urls: [AGGREGATOR.url], privacy };
    const client = new Client(profile, weightDecayTrainer, `${mkdtempSync("client-")}/ledger.json`, this);
    client.on("downloaded", ({ block }) => this.events.push(`download ${block}`));
    client.on("trained", ({ header }) => this.events.push(`train ${header.round}`));
    client.on("installed", ({ version }) => this.events.push(`install ${version}`));
    client.runJob().then(
      (manifest) => (this.outcome = `finished ${manifest.job_id}`),
      (error) => (this.outcome = error.message),
    );
    context.after(() => this.requests.forEach(({ reject }) => reject(new Error("end of the test"))));
  }

  hasStalled = () => false;
  closeConnections() {}

  async downloadFile(urls, path, maxBytes, timeoutSeconds, decodeBody) {
    return decodeBody(this.jobs.map((job) => job.files.get(path)).find(Boolean));
  }

  requestJson(method, url, { body }) {
    return new Promise((resolve, reject) => this.requests.push({ method, body, resolve, reject }));
  }

  async waitUntil(predicate) {
    while (!predicate() && !this.outcome) await yieldToClient();
    assert.ok(predicate(), this.outcome);
  }

  async takeRequest(...methods) {
    const findIndex = () => this.requests.findIndex((item) => methods.includes(item.method));
    await this.waitUntil(() => findIndex() >= 0);
    return this.requests.splice(findIndex(), 1)[0];
  }

  /** Answer a check-in with `job` at `version`, or without a job. Return the request. */
  async announce(job, version, rounds = [], { isFinished = false, ...fields } = {}) {
    const { body, resolve } = await this.takeRequest("POST");
    const request = JSON.parse(body);
    const getDigest = (number) => computeDigest(job.manifests[number]);
    const firstVersion = request.job_id === job?.id ? request.manifest_version + 1 : 0;
    resolve({
      is_invited: Boolean(job) && !isFinished,
      aggregators: [AGGREGATOR],
      open_job_ids: [request.job_id, ...Object.keys(request.other_job_rounds ?? {})].filter(
        (id) => id && !(isFinished && id === job.id),
      ),
      job: job && {
        job_id: job.id,
        descriptor_digest: job.digest,
        latest_version: version,
        latest_digest: getDigest(version),
        is_finished: isFinished,
        manifests: job.manifests.slice(firstVersion, version + 1),
      },
      assignments: rounds.map((round) => {
        const base = Math.max(round - 2, 0);
        return { round, block: job.schedule[round - 1], base_version: base, base_digest: getDigest(base) };
      }),
      ...fields,
    });
    await this.waitUntil(() => this.outcome || this.requests.some((item) => item.method === "POST"));
    return request;
  }

  async answerUpload(status) {
    const request = await this.takeRequest("PUT", "GET");
    if (status) request.resolve({ status, incarnation: AGGREGATOR.incarnation });
    else request.reject(new RequestError("no progress"));
    await yieldToClient();
  }
}

const RESYNC = ["download 0", "install 3", "train 5"];
const NO_RESYNC = RESYNC.slice(1);
const REPLACED = { aggregators: [{ ...AGGREGATOR, incarnation: "2" }] };
// The answers before and after the commit of round 3. Null is a lost one.
for (const [name, answers, lateAnswers, expectedEvents, fields] of [
  ["a received update costs no query", ["received"], [], NO_RESYNC],
  ["an answer that is lost after the commit is queried", [], [null, "stale"], RESYNC],
  ["an update that has counted needs no resync", [], [null, "counted"], NO_RESYNC],
  ["an unavailable outcome counts as stale", [], [null, null], RESYNC],
  ["a receipt does not settle an earlier request", [null, "received"], ["stale"], RESYNC],
  ["the receipt of an aggregator that the commit omits is not trusted", ["received"], ["stale"], RESYNC, REPLACED],
]) {
  test(name, OPTIONS, async (context) => {
    const job = createJob("job");
    const service = new Service(context, job);
    await service.announce(job, 1, [3]);
    for (const status of answers) await service.answerUpload(status);
    await service.waitUntil(() => service.events.includes("train 3"));
    service.events = [];
    await service.announce(job, 3, [5], fields);
    for (const status of lateAnswers) await service.answerUpload(status);
    await service.waitUntil(() => service.events.includes("train 5"));
    assert.deepEqual(service.events, expectedEvents);
  });
}

async function trainRound(service, job, version, round) {
  for (let count = 0; count < 2; count++) await service.announce(job, version, [round]);
  await service.answerUpload("received");
}

for (const [name, fields] of [
  ["an evaluation", { comparison: {} }],
  ["a forbidden job", { format_version: 4 }],
]) {
  test(`${name} beside the client's own job is declined`, OPTIONS, async (context) => {
    const [job, otherJob] = [createJob("job"), createJob("other", fields)];
    const service = new Service(context, job, otherJob);
    await trainRound(service, job, 1, 3);
    await service.announce(otherJob, 0, [1]);
    assert.ok((await service.announce(null)).refusal);
    await trainRound(service, job, 3, 5);
    const request = await service.announce(job, ROUND_COUNT, [], { isFinished: true });
    assert.deepEqual(request.declined_job_ids, ["other"]);
    await service.waitUntil(() => service.outcome === "finished job");
  });
}

test("the end of another job returns the client to its own, at no lower version", OPTIONS, async (context) => {
  const [job, otherJob] = [createJob("job"), createJob("other")];
  const service = new Service(context, job, otherJob);
  await trainRound(service, job, 3, 5);
  await trainRound(service, otherJob, 0, 1);
  await service.announce(otherJob, ROUND_COUNT, [], { isFinished: true });
  await service.waitUntil(() => service.events.includes(`install ${ROUND_COUNT}`));
  service.events = [];
  await trainRound(service, job, 3, 4);
  assert.deepEqual(service.events, ["train 4"]);
});

test("a client whose job has ended without it asks for the final version", OPTIONS, async (context) => {
  const job = createJob("job");
  const service = new Service(context, job);
  await trainRound(service, job, 1, 3);
  await service.announce(null);
  assert.equal((await service.announce(null, 0, [], { open_job_ids: [] })).is_invited, false);
  assert.equal((await service.announce(job, ROUND_COUNT, [], { isFinished: true })).is_invited, true);
  await service.waitUntil(() => service.outcome === "finished job");
});

for (const isAvailable of [true, false]) {
  const name = `a client asks for the final version of a job that ended during another (available: ${isAvailable})`;
  test(name, OPTIONS, async (context) => {
    const [job, otherJob] = [createJob("job"), createJob("other")];
    const service = new Service(context, job, otherJob);
    await trainRound(service, job, 1, 3);
    await trainRound(service, otherJob, 0, 1);
    await service.announce(otherJob, ROUND_COUNT, [], { isFinished: true });
    await service.waitUntil(() => service.events.includes(`install ${ROUND_COUNT}`));
    await service.announce(null, 0, [], { open_job_ids: [] });
    const fields = { isFinished: isAvailable, open_job_ids: [] };
    const request = await service.announce(isAvailable ? job : null, ROUND_COUNT, [], fields);
    assert.deepEqual([request.job_id, request.is_invited], ["job", true]);
    await service.waitUntil(() => service.outcome === `finished ${isAvailable ? "job" : "other"}`);
  });
}

test("a client returns the final manifest of the job that ended last", OPTIONS, async (context) => {
  const [job, otherJob] = [createJob("job"), createJob("other")];
  const service = new Service(context, job, otherJob);
  await trainRound(service, job, 1, 3);
  await trainRound(service, otherJob, 0, 1);
  await service.announce(otherJob, ROUND_COUNT, [], { isFinished: true, open_job_ids: [] });
  await service.waitUntil(() => service.outcome === "finished other");
});

for (const lines of ['budget_period = "month"\nbudget_start = 2027-01-01', "future_limit = 1", "min_noise = 2 # limit"]) {
  test(`a renewed enrolment with ${JSON.stringify(lines)} forbids a permitted job`, OPTIONS, () => {
    const path = `${mkdtempSync("client-")}/enrolment.toml`;
    const job = createJob("job");
    const descriptor = JSON.parse(job.files.get(`/v1/blobs/${job.digest}`));
    const findViolation = (text) => {
      writeFileSync(path, `[privacy]\nmax_epsilon = inf\n${text}\nidentity_keys = ${JSON.stringify(IDENTITY_KEYS)}\ncredential = "c"\n`);
      return findPolicyViolation(descriptor, readRenewedPrivacy(path));
    };
    assert.equal(findViolation(""), null);
    assert.match(findViolation(lines), /budget period|cannot be read/);
  });
}
