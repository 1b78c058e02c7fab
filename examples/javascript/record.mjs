// A small durable JSON file whose damage is detected.

import { closeSync, fsyncSync, openSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { constants } from "node:os";
import { dirname } from "node:path";

import { computeDigest } from "./chain.mjs";

function syncPath(path) {
  const descriptor = openSync(path, "r");
  try {
    fsyncSync(descriptor);
  } finally {
    closeSync(descriptor);
  }
}

/** Return the fields of the file, or none if it does not exist. Throw if it is damaged. */
export function readRecord(path) {
  let content;
  try {
    content = readFileSync(path);
  } catch (error) {
    if (error.code === "ENOENT") return {};
    throw error;
  }
  const { format_version: formatVersion, checksum, ...fields } = JSON.parse(content);
  const hasNoChecksum = formatVersion === 1 && checksum === undefined;
  if (!hasNoChecksum && (formatVersion !== 2 || checksum !== computeDigest(JSON.stringify(fields)))) {
    throw new Error(`${path} is damaged, or has an unknown format_version`);
  }
  return fields;
}

/** Return once `fields` are durable. The error of a full disk is retryable. */
export function writeRecord(path, fields) {
  const checksum = computeDigest(JSON.stringify(fields));
  try {
    writeFileSync(`${path}.new`, JSON.stringify({ format_version: 2, checksum, ...fields }));
    syncPath(`${path}.new`);
    renameSync(`${path}.new`, path);
    syncPath(dirname(path));
  } catch (error) {
    error.isRetryable = [constants.errno.ENOSPC, constants.errno.EDQUOT].includes(-error.errno);
    throw error;
  }
}
