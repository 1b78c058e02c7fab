// Usage: node main.mjs PROFILE [--enrolment FILE] [--ledger FILE]

import { parseArgs } from "node:util";

import { Client } from "./client.mjs";
import { readProfile, readRenewedPrivacy } from "./profile.mjs";
import { weightDecayTrainer } from "./trainer.mjs";

try {
  const options = { enrolment: { type: "string" }, ledger: { type: "string" } };
  const { values, positionals } = parseArgs({ options, allowPositionals: true });
  if (positionals.length !== 1) throw new Error("usage: node main.mjs PROFILE [--enrolment FILE] [--ledger FILE]");
  const profile = readProfile(positionals[0], values.enrolment);
  const client = new Client(profile, weightDecayTrainer, values.ledger ?? `${positionals[0]}.ledger.json`);
  setInterval(() => {
    try {
      client.updatePrivacy(readRenewedPrivacy(values.enrolment ?? positionals[0]));
      client.updateToken(readProfile(positionals[0], values.enrolment).token);
    } catch (error) {
      console.error(`cannot follow the profile: ${error.message}`);
    }
  }, 1000).unref();
  client.on("installed", ({ version }) => console.log(`installed version ${version}`));
  client.on("answered", ({ upload, answer }) =>
    console.log(`round ${upload.assignment.round}: ${answer.status}`),
  );
  client.on("retry", (error) => console.error(`retrying: ${error.message}`));
  const manifest = await client.runJob();
  console.log(`job ${manifest.job_id} finished at version ${manifest.version}, manifest ${manifest.digest}`);
} catch (error) {
  console.error(error.message);
  process.exitCode = 1;
}
