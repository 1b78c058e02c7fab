# Intermittent tests of the audit, the emulated fleet and the range check

The failures were provoked with the [pauses and clock jumps](intermittent-servers.md) of the server tests. Tests that use unseeded randomness ran in a loop for 12 s each.
One failure was a bug: [the audit required a second resync](../bugs/r6-new-audit-required-a-second-resync.md).

| Test | Cause | Failures before | Failures after | Change, and why it is as strict |
|---|---|---|---|---|
| `aggregation/test_masked.py::test_range_check_refuses_a_private_update_with_a_few_huge_values` | Its 40 checks shared one random commitment, which fixes the buckets and candidates. The check accepts 0.6% of these updates (25 of 4,107), but far more with some commitments | 4 of 100, without load | About 1e-6, calculated | 200 updates with a mask each, as in `test_range_buckets.py`. The limit on the accepted share falls from 10% to 5% |
| `aggregation/test_masked.py::test_range_check_accepts_clipped_updates_and_refuses_harmful_ones` | One check had to refuse random statistics words. In a ring of 12 bits it accepts 0.2% (6 of 2,464) to 0.5% (6 of 1,132) | 2 of 167 with 4 clients, without load | About 1e-7, calculated | Fewer than 10 of 200 independent updates may pass. A check that accepts 10% now fails the test in 99% of runs, and did in 10% |
| `audit/test_planted_faults.py::test_version_altered_between_two_announcements` | Only the first reply had the committed manifest. If its request timed out, all phones accepted the same altered one | 1 of 4 (jumps, 2 s) | 0 of 12 (jumps, 3 s) | phone-0 always gets the committed manifest, and the others always the altered one. No assertion changed |
| `audit/test_planted_faults.py::test_version_altered_on_the_disk` | It read every blob while the coordinator deletes superseded ones | Found by reading | 0 of 12 (jumps, 3 s) | It opens the same manifest by its digest. No assertion changed |
| `audit/test_privacy_checks.py::test_updates_without_a_mask` | It waits for a sample of a spool file. The interval between scans is 50 times the duration of the last one, so a pause of 2.4 s exceeds the timeout | Found by reading | 0 of 12 (jumps, 3 s) | The interval is always the minimum. No assertion changed |
| `audit/test_privacy_checks.py::test_error_of_a_mean_without_noise_is_that_of_the_rounding`, `test_update_above_the_clipping_norm` | After a slow upload a phone omits stripes, which raises the error and lowers the norm | Found by reading | Not counted | Phones send all stripes, as in every fast run and in the neighbouring test. No assertion changed |
| `fleet/test_population.py::test_few_phones_are_new_and_ask_a_coordinator_first` | A first check-in times out after 3 s, and is repeated at the coordinator. The test counts requests. The module's other tests measure the intervals between requests | 3 of 10 (jumps, 3 s) | 0 of 12 (jumps, 3 s) | Check-ins have no timeout in this module. No assertion changed, and none concerns a timeout |
| `FleetRun.wait_for_install` | One timeout of 120 s covered a whole job. `test_misbehaving_phones_finish_a_job_that_passes_the_audit` usually takes 35 s, and had reached the last of its 14 rounds | 1 full run with a load average above 80 on 32 cores | Not counted | The 120 s apply to each version, and pytest's 300 s to the test. A stall is caught as before; a job that is only slow is not, and no test here concerns a duration |
