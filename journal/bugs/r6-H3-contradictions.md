# H3: the documents contradicted each other or the brief

**Found by** a model that listed the promises. The rows have no scripts.

| | Contradiction | Resolution |
|---|---|---|
| Z2 | The brief has no gaps, but a client skips revisions | P3 states both: every manifest is verified in order, and a revision that a later one replaces is not downloaded. Its bytes would never be trained on |
| Z3 | 9 MB or 7.8 MB a round | The former was a measurement of an earlier release. The computed 7.8 MB stands once, in the client's page |
| Z4 | Every request is safe to repeat, but a submission needs a key | A request carries its job's id. Only a new call, which chooses a new id, needs the key |
| Z5 | A blob may be copied into a running node, or not | One file may. The known issue concerns a copy of a whole directory |
| Z6 | Which jobs wait by themselves, and whether a paused job delays others | One list, in the page on shared fleets. A paused job delays no running job |
| Z7 | A chat's side is the same on every device, or depends on the client's other chats | It depends on them only if a held-out opening has four continuations. The trainer's README has the three cases, and [K7](r6-K7-trained-chat-held-out.md) what stays open |
| Z8 | An evaluation set can be below the minimum sum size | Its words sum all updates of the round, under the job's noise, and the operator does not know the set's members |
| Z9 | A round without contributors | Only release 0.2.0 committed one. A rewrite had dropped that |
| Z10 | `--stop-after-job` exits at the job's end, or only if it is invited then | **The code now keeps the stronger promise**, see below |
| Z11 | A revocation applies at once, or after 41 s | Once the command has succeeded |
| Z12 | Every sum gets noise, but not on loopback | The README names the demo's exception |
| Z13 | An aggregator's disk needs 2.5 or 3 shares | Three, plus the cache |

## Z10

**Cause.** An aggregator tells only a client that sends `is_invited` of its job's end. A client that had been rotated out checked in for ever, as did the JavaScript client.

**Fix.** Such a client sees that `open_job_ids` lacks its job, and sends `is_invited` in its next request. The server is unchanged.

**Rejected.** Exiting at once, which leaves an old version behind an exit status of 0. Always sending `is_invited`, which would also defer the refusal of a spent budget.

**Tests.** `test_stop_after_job_installs_the_final_version_of_a_job_that_ended_without_it`, and one in `jobs.test.mjs`. With real servers, 2 clients a round and 10 with the option, all 10 installed version 40 and exited.

**Cost.** Each such client downloads the final version, and ignores one invitation to another job. Clients without the option are unaffected.

**After another job.** A model tester's evaluation borrowed the clients, and half of them exited with 0 and an old version (`evaluation_hides_trained_jobs_end`, which now passes). The client had dropped its inactive job at that job's end.
It now keeps each job that it has trained, and reopens an ended one when the exit is due. If the service has no final version for it, the client exits with an error. The JavaScript client had the same bug, and in that case returns the other job's manifest.
`test_client_exits_if_its_job_ends_without_it` asserted the bug. Three tests in `test_stop_after_job.py` replace it, and `jobs.test.mjs` has two.
