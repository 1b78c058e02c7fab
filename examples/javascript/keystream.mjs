// The keystream of a 16-byte seed (docs/formats.md, "Keystreams").

import { createCipheriv } from "node:crypto";

/** Return a function that returns the next `length` bytes. */
export function openKeystream(seed) {
  const cipher = createCipheriv("aes-128-ctr", seed, Buffer.alloc(16).fill(2, 15));
  return (length) => cipher.update(Buffer.alloc(length));
}
