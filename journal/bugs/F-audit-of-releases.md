# F: the audit checked releases only through committed versions

**Found by** a model reviewer of the history. Commit 487d5a2 removed the check of each release's minimum size, and two different sums of masks were
reported only for a round that committed.

**Cause.** Both had moved into the recomputation of a version. A release discloses its sum without any commit.

**Fix.** `audit/privacy.py` checks the distinct senders of every release, and compares all replies of a round where they overlap.

**The same mistake elsewhere.** The deterministic simulation skipped its check of withheld stripes under a guarantee, because noise makes their words
non-zero. It now requires them to hold exactly the noise. The old checker noticed the planted bug `stripe_below_the_minimum` there only after a commit, as a wrong mean.

**Tests.** `small_release_and_second_mask_sum_also_in_an_uncommitted_round` in `tests/audit/test_privacy_checks.py`, and the cases with noise of
`stripes_below_the_minimum_sum_size_stay_masked` and `check_catches_its_planted_bug` in `tests/deterministic/test_promises.py`. Each fails with the old checks. The product passes.

**Cost.** None.
