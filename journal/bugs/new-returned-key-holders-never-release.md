# After the return of the key holders' disks, a resumed job repeated one seal

**Found by** a model tester of the core. Key holders ran on copies that were one round old, and the job paused with `key_lost`. The runbook's remedy, to resume it when the disks return, gave `seal_failed` until the aggregators restarted.

**Cause.** The copies had accepted envelopes of the open rounds. Aggregators keep a verdict, and the returned disks lacked those envelopes, so every attempt selected updates that could not be released.

**Fix.** At every second refusal of a round's release, the leader has the aggregators drop the selection, and the clients send the same updates again. One refusal can come from damaged sums, which a new attempt mends alone.

**Test.** `test_updates_whose_envelopes_the_key_holders_lack_are_sent_again` times out on 5249fee. The tester's script passes.

**Cost.** The selection's uploads are repeated, only after two refusals.
