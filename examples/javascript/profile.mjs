// The access profile that `fedlap token issue` writes (docs/protocol.md, "Conventions").

import { readFileSync } from "node:fs";

// Node has no TOML parser. Apart from multi-line strings and inf, the values of a profile are also JSON.
const ENTRY_PATTERN = /^(\w+) *= *(?:"""\r?\n([^]*?)"""|(".*"|\[[^]*?\]|[\w.+-]+)\r?$)/gm;
const HEADER_PATTERN = /^\[privacy\]\r?$/m;
const TABLE_KEYS = [
  ["coordinator_urls", "ca_certificate", "token", "format_version"],
  ["min_sum_size", "min_noise", "allow_plain_updates", "max_epsilon", "max_total_epsilon", "identity_keys", "credential"],
];

function parseTable(text) {
  const entries = [...text.matchAll(ENTRY_PATTERN)].map(([, key, multiLineText, value]) => [
    key,
    multiLineText ?? JSON.parse(value.replace(/,\s*\]$/, "]").replace(/^inf$/, '"inf"')),
  ]);
  return Object.fromEntries(entries);
}

/** Throw on any text besides known entries and the table header: an ignored limit would weaken the policy. */
function readTables(path) {
  const text = readFileSync(path, "utf8");
  const remainder = text.replace(ENTRY_PATTERN, (entry) => entry.replace(/[^\n]/g, "")).replace(HEADER_PATTERN, "");
  const lineIndex = remainder.split("\n").findIndex((line) => !/^\s*(#|$)/.test(line));
  if (lineIndex >= 0) {
    throw new Error(`${path}, line ${lineIndex + 1}: expected \`key = value\`, without indentation or trailing text`);
  }
  const tables = text.split(HEADER_PATTERN).map(parseTable);
  for (const [index, table] of tables.entries()) {
    const unknownKey = Object.keys(table).find((key) => !TABLE_KEYS[index].includes(key));
    if (unknownKey) throw new Error(`${path}: unknown key ${unknownKey} ${index ? "in" : "outside"} [privacy]`);
  }
  return tables;
}

/** The [privacy] table of `enrolmentPath`, a file from independent key holders, replaces the profile's. */
export function readProfile(path, enrolmentPath = path) {
  const [[profile], [, privacy]] = [path, enrolmentPath].map(readTables);
  const missingKey = ["coordinator_urls", "ca_certificate", "token"].find((key) => !(key in profile));
  if (missingKey) throw new Error(`${path} has no ${missingKey}`);
  return { ...profile, privacy };
}

/** Like readProfile, but throw if the enrolment is incomplete, as while its file is being copied. */
export function readRenewedProfile(path, enrolmentPath = path) {
  const profile = readProfile(path, enrolmentPath);
  const missingKey = ["credential", "identity_keys"].find((key) => !profile.privacy?.[key]);
  if (missingKey) throw new Error(`the [privacy] table of ${enrolmentPath} has no ${missingKey}`);
  return profile;
}
