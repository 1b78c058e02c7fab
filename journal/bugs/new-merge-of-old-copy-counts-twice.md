# Merging an old copy charged a job's earlier rounds again

**Found by** a model tester of the fixes of `key-holder merge`. Key holders started on copies from version 8 of a job, where no round ran. After the runbook's merge, the clients' cost was 8.757 instead of 5.473.

**Cause.** Unless the costs came through a third history, `_has_charged` compared only the ids of links. It did not ask whether the receiver's own link includes that state of the job, or the reverse.

**Fix.** Both directions compare `batch_counts`. That alone would undercount: a copy can release a round again, with other noise, and record no new batch. Two such links even had one id, so the second was skipped.
The vector now counts releases too, under keys with a suffix that marks the new format.

**Test.** The last five tests of `tests/key_holder/test_merge.py`. All but that of a suspended job fail without the fix.
On real processes, a copy in which the job had ended, one in which it had not, and the later disk each gave the exact total, and 60% to 65% more without the fix. Two real branches give their sum.

**Cost.** Two cases cannot be told from a branch, so the job counts in both histories: a copy whose job [last ran in 0.3.0](new-merge-of-earlier-formats.md), and a stopped leader's release that reached no other disk.
