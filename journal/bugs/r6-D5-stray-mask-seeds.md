# D5: mask seeds stayed on a key holder's disk after an upgrade

**Found by** a model tester of the operator's tools, with `operator/upgrade_keeps_mask_seeds`, which now passes.

**Cause.** The garbage collector deletes only files that it owns. Releases before 0.5.0 recorded no ownership, and a move to another disk invalidates it.

**Fix.** At each start, a key holder adopts every envelope batch in its directory, so one that no record references is deleted after 120 s.

**Rejected.** Adopting every file at the first start on an earlier format would miss the directories that 0.5.0 has already upgraded, and moved ones.
Adopting every file at each start could delete a ledger's run that is being copied. A coordinator's stray files stay, and hold no secret.

**Test.** `tests/key_holder/test_stray_envelopes.py`.

**Cost.** A start reads the first 4 kB of each blob.
