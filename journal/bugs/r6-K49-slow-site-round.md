# K49: the loss of a site's bandwidth cost up to more than a round

**Found by** a model reviewer: `slow_to_other_sites` in `tests/deterministic/test_sites.py` passed with 29.9 to 31.9 s against 32 s, and moved with every added disk operation. There is no script.
The margin was luck: of seeds 1 to 7, four took 32.5 to 34.0 s. A disk operation draws from the simulation's generator, so each added one acts like another seed.

**Cause.** Four waits ran in sequence: the election (3.5 s), the slow aggregators' first answers to the new leader (5 s), the probe that the next seal then started (4.2 s), and the resends with the seal (3.5 s).
The probe covered only aggregators that had answered.

**Fix.** If a recently registered aggregator has not answered a new leader within a quarter of the stall timeout, the probe starts then and includes it. One that has neither answered nor registered by the probe's end is down, and is not evicted.
Its client traffic counts from its first answer, so a loaded aggregator is still not judged. Seeds 1 to 8 take 26.9 to 30.3 s.

**A failed attempt.** Selecting the aggregators with a registration of the last 2.5 s changed nothing, because the slow link delays registrations too.

**Determinism.** Four runs at once on one core, with four hash seeds, gave the same periods to the millisecond. Runs with one hash seed, which pytest fixes, exchanged identical bytes at identical times.

**Tests.** `test_a_new_leader_probes_slow_aggregators_while_it_awaits_their_first_answers`, on two seeds that failed. The original test is unchanged.

**Cost.** One more probe after a takeover beside a slow or newly lost aggregator. Another probe waits for it, for up to a stall timeout.
