# Checks changed with the last known bugs

| Test | Change | Why it is as strict |
|---|---|---|
| `test_later_writes_do_not_hide_the_damage_of_a_held_range[reversed]` | Replaced by `test_range_beyond_the_limit_of_checksums_is_refused_and_the_update_counts` | A range without a checksum is no longer held. The new test damages the last range that is |
