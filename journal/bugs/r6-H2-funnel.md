# H2, H7, H8: the funnel showed departed clients as counted, and blamed clients for an outage

**Found by** model testers, with `scheduler/funnel_counts_unplugged_clients_online` and in a browser.

**Cause.** A client kept the outcome of the last commit unless it had a fault, and any silence was its own fault. A new leader had no outcomes, and showed "counted 0".

**Fix.** A withdrawn member of a running job is `withdrawn`. During an outage, the codes for silence become `outage`, with its reason. For a job whose clients the leader does not know, a note gives the last version's count.
The contributor list has no attributes, and the fleet's sample would count its clients twice, so it cannot fill the stages.

**Tests.** The last three of `tests/deterministic/test_funnel.py`. **Cost:** one reason code and one field.
