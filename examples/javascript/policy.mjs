// The client's own check of a job (docs/protocol.md, "Privacy policy").
// Each comparison is written so that a missing or malformed number fails it.

import { verify } from "node:crypto";

import { importPublicKey } from "./envelope.mjs";
import { hasSafeLimits } from "./limits.mjs";
import { FORMAT_VERSION } from "./masked.mjs";
import { countStripeValues } from "./stripes.mjs";

const DEFAULT_EPSILON = 8;

const parseEpsilon = (value) => (value === "inf" ? Infinity : value);

/** Return the limit over all jobs of the client. */
export const getTotalEpsilon = (privacy) => parseEpsilon(privacy.max_total_epsilon ?? privacy.max_epsilon ?? "inf");

const isWithin = (value, min, max) => typeof value === "number" && min <= value && value <= max;
const isIntegerWithin = (value, min, max) => Number.isInteger(value) && isWithin(value, min, max);

/** The key holders refuse other values too, but in a wider ring the mask would hide nothing even without them. */
function hasValidParameters(masking) {
  const { epsilon, account = "", noise_correlation: correlation = 0, statistics_share: share = 0.5 } =
    masking.guarantee ?? { epsilon: 1 };
  return (
    [12, 16, 20, 24, 32].includes(masking.ring_bits) &&
    [masking.scale, masking.clip_level].every((value) => isWithin(value, Number.MIN_VALUE, 1e12)) &&
    isIntegerWithin(masking.max_level, 1, 2 ** 24 - 1) &&
    isIntegerWithin(masking.max_stripes, 1, 256) &&
    isWithin(masking.noise_multiplier, 0, 1e4) &&
    isWithin(epsilon, 0.01, 100) &&
    typeof account === "string" &&
    isWithin(correlation, 0, 0.99) &&
    isWithin(share, 1e-3, 0.5) &&
    isWithin(masking.guarantee?.budget_per_round ?? 1, 1e-12, 1e4) &&
    isWithin(masking.guarantee?.planned_rounds ?? 1, 1, 1e9) &&
    isWithin(masking.guarantee?.spending_exponent ?? 1, 1, 100) &&
    [1, 3].includes(masking.evaluation_set_count ?? 1)
  );
}

/** Return why the `privacy` table forbids the job, or null. */
export function findPolicyViolation(descriptor, privacy) {
  const { job_id: jobId, masking } = descriptor;
  if (!privacy) return "the profile has no [privacy] table";
  if (privacy.error) return "the profile's [privacy] table cannot be read";
  if (descriptor.format_version !== FORMAT_VERSION) return `the job has format ${descriptor.format_version}, not ${FORMAT_VERSION}`;
  const capability = Object.keys(descriptor.spec.eligibility ?? {}).find((name) => name.startsWith("fedlap_"));
  if (capability) return `this client lacks the capability ${capability}`;
  if (descriptor.comparison) return "this client does not take part in evaluation jobs";
  if (descriptor.spec.periods?.length) return "the job names periods, and this client does not date its data";
  if (privacy.budget_period !== undefined) return "the policy has a budget period, and this client does not date its data";
  if (!masking) return "the job has no masking parameters";
  if (!hasValidParameters(masking)) return "a masking parameter of the job is outside its range";
  const { public_key: publicKey, signature } = masking.envelope_key;
  const message = Buffer.from(`fedlap envelope key 1 ${jobId} ${publicKey}`);
  const isSigner = (key) => verify(null, message, importPublicKey("Ed25519", key), Buffer.from(signature, "hex"));
  if (!privacy.identity_keys?.some(isSigner)) return "the job's envelope key is not certified by the key holders";
  if (!(masking.min_sum_size >= (privacy.min_sum_size ?? 100))) return "the job's minimum sum size is too low";
  if (!(masking.noise_multiplier >= (privacy.min_noise ?? 0))) return "the job's noise multiplier is too low";
  const maxEpsilon = Math.min(parseEpsilon(privacy.max_epsilon ?? DEFAULT_EPSILON), getTotalEpsilon(privacy));
  if (!((masking.guarantee ? masking.guarantee.epsilon : Infinity) <= maxEpsilon)) {
    return `the policy requires a privacy_epsilon of at most ${maxEpsilon}`;
  }
  if (Boolean(masking.guarantee) !== masking.noise_multiplier > 0) {
    return "the job must have both noise and a guarantee, or neither";
  }
  return findMechanismViolation(descriptor);
}

/** Check what the accounting, the norm proof and the key holders' sampler assume. */
function findMechanismViolation({ spec, layout, schedule, masking }) {
  const blockCount = layout.blocks.length;
  const isCyclic = (block, index) => block in layout.blocks && schedule.indexOf(block) === index % blockCount;
  if (schedule.length !== spec.rounds || !schedule.every(isCyclic)) {
    return "the job's schedule does not repeat one order of the blocks";
  }
  const parameterCount = Math.max(...layout.blocks.map((block) => block.parameter_count));
  if (!hasSafeLimits(masking, { parameterCount, stripeCount: masking.max_stripes })) {
    return "the job's clip_level, max_level and ring_bits do not fit the norm proof";
  }
  if (!masking.guarantee) {
    const minCohortSize = (masking.evaluation_set_count ?? 1) * masking.min_sum_size;
    return spec.clients_per_round >= minCohortSize ? null : `without noise, clients_per_round must be at least ${minCohortSize}`;
  }
  const { noise_correlation: correlation = 0, statistics_share: share = 0.5 } = masking.guarantee;
  const { valueCount } = countStripeValues(parameterCount, masking.max_stripes);
  const valueVariance = (masking.clip_level ** 2 * valueCount * (1 + correlation ** 2)) / (1 - correlation ** 2);
  const variance = Math.max(valueVariance / (1 - share), (112 * Math.floor(masking.max_level / 8) ** 2) / share);
  const deviation = masking.noise_multiplier * Math.sqrt(variance);
  return deviation <= 2 ** 24 && 7 * deviation < 2 ** (masking.ring_bits - 1)
    ? null
    : "the job's noise is too large for its ring_bits";
}
