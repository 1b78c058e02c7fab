# The dashboard took a real trend for a change of the reporting members

**Found by** a model tester of [an earlier fix](new-dashboard-gradual-reporter-change.md), which caused it. Every client's loss had fallen by 21%, and "Is it getting better?" said "Not clear".

**Cause.** The whole change between two lasting sets of reporters was removed, however many versions lay between them. In a plain job, idle evaluation changes the reporters at most versions.

**Fix.** The step starts at the earlier set's last value, and is removed only if fewer than three values lie between that and the later set.

**Measured** by direct calls, in 100 synthetic jobs of 40 rounds per cell.

| Jobs | Before the earlier fix | With it | Now |
|---|---|---|---|
| Constant loss; one misses a report, sends two, and stops: "Yes" or "No, worse" | 45 | 8 | 0 |
| It falls by 30%; each omits 20% of its reports: "Yes" | 90 | 77 | 87 |

**Limit.** A trend near the margin of 15% can still be "Not clear", because each removed step includes a little of it. The history of one real run of the tester's job gives that answer
at versions 23 to 30, as before the earlier fix. With that fix it did up to version 37.

**Test.** The four cases of `the_reporters_change_at_every_version` in `tests/coordinator/test_held_out_reporters.py` fail without the fix.

**Cost.** A change that passes through other sets of reporters for three or more values is not removed.
