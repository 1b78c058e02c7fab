# A second job was planned from the budgets of absent clients

**Found by** a model tester of privacy. With 10 of 20 enrolled clients running, a job of 30 rounds finished. Its continuation stopped at version 18, and an independent job under a total limit at 16.

**Cause.** The margin for absent clients assumes that they are a random part of the fleet. After one job they are exactly those with the most budget left.

**The first fix** inferred the absent clients from the number that a job should have invited. It had no evidence after a job that stated `fleet_size` or was short, it counted clients that were still catching up,
and it [counted new clients](new-replaced-clients-count-as-absent.md). After the key holders lost their costs, it counted all.

**Fix.** The leader counts the distinct clients that check in, with or without a job, and each commit stores that count. Clients that report a load error, a policy violation or no examples do not count.
The key holders record how many clients had ever been enrolled at the latest release. The absent clients are the valid ones that are neither counted nor newer than that release.
Without a stated `fleet_size`, the others must be able to pay for `min_updates` in every round, and the [scheduler](C10-absent-clients.md) makes that last. At most 60% are omitted, so that a small pilot does not multiply the noise;
beyond that, round 1 waits.

**Rejected.** Always planning for the 40% that have spent most, or for the charged clients. That refuses a healthy fleet after a short job, and defeats the remedy of enrolling more clients.

**Two more mistakes in the plan,** from a model tester's leads:

- Equal settings gave noise multipliers from 4.7 to 13.9. A small fleet was planned for 90% of the clients that had 5% of their budget left, so a remnant at the spent clients raised the noise.
  The plan now only maximises clients x budget. The tester's script gave 4.73 in three runs of three.
- A job with the id of one that a restore dropped shares that job's account at the key holders, and was planned from zero. Every submission now reads its account.

A third lead is no bug: a masked job's period covers all `local_steps` even if clients have few examples, because a shorter pace would reveal their number. A plain job's period already follows them.

**Tests.** `absent_clients_are_omitted_after_a_job_that_stated_its_fleet_size`, `the_id_of_a_lost_job` and `a_remnant_of_budget` fail without the fix, by accepted jobs and more noise.
`absent_clients_were_enrolled_during_a_job_and_have_not_checked_in` checks the count. The original script passes in both modes.

**Cost.** One optional field each in the job's record, the key holders' record, and their two replies. One more request per submission. Data from before has no counts, so only round 1 protects the first job after an upgrade.
A new leader counts anew, and until then uses the stored count. Phones that were offline throughout a short job count as absent until they check in, which can cost noise or a refusal.
