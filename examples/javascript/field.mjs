// Polynomials over Field64, with BigInt elements (docs/formats.md, "Norm proof").

export const MODULUS = 2n ** 64n - 2n ** 32n + 1n;

export const reduceElement = (value) => ((value % MODULUS) + MODULUS) % MODULUS;

function computePower(base, exponent) {
  if (exponent === 0n) return 1n;
  return (computePower((base * base) % MODULUS, exponent / 2n) * (exponent % 2n ? base : 1n)) % MODULUS;
}

function listPowers(base, count) {
  const powers = [1n];
  while (powers.length < count) powers.push((powers.at(-1) * base) % MODULUS);
  return powers;
}

/** Return the values of the polynomial with `coefficients` at every `stride`-th of `roots`. They are not reduced. */
function evaluateAtRoots(coefficients, roots, stride, offset = 0, step = 1) {
  const count = coefficients.length / step;
  if (count === 1) return [coefficients[offset]];
  const even = evaluateAtRoots(coefficients, roots, 2 * stride, offset, 2 * step);
  const odd = evaluateAtRoots(coefficients, roots, 2 * stride, offset + step, 2 * step);
  const values = new Array(count);
  for (let index = 0; index < count / 2; index++) {
    const term = index ? (odd[index] * roots[index * stride]) % MODULUS : odd[0];
    values[index] = even[index] + term;
    values[index + count / 2] = even[index] - term;
  }
  return values;
}

/**
 * Return a function of a polynomial's values at the powers of root(size). It returns the values at the powers of
 * root(2 * size), which are not reduced.
 */
export function createExtension(size) {
  const roots = listPowers(computePower(7n, (MODULUS - 1n) / BigInt(2 * size)), 2 * size);
  const inverseSize = computePower(BigInt(size), MODULUS - 2n);
  const factors = roots.map((root) => (root * inverseSize) % MODULUS);
  return (values) => {
    // The inverse transform is the forward one with negated indices. The factors also shift it to the odd powers.
    const spectrum = evaluateAtRoots(values, roots, 2);
    const coefficients = spectrum.map((_, index) => (spectrum[(size - index) % size] * factors[index]) % MODULUS);
    const oddValues = evaluateAtRoots(coefficients, roots, 2);
    return roots.map((_, index) => (index % 2 ? oddValues : values)[index >> 1]);
  };
}
