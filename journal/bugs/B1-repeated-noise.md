# Key holders with outdated disks repeated their noise

**Found by** a model reviewer, and reproduced by a model tester of leaks: with one wiped and one rolled-back disk, and with the copy of the
cluster directory that operations.md advised. A round was released twice, and the difference of the two versions had correlation 0.99
with one client's update.

**Cause.** The noise was a function of the job's key and the round, and no disk can show that it is old.

**Fix.** Each leader draws a secret that it never stores, and derives the draws of unreleased rounds from it, so sums are still built ahead.
A release records the secrets of its draws in the same write, and the record keeps one pass of them for the cancellation. An old record is read only
by a new term. One stored secret per term would be smaller, but a stolen disk would then predict the noise. A record of format 2 keeps
the old derivation up to its released round. The documented backup now excludes every `data` directory.

**What a rollback still costs.** After whitening, each history is the Gaussian mechanism of one job, and the shared prefix appears in both. So
the costs of the histories add: twice the cost of epsilon 8 is below that of 12.2, three times below 15.6. A job without noise, and a snapshot
with memory, still give an exact difference. P5's condition now counts wiped and corrupt disks.

**Tests.** `tests/key_holder/test_randomness.py`. `round_that_an_old_copy_of_the_record_releases_again` fails on 4d3e2e4, and replaces a test that asserted
the repetition. Others check one noise per released round through restarts, and a running job of 0.3.0. The deterministic simulation recomputes
each version from the recorded secrets. The audit, which knows no secret, found no violation of the noise's deviation, its correlation
between passes or the budgets in 18 rounds over 3 blocks at epsilon 8, with the key holders' leader killed in 4 releases. Both original scripts pass. A checker
that derives the noise from the job's key must now read `draw_secrets` from the record during the job.

**Cost.** The key holders' record has format 3, and about 35 bytes more per block.
