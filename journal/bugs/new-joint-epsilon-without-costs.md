# Under new key holders, a continuation still claimed a joint epsilon

**Found by** a model tester of the operator's tools, which changed the number of coordinators as documented. The new cluster had new key holders. A reinstalled client paid 4.418 where epsilon 8 permits 2.346,
and the export stated epsilon 8 "together with the jobs that it continues".

**Cause.** The procedure omitted `key-holder merge`, and the plan did not notice that the key holders had no cost in an account with committed versions.

**Fix.** Such a continuation gets `covers_origin = false`, so it states no epsilon for the model. So does every later job of the account, unless that continuation was cancelled before any assignment.
The procedure and `cluster restore` name the merge. A refusal was rejected, because it would forbid the remedy for the loss of all key holders.

A tester of this fix found two more cases. If the only job with versions had expired, nothing showed that the account had costs; a job that continues an expired one now does.

In the other, a restore dropped the one continuation with `covers_origin = false`, whose costs then made the account look recorded. The key holders now keep that flag for the account,
once such a continuation has charged a client. They report it with the costs, and `key-holder merge` carries it. On real processes, the continuation after the restore claimed a joint epsilon
before this fix and none after it, and it still claims one if the key holders have kept their data.

**Still open.** Key holders of 0.3.0 archived such a continuation's costs without the flag. If a restore drops that job, the next continuation claims a joint epsilon.
The case `lost_under_0_3_0_before_a_restore`, which disables the flag, is expected to fail.

**Test.** `test_continuation_covers_its_origin_only_with_the_recorded_costs` fails without the fix for lost data, and before a merge, and so does `test_expired_job_of_the_account_needs_recorded_costs`. The case `lost_before_a_restore` fails without the key holders' flag.
`test_costs_of_an_uncovered_continuation_mark_their_account` follows the flag through a job's end, a suspension, a restart and a merge.

**Cost.** Optional fields in the policy's reply and the key holders' messages, and one id in their record for each account with such a continuation. A merge after such a continuation has started does not restore the account's statement. A continuation of an expired job that never charged a client also states no epsilon. Key holders that lack only some costs, as after a rollback, are not detected,
and nor is the reset of `--max-total-epsilon` for another account.
