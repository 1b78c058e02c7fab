# K14: one forger decides a small masked job's self-pause (open)

**Found by** a model tester. There is no script; `test_a_forger_does_not_pause_the_job_of_a_small_fleet` shows it, and is expected to fail.

**Cause.** A job with one evaluation set has one sum. At 100 of 200 clients, words that pass the range check weigh as much as about 1,000 clients at the clip.

Without noise, a set below the minimum sum size is withheld. A forger in the only released set decides the pause, and one in either of two prevents it, because the lower score counts.
`test_a_forger_does_not_decide_the_pause_while_sets_are_withheld` shows both, and is expected to fail.

**Attempts.**

- Three sets in that job. In the benchmark the forger then paused 0 of 3 healthy jobs instead of 3, and hid 0 of 3 rises instead of 3. But a set has about 67 clients in the whole fleet, so the operator
  would get sums of fewer clients than the minimum sum size of 100, which P5 forbids. Without noise the key holders would withhold every set.
- By calculation, a pause only beyond the forger's weight never happens, because the weight exceeds the cohort.
- A test for impossible sums does not help: the forger can send exactly the difference between a healthy cohort's sum and a diverged one's.

Two forgers in different sets outvote the third in any job. A range proof over the statistics words would end both, and needs a new job format.
