# A key holder's transient read error paused the job as `key_lost`

**Found by** a model tester of the core. The only key holder restarted while its blobs were unreadable for 8 s. They returned from quarantine, but the job stayed paused.

**Cause.** The key holder answered 404 for an unreadable blob, which the leader takes for lost data.

**Fix.** It answers 503 until a complete read shows that the quarantined file is corrupt. The same run on real processes now continues by itself.

**Rejected.** Answering 503 for every missing blob would let a job with a deleted or corrupt one wait without a remedy.

**Tests.** `continues_after_a_transient_read_error` in `tests/coordinator/test_key_holder_read_errors.py` fails without the fix. `lost_blob_pauses_the_job` checks that lost data still pauses it.

**Cost.** A permanent read error cannot be distinguished from a transient one, so its job waits with `no_key_holder`. The reason names the blob and the runbook's section.
