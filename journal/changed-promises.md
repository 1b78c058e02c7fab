# The promises that 0.4.0 states more weakly

A model reviewer that had written none of the fixes compared each promise of release 0.3.0's documents (4d3e2e4) with today's. A second one judged each argument, and compared
the list with the costs and limits of every [bug](bugs/README.md), and with the code's constants. Promises that are unchanged or stronger are not listed.
The arguments are informal, and figures come from the linked pages unless a row says otherwise. **The promises of the [last table](#weaker-without-a-proof) are weaker without a proof.**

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
| A client trains a block and sends its change | With noise it trains 1/64 to 1/32 of it, and sends its gradient's root |
| A spent budget is a plain exit | The JavaScript example exits with an error |
| A device holds three connections | Up to 17 on a lossy link |

## Limits without a fix

In each row, two runs that the promise must tell apart look the same to the node that decides.

| In 0.3.0 | Now | Allowed by |
|---|---|---|
| A stale update is refused | An aggregator that is cut off may answer `received` | [A limit without a fix](../docs/guarantees.md#limits-without-a-fix) |
| Three coordinators commit with one down, and five with two | Unless another restarts. Key holders likewise | The restarted one [cannot know that its disk is current](../docs/guarantees.md#limits-without-a-fix). With five, it and the two dead ones can be a commit's whole majority |
| One sum per update, with one key holder rolled back | Wiped and corrupt disks count towards that one. Epsilon has the same condition | [No disk shows its age](bugs/B1-repeated-noise.md) |
| A continuation shares its origin's epsilon | Key holders that lack the origin's costs state no epsilon for the model | [They cannot tell what a wiped client has spent](bugs/new-joint-epsilon-without-costs.md) |
| No epsilon for a model whose origin had none | Only while the export has its provenance file | [It then equals a pretrained model](bugs/B8-false-privacy-statements.md) |
| A rise by `divergence_factor` pauses the job, or ends it as diverged | Noise can hide it. The bound covers the smallest cohorts and rises with few rounds before them, not every miss | [The bound on any test](bugs/D3-self-pause-misses.md) |

## Promises that contradicted another

Each old promise here could hold only by breaking the one in the last column, and the safer of the two was kept. An argument shows only that some limit must exist. The limit's
value, such as 512 windows, 1.5 steps or 64 s, is a choice, and so is which promise gives way.

| In 0.3.0 | Now | Why both cannot hold |
|---|---|---|
| A job needs one aggregator, the key holders and `min_updates` clients | A private job without `fleet_size` also waits until its clients can pay for it, and any may shrink its cohorts | Budgets never refill. A client that comes tonight and one that never comes have sent the same messages, so a job that starts at once [can spend them and stop](bugs/C10-absent-clients.md) |
| The same | A plain round waits while its only clients share no aggregator | The version is the exact mean, so an aggregator with all updates but one [computes the last](bugs/B11-plain-sums.md), which no other node may get |
| In a plain job no other node gets a single update | An aggregator that secretly keeps dropped updates can compute one | A received update cannot be taken back, so the only alternative is [a round that never closes](bugs/B11-plain-sums.md) |
| A slow device trains fewer steps | Under a guarantee it misses a round that is shorter than 1.5 longest steps, and all rounds are longer | Whether and when it uploads must not depend on its chats, and any chat may need the longest step. In a shorter round it could only [pay for zeros](bugs/new-schedule-empties-updates.md) |
| A trainer's exception ends the client | In a round under a guarantee it gives an update of zeros | A chat can cause the exception, so [the exit would leak a bit](bugs/E1-template-timing.md) of the operator's choice, and no chat text may leave a client |
| Long chats are split, and no text is dropped | Under a guarantee 16 replies give at most 512 windows, and a chat beyond the memory limit is skipped, with a warning | A template can produce any amount of output for one chat and none for another. Without a limit, the client's [pace](bugs/new-pace-reveals-digit.md) or [death](bugs/E1-template-timing.md) shows which it has |
| Unknown short fields only warn | Their record's reply is skipped | `"day": "Sunday"` is a label in one file and the reply's input in another, and [no reply may lose its input](bugs/D4-dropped-chat-text.md) |
| A tokenizer's files are exported | Those that Transformers reads by name | `tokenizer_corpus.jsonl` can be a tokenizer's file or [a private one](bugs/B9-checkpoint-files.md), and every client gets the assets |
| A fourth envelope in a round is refused | The 33rd, or any after three failed range checks, or one with noise | Clients may lose everything. One that has done so three times [needs a fourth](bugs/C8-three-envelopes.md), and the round may need it |
| Status shows each round's losses | A held-out loss only for measured versions | An unmeasured version has no loss, and 0.3.0 showed [another's](bugs/D2-held-out-loss-of-other-weights.md) |
| The self-pause judges the cohort's loss | Without up to a tenth of outliers | One client can give [a mean](bugs/D1-masked-loss-not-mean.md) any value, and one client must not pause a job |
| Clients that are silent for ten periods are replaced | Successive replacements get longer | With any fixed timeout, a fleet whose clients all need longer [closes no round](bugs/C8-rounds-stay-open.md) |
| A busy aggregator keeps its updates | A full one drops the next round's for the oldest | Its disk can shrink after it has accepted them. Rounds commit in order, so keeping them [stops the job](bugs/C4-oldest-round-without-space.md) |
| A leader with a hung disk resigns | Later if all disks are slow, or after it has just done so: within 64 s | Until an operation returns, a slow disk equals a hung one. With a fixed timeout, a cluster whose disks are all slower [has no leader](bugs/C6-slow-taken-for-dead.md) |
| Followers campaign after 1.5 to 5 s of silence, and a leader resigns after 3 s without a majority or with worse links | After slow leaders the timeouts grow up to 16 times, and a congested leader stays for up to 64 s | Until a message arrives, a slow link equals a dead one. With fixed timeouts, a cluster whose links are all slower [commits nothing](bugs/new-saturated-links-rotate-leaders.md) |
| A draining aggregator gets no new upload | A client that reaches no other [falls back to it](bugs/new-gathering-skips-draining-aggregator.md) | A job needs only one aggregator |
| A coordinator restarts from an old disk | It halts with `restore_conflict` if the disk has data that the majority's history lacks | Continuing would [overwrite announced versions](bugs/A1-younger-history-overwrites.md) |
| A blob without a reference is deleted after 120 s | One that another process adds stays until the next start, and released ones until 120 s after such a copy | It can belong to [a copy whose record has not arrived](bugs/new-slow-copy-loses-blobs.md), and so to an announced version |
| A revocation applies on every node at once | A node without a current list reports its own health, and admits nodes by its last list | It has the same state whether or not the token was revoked. Refusing all would [hide why there is no leader, and prevent its recovery](bugs/B5-revoked-tokens.md) |
| After a `stale` answer a client downloads the full block, also after a restart | Not if it is killed before it has stored the answer, as in 0.3.0 | Its disk then [equals that after a lost answer](client-state-machine.md). Patches are verified, so its version is exact either way |
| Logs are JSON lines | A blocked log drops those beyond 10,000, and counts them | A writer without a reader must block, grow without limit or drop. The first two [stop the node](bugs/C6-slow-taken-for-dead.md) |
| Without a leader only check-ins get 503, and a viewer gets metrics | Uploads and downloads get it too, and metrics shrink to the node's health | A node that is cut off has the same state whether or not a token was revoked meanwhile, and [a revocation applies on every node](bugs/B5-revoked-tokens.md) |
| A client may send 200 requests a second | A long reply counts as several | 200 replies of 128 manifests take more than an aggregator's core, and [one client must not exhaust it](bugs/C9-one-client-sets-the-pace.md) |
| Restoring one coordinator suffices, also into a new cluster | The backup's aggregators must start too. A new cluster needs fewer only if the restore runs inside its cluster directory | Revocations are permanent, and those after the backup exist [only on the aggregators](bugs/new-restore-before-aggregators.md) |
| Retired keys are refused | While a restored cluster collects revocations, it accepts lists that a retired authority signed, and later from an aggregator whose list was unreadable then | After a rotation, those can be [the only copies](bugs/new-rotation-before-restore.md), and revocations are permanent |
| A restored cluster continues at higher positions | It begins a lineage, which a client must follow | A restore can be undone, so either history may follow the other. Each [cannot be the higher](bugs/A2-highest-epoch-taken-for-current.md) |
| A job's key is deleted at its end | After a restore it stays encrypted, until the former data directories are deleted | A mistaken restore must lose nothing, and differs from a needed one [only in whether those directories exist](bugs/new-copy-deletes-live-keys.md) |
| `verify` checks the signer | After its certificate has expired, only with `--received` | The signer chooses a signature's date, so an old export equals [one that an expired key has backdated](bugs/B6-stolen-machines.md) |
| A submission deletes all but ten ended jobs | Only with `retained_job_count` | An announced version is [never lost](bugs/A9-expiry.md) |

## Weaker without a proof

Each is the recorded cost of a fix, or has an argument that covers only today's design.

| In 0.3.0 | Now | What is missing |
|---|---|---|
| The range check refuses about 3 times the limit, or 5 times the noise multiplier | Below a multiplier of 1, [3.8 to 5.3 times](bugs/E3-harmful-clients.md) instead of 3.1 to 5.4. A search for a commitment adds up to two fifths, which can exceed 0.3.0's level up to a multiplier of about 1.7. At the default 7.9 a client gets half as much. Twice the old limit passes once in 1,000 rounds, not 100,000 | The bound covers only checks of blinded sums, and is below these limits. A range proof was not attempted |
| A 3B client peaks at 1.82 GB, or 1.67 in float32 | [1.85 and 1.78 GB](bugs/new-client-memory-growth.md) with the tokenizer's process, in one run each | A template [needs its own process](bugs/E1-template-timing.md), but nothing shows that the total must grow |
| The library needs one block of memory | Also [4 bytes per trained value](bugs/A7-reused-delta-array.md), and under a guarantee [8 more](bugs/E2-range-verdict.md) while it encodes. The manual still states one block | Waiting for the encoder would avoid the copy |
| An invited client gets the final version, from any server | [Until the job expires](bugs/new-late-client-misses-final-version.md), or the client has tried for an hour during a later job. Only an aggregator that has announced that end is sure to have the files. 0.3.0 promised more, but served them only until the next job started | The hour also ends a download that is merely slow |
| Any request may be repeated | A pause, resume or drain needs a `command_id`, which the command and the library send | Without one, [a copy equals a new command](bugs/new-retried-commands.md). But refusing such a request would keep the promise, at the price of existing callers |
| A rise by `divergence_factor` pauses the job, or ends it as diverged | Across a [change of a small cohort](bugs/new-cohort-change-pauses-job.md), or of [those that report a held-out loss](bugs/new-held-out-change-pauses-job.md), it must be larger | A healthy and a diverged job give the same reports, but only because no client measures both versions |
| The same | In a large masked cohort it must exceed [what one forger can add](bugs/new-forged-losses-in-large-cohorts.md): at 2,000 clients a rise from 0.3 to 0.9 is missed | No decoder can do better, but a range proof could |
| It takes half of a cohort to pause a job | While half is away, [just over a quarter](bugs/new-absent-members-hide-divergence.md) | The present clients cannot be told from a diverged majority, but the job could wait instead |
| Status shows each round's losses | Below about 150 clients, noise usually hides an evaluation round's [training loss](bugs/D3-self-pause-misses.md). A client whose held-out chat changes [reports no further one](bugs/new-held-out-change-pauses-job.md) to that job | Both losses share one norm, but its share of the budget is a choice |
| Commit costs do not grow with history | The [self-pause](bugs/D3-self-pause-misses.md) takes 2.6 ms per commit at 300 rounds, and 19 ms at 10,000. A submission or a job's start rewrites the list of all jobs, which by default [no longer expire](bugs/A9-expiry.md). The second reviewer's direct calls gave 30 MB and 0.12 s for 1,000 jobs of 160 rounds, and 1 ms more per version. The manual still states the promise | The list could be a chain of segments |
| A job's key is deleted at its end | A restore of some backups from before 0.3.0 [leaves the dropped jobs' keys live](bugs/new-early-backup-leaves-job-key.md) | An open bug |
| A restore loses the later drains | It clears all drains | A backup's drain may have been undone, or name another machine of a new cluster, and would then keep a working aggregator unused. The restore also forgets the aggregators' addresses, so a stopped one needs no drain. This is inferred from the code |
| Decoder-only models train, and no reply is dropped without lost input | A checkpoint with `transformers_weights`, or whose tokenizer needs [an unlisted text setting](bugs/B9-checkpoint-files.md), is refused. A reply to an [empty message](bugs/D4-dropped-chat-text.md) is skipped with a warning | 0.3.0 handled such input wrongly or unsafely, but supporting it was not tried |
| A job at epsilon 8 gains 64% | A long job has 6% [more noise](bugs/C10-absent-clients.md), and a short one up to half as much again. The [fixed schedule](bugs/E1-template-timing.md) made one model's rounds 1.5 times as long | The gain and the headline ratios were not measured again |
| `large_blocks` has a goal of 0.30 s of server CPU per update, which 0.3.0 met in two of three short runs, but not in its published ones | It [needs 0.45 s](cost-of-fixes.md), 59% more, and its ratio is 0.05 higher. Two scenarios with small blocks need 11 and 22% more | No profile attributes the cost to a fix, or shows that it is necessary |

## Others

- That a search for a commitment raises the range check's limit by at most two fifths holds only for dense updates. The manual now has the error rates, and a few huge values [are a known issue](bugs/r6-D6-unsampled-values.md#the-error-rate).
- That an honest update fails the range check once in 1e7 had been dropped, although it holds without noise. It is back in [privacy.md](../src/fedlap/key_holder/README.md#a-masked-round).
- [guarantees.md](../docs/guarantees.md) makes the [known issues](../README.md#known-issues) exceptions to its promises. An entry there is no proof.
  Release 0.3.0 already stated the harm of a few clients, forged losses, timing channels, jobs that spend their budgets, and the loss of revocations with all key holders' disks.
  It also [lost data that was copied into a running replica](bugs/new-undetected-copy-loses-blobs.md), without saying so.
