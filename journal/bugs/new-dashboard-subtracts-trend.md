# The dashboard took a real trend for a change of the reporting members

**Found by** a model tester of [an earlier fix](new-dashboard-gradual-reporter-change.md), which caused it. Every client's loss had fallen by 21%, and "Is it getting better?" said "Not clear".

**Cause.** The whole change between two lasting sets of reporters was removed, however many versions lay between them. In a plain job, idle evaluation changes the reporters at most versions.

**Partial fix.** The step starts at the earlier set's last value, so the trend up to that value remains.

**Failed attempt.** The step was removed only if fewer than three values lay between the two sets. A model tester then stopped four of nine members in successive rounds.
No client's loss changed, and the answer was "Yes". A false "Yes" is worse than "Not clear", so that condition is removed again, and that job is "Not clear".

**Open.** The first tester's job is "Not clear" again, at a fall of 21%. A summary has no losses by client, so a trend during the gap cannot be separated from the change of reporters.

**Tests.** In `tests/coordinator/test_held_out_reporters.py`, `the_reporters_change_at_every_version` is expected to fail. `through_other_sets_of_reporters` fails with the attempt.

**Cost.** None.
