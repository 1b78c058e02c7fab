# K17: a replaced machine stays admitted if a wrong clock gave it the later serial

**Found by** a model tester of an earlier round, and also listed as K53. It has no script. **It is still open.**

**Cause.** Only their serials order two machines that were created in different copies of a directory, and that never met.

**Attempt.** Once a node had a `before:` entry, only that serial was admitted, so a later machine needed its own `token revoke`. The expected failure,
`test_revocation_covers_an_unknown_machine_that_a_fast_clock_has_dated_later`, then passed. But a restore deadlocked: replace an aggregator, back up, restore, and replace it again
without deploying the coordinator. The cluster refuses `token revoke` until its aggregators have answered, and it refuses the aggregator until `token revoke`. That sequence
ended with "the restored cluster awaits its aggregators" after 30 s, and passes without the change, which was therefore dropped.

**Why the variants fail.** The unwanted machine and a legitimate replacement from an old copy present the same evidence: a valid key, a higher serial, and no knowledge of the listed
machine. Only a committed command can separate them, and `replace` is the remedy for the states in which nothing commits. Accepting that command during a restore would accept it from a revoked
operator. Refusing serials from the future only delays the admission by the clock's error.

**A second review** wrote no code. Let copy X replace the node before the revocation, on a clock that is a day fast, or a day after the revocation on a correct one. The machine has the same bytes in both cases,
and can first connect at the same time. So no rule on serials or clocks refuses only the first, and a fix must also refuse the second, which `replace` promises to admit from any copy.
That needs no commit if each token and machine certificate lists its predecessors, and `replace` can be told one. It would change both formats and the merge of lists by maximum, and refuse every undeployed replacement of 0.5.0.
