// Conversions between numbers and 16-bit patterns (docs/formats.md, "Blocks").

const TYPES = {
  bfloat16: { mantissaBits: 7, bias: 127, infinity: 0x7f80, nan: 0x7fc0 },
  float16: { mantissaBits: 10, bias: 15, infinity: 0x7c00, nan: 0x7e00 },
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

export function roundHalfToEven(value) {
  const rounded = Math.round(value);
  return rounded - value === 0.5 && rounded % 2 !== 0 ? rounded - 1 : rounded;
}

/** The specification's round16. `roundMagnitude` = Math.ceil rounds away from zero instead. */
export function encodeFloat(value, dtype, roundMagnitude = roundHalfToEven) {
  const { mantissaBits, bias, infinity, nan } = TYPES[dtype];
  if (Number.isNaN(value)) return nan;
  const sign = value < 0 || Object.is(value, -0) ? 0x8000 : 0;
  const magnitude = Math.min(Math.abs(value), decodeFloat(infinity - 1, dtype));
  const exponent = Math.max(Math.floor(Math.log2(magnitude)) + bias, 1);
  const significand = roundMagnitude(magnitude * 2 ** (bias + mantissaBits - exponent));
  return sign | (((exponent - 1) << mantissaBits) + significand);
}

/** Return the values of a block's bytes as float32. */
export function decodeBlock(bytes, dtype) {
  const decodeValue = (_, index) => decodeFloat(bytes.readUInt16LE(2 * index), dtype);
  return Float32Array.from({ length: bytes.length / 2 }, decodeValue);
}
