// Usage: node main.mjs device.toml

import { Client } from "./client.mjs";
import { readProfile } from "./profile.mjs";
import { weightDecayTrainer } from "./trainer.mjs";

try {
  if (process.argv.length !== 3) throw new Error("usage: node main.mjs PROFILE");
  const client = new Client(readProfile(process.argv[2]), weightDecayTrainer);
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
