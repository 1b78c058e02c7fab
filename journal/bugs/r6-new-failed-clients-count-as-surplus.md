# New: an urgent job gave working clients away, because its failed ones counted as a surplus

**Found by** `test_an_urgent_job_replaces_faulty_idle_clients_with_those_of_another_job[hung_round]` in `tests/deterministic/test_allocation.py`, which had begun to fail. The commit that exposed it was not identified.

**Cause.** A hung client that is invited again counts for a timeout, and an idle one counted as a spare. A job of priority 100 with four working clients and a minimum of three therefore gave two of them to one of priority 0.01.

**Fix.** A client that has failed in a job is no spare of it. Until it delivers, it also adds nothing to the surplus that another job may take, unless that job can take this client.
The second rule alone was not enough: one spare still cost the job its minimum.

**Test.** The same, unchanged. **Cost.** A job whose failed clients have recovered gives up its surplus only after their next delivery.
