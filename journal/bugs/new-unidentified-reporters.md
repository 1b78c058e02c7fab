# The self-pause did not know whose held-out losses it compared

**Found by** model testers, as two limits of earlier fixes. A healthy job paused after [one member stopped reporting and another started](new-held-out-change-pauses-job.md).
An [early rise of every member's loss](new-batched-reports-hide-rise.md) was missed beside a member that was often absent.

**Cause.** A summary held only the number of reports. The margin for other reporters also followed the cohort's size, not their smaller number.

**Fix.** A held-out loss has a `reporter_digest` of its clients' ids: always in a plain job, and in a masked one without noise if every contributor reported.

- Another digest with the same number is a change of the reporters. Without a digest, so is a number that was lower for three values.
- After such a change the margin follows the mean number of reporters.
- A rise over version 0 has the plain margin if it also holds among the values of one digest.
  [A later fix](new-wiped-client-pauses-job.md) restricts this, and has the current figures for absent members.

**Measured** by direct calls, in 200 jobs of 40 rounds per cell: 50 each with 4 and 10 clients, plain and masked. The clients' synthetic losses were log-normal with a sigma of 0.3, and varied by 3% between versions.

| Jobs that pause, on 90f134a and now | Constant loss | It rises by 20% over the job, within the margin | It rises by 50% at one of versions 4 to 23 |
|---|---|---|---|
| The same reporters | 0, 0 | 3, 3 | 200, 200 |
| One stops | 1, 1 | 4, 3 | 189, 189 |
| One starts | 0, 0 | 0, 0 | 156, 156 |
| One stops, and another starts four versions later | 5, 1 | 46, 1 | 195, 173 |
| Both at one version | 5, 2 | 44, 25 | 195, 187 |
| One is absent in three rounds of six | 1, 1 | 2, 4 | 22, 200 |
| Each misses 15% of the rounds | 0, 0 | 1, 2 | 88, 178 |
| Each omits 20% of its reports | 1, 1 | 5, 5 | 169, 169 |
| A random one omits each report | 7, 0 | 26, 12 | 186, 184 |
| The cohort is drawn from twice its size every 6 rounds | 1, 1 | 3, 3 | 103, 119 |

`benchmarks.privacy.self_pause` prints the same tables before and after: 20 seeds at 10 and 100 clients without noise, and 10 seeds at 100 with it.

**Limits,** each an expected failure.

- A masked sum has the same number of reports if one member starts within two measurements of another's stop. At one version it equals the sum of one member's rise. A client could refuse to start
  reporting during a job, but then a fleet that gets its fourth chats during a job would have no held-out loss.
- If no set of clients reports both before and after an early rise, it still needs the wider margin. A masked sum has no single client's loss to compare.

**Tests.** `tests/coordinator/test_held_out_reporters.py`: seven cases fail without the fix. `although_one_is_often_absent` replaced an expected failure whose summaries had no reports, and is one again since that later fix.
`one_reporter_digest` in `test_reported_losses.py` checks the digest with real servers.

**Cost.** A rise that coincides with an exchange of reporters must be larger: see the fourth and fifth rows. An optional field of 33 bytes per held-out loss; earlier summaries have none. Jobs with noise are unchanged.
