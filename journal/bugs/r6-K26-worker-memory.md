# K26: an overloaded emulator worker's memory is unbounded (open)

**Found** in the runs of [a million phones](../million-phones.md#memory), without a script.

**Cause.** A worker starts every due client, however many have not finished their check-in, and each holds a TLS connection.

**No fix was tried.** A limit would also hide the idle clients' load from the servers during an outage.

**Test.** `test_worker_whose_check_ins_do_not_end_does_not_load_every_phone` is expected to fail.
