# C6: slow downloads filled an aggregator's disk

**Found by** a model tester of the aggregators' data path, with `stress/one_client_fills_disk_with_signed_downloads`.

**Cause.** The cache never evicts a file that is being sent, and went on producing others. The spool counted those bytes as available.

**Fix.** `PinnedFiles` counts a file from its request on. Above the cache's limit a client that holds a file gets no further one, and at twice the limit nobody does. The files of the last two versions are exempt, so rounds go on.
The spool's limit excludes the cache's excess. Refusing everybody at the limit, as the report suggests, would have let one client keep all new clients out.

**Test.** `test_slow_downloads_pin_a_bounded_part_of_the_disk` in `tests/aggregator/test_client_limits.py`. The script passes.

**Cost.** On a small disk, clients that catch up wait for each other.
