# Checks that changed with the forecast of clients' times

| Test | Change | Reason |
|---|---|---|
| `test_a_deserted_round_gets_other_clients_within_the_cohort_limit` | Exactly 6 additions instead of 12 | A round [replaces only the members that it needs](../availability.md#replacements) |
| `test_members_that_withdraw_are_replaced_once_the_deadline_has_passed` | Exactly 7 present members instead of no withdrawn one | The same |
| Tests on the fleet model | No limit changed. Patches scale with the trained values, private rounds have their public times, a catch-up has one request per block, a client can train an older open round, and `max_selection_factor` counts replaced members | The model follows the emulator more closely |
