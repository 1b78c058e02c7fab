# Checks that changed with the forecast of clients' times

| Test | Change | Reason |
|---|---|---|
| `test_a_deserted_round_gets_other_clients_within_the_cohort_limit` | Exactly 6 additions instead of 12 | A round [replaces only the members that it needs](../availability.md#replacements) |
| `test_members_that_withdraw_are_replaced_once_the_deadline_has_passed` | Exactly 7 present members instead of no withdrawn one | The same |
| Tests on the fleet model | No limit changed. Patches scale with the trained values, private rounds have their public times, a catch-up has one request per block, a client can train an older open round, and `max_selection_factor` counts replaced members | The model follows the emulator more closely |
| `test_repeated_losses_do_not_keep_a_round_open` | The seal comes between 1 s and one period after the deadline. It was later than a period, without an upper limit | The wait for lost updates [ends after two thirds of a period](../scenario-goals.md#waiting-for-lost-updates) |
| `test_saturation_limits_the_clients_that_catch_up` | The clients check in late in the round. The counts are the same | Rotation invites no client just after a commit |
| `test_a_job_that_just_enough_clients_can_pay_for_finishes[the last cohorts spend the reserve]` | No longer expected to fail | That job now finishes, and none of 132 neighbouring fleets stops after its start. The cohort limit is still an estimate, which the coordinator's README states instead of the known issues |
| `test_a_job_that_just_enough_clients_can_pay_for_finishes[no budget is left for the last round]` | It is one of four cases in `test_budget_is_left_for_the_last_round`, which is expected to fail | That job finishes with the corrected estimator, but 3 of 143 modelled jobs still stop |
| `test_the_loss_of_the_leader_s_site_costs_less_than_a_round[slow_to_other_sites-3]` | No longer expected to fail. No limit changed | [Fixed](../sites.md#a-site-with-very-slow-links) |
