# B7: a client that met a full disk while loading overwrote its privacy ledger

**Found by** a model tester of suspected losses, with `losses/full_disk_at_start_erases_client_ledger`. A deletion during the load failed with ENOSPC,
and `spent_cost` fell from 2.346 to 0 without a message.

**Cause.** Every full disk led to the phase `leaving`, also from `loading`. The load was never repeated, and the empty record was saved after the first reply.

**Fix.** In `loading` the machine sleeps and loads again, so no other phase starts without the stored record. An eviction that itself meets
a full disk was repeated without a pause, and is now dropped.

**Tests.** The first two of `tests/client/test_durable_state.py`. The script passes.

**Cost.** None.
