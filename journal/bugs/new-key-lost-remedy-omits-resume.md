# Status advised cancelling a job that could be resumed

**Found by** a model tester of the replication fixes. Two of three key holders restarted during 15 s of read errors. They recovered, but the job stayed paused as `key_lost`, and status offered only `job cancel`.

**Cause.** The leader pauses a job when the key holders report lost data, which can now be transient. The remedy assumed a permanent loss.

**Fix.** Both messages name `job resume` for data that has returned. The pause remains: the leader cannot know whether the data will return.

**Test.** `test_the_status_names_unreachable_key_holders_and_a_lost_key_pauses_the_job` fails without the fix.

**Cost.** None.
