# G3: a client stayed with a wrong rate or a bad source

**Found by** model testers of the clients' resync and downloads.

| Script | Cause | Fix |
|---|---|---|
| `resync/resynced_client_never_trains_again` | After three skipped rounds the upload rate was derived from a slow downlink, so no round fitted and nothing corrected it | After that reset, a derived rate reserves at most `transfer_seconds`, and never prevents a round |
| `resync/new_client_never_leaves_slow_cache` | A cache was compared only with a measured rate, which was absent or that cache's own | It is also compared with the rate measured at an aggregator. Without one, that is half the fleet's rate and at least 1 Mbit/s. The JavaScript client leaves a cache below 32 kB/s |
| `resync/javascript_client_abandons_cdn` | Only a success cleared a failure, and a failed server was not tried | A failure expires after one timeout |

The first version always compared a cache with the fleet's rate. That would have sent every long download of a slow phone to the aggregators.

**Tests.** The last three of `tests/client/test_long_downloads.py`, and `tests/javascript/faults.test.mjs`. The three scripts pass.

**Cost.** A client below an eighth of the fleet's rate, or below 250 kbit/s, takes one long file per job and process from an aggregator. That can be the base model.
A client whose uplink is really too slow tries one round after every three that it skips, and in a private job pays for it.
