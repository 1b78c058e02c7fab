// The access profile that `fedlap token issue` writes (docs/protocol.md, "Conventions").

import { readFileSync } from "node:fs";

// Node has no TOML parser. Apart from multi-line strings, dates and inf, the values of a profile are also JSON.
const ENTRY_PATTERN = /^(\w+) *= *(?:"""\r?\n([^]*?)"""|(".*"|\[[^]*?\]|[\w.+-]+)\r?$)/gm;
const HEADER_PATTERN = /^\[privacy\]\r?$/m;
// The JavaScript type of each key's value, outside and inside [privacy].
const TABLE_TYPES = [
  { coordinator_urls: "object", ca_certificate: "string", token: "string", format_version: "number" },
  {
    min_sum_size: "number",
    min_noise: "number",
    allow_plain_updates: "boolean",
    max_epsilon: "number",
    max_total_epsilon: "number",
    budget_period: "string",
    budget_start: "string",
    identity_keys: "object",
    credential: "string",
  },
];

function parseTable(path, text, tableIndex) {
  const [table, types] = [{}, TABLE_TYPES[tableIndex]];
  for (const [, key, multiLineText, json] of text.matchAll(ENTRY_PATTERN)) {
    if (!Object.hasOwn(types, key)) {
      throw new Error(`${path}: unknown key ${key} ${tableIndex ? "in" : "outside"} [privacy]`);
    }
    if (key in table) throw new Error(`${path}: ${key} is stated twice`);
    table[key] = multiLineText ?? JSON.parse(json.replace(/,\s*\]$/, "]").replace(/^(inf|\d{4}-\d\d-\d\d)$/, '"$1"'));
    if (typeof table[key] !== types[key] && !(table[key] === "inf" && key.endsWith("epsilon"))) {
      throw new Error(`${path}: ${key} must have the type ${types[key]}`);
    }
  }
  return table;
}

/** Throw on any text besides known entries and the table header: an ignored limit would weaken the policy. */
function readTables(path, text = readFileSync(path, "utf8")) {
  const remainder = text.replace(ENTRY_PATTERN, (entry) => entry.replace(/[^\n]/g, "")).replace(HEADER_PATTERN, "");
  const lineIndex = remainder.split("\n").findIndex((line) => !/^\s*(#|$)/.test(line));
  if (lineIndex >= 0) {
    throw new Error(`${path}, line ${lineIndex + 1}: expected \`key = value\`, without indentation or trailing text`);
  }
  return text.split(HEADER_PATTERN).map((tableText, tableIndex) => parseTable(path, tableText, tableIndex));
}

/** The [privacy] table of `enrolmentPath`, a file from independent key holders, replaces the profile's. */
export function readProfile(path, enrolmentPath = path) {
  const [[profile], [, privacy]] = [readTables(path), readTables(enrolmentPath)];
  const missingKey = ["coordinator_urls", "ca_certificate", "token"].find((key) => !(key in profile));
  if (missingKey) throw new Error(`${path} has no ${missingKey}`);
  return { ...profile, privacy };
}

/**
 * Return the [privacy] table of `path`. Throw if the enrolment is incomplete, as while its file is being copied.
 * A complete one that this client cannot read may be stricter than the last, so its `error` forbids every job.
 */
export function readRenewedPrivacy(path) {
  const text = readFileSync(path, "utf8");
  const keys = [...text.matchAll(ENTRY_PATTERN)].filter((entry) => entry[3] !== '""').map(([, key]) => key);
  const missingKey = ["credential", "identity_keys"].find((key) => !keys.includes(key));
  if (missingKey) throw new Error(`the [privacy] table of ${path} has no ${missingKey}`);
  try {
    return readTables(path, text)[1];
  } catch (error) {
    return { error: error.message };
  }
}
