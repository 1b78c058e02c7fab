// The statistics words of a masked update (docs/formats.md, "Losses").

const BIN_COUNT = 16;
const MAX_EXACT_LOSS = 2 ** 20;
const EXACT_KNOTS = [0, ...[-4, -2, 0, 1, 2, 3, 4, 6, 8, 10, 12, 14, 17, 20].map((power) => 2 ** power)];
const NOISY_KNOTS = [0, ...Array.from({ length: BIN_COUNT - 2 }, (_, power) => 6 * 2 ** power)];

const clamp = (value, min, max) => Math.max(min, Math.min(value, max));
const getHadamardSign = (row, column) => ((row & column).toString(2).replaceAll("0", "").length % 2 ? -1 : 1);

function computeBins(loss, knots, amplitude, uniform) {
  const bins = Array(BIN_COUNT).fill(0);
  if (loss === null) return bins;
  if (!Number.isFinite(loss)) return bins.fill(amplitude, -1);
  const value = clamp(loss, 0, knots.at(-1));
  const index = knots.findIndex((knot, position) => position > 0 && value <= knot);
  const share = (value - knots[index - 1]) / (knots[index] - knots[index - 1]);
  bins[index] = Math.floor(share * amplitude + uniform);
  bins[index - 1] = amplitude - bins[index];
  return bins;
}

function splitDigits(loss) {
  let remainder = Number.isFinite(loss) ? Math.round(clamp(loss, -MAX_EXACT_LOSS, MAX_EXACT_LOSS) * 2 ** 24) : 0;
  return Array.from({ length: BIN_COUNT }, () => {
    const quotient = Math.floor((remainder + 8) / 16);
    const digit = remainder - 16 * quotient;
    remainder = quotient;
    return digit;
  });
}

function computeAmplitude(index, lossCount, maxLevel, guarantee) {
  if (!guarantee || lossCount === 1) return Math.floor(maxLevel / (guarantee ? Math.SQRT2 : lossCount));
  const share = guarantee.held_out_share ?? 0.5;
  return Math.floor(maxLevel * Math.sqrt((index ? share : 1 - share) / 2));
}

/** Return the 64 words of a round's one or two `losses`, each null if it was not measured. */
export function encodeLosses(losses, { max_level: maxLevel, guarantee }, uniforms = [0.5, 0.5]) {
  const pair = [losses[0], losses[1] ?? null];
  const knots = guarantee ? NOISY_KNOTS : EXACT_KNOTS;
  const bins = pair.flatMap((loss, index) =>
    computeBins(loss, knots, computeAmplitude(index, losses.length, maxLevel, guarantee), uniforms[index]),
  );
  return pair.flatMap(splitDigits).flatMap((digit, row) => {
    const word = bins.reduce((sum, bin, column) => sum + bin * getHadamardSign(row, column), 0);
    return [word, guarantee ? -word : digit];
  });
}
