# C6: one token's delayed requests exhausted a server's memory

**Found by** a model tester of the aggregators' data path, with `stress/one_client_exhausts_memory_in_request_pacer`.

**Cause.** The pacer's queue had no bound, and came before the limits of the handlers. Each waiting request filled its read buffer.

**Fix.** A subject may have 128 delayed requests, and further ones get 503. Every route, signed downloads and the check-in workers use that pacer.

**Test.** `test_pacer_refuses_a_subject_with_many_delayed_requests` in `tests/aggregator/test_client_limits.py`. The script passes, also with `--leader`.

**Cost.** A program that sends over 328 requests at once with one token must repeat some.
