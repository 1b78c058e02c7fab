# The dashboard showed a gradual change of the reporting members as a trend

**Found by** a model tester of [the earlier fix](new-dashboard-ignores-reporters.md). All losses were constant. The member with the highest one missed a report, sent two more, and stopped.
"Is it getting better?" said "Yes".

**Cause.** The step between two lasting sets of reporters was removed only if fewer than three values lay between them.

**Fix.** It is removed across any number of values, still up to the self-pause's margin for other clients. [A later fix](new-dashboard-subtracts-trend.md) moves the step's start.

**Measured** by direct calls on [synthetic losses](new-unidentified-reporters.md), in 200 jobs of 40 rounds per cell.

| Before and now | Constant loss: "Yes" or "No, worse" | It falls by 30%: "Yes" | It rises by 50%: "No, worse" |
|---|---|---|---|
| One misses a report, sends two, and stops | 95, 11 | 183, 183 | 200, 200 |
| Each omits 5% of its reports | 2, 1 | 194, 192 | 200, 200 |
| Each omits 20% of its reports | 3, 1 | 176, 156 | 191, 184 |

**Tests.** The eight cases of `a_gradual_change` in `tests/coordinator/test_held_out_reporters.py` fail without the fix. The tester's masked job with real processes is now "Not clear".

**Cost.** If reports are often missing, more real trends are "Not clear": see the last row.
