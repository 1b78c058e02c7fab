# Checks changed with the last known bugs

| Test | Change | Why it is as strict |
|---|---|---|
| `test_later_writes_do_not_hide_the_damage_of_a_held_range[reversed]` | Replaced by `test_range_beyond_the_limit_of_checksums_is_refused_and_the_update_counts` | A range without a checksum is no longer held. The new test damages the last range that is |
| `test_the_job_outlives_its_whole_cohort_within_the_cohort_limit` | Reads `max_committed_cohort_factor` | That is the former `max_selection_factor`, with the same limit. The name now also counts replaced members, and gets its own limit |
