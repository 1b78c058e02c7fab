// The access profile that `fedlap token issue` writes (docs/protocol.md, "Conventions").

import { readFileSync } from "node:fs";

// Node has no TOML parser. A profile needs only strings, multi-line strings and arrays of strings.
const ENTRY_PATTERN = /^(\w+) *= *(?:"""\r?\n([^]*?)"""|(".*"|\[[^]*?\])\r?$)/gm;

export function readProfile(path) {
  const entries = [...readFileSync(path, "utf8").matchAll(ENTRY_PATTERN)].map(
    ([, key, multiLineText, value]) => [key, multiLineText ?? JSON.parse(value.replace(/,\s*\]$/, "]"))],
  );
  const profile = Object.fromEntries(entries);
  const missingKey = ["coordinator_urls", "ca_certificate", "token"].find((key) => !profile[key]);
  if (missingKey) throw new Error(`${path} has no ${missingKey}`);
  return profile;
}
