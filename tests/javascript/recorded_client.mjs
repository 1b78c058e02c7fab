// The example client, printing its history records and HTTP exchanges as JSON lines.
// Its first block download and its first upload are cut. Usage: node recorded_client.mjs PROFILE PAYLOAD_DIRECTORY

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";

import { computeDigest } from "../../examples/javascript/chain.mjs";
import { Client } from "../../examples/javascript/client.mjs";
import { readProfile } from "../../examples/javascript/profile.mjs";
import { weightDecayTrainer } from "../../examples/javascript/trainer.mjs";
import { Transport } from "../../examples/javascript/transport.mjs";

const CUT_OFFSET = 1000;

class RecordingTransport extends Transport {
  #pendingCuts = new Set(["upload", "download"]);

  async sendRequest(method, url, options) {
    if (method === "PUT" && this.#pendingCuts.delete("upload")) {
      const headers = { ...options.headers, "Content-Length": options.body.length };
      options = { headers, body: options.body.subarray(0, CUT_OFFSET), timeoutSeconds: 0.5 };
    }
    const response = await super.sendRequest(method, url, options);
    const body = await buffer(response);
    const exchange = {
      type: "Exchange",
      method,
      path: new URL(url).pathname,
      request_headers: options.headers ?? {},
      request_json: method === "POST" ? JSON.parse(options.body) : null,
      status: response.statusCode,
      response_headers: response.headers,
      response_json: response.headers["content-type"].startsWith("application/json")
        ? JSON.parse(body)
        : null,
    };
    console.log(JSON.stringify(exchange));
    const isCut =
      url.includes("/revisions/") && response.statusCode === 200 && this.#pendingCuts.delete("download");
    async function* readBody() {
      yield isCut ? body.subarray(0, CUT_OFFSET) : body;
      if (isCut) throw new Error("the test cut the response");
    }
    return Object.assign(readBody(), { statusCode: response.statusCode, headers: response.headers });
  }
}

const [profilePath, payloadDirectory] = process.argv.slice(2);
const profile = readProfile(profilePath);
const client = new Client(profile, weightDecayTrainer, `${profilePath}.ledger.json`, new RecordingTransport(profile));
const getUnixTime = () => (performance.timeOrigin + performance.now()) / 1000;
const computeModelDigest = (blocks) => computeDigest(blocks.map(computeDigest).join("")).slice(0, 16);

function printRecord(type, fields) {
  console.log(JSON.stringify({ type, time: getUnixTime(), client_id: client.clientId, ...fields }));
}

client.on("manifest", ({ version, digest }) => printRecord("ManifestAccepted", { version, digest }));
client.on("installed", ({ version, blocks }) => {
  printRecord("VersionInstalled", { version, model_digest: computeModelDigest(blocks) });
});
client.on("downloaded", ({ block, sizeBytes, isFull }) => {
  const fields = { start_time: getUnixTime(), size_bytes: sizeBytes, full_block: isFull ? block : null };
  printRecord("DownloadFinished", fields);
});
client.on("trained", ({ upload: { assignment, digest, payload }, header, secret, stepCount, delta, blocks, seconds }) => {
  const common = { round: assignment.round, step_count: stepCount };
  const model = { provisional_blocks: [], model_digest: computeModelDigest(blocks) };
  printRecord("RoundTrained", { ...common, ...model, start_time: getUnixTime() - seconds });
  writeFileSync(join(payloadDirectory, digest), payload);
  writeFileSync(join(payloadDirectory, `${digest}.delta`), delta);
  printRecord("UpdateCreated", {
    ...common,
    digest,
    base_digest: header.baseDigest,
    width: header.stripeCount,
    weight: 1,
    secret: secret.toString("hex"),
    size_bytes: payload.length,
  });
});
client.on("answered", ({ upload: { assignment, digest, payload }, answer }) => {
  const request = { start_time: getUnixTime(), round: assignment.round, digest, sent_bytes: payload.length };
  printRecord("UploadAnswered", { ...request, aggregator_id: answer.nodeId, status: answer.status });
});
await client.runJob();
