# One update counted for two clients, or in two rounds

**Found by** two model testers, of the client and of the core. A client that started in another client's directory sent the stored update as its
own: a version with `min_updates = 2` was one update, and a masked round never closed. And the bytes of a plain update of round 1 also counted in round 2,
where they changed another block.

**Cause.** A ticket named only the job and the round, so it served every member of the cohort. A plain header named only the base, which rounds 1 and 2 share.

**Fix.** The ticket names its client. Another client gets 403, drops the update and trains the round; that also holds for clients in other languages.
The plain header has the round in four bytes that were reserved, as the masked one already did. Refusing equal digests was rejected: two honest clients with
equal data send equal bytes at 16 bits.

**Left.** Tickets that 0.3.0 stored, and headers with round 0, are still accepted, so that those clients keep working. A ledger stays with its directory, because it belongs to the data.

**Tests.** `tests/aggregator/test_uploads.py`: `ticket_of_another_member_of_the_cohort_is_refused` and `plain_update_of_round_1_is_invalid_in_round_2_with_the_same_base`.
Without the fix both uploads are `received`. Both original scripts pass.

**Cost.** An aggregator of 0.3.0 refuses the new plain header, so servers are upgraded before clients.
