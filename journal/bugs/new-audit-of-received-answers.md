# The audit reported a correct `received` as a violation

**Found by** a model developer: `misbehaving_phones_finish_a_job_that_passes_the_audit` failed in 2 of 68 runs.

**Cause.** In the run whose history was kept, an interrupted phone trained a round again while its first update was delivered in the background. The second update had a planted defect. The protocol answers
`received` while any complete update of the client is held, without reading another, but the audit required `invalid`.

**Fix.** The audit accepts that answer only if the client had started to send a valid update of that round to that aggregator. The contributor lists are checked as before.

**Test.** `tests/audit/test_answers.py`, whose first case fails without the fix.

**Cost.** One check of the audit is narrower. The servers and clients are unchanged.
