// Which values of a block a job trains (docs/formats.md, "Trained values").

export const STRIPE_COUNT = 256;
const RUN_VALUES = 64;

export function computeStripe(index) {
  const run = Math.floor(index / RUN_VALUES);
  return (159 * run + Math.floor(run / STRIPE_COUNT)) % STRIPE_COUNT;
}

/** Return the block's indices in [start, stop) that lie in the leading `stripeCount` stripes, in block order. */
export function listTrainedIndices(start, stop, stripeCount) {
  const indices = Uint32Array.from({ length: stop - start }, (_, offset) => start + offset);
  return indices.filter((index) => computeStripe(index) < stripeCount);
}

/** Return the values of a block's leading `stripeCount` stripes, and their words, which include the padding. */
export function countStripeValues(parameterCount, stripeCount) {
  let [valueCount, wordCount] = [0, 0];
  for (let start = 0; start < parameterCount; start += RUN_VALUES) {
    if (computeStripe(start) >= stripeCount) continue;
    valueCount += Math.min(parameterCount - start, RUN_VALUES);
    wordCount += RUN_VALUES;
  }
  return { valueCount, wordCount };
}

/** Return the leading `stripeCount` stripes of the block's `values` in upload order, with the padding. */
export function arrangeForUpload(values, stripeCount) {
  const indices = listTrainedIndices(0, Math.ceil(values.length / RUN_VALUES) * RUN_VALUES, stripeCount);
  indices.sort((first, second) => computeStripe(first) - computeStripe(second) || first - second);
  return Float64Array.from(indices, (index) => values[index] ?? 0);
}
