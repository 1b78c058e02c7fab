# Round 1 stayed in `measuring` after its cohort had left

**Found by** a model tester, as a lead. With real processes, all five members were killed before they reported a pace. For 80 s `job status` gave only `measuring`, which the runbook calls normal.

**Cause.** `below_min_updates` needed a deadline that had passed, and the first deadline needs the members' reports.

**Fix.** A round without a deadline is `below_min_updates` once fewer than `min_updates` members are present or have delivered. Replacements already worked, after ten periods or 100 s.

**Test.** `round_1_is_below_min_updates_if_its_members_leave` fails without the fix. The real run now says so after 10 s, and members with steps of 6 s stay in `measuring`.

**Cost.** One set of the cohort's size per refresh.
