# F: the promise check accepted refusals without evidence

**Found by** a model reviewer of the history. A 403 for an upload, a `budget` refusal of an update and a refused continuation were accepted by their text alone.
The assertion that every counted update is replayed was gone, and only the updates of seven clients were.

**Cause.** Each answer was permitted when a run first met a correct one. Synthetic clients store no payload to send again.

**Fix.** The records must justify each answer.

| Answer | Evidence |
|---|---|
| 403, the job has ended | A majority held its last version, or its cancellation had been sent |
| 403, not in the cohort | The same aggregator's check-in reply does not assign the ticket. Three contradictions in a row fail the run |
| `budget` | The client's earlier updates in the account, and this one, exceed epsilon by the audit's own accounting |
| A refused continuation | A client that took part in every round of the account would have less than 5% left. That is necessary, and not sufficient |

Each counted update needs an answer after the last job. A synthetic client asks for its status. Aggregators keep the outcomes of two jobs, so only the last job's must be `counted`.

**Tests.** Four falsified records in `tests/promise_check/test_promise_check.py`, and `test_raw_client.py`. The old check had no code for these findings.

**Runs** on real processes, with `--rounds 8`, on a busy machine. None had a finding. None met a replaced raw client or a refused continuation, so only the tests reach those two checks.

| Seed | Coordinators | Versions | Counted updates | `budget` | Has ended |
|---|---|---|---|---|---|
| 1 | 3 | 50 | 5,600 | 47 | 4,317 |
| 2 | 5 | 72 | 8,168 | 83 | 5,658 |
| 3, after [the planner's change](C10-absent-clients.md) | 3 | 61 | 6,726 | 16 | 4,376 |

**Cost.** One more request for each synthetic update.
