// Conversions of 16-bit patterns to numbers (docs/formats.md, "Blocks").

const TYPES = {
  bfloat16: { mantissaBits: 7, bias: 127, infinity: 0x7f80 },
  float16: { mantissaBits: 10, bias: 15, infinity: 0x7c00 },
};

export const getMantissaBits = (dtype) => TYPES[dtype].mantissaBits;

export function decodeFloat(bits, dtype) {
  const { mantissaBits, bias, infinity } = TYPES[dtype];
  const sign = bits & 0x8000 ? -1 : 1;
  const magnitude = bits & 0x7fff;
  if (magnitude >= infinity) return magnitude === infinity ? sign * Infinity : NaN;
  const exponent = Math.max(magnitude >> mantissaBits, 1);
  const significand = magnitude - ((exponent - 1) << mantissaBits);
  return sign * significand * 2 ** (exponent - bias - mantissaBits);
}

/** Return the values of a block's bytes as float32. */
export function decodeBlock(bytes, dtype) {
  const decodeValue = (_, index) => decodeFloat(bytes.readUInt16LE(2 * index), dtype);
  return Float32Array.from({ length: bytes.length / 2 }, decodeValue);
}
