# The dashboard showed a change of the reporting members as a trend

**Found by** a model reviewer, as a lead. With real servers and Chromium, "Is it getting better?" said "Yes" to constant losses after the member with the highest one had stopped reporting.

**Cause.** The answer allowed for a changing cohort, but not for other reporters within one. Its margin of at most 15% would not have covered them either.

**Fix.** The held-out loss is also judged without the steps at which its reporters changed for three values or more, each up to the self-pause's margin for other clients. If that does not confirm a gain or a warning,
or alone shows a rise, the verdict is "Not clear" and names the cause. A change must also exceed the rounding error of two means of one constant.

**Measured** on the jobs of [the self-pause's fix](new-unidentified-reporters.md), 200 per cell.

| On 90f134a and now | Constant loss: "Yes" or "No, worse" | It falls by 30%: "Yes" | It rises by 50%: "No, worse" |
|---|---|---|---|
| The same reporters | 2, 2 | 200, 200 | 200, 200 |
| One stops | 112, 18 | 188, 188 | 200, 192 |
| One starts | 104, 19 | 200, 200 | 195, 186 |
| One stops, and another starts four versions later | 108, 26 | 194, 194 | 199, 186 |
| Both at one version, which the masked half cannot show | 111, 83 | 196, 196 | 199, 194 |
| The cohort is drawn from twice its size every 6 rounds | 48, 3 | 171, 161 | 195, 177 |

The other remaining wrong answers arise because a removed step includes the scatter of its two values.

**Tests.** The eight cases of `dashboard_shows_no_trend` in `tests/coordinator/test_held_out_reporters.py`, and `stops_reporting_a_high_held_out_loss` in `test_dashboard.py`, fail without the fix.

**Cost.** A real trend that lies mostly in such steps is "Not clear". In the last column no job says "Yes".
