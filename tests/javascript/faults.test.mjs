// The example client against scripted HTTPS servers. The working directory has ca.pem, certificate.pem and key.pem.

import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, readFileSync, rmdirSync, symlinkSync, writeFileSync } from "node:fs";
import https from "node:https";
import net from "node:net";
import test from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Budget, computeMaxCost, Ledger } from "../../examples/javascript/budget.mjs";
import { computeDigest } from "../../examples/javascript/chain.mjs";
import { Client } from "../../examples/javascript/client.mjs";
import { Model } from "../../examples/javascript/model.mjs";
import { readProfile } from "../../examples/javascript/profile.mjs";
import { readRecord } from "../../examples/javascript/record.mjs";
import { Transport } from "../../examples/javascript/transport.mjs";
import { Upload } from "../../examples/javascript/upload.mjs";

const OPTIONS = { timeout: 60_000 };
const TOKEN = `a.${Buffer.from('{"sub": "phone"}').toString("base64url")}.c`;
const PROFILE = { ca_certificate: readFileSync("ca.pem", "utf8"), token: TOKEN };
const VECTORS = JSON.parse(readFileSync(new URL("../../docs/vectors/manifest.json", import.meta.url)));
/** Ends runJob. */
const FATAL_ERROR = [400, { code: "invalid_input", message: "end of the test" }];
const REFUSAL = [401, { code: "unauthenticated", message: "expired" }];

