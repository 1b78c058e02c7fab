# The promises that 0.4.0 states more weakly

A model reviewer that had written none of the fixes compared each promise of release 0.3.0's documents (4d3e2e4) with today's. Promises that are
unchanged or stronger are not listed. It compared documents, and ran nothing for this page.

## Corrected documents

The code is unchanged: [0.3.0 never kept the old statement](bugs/D12-wrong-documents.md).

| In 0.3.0 | Now |
|---|---|
| A version is exactly the mean | A masked one is clamped, omits sparse stripes, and under a guarantee has a fixed divisor |
| A client never returns to an older version | It never installs one. A late round may train on the one before |
| A round has at most 1.3 cohorts | At one time. [Replacements](bugs/D12-assignments.md) come on top |
| A client without a usable model gets no assignment | It joins no cohort, but [a member may keep its assignments](bugs/D12-assignments.md) |
| Headers end at 32 KiB | Up to 96 KiB can pass in one read |
| Every error has a body | A 416 has none |
| An export loads with `AutoModelForCausalLM` | It loads with its source checkpoint's class |
| Loopback has no noise | Only a cluster that was created there since 0.3.0 |

## Limits without a fix

| In 0.3.0 | Now | Allowed by |
|---|---|---|
| A stale update is refused | An aggregator that is cut off may answer `received` | [A limit without a fix](../docs/guarantees.md#limits-without-a-fix) |
| Three coordinators commit with one down, and five with two | Unless another restarts. Key holders likewise | The same |
| One sum per update, with one key holder rolled back | Wiped and corrupt disks count towards that one. Epsilon has the same condition | [No disk shows its age](bugs/B1-repeated-noise.md) |
| Any request may be repeated | A pause, resume or drain needs a `command_id` | [A copy equals a new command](bugs/new-retried-commands.md) |
| A revocation applies on every node at once | A node without a current list reports its own health, and admits nodes by its last list | [Status and recovery need them](bugs/B5-revoked-tokens.md) |
| No epsilon for a model whose origin had none | Only while the export has its provenance file | [It then equals a pretrained model](bugs/B8-false-privacy-statements.md) |
| In a plain job no other node gets a single update | An aggregator that keeps dropped updates can compute one | [The version is the exact mean](bugs/B11-plain-sums.md) |
| A rise by `divergence_factor` pauses the job, or ends it as diverged | Noise can hide it | [The bound on any test](bugs/D3-self-pause-misses.md) |
| The same | Across a change of a small cohort it must be larger | [Both cases give the same reports](bugs/new-cohort-change-pauses-job.md) |
| A trainer's exception ends the client | In a round under a guarantee it gives an update of zeros | [The exit would leak a bit](bugs/E1-template-timing.md) |
| The shipped trainer's memory | A second process of 0.25 GB under a guarantee | [A thread cannot be limited](bugs/E1-template-timing.md) |

## Promises that contradicted another

Each old promise here could hold only by breaking the one in the last column, and the safer of the two was kept. An argument shows that some limit must exist. The limit's
value, such as 512 windows or 64 s, is a choice.

| In 0.3.0 | Now | Why both cannot hold |
|---|---|---|
| A job needs one aggregator, the key holders and `min_updates` clients | A private job without `fleet_size` also waits until its clients can pay for it, and any may shrink its cohorts | Budgets never refill. A client that comes tonight and one that never comes have sent the same messages, so a job that starts at once [can spend them and stop](bugs/C10-absent-clients.md) |
| The same | A plain round waits while its only clients share no aggregator | The version is the exact mean, so an aggregator with all updates but one [computes the last](bugs/B11-plain-sums.md), which no other node may get |
| A slow device trains fewer steps | Under a guarantee it misses a round that is shorter than 1.5 longest steps, and all rounds are longer | Whether and when it uploads must not depend on its chats, and any chat may need the longest step. In a shorter round it could only [pay for zeros](bugs/new-schedule-empties-updates.md) |
| Long chats are split, and no text is dropped | Under a guarantee 16 replies give at most 512 windows, and a chat beyond the memory limit is skipped, with a warning | A template can produce any amount of output for one chat and none for another. Without a limit, the client's [pace](bugs/new-pace-reveals-digit.md) or [death](bugs/E1-template-timing.md) shows which it has |
| Unknown short fields only warn | Their record's reply is skipped | `"day": "Sunday"` is a label in one file and the reply's input in another, and [no reply may lose its input](bugs/D4-dropped-chat-text.md) |
| A tokenizer's files are exported | Those that Transformers reads by name | `tokenizer_corpus.jsonl` can be a tokenizer's file or [a private one](bugs/B9-checkpoint-files.md), and every client gets the assets |
| A fourth envelope in a round is refused | The 33rd, or any after three failed range checks, or one with noise | Clients may lose everything. One that has done so three times [needs a fourth](bugs/C8-three-envelopes.md), and the round may need it |
| Status shows each round's losses | A held-out loss only for measured versions. Below about 150 clients, noise usually hides the training loss of those rounds | An unmeasured version has no loss, and 0.3.0 showed [another's](bugs/D2-held-out-loss-of-other-weights.md). Both losses share one norm, so the precision that the [self-pause](bugs/D3-self-pause-misses.md) needs of one is taken from the other |
| The self-pause judges the cohort's loss | Without up to a tenth of outliers | One client can give [a mean](bugs/D1-masked-loss-not-mean.md) any value, and one client must not pause a job |
| Clients that are silent for ten periods are replaced | Successive replacements get longer | With any fixed timeout, a fleet whose clients all need longer [closes no round](bugs/C8-rounds-stay-open.md) |
| A busy aggregator keeps its updates | A full one drops the next round's for the oldest | Its disk can shrink after it has accepted them. Rounds commit in order, so keeping them [stops the job](bugs/C4-oldest-round-without-space.md) |
| A leader with a hung disk resigns | Later if all disks are slow, or after it has just done so: within 64 s | Until an operation returns, a slow disk equals a hung one. With a fixed timeout, a cluster whose disks are all slower [has no leader](bugs/C6-slow-taken-for-dead.md) |
| Logs are JSON lines | A blocked log drops those beyond 10,000, and counts them | A writer without a reader must block, grow without limit or drop. The first two [stop the node](bugs/C6-slow-taken-for-dead.md) |
| Without a leader only check-ins get 503, and a viewer gets metrics | Uploads and downloads get it too, and metrics shrink to the node's health | A node that is cut off has the same state whether or not a token was revoked meanwhile, and [a revocation applies on every node](bugs/B5-revoked-tokens.md) |
| A client may send 200 requests a second | A long reply counts as several | 200 replies of 128 manifests take more than an aggregator's core, and [one client must not exhaust it](bugs/C9-one-client-sets-the-pace.md) |
| Restoring one coordinator suffices, also into a new cluster | The backup's aggregators must start too. A new cluster needs fewer only if the restore runs inside its cluster directory | Revocations are permanent, and those after the backup exist [only on the aggregators](bugs/new-restore-before-aggregators.md) |
| A restored cluster continues at higher positions | It begins a lineage, which a client must follow | A restore can be undone, so either history may follow the other. Each [cannot be the higher](bugs/A2-highest-epoch-taken-for-current.md) |
| A job's key is deleted at its end | After a restore it stays encrypted, until the former data directories are deleted | A mistaken restore must lose nothing, and differs from a needed one [only in whether those directories exist](bugs/new-copy-deletes-live-keys.md) |
| `verify` checks the signer | After its certificate has expired, only with `--received` | The signer chooses a signature's date, so an old export equals [one that an expired key has backdated](bugs/B6-stolen-machines.md) |
| A submission deletes all but ten ended jobs | Only with `retained_job_count` | An announced version is [never lost](bugs/A9-expiry.md) |

## Weaker without such an argument

| In 0.3.0 | Now | Recorded in |
|---|---|---|
| The range check refuses about 3 times the limit | With a noise multiplier below 1, 3.8 to 5.3 times, and more after a search. Above it, less than in 0.3.0 | [Harmful clients](bugs/E3-harmful-clients.md) |
| A 3B client peaks at 1.82 GB | 1.85 GB with the tokenizer's process, and 1.78 GB instead of 1.67 in float32 | [The measurement](bugs/new-client-memory-growth.md) |
| An invited client gets the final version | For an hour into the next job, and not after that job too has been replaced. `--stop-after-job` then gives an error. 0.3.0 gave it only until the next job started | [The job's end](bugs/C11-client-misses-job-end.md) |

## Others

- That an honest update fails the range check once in 1e7 had been dropped, although it holds without noise. It is back in [privacy.md](../docs/privacy.md#a-masked-round).
- Nothing proves that these must stay, so they are [known issues](../README.md#known-issues): the harm of a few clients and a forged loss, which only a range proof would remove, and a small cohort that spends its budgets.
