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
- Discarding each round whose sums exceed the cohort by three deviations of the noise, and then also a tighter range check. The table has five seeds of the benchmark at 100 of 200, with a forger that sends only the difference's word.

| The forger's weight, in clients at the clip | 1,077, today's limit | 80 | 40 | 20 | 10 |
|---|---|---|---|---|---|
| Healthy jobs that pause, of 5 | 0 | 5 | 3 | 0 | 0 |
| Rises of 1 nat that are hidden, of 5 | 5 | 5 | 0 | 0 | 0 |

The filter only makes the forger choose a smaller weight, or hide every round. The range check would have to be about 50 times tighter, which [its blinding](E3-harmful-clients.md) excludes.

**No rule on the sums can fix the withheld sets.** With one released set, the forged sums of the expected failure equal the honest ones of `test_one_released_set_pauses_the_job`. With two, a forged rise beside an honest set is an honest rise beside a forged set.

Two forgers in different sets outvote the third in any job. A range proof over the statistics words would end both, and needs a new job format.
