# Bugs found since release 0.3.0

One file per bug: who found it, how it showed, its cause, its fix and its test. Those that are still open are in the
[known issues](../../README.md#known-issues).

## Lost data and wrong versions

- [A younger history overwrote the real one](A1-younger-history-overwrites.md)
- [Aggregators and clients took the highest epoch for the current history](A2-highest-epoch-taken-for-current.md)
- [A disk with a promise and no record did not count as lost](A3-promise-without-record.md)
- [A backup destroyed itself](A4-backup-destroys-itself.md)
- [A backup harmed its source, looped, or could not save a survivor](A5-backup-source.md)
- [The spool was read back unverified](A6-unverified-spool.md)
- [A trainer that reuses its array got weights into versions](A7-reused-delta-array.md)
- [A slow clock skipped the scrub](A8-slow-clock-skips-scrub.md)
- [Blobs were trusted unhashed](A8-unverified-blobs.md)
- [Expiry deleted the newest job, and was on by default](A9-expiry.md)
- [Exports, profiles and enrolments were confirmed before any fsync](A10-unsynced-exports.md)
- [A leader discarded its record because an old blob was lost](A11-lost-blob-discards-record.md)
- [A reused job id with other weights was answered 200](A12-reused-job-id.md)

## Leaks and access

- [Key holders with outdated disks repeated their noise](B1-repeated-noise.md)
- [A renewal removed the blinding of held updates](B2-range-check-key.md)
- [A stricter policy did not reach running clients or jobs](B3-policy-change.md)
- [The demo policy left loopback](B4-demo-policy.md)
- [Revoked tokens worked](B5-revoked-tokens.md)
- [The runbook's steps left a thief with access](B6-stolen-machines.md)
- [A job's key outlived a restore, and a test of a backup deleted live keys](B7-keys-outlive-restore.md)
- [Masked spool files outlived their round](B7-spool-files-outlive-round.md)
- [Privacy statements that could not be backed](B8-false-privacy-statements.md)
- [A checkpoint's directory and settings reached too far](B9-checkpoint-files.md)
- [A flipped bit restored a client's budget](B10-damaged-client-record.md)
- [A plain job ignored the minimum sum size, and a version showed single updates](B11-plain-sums.md)

## Crashes and stalls

- [One job took every leader down](C1-one-job-stops-the-cluster.md)
- [A submission had effects before its checks](C2-submission-effects.md)
- [A renewed credential stalled the job, or spent the budget](C3-renewed-credentials.md)
- [The oldest round found no disk space](C4-oldest-round-without-space.md)
- [A fixed timeout cancelled work that then started from nothing](C5-timeouts-restart-work.md)
- [Slow was taken for dead, and one slow call blocked the rest](C6-slow-taken-for-dead.md)
- [Servers did not repair damaged files that they met](C7-damaged-files-not-repaired.md)
- [An unreadable file ended a client at every start](C7-unreadable-client-files.md)
- [A replica with an unreadable record exited at every start](C7-unreadable-record.md)
- [A round that could close stayed open](C8-rounds-stay-open.md)
- [Three envelopes excluded a client from a round](C8-three-envelopes.md)
- [One client set the pace of all](C9-one-client-sets-the-pace.md)
- [Enrolled clients that never train used up the plan's margin](C10-absent-clients.md)
- [A second job was planned from the budgets of absent clients](C10-absent-clients-in-later-jobs.md)
- [Jobs were planned with budget that was already spent](C10-budget-that-does-not-exist.md)
- [The default `fleet_size` counted the wrong clients](C10-fleet-size-miscounts.md)
- [A job that waited for spent budgets did not say so](C10-spent-budgets-not-reported.md)
- [A job that just enough clients could pay for spent its budgets and stopped](C10-small-cohorts-spend-budgets.md) (partly open)
- [Clients missed a job's end, or all later jobs](C11-client-misses-job-end.md)
- [The JavaScript client crashed, exited or looped](C12-javascript-client.md)
- [The download cache kept an aggregator's old address](C13-cache-keeps-old-address.md)
- [Aggregators did not follow a leader with a new address](C13-leader-with-new-address.md)
- [Three documented steps ended in a broken cluster](C13-operator-credentials.md)

## Wrong answers

- [A masked job's loss was not the mean](D1-masked-loss-not-mean.md) (closed by [paired evaluation](../paired-evaluation.md))
- [A held-out loss was not that of its version](D2-held-out-loss-of-other-weights.md)
- [The self-pause missed real divergence](D3-self-pause-misses.md)
- [Chat text was cut or dropped on a guess](D4-dropped-chat-text.md)
- [Ordinary chat files were refused](D5-refused-chat-files.md)
- [Tokens for wrong ids from a valid CSV table](D6-misread-device-lists.md)
- [Attention weights stayed frozen, unused tensors passed, and licences were dropped](D7-frozen-and-unused-tensors.md)
- [`eval` gave equal weights different losses, crashed, or was not greedy](D8-evaluation.md)
- [`job validate` accepted what `job submit` refused](D9-validate-differs-from-submit.md)
- [`cluster drain` said "holds no updates" of a node that held some](D10-drain-claims-no-updates.md)
- [`cluster status` said "No problems" while nothing was stored or committed](D10-status-says-no-problems.md)
- ["Is it getting better?" was wrong](D11-getting-better.md)
- [False statements about progress, and about the cost of faults](D11-progress-and-fault-costs.md)
- [Two wrong statements about assignments](D12-assignments.md)
- [The documents contradicted the code and each other](D12-wrong-documents.md)

## Bugs that the documents had excused

- [A chat template showed a digit of each client's chats in the upload time](E1-template-timing.md) (open for the processor's load)
- [The range check's verdict leaked one chosen bit per envelope](E2-range-verdict.md)
- [Five harmful clients of 99 ruin a private job (mitigated)](E3-harmful-clients.md) (partly open)

## Checks and promises that had been weakened

- [Three limits on `aggregation_error` were dropped, and the main job misses its own (open)](F-aggregation-error.md)
- [The audit checked releases only through committed versions](F-audit-of-releases.md)
- [A client without a deadline after a failover](F-deadline-after-failover.md)
- [Shortening the manual deleted promises](F-deleted-promises.md)
- [The promise check accepted refusals without evidence](F-promise-check.md)

## Suspicions from reading

- [A large block could exhaust the key holders' memory](H-huge-block-at-key-holders.md)
- [Private Numba interfaces had no upper bound](H-numba-upper-bound.md)
- [The key holders' AUC of 0.544 was sampling error](H-range-check-auc.md)
- [A stalled spool disk blocks the event loop](H-stalled-spool-disk.md)

## Found later

- [A client dropped its update after one aggregator's 403](new-403-drops-update.md)
- [Enrolments through `fedlap.operations` were missing from the default `fleet_size`](new-api-enrolments-not-counted.md)
- [Frozen tensors could change between their verification and their use](new-asset-changes-during-load.md)
- [The audit reported a correct `received` as a violation](new-audit-of-received-answers.md)
- [Continuations trained the same blocks again](new-continuation-block-order.md)
- [The continuation of a finished job stalled in its last round](new-continuation-stalls-before-last-round.md)
- [A restored copy still deleted the keys of the running original](new-copy-deletes-live-keys.md)
- [`FedlapCorruptFiles` missed corruption that was found at a start](new-corruption-alert-misses-start.md)
- [Changes of a cluster directory were neither atomic nor exclusive](new-directory-changes.md)
- [A cut towards a draining aggregator blocked the round for good](new-draining-aggregator-blocks-round.md)
- [A lagging aggregator forbade an assigned client's upload](new-false-403-from-lagging-aggregator.md)
- [`retained_job_count` could not free a full disk](new-full-disk-remedy.md)
- [The held-out chat was trained, and a restart reset the memorisation guard](new-held-out-chat-is-trained.md)
- [A plain job that was submitted again after a restore got the same descriptor](new-job-id-after-restore.md)
- [A key-holder leader with a fast clock refused every update](new-key-holder-leader-clock.md)
- [Key holders that had lost releases continued the job](new-key-holders-behind.md)
- [A leader whose grant the key holders refused kept leading](new-leader-with-refused-grant.md)
- [The previous job's model kept a client out of the next job](new-old-model-blocks-next-job.md)
- [One replica's 401 stopped every command, and every masked job](new-one-replica-refuses-token.md)
- [A raw download needed twice its size on a client's disk](new-raw-download-doubles-disk.md)
- [A refused submission deleted the blobs that another one was uploading](new-refusal-deletes-staged-model.md)
- [A retried command undid a later one](new-retried-commands.md)
- [A change of a small cohort paused a healthy job](new-cohort-change-pauses-job.md)
- [A masked job paused for a rise while every loss fell](new-falling-outlier-pauses-job.md)
- [One client blanked a large cohort's losses, or paused its job](new-forged-losses-in-large-cohorts.md) (partly open)
- [`fedlap client --directory X seed` ignored X](new-seed-ignores-directory.md)
- [Clients stayed out after a restore was undone, or after a start on old disks](new-undone-restore-stalls-clients.md)
- [One update counted for two clients, or in two rounds](new-update-counts-twice.md)
- [A job of 0.2.0 stated an epsilon as if another party had held the keys](new-upgraded-job-hides-key-custody.md)
- [Two submissions at once filled the followers' disks](new-concurrent-submissions-fill-followers.md)
- [Under the fixed schedule, a failed correction counted as done](new-failed-correction-ignored.md)
- [Under the fixed schedule, a slow device sent only zeros](new-schedule-empties-updates.md) (closed by [fixed work](../fixed-work.md))
- [A template's huge output showed a digit in the reported pace](new-pace-reveals-digit.md)
- [Restarts during an upgrade gave one history two lineage ids](new-upgrade-with-two-lineage-ids.md)
- [A restored leader admitted revoked tokens before the aggregators started](new-restore-before-aggregators.md)
- [A former leader's address notice outlasted its machine](new-notice-of-a-former-machine.md)
- [A leader on old copies of its disks deleted later jobs' keys at once](new-old-disks-delete-later-keys.md)
- [`token revoke` of the caller's own subject failed beside a silent aggregator](new-revocation-of-the-caller.md)
- [Status did not name an aggregator that damaged every spool file](new-status-omits-spool-damage.md)
- [A job that needs its whole cohort ran out of budget with 60% absent clients](new-first-job-stalls-with-absent-clients.md)
- [A masked job pauses when its inliers' limit moves](new-outlier-crosses-knot.md)
- [New clients counted as absent once the absent ones were revoked](new-replaced-clients-count-as-absent.md)
- [A damaged record of a JSON array cost all later ones](new-damaged-record-costs-later-ones.md)
- [A spreadsheet's row of totals got a token](new-row-of-totals-gets-a-token.md)
- [After a rotation, clients trusted the stolen authority, and a stolen directory kept its grant](new-rotation-leaves-old-trust.md)
- [Valid records were skipped if the file began as JSON Lines](new-first-line-chooses-the-parser.md)
- [An external certificate authority stayed in every `ca.pem`](new-external-authority-stays.md)
- [A linked `key-holders` directory hid that the operator holds the keys](new-linked-key-holders.md)
- [`key-holder revoke` reported the revocation of an id that no credential has](new-revocation-of-unknown-id.md)
- [A continuation reset the memorisation guard](new-continuation-resets-guard.md)
- [A plan missed the costs of rounds that no key holder recorded](new-outage-costs-missing-from-plan.md)
- [The client deleted a user's files in its directory](new-client-deletes-user-files.md)
- [A client refused a round that it had paid for](new-paid-round-refused.md)
- [Status called a job halted while it committed on a draining aggregator](new-draining-aggregator-halts-job.md)
- [A node with an empty disk admitted a replaced machine's token](new-empty-node-admits-replaced-machine.md)
- [The printed steps of a rotation or a replacement were wrong for three deployments](new-incomplete-rotation-steps.md)
- [Every `cluster` command wrote a stolen authority back into `authorities.pem`](new-stolen-authority-returns.md)
- [A volume that was mounted under a running replica was erased](new-directory-replaced-under-a-replica.md)
- [With a lost blob, one stopped follower halted the service](new-lost-blob-and-one-replica-down.md)
- [A revoked replica that still ran got every record, with the keys of new jobs](new-revoked-replica-gets-records.md)
- [The replacement of a single key holder readmitted revoked grants and credentials](new-single-key-holder-forgets-revocations.md)
- [`key-holder grant` wrote a grant whose id was revoked](new-grant-with-revoked-id.md)
- [Status advised starting or replacing a replica whose certificate failed verification](new-certificate-error-reported-as-outage.md)
- [Key holders forgot what they had charged without their volumes](new-costs-of-another-history.md)
- [An idle leader with a failed disk refused every submission](new-idle-leader-with-failed-disk.md)
- [Replicas on old snapshots overwrote the last commits of returning disks](new-last-commit-overwritten.md)
- [A restore's audit entry never reached the log](new-restore-not-logged.md)
- [Revoking a whole token revoked nothing, and published it](new-revocation-of-whole-token.md)
- [A round did not wait for a client whose aggregator had fallen silent](new-lost-update-not-awaited.md)
- [A backward clock step kept a key holder's mask seeds](new-clock-step-keeps-seeds.md)
- [One early outage inflated the planned commit time](new-outage-inflates-commit-time.md)
- [A test with real etcd members hung during its setup](new-process-test-waits-for-dead-replicas.md)
- [After all current disks returned at once, status blamed the aggregators](new-returned-disks-are-ignored.md)
- [Slow disks of the key holders failed every submission](new-slow-key-holders-fail-submission.md)
- [Status missed an aggregator that the key holders refuse](new-aggregator-grant-not-in-status.md)
- [The runbook left the key holders' tokens valid after a theft](new-key-holders-tokens-after-theft.md)
- [Smaller faults of operators' commands and procedures](new-operator-procedures-and-messages.md)
- [A revocation that waited failed in Node's fetch](new-revocation-fails-in-fetch.md)
- [A certificate rotation before a restore dropped the later revocations](new-rotation-before-restore.md)
- [A restarted aggregator had no health metrics if nothing was ever revoked](new-empty-revocation-list-not-stored.md)
- [A plain round never closed if its clients shared only a draining aggregator](new-gathering-skips-draining-aggregator.md)
- [`end-job` of a suspended key deleted a running job's key](new-end-job-deletes-live-key.md)
- [The key of a job of 0.3.0 was suspended at its end, not deleted](new-upgraded-job-key-suspended.md)
- [Saturated links delayed a failover, or replaced every leader in turn](new-saturated-links-rotate-leaders.md)
- [`token revoke` hung for 10 minutes if the leader fell silent while it waited](new-revocation-hangs-on-silent-leader.md)
- [The steps for a stolen directory kept the keys of the operator's own certificates](new-stolen-directory-keeps-own-certificates.md)
- [A plain round that gathered its updates admitted no other client](new-gathered-round-admits-no-client.md)
- [The plan and round 1 counted different clients, and revoked ones](new-present-clients-miscounted.md)
- [The budgets' cohort limit was lifted at each restart, and came too late for a short job](new-cohort-limit-lifted.md)
- [Clients that were revoked during a job still counted as budget supply](new-revoked-clients-count-as-supply.md)
- [A stalled former member was never assigned again](new-former-member-never-assigned.md)
- [A client gave up a job while `refresh_token` was bringing a new credential](new-refusal-overtakes-the-hook.md)
- [A diverged round made its chats look memorised](new-inflated-first-losses.md) (closed by a [guard without stored losses](../overfitting.md#without-stored-losses))
- [A late update narrowed its round to a quarter of the values](new-late-update-narrows-round.md)
- [After a restart with an expired credential, `refresh_token` was never called](new-restart-skips-refresh-token.md)
- [A private client stayed out of 15 rounds after a slowdown had ended](new-slow-return-after-slowdown.md)
- [A private client paid for zeros while its tokenizer process restarted](new-zeros-during-encoder-restart.md) (closed by [fixed work](../fixed-work.md))
- [Absent members hid a divergence](new-absent-members-hide-divergence.md)
- [`job status` omitted clients that could not train](new-status-omits-unable-clients.md)
- [A client dropped a `stale` answer, and did not resync](new-stale-answer-dropped.md)
- [An absent chat file, or an edit of the held-out chat, erased the memorisation guard](new-held-out-change-erases-guard.md)
- [A round that gave no update was never trained again](new-discarded-round-never-retried.md)
- [A restore lost later revocations if `ca.pem` had only the operator's own authority](new-own-authority-drops-revocations.md)
- [A slow copy into a running replica lost blobs](new-slow-copy-loses-blobs.md)
- [A round stayed open while its clients reached only a full aggregator](new-unreachable-free-spool.md)
- [Small spools failed many seals, and could get updates that none holds](new-small-spools.md)
- [A job with noise accepted updates without a commitment, and the JavaScript client mixed clusters' costs](../format-5.md)
- [The only working aggregator stayed evicted because of its link to a full one](new-evicted-for-a-full-peer.md)
- [One blob that a replica could not open stopped the repair of all older ones](new-unreadable-blob-stops-scrub.md)
- [A node that reached only a minority of the key holders stalled the job](new-node-beside-key-holder-minority.md)
- [A link probe still rotated the leaders of equally congested coordinators](new-probe-deposes-congested-leader.md)
- [The JavaScript client waited two timeouts per update for a silent aggregator](new-javascript-silent-aggregator.md)
- [A held-out rise was missed beside a member that was often absent](new-batched-reports-hide-rise.md)
- [Round 1 stayed in `measuring` after its cohort had left](new-deserted-round-stays-measuring.md)
- [Clients that the key holders had revoked still counted as budget supply](new-refused-credentials-count-as-supply.md)
- [Round 1 stayed `measuring` while refused credentials blocked it](new-measuring-hides-refused-credentials.md)
- [A continuation that the fleet could not pay for was accepted](new-continuation-never-starts.md) (closed by the [fleet's sample](../fleet-sample.md))
- [An emulated client's repeated upload had another digest](new-emulated-padding.md)
- [Noise alone was shown as diverged clients, and paused a tiny job](new-noise-shown-as-diverged.md)
- [A member of only the next round was never added to the oldest](new-next-round-member-never-added.md)
- [Merging an old copy charged a job's earlier rounds again](new-merge-of-old-copy-counts-twice.md)
- [After the return of the key holders' disks, a resumed job repeated one seal](new-returned-key-holders-never-release.md)
- [A failover lost the losses that showed a divergence](new-failover-loses-losses.md)
- [A client that returned late missed its job's final version](new-late-client-misses-final-version.md)
- [Clients that never delivered were chosen again and again](new-failing-clients-rank-first.md)
- [An invalid first record was accepted without its line breaks](new-raw-newline-joins-words.md)
- [One unpaired surrogate made a client refuse a whole UTF-16 file](new-utf16-record-refuses-file.md)
- [A cancelled client blocked its application's event loop](new-shutdown-blocks-event-loop.md)
- [A 3B client exceeded 2 GB](new-client-memory-growth.md)
- [A changed held-out chat paused a healthy job](new-held-out-change-pauses-job.md)
- [In a newest-first file, no chat followed a deleted held-out chat](new-held-out-chat-not-replaced.md)
- [A coordinator ignored a correction of its clock](new-corrected-clock-ignored.md)
- [A synthetic phone's `corrupt_disk` could miss every block](new-ineffective-corrupt-disk.md)
- [`key-holder status` reset the enrolled count after the loss of the registry](new-status-resets-enrolled-count.md)
- [`key-holder merge` mishandled disks of 0.3.0, and suspended jobs](new-merge-of-earlier-formats.md) (closed by the [cost ledger](../cost-ledger.md))
- [Without its node directories, the key holders' directory recorded no revocation](new-moved-node-directory-loses-revocations.md)
- [A copy into a running replica can still lose blobs](new-undetected-copy-loses-blobs.md)
- [A start during read errors erased the cluster](new-read-error-at-start-erases-cluster.md)
- [The quarantine could delete or ignore an intact blob](new-quarantine-deletes-unreadable-blob.md)
- [A backup's record, copied into a running replica, undid the restore](new-earlier-record-undoes-restore.md)
- [One copied blob kept all orphans until the next start](new-copied-blob-keeps-orphans.md)
- [Handovers ignored the follower's speed, and one kind had no backoff](new-handover-without-backoff.md)
- [A congested leader stayed after several others were replaced](new-successive-congested-leaders.md)
- [A blob that changed before its first scrub counted as verified](new-change-before-first-scrub.md)
- [Clients that had withdrawn once kept budgets that the last rounds needed](new-interrupted-clients-strand-budgets.md)
- [The cohort limit ignored the cost of a repeated block](new-cohort-limit-ignores-repeats.md)
- [A refill ignored the cohort limit, and spent a job's last budgets](new-refill-ignores-cohort-limit.md) (partly open)
- [A pause lost the losses that showed a divergence](new-pause-loses-losses.md) (closed by [paired evaluation](../paired-evaluation.md))
- [A restore rejected the revocations that a leader with a wrong clock had signed](new-revocations-signed-with-wrong-clock.md)
- [Status gave wrong remedies during an address change, and omitted an aggregator's clock](new-status-address-and-aggregator-clock.md)
- [A held-out chat that returned had been trained](new-returning-held-out-chat.md)
- [The self-pause did not know whose held-out losses it compared](new-unidentified-reporters.md) (closed by [paired evaluation](../paired-evaluation.md))
- [The dashboard showed a change of the reporting members as a trend](new-dashboard-ignores-reporters.md)
- [A client that returned without its directory paused a healthy job](new-wiped-client-pauses-job.md) (closed by [paired evaluation](../paired-evaluation.md))
- [A change of leader during a pause lost the losses that showed a divergence](new-restart-during-pause-loses-losses.md)
- [The dashboard showed a gradual change of the reporting members as a trend](new-dashboard-gradual-reporter-change.md)
- [The dashboard took a real trend for a change of the reporting members](new-dashboard-subtracts-trend.md) (closed by [paired evaluation](../paired-evaluation.md))
- [The self-pause misjudged which reporters had been absent](new-idle-evaluation-counts-as-absence.md) (closed by [paired evaluation](../paired-evaluation.md))
- [A resumption or a failover during a pause lost the reported costs](new-pause-loses-reported-costs.md) (closed by the [fleet's sample](../fleet-sample.md))
- [A false reported cost refused jobs after its sender's revocation](new-false-cost-outlives-revocation.md)
- [Check-ins during a pause enlarged the job's record](new-pause-accumulates-cost-quantiles.md)
- [A new leader planned without a paused job's stored costs](new-paused-job-ignores-stored-costs.md)
- [A resumed job discarded the later reports of a recorded loss](new-pause-freezes-partial-median.md)
- [An aggregator served an expired job's files indefinitely](new-expired-job-downloadable.md)
- [The JavaScript client ignored a policy line that it could not parse](new-javascript-ignores-policy-line.md)
- [One download URL had other bytes in a later job](new-full-download-changes-bytes.md)
- [Under new key holders, a continuation still claimed a joint epsilon](new-joint-epsilon-without-costs.md) (closed by the [cost ledger](../cost-ledger.md))
- [The duration of an outage became the period](new-outage-becomes-pace.md)
- [A template with the current date ended the held-out loss](new-dated-template.md)
- [`key-holder revoke` reported success for the cluster's directory](new-key-holder-command-on-cluster-directory.md)
- [A growing file whose chats share their first exchange gets no held-out chat](new-shared-opening-prevents-held-out.md) (partly open)
- [A replacement took a key holder's port](new-replacement-takes-key-holder-port.md)
- [An aggregator overwrote a revocation file that it could not read](new-unreadable-revocations-overwritten.md)
- [A transient read error spent a client's budgets permanently](new-read-error-spends-budgets.md)
- [An idle leader whose disk failed every read kept leading](new-idle-leader-with-read-errors.md)
- [A read error let another history replace a backup](new-read-error-replaces-backup.md)
- [Another lineage overwrote a disk whose records were unreadable](new-other-lineage-overwrites-unreadable-disk.md)
- [An inflated period blocked a round after the estimate had recovered](new-inflated-period-outlives-its-cause.md) (closed by [fixed work](../fixed-work.md))
- [Status advised cancelling a job that could be resumed](new-key-lost-remedy-omits-resume.md)
- [One damaged inode stopped the deletion of all blobs](new-damaged-inode-stops-deletion.md)
- [A read error during a node's download started no repair](new-download-read-error-starts-no-repair.md)
- [A transient read error reset a client's state](new-read-error-resets-client-state.md)
- [A merge revoked the new key holders' own credentials](new-merge-revokes-new-key-holders.md)
- [A restored backup of 0.2.0 left a dropped job's key live](new-early-backup-leaves-job-key.md) (closed by the [keys' lifetime](../key-lifetime.md))
- [Set-up misread another program's `cluster.toml`, and took `localhost` for another host](new-set-up-on-shared-hosts.md)
- [A key holder's transient read error paused the job as `key_lost`](new-read-error-pauses-as-key-lost.md)
- [A follower of another branch looked healthy and stored nothing](new-reused-epoch-hides-other-branch.md)
- [An id without its suffix was reported as revoked](new-unqualified-id-reported-revoked.md)
- [A restore into a new cluster revoked its `operator.toml`](new-restore-revokes-new-operator.md)
- [A single key holder with a corrupt descriptor refuses later jobs](new-lost-descriptor-blocks-submissions.md) (closed by the [cost ledger](../cost-ledger.md))
- [`make test` failed with Debian 12's Python](new-tests-fail-with-debian-python.md)

## Found in release 0.5.0

- [A1: an abandoned trainer call wrote into the next job](r6-A1-abandoned-trainer-call.md)
- [A2: a correction that failed, came too early or read a changed base passed every check](r6-A2-unverified-correction.md)
- [A3: the installed version went down, and the client forgot the history that it had verified](r6-A3-installed-version-goes-down.md)
- [A4: a resync never ended on a damaged base](r6-A4-resync-loops-on-damaged-base.md)
- [A4: a stale update caused no resync if the check-in was answered first](r6-A4-stale-update-without-resync.md)
- [A5: an update that was answered `round_closed` was listed after a restore was undone](r6-A5-answer-after-restore.md)
- [A5: a member with excluded attributes was invited, and its update counted](r6-A5-ineligible-member.md)
- [A5: a second update replaced a complete one at another aggregator](r6-A5-second-update.md)
- [B1: expiry deleted jobs that were in use](r6-B1-expiry-of-jobs-in-use.md)
- [B2: a continuation of a running job started from an early version](r6-B2-origin-version.md)
- [B3: one flipped bit in a backup prevented the restore of every job](r6-B3-damaged-backup.md)
- [B3: one full disk blocked all later backups](r6-B3-full-backup-disk.md)
- [B3: the backup of a cut-off coordinator succeeded with an old version](r6-B3-unconfirmed-backup.md)
- [B4: an export replaced another, and a killed `apply` could not be repeated](r6-B4-export-publication.md)
- [B4: every command overwrote a certificate and key that the operator had supplied for the issuer](r6-B4-issuer-certificate.md)
- [B5: an interrupted evaluation kept spending budget](r6-B5-interrupted-evaluation.md)
- [B5: a suspended client paid for two whole updates of a few steps](r6-B5-suspended-client.md)
- [B5: `eval` passed chats whose `created_at` made every client skip them](r6-B5-unusable-created-at.md)
- [B5: wiped clients opened a job that could not finish](r6-B5-wiped-clients.md)
- [B6: a copy into a running replica lost a blob (partly open)](r6-B6-copy-into-running-replica.md)
- [B7: a client that met a full disk while loading overwrote its privacy ledger](r6-B7-load-erases-ledger.md)
- [B7: a merge counted a dead leader's uncommitted release as a branch](r6-B7-uncommitted-release-as-branch.md)
- [C1: a confirmed `issuer revoke` was lost with one disk, or by the move to a new cluster](r6-C1-lost-device-revocation.md)
- [C2: `issuer revoke` succeeded, and the device kept training or kept its costs](r6-C2-incomplete-device-revocation.md)
- [C3: a revoked viewer read the issuer's status and metrics](r6-C3-issuer-viewer.md)
- [C3: a revoked operator's open request changed the cluster and returned the rotated CDN key](r6-C3-open-request.md)
- [C3: a cut-off aggregator accepted new signatures of a rotated CDN key](r6-C3-rotated-cdn-key.md)
- [C4: a revocation had no effect or the wrong one, and an empty grant was accepted](r6-C4-ineffective-revocations.md)
- [C5: a submitter had any file signed, and `verify` called it trusted (K18)](r6-C5-signed-any-file.md)
- [C6: one token's delayed requests exhausted a server's memory](r6-C6-delayed-requests.md)
- [C6: slow downloads filled an aggregator's disk](r6-C6-pinned-downloads.md)
- [C7: an audit entry that a successor committed was in no coordinator's log](r6-C7-entry-not-logged.md)
- [C7: the audit log named only the first and the last entry of a long revocation](r6-C7-long-revocation.md)
- [C7: a signed directory export and `key-holder revoke` left no audit entry](r6-C7-unrecorded-actions.md)
- [C8: the issuer exceeded its hourly cap, and a device with a profile counted twice](r6-C8-device-counts.md)
- [C8: enrolled devices were locked out by a rotation, or by their renewed certificate](r6-C8-locked-out-devices.md)
- [C8: all phones with Android's default certificate subject enrolled as one client](r6-C8-shared-device-id.md)
- [C8: `issuer trust` accepted roots and keys whose devices could never enrol](r6-C8-trusted-attesters.md)
- [D1: signed statements of epsilon were false](r6-D1-false-statements-of-epsilon.md)
- [D2: a wrong clock gave chats a second budget](r6-D2-wrong-clock-second-budget.md)
- [D3: a running JavaScript client kept its previous policy, and went on sending plain updates](r6-D3-javascript-keeps-previous-policy.md)
- [D3: a stricter policy did not apply](r6-D3-stricter-policy.md)
- [D4: a client showed the time or the failure of a call that depends on its chats](r6-D4-visible-trainer-calls.md)
- [D5: a lost aggregator kept its updates, and could compute another](r6-D5-lost-aggregator.md)
- [D5: a merge kept the key of a job without noise that the other history had run further](r6-D5-merge-keeps-key.md)
- [D5: mask seeds stayed on a key holder's disk after an upgrade](r6-D5-stray-mask-seeds.md)
- [D6: a few huge values passed the range check of a private job (K13, partly open)](r6-D6-unsampled-values.md)
- [E1: two jobs were admitted on one budget](r6-E1-one-budget-for-two-jobs.md)
- [E2: `budget show` was wrong, and affordable jobs were refused](r6-E2-budget-show.md)
- [E3: a plan took missing data for none](r6-E3-missing-data-in-plans.md)
- [F1: an evaluation's mean or interval was wrong](r6-F1-evaluation-mean-and-interval.md)
- [F2: the self-pause missed rises silently, stated a false threshold, and miscounted](r6-F2-self-pause.md)
- [F3: `eval --held-out` did not compute a job's gain, and an export overstated what it keeps (with K11)](r6-F3-held-out-gain.md)
- [F4: `eval` and Jinja tokenised unlike the compiled template, and no small client could train a Qwen2 GGUF file](r6-F4-two-tokenizers.md)
- [F5: a GGUF file was trained on other tokens, prompts or logits than llama.cpp uses](r6-F5-gguf-unlike-llama-cpp.md)
- [F6: excluded text and escaped special tokens were trained, and a zero-filled first record hid all chats](r6-F6-excluded-text-and-escapes.md)
- [F7: a rehearsal trained on a wrong model, and ignored keys of the job](r6-F7-rehearsal.md)
- [G1: a withdrawal just before round 1 crashed the job's runner](r6-G1-withdrawal-before-round-one.md)
- [G2: three rounds of allocation rules left hung and slow jobs worse than in 0.5.0](r6-G2-leases.md)
- [G2: a job that could not commit starved the others, and jobs passed clients back and forth](r6-G2-stalled-job-keeps-clients.md)
- [G3: a download that moved was taken for a stall](r6-G3-download-progress.md)
- [G3: a change of job deleted a partial download, and a GGUF job's trained values](r6-G3-downloads-lost-at-job-change.md)
- [G3: a client stayed with a wrong rate or a bad source](r6-G3-wrong-rate-or-source.md)
- [G4: a continuation's downloads deadlocked an aggregator's builds](r6-G4-build-deadlock.md)
- [G4: an aggregator forgot ended jobs that clients still needed](r6-G4-ended-jobs.md)
- [G4: one jump's URL served different bytes](r6-G4-jump-bytes.md)
- [G4: a restarted aggregator told a job's members that they were not invited](r6-G4-loading-job.md)
- [G5: `cluster drain` returned too early or never](r6-G5-drain.md)
- [G5: spool quotas assumed that every job uploads](r6-G5-spool-quotas.md)
- [G6: a candidate that was still copying a model blocked all commits](r6-G6-lagging-candidate.md)
- [G6: with one of five dead, a restart of two halted the cluster](r6-G6-one-of-five.md)
- [G6: the leader deleted a round's blobs while it replicated them](r6-G6-pins-end-during-replication.md)
- [G7: full disks of unequal size never recovered](r6-G7-full-disks.md)
- [G7: a submission that was refused for space deleted no surplus job](r6-G7-refused-submission.md)
- [G8: a deposed leader answered the policy and eligible-clients requests](r6-G8-deposed-leader-policy.md)
- [G8: a download was told that a blob under repair does not exist](r6-G8-repair-reads-as-lost.md)
- [G9: `apply` and `verify` crashed on the small installation](r6-G9-apply-without-rich.md)
- [G9: no small client could train the continuation of a 0.4.0 job](r6-G9-continuation-without-template.md)
- [G9: a custom trainer's stale cancel event ended its client, and a hung call kept it from stopping](r6-G9-custom-trainer-ends-or-hangs-client.md)
- [G9: an evaluation ended the clients of a running job](r6-G9-evaluation-ends-clients.md)
- [G9: `eval --federated` never returned if too few phones answered](r6-G9-evaluation-timeout.md)
- [G10: permitted releases of msgspec corrupted memory](r6-G10-msgspec-corrupts-memory.md)
- [H1: `apply` advised `--received`, which it did not have](r6-H1-apply-received.md)
- [H1: printed steps omitted the issuer, and `upgrade --check` the cancellation of jobs](r6-H1-steps-omit-issuer.md)
- [H2, H7, H8: the funnel showed departed clients as counted, and blamed clients for an outage](r6-H2-funnel.md)
- [H2: a slow first measurement lengthens every round of a private job (K35, open)](r6-H2-slow-first-measurement.md)
- [H2: a key holders' leader that is short of processor time kept its role (K24)](r6-H2-slow-key-holder.md)
- [H3: the documents contradicted each other or the brief](r6-H3-contradictions.md)
- [H4: a private job spent its budget on updates without work, with "No problems"](r6-H4-updates-without-work.md)
- [H5: the dashboard showed budgets from before a submission](r6-H5-old-budgets.md)
- [H6: the dashboard said "No problems" while a client's loss was NaN](r6-H6-diverged-minority.md)
- [H9: one missed evaluation turned "Yes" into "No clear change"](r6-H9-missed-evaluation.md)
- [H9: a job cancelled after 76 s took "0 s", and a fault in the last download was "Not measured"](r6-H9-times-and-reservations.md)
- [K2: a single key holder confirmed a revocation that only its disk had](r6-K2-single-key-holder-revocation.md)
- [K4: `key-holder merge` counted two equal branches of release 0.3.0 once](r6-K4-equal-branches.md)
- [K6: `job status` overstated the steps of an uneven fleet](r6-K6-expected-steps.md)
- [K7: a trained chat becomes held out (partly fixed, with K8 open)](r6-K7-trained-chat-held-out.md)
- [K9: `cluster status` asked key holders for an aggregator, and called a refusing node silent](r6-K9-status-wording.md)
- [K10: a refused `eval --federated` showed only a job file's syntax](r6-K10-period-hint.md)
- [K14: one forger decides a small masked job's self-pause (open)](r6-K14-forged-self-pause.md)
- [K17: a replaced machine stays admitted if a wrong clock gave it the later serial](r6-K17-later-serial.md)
- [K19: an export without its provenance file passed as a pretrained model](r6-K19-export-without-provenance.md)
- [K22, K23: a private job spent the budgets that its last rounds needed](r6-K22-last-rounds.md)
- [K26: an overloaded emulator worker's memory was unbounded](r6-K26-worker-memory.md)
- [K30: a job of few local steps diverged for all its rounds](r6-K30-few-local-steps.md)
- [K49: the loss of a site's bandwidth cost up to more than a round](r6-K49-slow-site-round.md)
- [K50: a cut-off aggregator answered `received` to a stale update](r6-K50-cut-off-aggregator-answers-received.md)
- [new: a client that stopped during a PyTorch call ended with SIGABRT](r6-new-abort-at-exit.md)
- [New: a lost index blob was not rewritten while one coordinator was down](r6-new-absent-coordinator-prevents-index-rewrite.md)
- [new: after a move to a new cluster, the issuer needed `lost_revocation_count` again](r6-new-accepted-loss-after-move.md)
- [new: a change of the chat file ended a round at the memorisation guard's evaluation](r6-new-append-ends-round.md)
- [new: the audit required a second resync for one stale update](r6-new-audit-required-a-second-resync.md)
- [new: a `refresh_token` hook that returned an awaitable never renewed the token](r6-new-awaitable-token-hook.md)
- [new: an application with the client on a daemon thread ended with SIGABRT](r6-new-background-client-aborts-exit.md)
- [A job that lacked a client kept a small spool for ever](r6-new-blocked-job-keeps-spool.md)
- [New: cancelling the middle job of a chain admitted two jobs on one budget](r6-new-chain-releases-reservation.md)
- [New: the issuer refused device chains that 0.5.0 had accepted](r6-new-chains-refused-after-upgrade.md)
- [new: after a suspension, a client's charge showed whether it had chats](r6-new-charge-depends-on-load.md)
- [New: a client on a non-daemon thread died when the main thread ended](r6-new-client-dies-with-main-thread.md)
- [new: a clock that was ahead once charges a job to later periods for good](r6-new-clock-jump-charges-later-periods.md)
- [New: two threads that indexed a chat file duplicated its rows](r6-new-concurrent-indexing-duplicates-rows.md)
- [New: a continuation's export was refused although its file kept the gain](r6-new-continuation-export-refused.md)
- [new: continuing an unfinished chat held out trained chats (fixed, except for chats that 0.5.0 trained)](r6-new-continued-chat-holds-out-trained-chats.md)
- [new: one flipped bit in a cache kept clients with short tasks from ever getting the model](r6-new-corrupt-cache-and-short-tasks.md)
- [new: one flipped bit in issued_profile.json ended a client at every start](r6-new-corrupt-issued-profile.md)
- [New: a damaged audit segment blocked the merge of a key holder's intact costs](r6-new-damaged-audit-log-blocks-merge.md)
- [New: a damaged revocation segment blocked the merge of a key holder's intact costs](r6-new-damaged-revocations-block-merge.md)
- [New: after a new enrolment, clients declined a job for up to an hour](r6-new-decline-outlasts-enrolment.md)
- [New: a client declines a job whose open round has its last paid update (open)](r6-new-decline-with-paid-update.md)
- [Between distant sites, leaders kept resigning and key holders seemed down](r6-new-distant-sites.md)
- [New: a certain majority of losses that are not finite did not pause a job with a withheld set](r6-new-diverged-majority-with-withheld-set.md)
- [new: the documented export of a delta was refused after that of the same GGUF file](r6-new-documented-delta-export.md)
- [new: after each change of the chat file, duplicate records displaced all other chats](r6-new-duplicate-records-displace-chats.md)
- [New: `verify` and `apply` of 0.5.0 refuse an intact export of this release](r6-new-earlier-verifier-refuses-export.md)
- [New: after the restore of a 0.5.0 backup without jobs, a signed cumulative epsilon omitted a job without noise](r6-new-empty-record-hides-earlier-jobs.md)
- [New: a coordinator that filled an empty disk did not rejoin after an expiry](r6-new-empty-replica-keeps-expired-blobs.md)
- [New: `--stop-after-job` replaced a finished job's model with that of a cancelled one](r6-new-ended-job-replaces-final-model.md)
- [New: with the engine in a private job, a background client delayed its application's exit by 30 s](r6-new-engine-discards-exit.md)
- [new: an evaluation without noise omitted clients whose chats are all held out](r6-new-evaluation-needs-trained-chat.md)
- [new: an evaluation job's sample ignored `round_seconds`](r6-new-evaluation-round-seconds.md)
- [New: the test of evictions depended on the order in which the aggregators started](r6-new-eviction-test-depends-on-start-order.md)
- [New: a job whose clients were all silent took every client of a healthy job](r6-new-exchange-takes-healthy-clients.md)
- [New: a client on a daemon thread kept its connections open at exit until its step ended](r6-new-exit-shows-step-duration.md)
- [A request about an expired job made an aggregator report a fault, and stop without its commit](r6-new-expired-blob-skips-stop-wait.md)
- [new: the signing certificate expired without an alert, and exports then failed `verify`](r6-new-expired-signing-certificate.md)
- [New: an expiry deleted the evidence for the cumulative epsilon](r6-new-expiry-deletes-evidence.md)
- [new: `job export --data` evaluated the base with another chat template](r6-new-export-base-template.md)
- [new: with full disks, an export failed and left the cluster without a leader](r6-new-export-from-full-disks.md)
- [new: a GGUF export failed with the error of an earlier export's rebuild](r6-new-export-gets-earlier-rebuild-error.md)
- [An export under `flock DIRECTORY` hung](r6-new-export-hangs-under-flock.md)
- [New: an accepted GGUF export kept less of the gain than it stated](r6-new-export-overstates-gain.md)
- [New: an export, loaded with `from_pretrained`, tokenised every prompt unlike its job](r6-new-export-tokenises-unlike-its-job.md)
- [New: an urgent job gave working clients away, because its failed ones counted as a surplus](r6-new-failed-clients-count-as-surplus.md)
- [New: the disk error of an abandoned prefetch blocked a readmission](r6-new-failed-prefetch-blocks-readmission.md)
- [new: a failed `issuer revoke` hid a lost revocation of 0.5.0](r6-new-failed-revocation-hid-a-loss.md)
- [`clients_failing` divided by the whole fleet](r6-new-failing-share.md)
- [New: `"lossMask": false` on a user's message dropped the chat](r6-new-false-flag-on-question.md)
- [New: a learning private job was told that its updates held no measurable work](r6-new-false-warning-of-no-work.md)
- [New: `eval --federated` ignored the job's `max_length`](r6-new-federated-eval-max-length.md)
- [New: a full disk ended the JavaScript client](r6-new-full-disk-ends-javascript-client.md)
- [New: a full temporary directory ended a client, broke PyTorch's import or dropped chats](r6-new-full-temporary-directory.md)
- [New: a GGUF file with `tokenizer.ggml.eos_token_ids` was refused](r6-new-gguf-eos-token-ids.md)
- [An aggregator with a hung disk kept getting uploads](r6-new-hung-disk-gets-uploads.md)
- [New: with one follower's disk hung, a restart of the other halted commits](r6-new-exclusion-beside-hung-follower.md)
- [new: another `--id-field` readmitted a device that `revoked.txt` did not list](r6-new-id-field-change.md)
- [New: a partition in partial_faults.toml never fired](r6-new-inert-partition.md)
- [New: the gain's 95% interval was too narrow for a few clients with uneven chats](r6-new-interval-of-uneven-chats.md)
- [new: an issuer's fast clock ended every client, or shrank a job's plan, and no status said so](r6-new-issuer-clock.md)
- [new: the JavaScript client erased a charge at a change of job](r6-new-javascript-ledger-copies.md)
- [New: a link that dropped only large packets passed every liveness check](r6-new-large-packets-dropped.md)
- [New: an emulated phone could start a late delivery after it was killed](r6-new-late-delivery-after-kill.md)
- [New: a leader's salvage of a lost index blob deleted intact data](r6-new-leader-salvage.md)
- [New: a blob lease kept the space that a submission or a commit needed](r6-new-lease-takes-needed-space.md)
- [New: a private load's duration depended on the number of chats in the job's periods](r6-new-load-selects-chats.md)
- [New: in a private job, a long chat shifted the client's upload times](r6-new-long-chat-delays-uploads.md)
- [new: after every load, a long chat started at the same window](r6-new-long-chat-restarts-at-one-window.md)
- [New: one flipped bit in a job's history blocked every backup, and every job after a restart](r6-new-lost-index-blob.md)
- [New: commits halt if all members of an exclusion restart and one disk is damaged (open)](r6-new-members-restart-with-a-damaged-disk.md)
- [A backup without its record ignored the spare one](r6-new-missing-backup-record.md)
- [new: a restore into a new cluster lost the revocations that only the aggregators had](r6-new-move-loses-later-revocations.md)
- [new: after the move to a new cluster, its own operator.toml was revoked](r6-new-move-refused-the-operator.md)
- [New: `retained_job_count` frees nothing on disks without inodes](r6-new-no-expiry-without-inodes.md)
- [One client's queries of old rounds took an aggregator's event loop](r6-new-old-round-queries.md)
- [New: a private job on PyTorch reused the engine's pace, and trained a tenth of its steps](r6-new-other-model-reuses-pace.md)
- [new: the printed step for the other party refused a file of MAC addresses](r6-new-other-party-file.md)
- [New: the check before the tokenizer's start tested the wrong directory](r6-new-parent-checks-temporary-directory.md)
- [A partial restore replaced an intact replica or backup](r6-new-partial-restore-deletes-intact-copy.md)
- [new: a change of job after a restart deleted a partial base download](r6-new-paused-job-loses-partial-base.md)
- [A paused job's blocks set the size of every link probe](r6-new-paused-job-sizes-probes.md)
- [New: a job of format 6 was planned on the budgets of clients that cannot read it](r6-new-plan-counts-clients-of-another-format.md)
- [New: a plan ignored the total remainder of 0.5.0 clients](r6-new-plan-ignores-old-remainder.md)
- [New: a save in place made a private job's client report that it has no examples](r6-new-private-count-shows-save.md)
- [New: indexing a changed chat file used up a private round](r6-new-private-round-indexes-file.md)
- [New: a changed file without replies costs a private round](r6-new-private-round-without-replies.md)
- [new: one slow step changed a private client's schedule](r6-new-probe-shows-overdue-call.md)
- [New: a background client with PyTorch still aborted its application at the exit](r6-new-pytorch-destructors-abort-exit.md)
- [New: a queued job did not name the paused job that blocked it](r6-new-queued-job-hides-paused-job.md)
- [New: a key holder generated a mask again after each timeout of a range check](r6-new-range-check-repeats-work.md)
- [new: the rebuild of a GGUF export filled the leader's disk and memory](r6-new-rebuild-in-the-leader.md)
- [New: a recovery waited for a silent source's timeout on every blob](r6-new-recovery-keeps-asking-silent-source.md)
- [New: a replica that was slower than the commits did not rejoin](r6-new-recovery-slower-than-commits.md)
- [New: a job whose range checks were refused kept every client](r6-new-refused-checks-starve-jobs.md)
- [New: a job is starved beside another if some clients fail only in it](r6-new-refused-updates-starve-job.md)
- [New: a rehearsal omitted the clients without chats of the job's periods](r6-new-rehearsal-inactive-clients.md)
- [new: `os.chdir` in the application changed the meaning of a client's relative paths](r6-new-relative-paths-after-chdir.md)
- [New: the remedy for an expiring certificate authority did nothing](r6-new-renewal-under-expired-authority.md)
- [New: a repeated backup stopped saying that the ended jobs are left out](r6-new-repeated-backup-hides-missing-jobs.md)
- [New: with clients of 0.5.0, version 1's gain was stated as a later version's](r6-new-repeated-difference-as-later-gain.md)
- [new: one stale update caused two resyncs of its block](r6-new-repeated-resync.md)
- [New: an idempotent `--from JOB` returned a continuation of an earlier version](r6-new-repetition-returns-earlier-version.md)
- [New: a replacement never joined if one blob had no intact copy](r6-new-replacement-never-joins-with-lost-blob.md)
- [New: a replacement joined without the intact blobs below a lost index blob](r6-new-replacement-omits-blobs-below-lost-index.md)
- [New: status called a restart safe that then waited for an excluded coordinator](r6-new-restart-with-lost-blob-halts-commits.md)
- [New: the remedy for a lost index of the ended jobs dropped jobs that the backup had](r6-new-restore-drops-saved-jobs.md)
- [New: after a restore, a signed export stated epsilon 8.2 where it was infinite](r6-new-restore-hides-plain-job.md)
- [New: after the loss of a revocation segment, the audit log named the wrong devices](r6-new-restore-misattributes-revocations.md)
- [New: a paused job could not be resumed because of a job that awaited it](r6-new-resumption-refused-for-successor.md)
- [new: devices that `key-holder revoke` had revoked counted as clients with a full budget](r6-new-revoked-subjects-counted.md)
- [new: the deletion of one chat ended a round's training on all later chats of the file](r6-new-rewritten-file-ends-round.md)
- [New: a restarted replica reported `follower` before the leader counted it](r6-new-role-follower-too-early.md)
- [New: a rolled-back replica restored a weaker policy, or deleted jobs](r6-new-rolled-back-settings.md)
- [new: of two trusted roots with one subject, only the first enrolled devices](r6-new-roots-with-one-subject.md)
- [New: a restore lost the later revocations if `certificate` was rotated after the backup](r6-new-rotation-after-backup.md)
- [new: a rotation step that failed at the issuer's files was recorded, and could not be repeated](r6-new-rotation-fails-at-issuer.md)
- [new: saving the chat file in place ended a round's training](r6-new-save-in-place-ends-round.md)
- [A small job's replies shortened a large job's timeout at the key holders](r6-new-shared-key-holder-timeout.md)
- [New: a suspension below 1.25 s sends zeros at the full cost (open)](r6-new-short-suspension.md)
- [New: `processor_starved` stayed in the status after the load and the job had ended](r6-new-shortage-never-ends.md)
- [new: an evaluation of fewer periods than the job's used trained chats (partly fixed)](r6-new-shorter-period-evaluation.md)
- [New: a hung or slow job takes the clients that another job needs](r6-new-silent-job-takes-donor-minimum.md)
- [New: a single coordinator stopped renewing its own lease in the simulation](r6-new-single-coordinator-lease.md)
- [New: status did not name the hung disk of a single coordinator or key holder](r6-new-single-replica-hides-hung-disk.md)
- [New: a job with a slow load or first step did not start beside another](r6-new-slow-load-loses-clients.md)
- [New: a job lost its clients while its last upload still advanced](r6-new-slow-upload-taken-for-stall.md)
- [New: `FedlapSpoolNearlyFull` was silent while one job's uploads were shed](r6-new-spool-alert-ignores-quotas.md)
- [New: `job status` did not name a key holder's lost cost ledger](r6-new-status-omits-lost-ledger.md)
- [new: a submission was refused as "not staged" while the leader repaired one of its blobs](r6-new-submission-refused-during-repair.md)
- [new: a kept partial download filled the disk, and the next download started again](r6-new-suspended-body-fills-disk.md)
- [New: a suspension during one measurement delayed every later change of job](r6-new-suspension-delays-unloads.md)
- [New: a suspension that ended near the collection time sent zeros at the full cost](r6-new-suspension-races-with-collection.md)
- [New: the stated pause threshold was false for a job that was still learning](r6-new-threshold-of-a-learning-job.md)
- [new: a task kept running if its cancellation coincided with a request's timeout](r6-new-timeout-swallows-cancellation.md)
- [new: a seeded GGUF file on a disconnected file system ended the client](r6-new-unreachable-seed.md)
- [New: a plain update could have more bits than `upload_bits`](r6-new-update-above-upload-bits.md)
- [new: after the upgrade, the default `fleet_size` counted revoked devices that also had a profile](r6-new-upgrade-counts-revoked-profiles.md)
- [New: three messages omitted a cause or a step](r6-new-upgrade-messages.md)
- [New: after the upgrade, an unchanged submission with its idempotency key was refused](r6-new-upgrade-refuses-repeated-submission.md)
- [new: a blob of the wrong size showed whether a trainer hung](r6-new-wrong-size-shows-hang.md)
