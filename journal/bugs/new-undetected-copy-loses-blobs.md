# A copy into a running replica can still lose blobs

**Found by** a model that read [the earlier fix](new-slow-copy-loses-blobs.md). The bug is partly open. It needs a copy into the data directory of a node that was not stopped, and leaves the source intact.

**Cause.** Until the copy's record arrives, nothing references its blobs. The garbage collector deleted one if the replica's own record released the same digest,
or if the replica had restarted and no further blob arrived for 120 s.

**Fix.** Released blobs are kept until no blob of another process has appeared or grown for 120 s. Two cases remain:

- A blob is released before the collector has listed any new blob of the copy, or during a pause of 120 s.
- After a restart, the copy pauses for 120 s.

In both, the directory shows no copy in progress. A paused copy leaves the same files as an abandoned one or a crash, so every finite grace loses some copy.

| Option | Result |
|---|---|
| Keep unreferenced blobs from before the start | Built and dropped. It fixes the second case, but every crash then leaks blobs for good, a key holder's seeds too: `orphan_from_before_a_restart_and_a_backward_clock_step_is_deleted` fails |
| Keep a released blob whose file has changed | Not built: `rsync` and `cp -n` can skip a file that exists, and `touch` would keep seeds |

**Test.** In `tests/replication/test_replaced_directory.py`, `released_blob_is_kept_until_a_copy_has_been_idle_for_the_grace` and `copied_blob_is_kept_until...[own_record_releases_blob]` fail without the fix.
`released_blob_is_kept_although_its_copy_has_added_no_blob_yet` and `copied_blob_is_kept_until...[grace_ends_after_restart]` are expected to fail.

**Cost.** A copied blob delays the deletion of released ones, a key holder's seeds included, until 120 s after the copy. For the open cases, stop the node and repeat the copy.

**Closed** by [recorded ownership](../blob-ownership.md), which replaces the timers. Both expected failures pass.
