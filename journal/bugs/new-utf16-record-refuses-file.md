# One unpaired surrogate made a client refuse a whole UTF-16 file

**Found by** a model tester of the clients, with a truncated emoji in one of 50 records. In UTF-8 only that line was skipped.

**Cause.** The whole file was decoded strictly before it was divided into records.

**Fix.** The conversion to UTF-8 keeps surrogates, so only their record is invalid.

**Test.** The UTF-16 and UTF-32 `surrogate` cases of `test_a_record_with_an_invalid_character_costs_only_itself` fail on 5249fee. The tester's script passes.

**Cost.** None.
