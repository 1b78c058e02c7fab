# Enrolments through `fedlap.operations` were missing from the default `fleet_size`

**Found by** a model tester of the operator's tools. Off loopback, a job for 2,000 enrolled clients was planned for 200.

**Cause.** Only the commands sent the count to the key holders.

**Fix.** `ProfileIssuer.record_enrolments`, and so `write_device_profiles`, sends it, also from a running event loop. If the key holders do not answer, it logs a warning, and the former returns False.

**Tests.** `the_api_sends_its_enrolments_to_key_holders_off_loopback`, in which nothing was sent without the fix. The tester's script passes.

**Cost.** Each call waits up to 3 s for key holders that are down.
