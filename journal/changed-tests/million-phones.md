# Changed checks: a million emulated phones

| Test | Change | Why it is as strict |
|---|---|---|
| `test_charging_windows_start_from_steady_state` | Calls `draw_first_window` | `ChargingWindows` is gone. The share and tolerance are the same |
| `test_worker_reports_readiness_takes_faults_and_stops_at_the_end_of_its_input` | The worker reads a phone table, and the fault hits a phone before its first start | Same assertions. `test_phones_recover_from_every_client_fault` hits running clients |
| `test_phone_profiles_follow_the_fleet_table`, `test_workers_get_equal_shares_of_the_phones_grouped_by_link_rate` | Read addresses and workers from the phone table | Same assertions |
| The audit's `check_version_order` | A phone may verify uninstalled manifests again after `JobOpened`, and no longer after `PresenceChanged` | A client now also restarts with each window, and reopens a job when it moves. It still may not skip a version or repeat an installed one |
| The audit's sampled recomputation | No finding for a version of an unfinished job that no phone had installed when the run ended | The main job must finish, so none of its versions is exempt |
