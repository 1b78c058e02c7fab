# A job that waited for spent budgets did not say so

**Found by** a model tester of privacy. After its clients were wiped, `job status` showed "4 invited clients are ready". A job that nobody could pay for stayed in `measuring`, which the runbook calls normal.

**Cause.** A client ignored the verdict `budget`, and kept reporting its own ledger. The leader counted only clients that asked for an invitation, and explained only a round with a deadline.

**Fix.** After `budget`, a client reports none left and trains no further round. The leader counts every client that cannot pay for the oldest round, or else the key holders' refusals, and prints the remedy.

**A first attempt** only set the remainder to 0. A client that had been refused for both open rounds still took them for paid, and stayed silent. The test below found that under load.

**Tests.** `a_job_without_budget_says_so_after_a_wipe_and_its_remedy_finishes_the_training`, which also follows the remedy, `a_job_that_no_client_can_pay_for` and `client_that_the_key_holders_refuse_for_its_budget`.
All fail without the fix. The original script passes.

**Cost.** A refused client skips a cheaper round that it might still have afforded, until it restarts.
