# Model review of secure aggregation and differential privacy

A model that wrote none of the code read `aggregation/`, `key_holder/`, `coordinator/commit/`, the aggregator's masked
path, the client's policy check, ledger and stored updates, the JavaScript encoder, and the key holders' provisioning.
This is a model review: it is neither a proof nor a cryptographer's audit. It did not read the replication protocol or TLS.

## Findings

All are fixed. Findings 1 and 3 to 6 each had a test that failed first. Finding 2 was found by reading, and its test
checks the new refusal.

| | Party | Fault | Fix |
|---|---|---|---|
| 1 | Operator | A descriptor could remove the noise and still pass every policy | The policy check requires that 7 deviations fit half the ring |
| 2 | Key holders | They edited the devices' profiles, and so had every token and could replace the servers | They write separate enrolment files |
| 3 | Operator | A descriptor could disable the clipping | The encoder's factor is finite in float32 |
| 4 | Key holders | An update on two aggregators lost its blinding | The range check's seed is an HMAC of the envelope |
| 5 | One client | It could keep a round open for ever | The selection drops the largest step counts if they cause a shortage |
| 6 | A local user | The envelope key and the mask seeds were in files of mode 0644 | Records and blobs have mode 0600 |

**1. Noise without low bits.** The deviation is `noise_multiplier` x `clip_level` x sqrt(values), and the operator
writes both factors. With 1e4 and 1e12 the policy check saw an epsilon of 0.01 and almost no cost to the client's budget,
while `scale` and `max_level` still gave ordinary updates. Box-Muller in float64 has no low bits at that size, and the cast to
int64 overflows. At 1e8 parameters, 93% of the noise values were 0 modulo 2^16, and 99.4% modulo 2^8. The accounting was
right about a mechanism that the sampler did not implement. A first measurement, the correlation of the unmasked sum with
the true one, gave -0.07 and seemed to refute the finding: the few multiples of 512 wrapped and dominated it.

The same check now limits `max_level` to 8 `clip_level`. The sampler's tails end at 9.4 deviations, so an update with
its whole norm in one value could, at a large epsilon, produce outputs that are impossible without it. That case is
reasoned, not measured.

**2. Enrolment in place.** The documented set-up sent the profiles from the operator to the key holders, and on to the
devices. The key holders could then point `coordinator_urls` and `ca_certificate` at servers of their own and receive the
masked updates, or fill a sum with the copied tokens. Signing the profile was the alternative; it leaves the tokens exposed.

**3. An infinite factor.** With a tiny `scale` and a tiny learning rate, the levels per unit overflowed float32. Each zero
became NaN, then -2^31, and two of those wrapped the int64 sum of squares to a negative number, which passed the norm check.
All other values went out at `max_level`: 4 times the norm that the noise was calibrated for.

**4. Two queries, one blinding.** Each aggregator drew a fresh seed. After an ordinary retry or failover the key holders had
two sets of 32 sums under the same blinding values, and their difference has no noise. A shared secret had been rejected
for needing distribution, but the aggregators' token from the grant already is one. The key holders know it, which is
harmless: only clients must not predict the positions.

**5. One client with more steps.** A sum's size is its steps over those of its largest update. With a minimum of 100,
120 clients with 10 steps and one that claims 20 made a size of 61 in every stripe. Complete uploads are never replaced,
so waiting did not help.

## Do the tests fail without their guards?

Each guard was removed in a copy of the source, and the tests of its area were run.

| Removed guard | Result |
|---|---|
| First verdict only; random assignment of samples to sums; the wide ring; steps in the sum size; noise; the credential's role; one update per credential; slack in the round cap | Failed, as expected |
| One base; zeros in unreleased stripes; no losses from clients under epsilon; the norm after rounding; the header in the envelope; both round caps; the ledger before the upload | Failed, as expected |
| The client's random secret; the blinding; its independence of the mask seed; distinct noise per segment; a random noise seed; no medians under epsilon | **Passed.** `tests/key_holder/test_randomness.py` now fails for each, except that of the noise seed it checks only that rounds differ |

## Non-findings

- **A swapped descriptor.** An envelope binds the digest of the descriptor that the client checked, and a key serves one
  registered descriptor. A reused job id gets a new key.
- **Hints and cached samples.** A hint has no answer. A second query is computed, but only the recorded verdict is returned
  or counted in metrics. The cached sums are corrected to exactly the recorded selection.
- **A false recorded selection.** Key holders that return a small one get nothing, because the leader computes the divisors
  itself. One that repeats an update fails the leader's count of summed updates.
- **Malformed envelopes.** 99 malformed credentials and 9 odd envelopes (a low-order point, deep nesting, huge numbers) each
  got a verdict, and none failed its batch.
- **After the release** one client cannot spoil the sum: its check row was compared exactly before.
- **Sensitivity.** The noise is calibrated for `max_stripes` on every stripe, whichever `first_stripe` the operator assigns.
  Wrapping and clamping are post-processing. The key holders charge a round at its first envelope, and the client before
  it saves an update.
- **Roles.** A grant's tokens reach neither the key holders' record nor their blobs.
- **Check-ins** of a masked job carry no loss, and a load error carries no text that was produced after a chat was read.

## Residual risks

- The operator supplies the model and the chat template. It can make step counts, availability, timing and divergence
  depend on the chats' content. No noise covers these, under `privacy_epsilon` either.
