# H1: `apply` advised `--received`, which it did not have

**Found by** a model tester of the documented workflow, with `user/apply_lacks_received_option`: a delta whose signer's certificate had expired could not be applied with `--authority`.

**Cause.** `apply_delta` passed no date to its two calls of `verify_export`.

**Fix.** The command shares `verify`'s option, and the function takes `received_at`.

**Test.** `test_delta_of_an_expired_signer_is_applied_with_the_date_of_its_receipt`. The script passes. There is no cost.
