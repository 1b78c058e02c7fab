# K2: a single key holder confirmed a revocation that only its disk had

**Found by** a model tester of an earlier round, and also listed as K54. It has no script. A revocation without the key holders' directory was lost with the disk,
until a coordinator copied it, within 2 s.

**Cause.** The confirmation awaited no second copy.

**Fix.** A coordinator reports the chunks that it has saved. A single key holder confirms once such a report covers its list, and otherwise answers 503 after 5 s, saying that
the entry is in force but has one copy. A caller that records the entries itself, as the commands and the issuer do, sets `is_recorded` and does not wait.

**Tests.** The former expected failure demanded success without any second disk, which no design can keep. Its replacement,
`test_single_key_holder_confirms_no_revocation_that_no_coordinator_has_copied`, expects the refusal there, a copy on the coordinator's disk at the confirmation, and the entry
at the replacement. `test_replacement_of_a_single_key_holder_keeps_an_unrecorded_revocation` runs no coordinator, and now expects that refusal before it checks the same result.

**What remains.** The replacement serves at once, and gets such an entry with a coordinator's next exchange. It cannot wait for that, because it cannot know that a coordinator exists.

**Cost.** Such a revocation takes up to 2 s longer, and fails without a running coordinator.