- A dishonest aggregator chooses the sums of its one query, and so gets one chosen bit per update.
- Without `privacy_epsilon`, a median is one client's exact loss, and nothing limits how often the operator repeats a
  round to average the noise away. The default policy requires no noise at all.
- The key holders know the noise, so epsilon does not hold against them.
- Aggregators that hold different grants, as during a renewal, still send different queries.
- A client whose aggregator is lost after the release can withhold its update, and the round then commits unchanged.
- If leaving out the largest step counts leaves fewer than `min_updates`, the round still waits for more clients.
- The client's ledger lives in its directory. The key holders enforce each job's cap, but not `max_epsilon` over jobs.
- A job's key is deleted only when the leader reports the job's end. A single key holder with a rolled-back disk releases twice.
- The key holders do not check a descriptor's schedule or block sizes, so an operator can stop them.

# Review of 0.5.0

A model reviewer that wrote none of the code read 56a97a04 against P5 and P6, after the [third review](privacy-review-3.md). It then used the client from the manual.
It found no sequence of crashes, retries, restores or concurrent jobs that exceeds an epsilon, reuses a mask or noise, or releases a sum twice or below the minimum size.
That verdict comes from reading. Each fault below had a failing test first.

## Faults

| | Fault | How it shows | Outcome |
|---|---|---|---|
| 1 | A reference was verified only if the client had a held-out example | The operator names any stored blob as an evaluation's baseline. The client then resyncs exactly if a held-out chat encodes, and pays no budget | The reference is written and verified before any chat is read |
| 2 | A failed write of a block was raised by whichever call returned next | The operator names such a blob as a new revision. An idle trainer fails the write, while a busy one fails a round and loads the model again, which its check-ins show | Each error has its call's number. Behind an uncollected round, the next round raises it |
| 3 | The manual said that a small client's load cannot depend on the text | An added token beyond the model's embeddings skips every chat with that word: 0 tokens against 31 in the test. That also turns 1 and 2 into searches for a word | Open. The manual and the known issues say so |
| 4 | The hash that holds a chat out depended on its Unicode normal form | A copy in NFD of a trained chat could be evaluated | It hashes NFC |
| 5 | A client without a chat in the job's periods logged nothing | An application that writes `createdAt` sends zeros for a whole job | It logs a warning |

The tests of 1 and 2 are the last three of `tests/client/test_public_times.py`. They use the learner on a virtual clock, not a cluster.

**Options for 1 and 2.** The store trusts that a digest names a block of the right size, and that a GGUF file holds the blocks that the descriptor lists.

| Option | Outcome |
|---|---|
| Check a blob's size when it is opened | The reviewer's first idea. It misses a false digest in `base.blocks` |
| Hash each revision before the trainer gets it | Not built. It adds a pass over the model to a newcomer's first evaluation, and misses an intact revision that a back end cannot read back |
| Hide a reference's errors | Not built. A reference that a disk has damaged would never be repaired |
| **Make the failure and its report independent of the chats** | It holds for any cause. A client without a held-out chat now writes the references too, in time that its schedule had already reserved |

A trainer that is still busy after its round's collection reports the error later. The manual lists that under the device's load.

**Why 3 stays.** Refusing ids beyond the embeddings closes one construction, but a vocabulary decides the number of tokens in any case.
Only synthetic steps that fill every round would hide it, at the cost of battery on each device with few chats.

## What held

| Read | Reason |
|---|---|
| Norms, allowance, both ledgers | A norm follows from public values alone. The client saves its charge before the update, also across a change of job or enrolment. The key holders charge under one lock, and count every job's open rounds |
| Periods | Costs count by overlapping days. Turning periods off and on sets a new `budget_start`, and a client takes the later of two |
| Noise and masks | The draws of a block's previous pass come from the record, and new ones from the term's secret. Statistics and values use disjoint positions. GCM with a zero nonce gives the counters of CTR from 2 on. Every encoding has a new secret |
| Releases | A mask sum is served only after the release is flushed, also when writes are shared |
| Exclusion | The stages and the recovery rule are as the third review traced them |
| Evaluation jobs | The complemented fields keep the squared norm within 112, and a client without a held-out chat sends an update of the same size |
| Spool and receive buffers | Files are unlinked and never reused. The hasher, the sampler and the fold copy what they keep of a buffer, and a short file read raises |
| Issuer, attributes, signed URLs | The client takes the stricter policy and refuses two subjects. A renewal keeps the evaluation set. Attributes are constants. A signed request reaches only the catalog, and carries no token |
| Engine | No message has a token id, and each tensor is read whole when it is set, so a truncated file fails the load whatever the chats |

**Tried** on a cluster of three processes with a monthly budget, a tiny GGUF model and the engine:

- Two jobs at epsilon 4, with one client killed three times. Each ledger ended at epsilon 4.000 per job. A chat's marker words were in no log, and in no file of a server or of a client's directory.
- A deleted and restored chat file, a full disk and an overwritten seed file each cost some rounds. A read-only directory, a revoked token and an expired one end the client with the cause.
  With a revoked credential it logs the refusal and retries, and the job's status counts it.
- Of the variants of two chat files, as Windows and spreadsheets save them, only the one of fault 4 gave a wrong result without a warning.
- 6,000 mutated records put no message's content in a log or an error. A field's name or a part's `type` of up to 32 characters is quoted in the client's own log, by design.

**Not read:** the engine's kernels, the PyTorch back end and Jinja's process, the JavaScript client, the coordinators' seal and selection, the key holders' migration, the revocation list, and TLS.
Bootstrap enrolment was read but not run.
