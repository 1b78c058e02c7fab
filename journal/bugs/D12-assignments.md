# D12: two wrong statements about assignments

**Found by** model testers. The documents were corrected, and the code is unchanged, so the original script still reports the first.

- protocol.md said that a client with null `pending_bytes` is never assigned. It joins no cohort, but a member keeps its index while no ready client
  needs it. That is deliberate: a client that restarts is back in time, and a cohort of `min_updates` would otherwise need a refill.
- jobs.md said that up to 1.3 times `clients_per_round` are assigned, and one round had 2.5 times. The limit holds at any moment, which `test_liveness.py`
  asserts. Replacements come on top, and the simulator's `max_selection_factor` includes them.

**Cost.** None: only documents changed.
