# One update counted for two clients, or in two rounds

**Found by** two model testers, of the client and of the core. A client that started in another client's directory sent the stored update as its
own: a version with `min_updates = 2` was one update, and a masked round never closed. And the bytes of a plain update of round 1 also counted in round 2,
where they changed another block.

**Cause.** A ticket named only the job and the round, so it served every member of the cohort. A plain header named only the base, which rounds 1 and 2 share.

**Fix.** The ticket names its client. Another client gets 403, drops the update and trains the round; that also holds for clients in other languages.
The plain header has the round in four bytes that were reserved, as the masked one already did. Refusing equal digests was rejected: two honest clients with
equal data send equal bytes at 16 bits.

**The formats of 0.3.0** name neither, and still allowed both cases. Refusing them would stall a job of old clients in round 2, and discard the updates that clients
stored before the upgrade. So only the ambiguous case is refused: a client's bytes that it has sent for the other round of that base (`invalid`, `base`), and another
client's bytes under a ticket without a client (403). An aggregator sees only its own uploads, so the leader's selection omits both too. A ledger stays with its directory, because it belongs to the data.

A model tester of access then changed both the client and the round, which neither check covered. Equal bytes in two rounds name no round, so the selection now omits them
whatever the client, and the 403 covers the other round. Each has a test with `another_client` in its name, which failed before; the script passes.

**Tests.** `tests/aggregator/test_uploads.py`: `ticket_of_another_member_of_the_cohort_is_refused`, `plain_update_of_round_1_is_invalid_in_round_2_with_the_same_base`, and the two for
0.3.0's formats. Without the fix both uploads are `received`. `tests/coordinator/test_selection.py` covers two aggregators. Both original scripts pass.

**Cost.** An aggregator of 0.3.0 refuses the new plain header, so servers are upgraded before clients. An honest client of 0.3.0 whose two updates are equal to the byte loses the second.
A copy that only the leader detects leaves its member uncounted, so the round may need another client. The freeze reply has a new field.
