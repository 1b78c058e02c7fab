# An aggregator overwrote a revocation file that it could not read

**Found by** a model reviewer, from reading. After a restore, a token that was revoked after the backup stayed valid, although the aggregator's file was intact.

**Cause.** A read error counted as corruption, and the leader's next list replaced the file.

**Fix.** The file is renamed to `revocations.json.unreadable-ID` before the first save, and is read again every 2 s and at each start. Its entries then apply and return to the leader.

A model tester of disks found that the leader refused such a late list after a certificate rotation, because the aggregator's first reply had ended the [collection](new-rotation-before-restore.md).
The aggregator now reports its unreadable file, and the record keeps the collection open for that aggregator alone, until the file is read or deleted.

**Test.** `test_revocations_return_once_the_aggregator_s_file_is_readable` in `tests/coordinator/test_revocations.py`. Each case fails without its fix.

**Cost.** A permanently unreadable file stays until it is deleted. A restored cluster does not wait for it, as for a lost disk, so revocations that only it holds do not apply while it is unreadable.
Whoever has a retired key and controls such an aggregator can add revocations for as long as it reports the file.
