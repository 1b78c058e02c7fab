# An invalid first record was accepted without its line breaks

**Found by** a model tester of the clients. `eval` read a reply with the unescaped line breaks of `1\n2\n3` as `123`.

**Cause.** The conversion to one line per record deleted line breaks, also those inside the strings of an invalid record, which made it valid.

**Fix.** In an invalid part they become tabs, which JSON permits in exactly the same positions.

**Test.** The `newline` and `cr` cases of `test_a_record_with_an_invalid_character_costs_only_itself` fail on 5249fee. The tester's script passes.

**Cost.** None.
