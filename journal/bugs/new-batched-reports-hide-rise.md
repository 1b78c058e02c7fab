# A held-out rise was missed beside a member that was often absent

**Found by** a model tester, as a lead. With real processes and one of four members stopped for three rounds in six, a plain job finished in two runs of two although its held-out loss rose from 2.0 to 3.6 at version 30.

**Cause.** After five [changes of the cohort](new-cohort-change-pauses-job.md), the margin follows the largest step before the latest three values. The third and fourth high values arrived together,
so the rise itself became that step, for good.

**Fix.** The steps end before the values that exceed the plain margin, up to the four versions for which reports are awaited.

A rise that no five changes precede has [its own fix](new-unidentified-reporters.md), with [a limit](new-wiped-client-pauses-job.md).

**Test.** `its_values_arrive_together` fails without the fix. Two real runs of two now pause at version 34.

**Cost.** None.