/** `respond(request)` returns the status and a JSON body, or else a Buffer. */
async function startServer(context, respond) {
  const options = { cert: readFileSync("certificate.pem"), key: readFileSync("key.pem") };
  const server = https.createServer(options, (request, response) => {
    const [status, body] = respond(request, response);
    response.writeHead(status, { "Content-Type": Buffer.isBuffer(body) ? "text/html" : "application/json" });
    response.end(Buffer.isBuffer(body) ? body : JSON.stringify(body));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `https://127.0.0.1:${server.address().port}`;
}

function createClient(urls, ledgerPath = `${mkdtempSync("client-")}/ledger.json`) {
  return new Client({ ...PROFILE, coordinator_urls: urls }, {}, ledgerPath);
}

test("an early answer ends the upload", OPTIONS, async (context) => {
  const sizeBytes = 2 ** 27;
  let socket;
  const url = await startServer(context, (request) => {
    socket = request.socket;
    return [200, { status: "received" }];
  });
  const transport = new Transport(PROFILE);
  context.after(() => transport.closeConnections());
  const answer = await transport.requestJson("PUT", url, { body: Buffer.alloc(sizeBytes), timeoutSeconds: 60 });
  while (!socket.destroyed && socket.bytesRead < sizeBytes) await sleep(10);
  assert.equal(answer.status, "received");
  assert.ok(socket.bytesRead < sizeBytes);
});

test("a proxy's refusal is retried", OPTIONS, async (context) => {
  const replies = [403, 401, 400].map((status) => [status, Buffer.from("<h1>Refused</h1>")]);
  const url = await startServer(context, () => replies.shift() ?? FATAL_ERROR);
  await assert.rejects(createClient([url]).runJob(), /end of the test/);
});

test("one server's refusal is retried elsewhere, and that of all ends the client", OPTIONS, async (context) => {
  const urls = await Promise.all([REFUSAL, REFUSAL, FATAL_ERROR].map((reply) => startServer(context, () => reply)));
  await assert.rejects(createClient(urls).runJob(), /end of the test/);
  await assert.rejects(createClient(urls.slice(0, 2)).runJob(), /expired/);
});

test("a cache's damaged file is downloaded from an aggregator", OPTIONS, async (context) => {
  const descriptor = Buffer.from(VECTORS.descriptor);
  let checkInCount = 0;
  const cacheUrl = await startServer(context, () => [200, Buffer.from("damaged")]);
  const url = await startServer(context, (request) => {
    if (request.method === "GET") return [200, descriptor];
    const job = { job_id: "job", descriptor_digest: computeDigest(descriptor), latest_version: 0 };
    const reply = { is_invited: true, job, download_urls: [cacheUrl], aggregators: [{ node_id: "a", url }] };
    const replies = [{ download_urls: [cacheUrl] }, reply, reply];
    return checkInCount < replies.length ? [200, replies[checkInCount++]] : FATAL_ERROR;
  });
  // The client has decoded the descriptor if it compares it with its policy.
  await assert.rejects(createClient([url]).runJob(), /refused job/);
});

test("the position of replies survives a restart", OPTIONS, async (context) => {
  const createReply = (sequence) => [200, { position: { epoch: 1, sequence, cluster_id: "c", lineage_id: "l" } }];
  const replies = [createReply(5), FATAL_ERROR, createReply(4), FATAL_ERROR];
  const url = await startServer(context, () => replies.shift());
  const [ledgerPath, errors] = [`${mkdtempSync("client-")}/ledger.json`, []];
  for (let start = 0; start < 2; start++) {
    const client = createClient([url], ledgerPath).on("retry", (error) => errors.push(error.message));
    await assert.rejects(client.runJob(), /end of the test/);
  }
  assert.match(errors.join(), /outdated record/);
});

test("a draining aggregator gets an update only after the others have failed", OPTIONS, async (context) => {
  const replies = { draining: [200, { status: "received", incarnation: "1" }], dead: [503, {}] };
  const aggregators = [];
  for (const [name, reply] of Object.entries(replies)) {
    aggregators.push({ node_id: name, url: await startServer(context, () => reply), is_draining: name === "draining" });
  }
  const [transport, upload] = [new Transport(PROFILE), new Upload({ ticket: "ticket" }, Buffer.from("update"))];
  context.after(() => transport.closeConnections());
  const sendUpdate = () => upload.sendUpdate(transport, "phone", aggregators, 60);
  await assert.rejects(sendUpdate(), /503/);
  await assert.rejects(sendUpdate(), /503/);
  assert.equal((await sendUpdate()).nodeId, "draining");
});

test("status 413 splits this update and the next, but not without limit", OPTIONS, async (context) => {
  let maxBodyBytes = 30_000;
  const requests = [];
  const url = await startServer(context, ({ headers }) => {
    const [offset, sizeBytes] = [Number(headers["upload-offset"]), Number(headers["content-length"])];
    requests.push([offset, sizeBytes]);
    if (sizeBytes > maxBodyBytes) return [413, Buffer.from("<html>")];
    return [200, { status: offset + sizeBytes < 50_001 ? "partial" : "received" }];
  });
  const transport = new Transport(PROFILE);
  context.after(() => transport.closeConnections());
  const sendUpdate = () =>
    new Upload({ ticket: "ticket" }, Buffer.alloc(50_001)).sendUpdate(transport, "phone", [{ node_id: "a", url }], 60);
  assert.equal((await sendUpdate()).status, "received");
  assert.equal((await sendUpdate()).status, "received");
  assert.deepEqual(requests.flat(), [0, 50_001, 0, 25_001, 25_001, 25_000, 0, 25_001, 25_001, 25_000]);
  maxBodyBytes = 1000;
  await assert.rejects(sendUpdate(), /413/);
});

test("a silent aggregator costs one timeout, for this update and the next", OPTIONS, async (context) => {
  const silentServer = net.createServer((socket) => socket.resume());
  await once(silentServer.listen(0, "127.0.0.1"), "listening");
  context.after(() => silentServer.close());
  const url = await startServer(context, () => [200, { status: "received", incarnation: "1" }]);
  const aggregators = [
    { node_id: "silent", url: `https://127.0.0.1:${silentServer.address().port}`, weight: 1e12 },
    { node_id: "working", url },
  ];
  const transport = new Transport(PROFILE);
  context.after(() => transport.closeConnections());
  const uploads = ["first", "second"].map((text) => new Upload({ ticket: "ticket" }, Buffer.from(text)));
  await assert.rejects(uploads[0].sendUpdate(transport, "phone", aggregators, 0.2), /no progress/);
  for (const upload of uploads) {
    assert.equal((await upload.sendUpdate(transport, "phone", aggregators, 20)).nodeId, "working");
  }
});

test("check-ins stay at a draining aggregator that answers", OPTIONS, async (context) => {
  const aggregators = [];
  const requestCounts = { draining: 0, dead: 0 };
  const drainingUrl = await startServer(context, () =>
    ++requestCounts.draining < 4 ? [200, { aggregators }] : FATAL_ERROR,
  );
  const deadUrl = await startServer(context, () => [503, { message: `failure ${++requestCounts.dead}` }]);
  aggregators.push({ node_id: "dead", url: deadUrl }, { node_id: "draining", url: drainingUrl, is_draining: true });
  await assert.rejects(createClient([drainingUrl]).runJob(), /end of the test/);
  assert.deepEqual(requestCounts, { draining: 4, dead: 0 });
});

test("an update whose verdict is pending is asked for again", OPTIONS, async (context) => {
  const pending = { status: "received", incarnation: "1", retry_after_seconds: 1 };
  const aggregators = [{ node_id: "a", url: await startServer(context, () => [200, pending]) }];
  const [transport, upload] = [new Transport(PROFILE), new Upload({ ticket: "ticket" }, Buffer.from("update"))];
  context.after(() => transport.closeConnections());
  await upload.sendUpdate(transport, "phone", aggregators, 60);
  assert.equal(upload.incarnation, null);
});

test("a ledger of format 1 opens, and a changed digit in its successor is detected", OPTIONS, () => {
  const masking = { guarantee: { epsilon: 8, account: "job", budget_per_round: 0.25 }, noise_multiplier: 2 };
  const chain = { descriptor: { masking, spec: { rounds: 5 }, layout: { blocks: [{}, {}] } }, descriptorDigest: "digest" };
  const path = `${mkdtempSync("client-")}/ledger.json`;
  const jobs = { digest: { account: "job", cost: 1, rounds: [1] } };
  writeFileSync(path, JSON.stringify({ format_version: 1, jobs }));
  new Budget(new Ledger(path), chain, Infinity).chargeRound(2);
  const report = new Budget(new Ledger(path), chain, Infinity).createReport();
  assert.deepEqual([report.remaining_rounds, report.paid_rounds], [4, [2]]);

  writeFileSync(path, readFileSync(path, "utf8").replace('"cost":1.25', '"cost":0.25'));
  assert.throws(() => new Budget(new Ledger(path), chain, Infinity), /damaged/);
});

test("budgets that are open together keep and count each other's charges", OPTIONS, () => {
  const masking = { guarantee: { epsilon: 8, account: "job", budget_per_round: 0.25 }, noise_multiplier: 2 };
  const descriptor = { masking, spec: { rounds: 5 }, layout: { blocks: [{}, {}] } };
  const path = `${mkdtempSync("client-")}/ledger.json`;
  const ledger = new Ledger(path);
  const [first, second] = ["a", "b"].map((descriptorDigest) => new Budget(ledger, { descriptor, descriptorDigest }, 8));
  first.chargeRound(1);
  second.chargeRound(2);
  const { a, b } = readRecord(path).jobs;
  assert.deepEqual([Object.keys(a.round_costs), Object.keys(b.round_costs)], [["1"], ["2"]]);
  assert.equal(first.createReport().remaining_cost, computeMaxCost(8) - (a.cost + b.cost));
});

test("a charge whose write has failed is not paid, and its retry is durable", OPTIONS, () => {
  const masking = { guarantee: { epsilon: 8, account: "job", budget_per_round: 0.25 }, noise_multiplier: 2 };
  const chain = { descriptor: { masking, spec: { rounds: 5 }, layout: { blocks: [{}, {}] } }, descriptorDigest: "digest" };
  const path = `${mkdtempSync("client-")}/ledger.json`;
  const openBudget = () => new Budget(new Ledger(path), chain, Infinity, "cluster");
  const budget = openBudget();
  mkdirSync(`${path}.new`);
  assert.throws(() => budget.chargeRound(1), { code: "EISDIR", isRetryable: false });
  assert.deepEqual(budget.createReport(), openBudget().createReport());

  rmdirSync(`${path}.new`);
  budget.chargeRound(1);
  assert.deepEqual(openBudget().createReport().paid_rounds, [1]);
  assert.deepEqual(budget.createReport(), openBudget().createReport());
});

test("a policy line that the profile's parser cannot read is refused", OPTIONS, () => {
  const path = `${mkdtempSync("client-")}/profile.toml`;
  const header = 'coordinator_urls = [\n    "https://a",\n]\nca_certificate = ""\ntoken = "secret"\n\n';
  writeFileSync(path, `${header}[privacy]\nmax_epsilon = 2\n`);
  assert.equal(readProfile(path).privacy.max_epsilon, 2);

  for (const table of ["[privacy]\nmax_epsilon = 2 # limit", "[privacy]\n max_epsilon = 2", "[ privacy ]\nmax_epsilon = 2"]) {
    writeFileSync(path, `${header}${table}\n`);
    assert.throws(() => readProfile(path), /profile\.toml, line [78]: /);
  }
});

test("an unknown or misplaced key of a profile is refused", OPTIONS, () => {
  const path = `${mkdtempSync("client-")}/profile.toml`;
  const header = 'coordinator_urls = ["https://a"]\nca_certificate = ""\ntoken = "secret"\n';
  for (const table of ["[privacy]\nmax_epsilion = 2", "max_epsilon = 2\n[privacy]"]) {
    writeFileSync(path, `${header}${table}\n`);
    assert.throws(() => readProfile(path), /profile\.toml: unknown key max_epsil/);
  }
});

test("a repeated key and a value of the wrong type are refused", OPTIONS, () => {
  const path = `${mkdtempSync("client-")}/profile.toml`;
  const header = 'coordinator_urls = ["https://a"]\nca_certificate = ""\ntoken = "secret"\n[privacy]\n';
  for (const lines of ['min_noise = "1"', "min_sum_size = null", "min_sum_size = 100\nmin_sum_size = 2"]) {
    writeFileSync(path, `${header}${lines}\n`);
    assert.throws(() => readProfile(path), new RegExp(`profile\\.toml: ${lines.split(" ")[0]} `));
  }
});

test("only an absent record is empty", OPTIONS, () => {
  const path = `${mkdtempSync("client-")}/ledger.json`;
  assert.deepEqual(readRecord(path), {});
  symlinkSync("ledger.json", path);
  assert.throws(() => readRecord(path), /ELOOP/);
});

test("a CDN gets no token, and its failures are retried at an aggregator", OPTIONS, async (context) => {
  const url = await startServer(context, () => [200, Buffer.from("blob")]);
  for (const reply of [REFUSAL, FATAL_ERROR, [410, Buffer.from("expired")], [200, Buffer.from("damaged")]]) {
    const requests = [];
    const cdnUrl = await startServer(context, (request) => {
      requests.push([request.url, request.headers.authorization]);
      return reply;
    });
    const transport = new Transport(PROFILE);
    context.after(() => transport.closeConnections());
    const decodeBody = (body) => (body.toString() === "blob" ? body : null);
    await transport.downloadFile([url], "/v1/revisions/ab/full", 100, 10, decodeBody, { url: cdnUrl, query: "q=1" });
    assert.deepEqual(requests[0], ["/v1/cdn/revisions_ab_full?q=1", undefined]);
  }
});

test("a CDN that has failed is used again after one timeout", OPTIONS, async (context) => {
  let [time, cdnReply] = [0, [503, Buffer.from("outage")]];
  context.mock.method(performance, "now", () => time);
  const url = await startServer(context, () => [200, Buffer.from("aggregator")]);
  const cdn = { url: await startServer(context, () => cdnReply), query: "q=1" };
  const transport = new Transport(PROFILE);
  context.after(() => transport.closeConnections());
  const servers = [];
  for (time of [0, 29_000, 31_000]) {
    servers.push(await transport.downloadFile([url], "/v1/blobs/ab", 100, 30, String, cdn));
    cdnReply = [200, Buffer.from("cdn")];
  }
  assert.deepEqual(servers, ["aggregator", "aggregator", "cdn"]);
});

test("a slow cache is left for an aggregator", OPTIONS, async (context) => {
  let time = 0;
  context.mock.method(performance, "now", () => (time += 20_000));
  const url = await startServer(context, () => [200, Buffer.from("aggregator")]);
  const cacheUrl = await startServer(context, (request, response) => {
    response.setHeader("Content-Length", 10 ** 6);
    response.end = () => response.write("x");
    return [200, Buffer.alloc(0)];
  });
  const transport = new Transport(PROFILE);
  context.after(() => transport.closeConnections());
  const options = { cacheUrls: [cacheUrl] };
  const body = await transport.downloadFile([cacheUrl, url], "/v1/blobs/ab", 10 ** 6, 30, String, null, options);
  assert.equal(body, "aggregator");
  assert.ok(transport.hasStalled(cacheUrl));
});

test("loading_bytes falls within a file and between files", OPTIONS, async () => {
  const bodies = [Buffer.alloc(200, 1), Buffer.alloc(200, 2)];
  const layout = { blocks: bodies.map(() => ({ parameter_count: 100 })) };
  const chain = { descriptor: { layout, spec: { download: "raw" } }, manifests: [{ blocks: bodies.map(computeDigest) }] };
  const counts = [];
  const downloadFile = async (path, maxBytes, decodeBody, reportProgress) => {
    for (const sizeBytes of [50, 200]) {
      reportProgress(sizeBytes);
      counts.push(model.computeLoadingBytes());
    }
    return decodeBody(bodies.shift());
  };
  const model = new Model(chain, downloadFile, { emit() {} });
  await model.loadVersion(0);
  assert.deepEqual(counts, [382, 232, 182, 32]);
  assert.deepEqual([model.computeLoadingBytes(), model.computePendingBytes()], [null, 0]);
});
