# The first masked run of the main job

At commit 6bf1158, on 28 server cores and eight fleet hosts with 8 each. [release-runs.md](release-runs.md) has the next run.
The bytes met their goals: 167 kB down per update, against about 1 MB before. The ratio did not: 1.086 = 1.013 / 0.933, where plain updates gave 1.062.

| Observation | Known |
|---|---|
| 9.4% of all steps were discarded, with the cohort at its limit of 1.3 | The scenario's dropouts and delays explain about 7%. The limit leaves the planner no way to make up the rest |
| Rounds 80 to 82 took 22, 24 and 39 s | They follow the kill of one of four aggregators. Not profiled; the three others must take its check-ins and its uploads at once |
| Rounds 200 and 202 took 30 and 20 s, and the leader changed 4 times instead of 2 | No fault was planned then. The report lists one fleet host as lost; whether these belong together was not checked |
| The kill and the pause of the leader cost 0.13 and 0.41 periods | |
| 2 of 3,467 "stale" answers were followed by a round before the resync, 3 and 40 ms later | It matches [the race](client-state-machine.md#an-answer-that-reached-the-machine-late) that was fixed afterwards. Only a new run can confirm that |

The audit takes 7 minutes on 8 cores.
