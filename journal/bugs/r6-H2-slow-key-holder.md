# H2: a key holders' leader that is short of processor time keeps its role (K24, open)

**Found by** a model tester, with `leads/slow_key_holder_keeps_leading`: rounds went from 1.4 s to 2.6 s under "No problems".

**Cause.** A leader resigns for its disk or its links. Nothing measures the time of the masks' sums.

**No fix was tried.** Followers compute no sums, so a rule has nothing to compare the leader with, and a larger job must not depose leader after leader. It costs only time.

**Test.** `test_key_holder_that_unmasks_slowly_gives_up_its_role` is expected to fail.
