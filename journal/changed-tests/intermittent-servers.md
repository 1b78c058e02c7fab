# Server tests that failed only on a busy machine

The failures were provoked with a pytest plugin. It either pauses the event loop, executor threads, `fsync` and child processes at random ("pauses"),
or advances `time.monotonic` at random, which equals a pause of the whole process ("clock jumps"). The number is the longest pause or jump.

| Test or fixture | Cause | Failures before | Failures after | Change, and why it is as strict |
|---|---|---|---|---|
| `key_holder/service.py`: `run_key_holders`, which about 400 tests use | The leader compacts the cost ledger every 2 s of real time, so only in a slow run. `MemoryRecord` has no grace period and no fencing: an overlapping write deleted the compaction's root, and a former leader's compaction overwrote its successor's record. A compaction also changes `store.state`, which `test_merge.py` compares | 7 tests in one run (pauses, 2 s) | 0 of 470 with the product's interval at 1 ms | No compaction unless a test passes `compaction_interval_seconds`, as in every fast run. `test_cost_ledger.py`'s test of the compaction keeps its 0.01 s. `restart` awaits the former leader. `test_stated_epsilon.py` loses its own copy of this setting |
