# New: an accepted GGUF export kept less of the gain than it stated

**Found by** a model tester. A Q4_0 export of a job without noise stated 99% and kept 83 to 88% (`export_still_overstates_kept_gain`). A continuation's files kept 82 to 117% at estimates of 98 to 99%.

**Cause.** The command had no chats, and stated a share of the gain from the weights alone. It took the smaller of two costs of the rounding error. One used `noise_sensitivity`, which describes the base model under random noise,
and not the tuned model on the job's chats: in the test it was under 1% of the gain, and the file lost 19%. Neither cost has the error's product with the gradient, which has either sign, and outweighs a small gain.

**Fix.** `job export --data CHATS` computes the losses of the base, the unrounded version and the file, as `eval --data` does. It states that share, and decides by it alone.
A continuation also compares the file with version 0's export, and states the lower share. Without chats the command states no share. It refuses by the larger cost only, and names the measured error, `--data` and a `--type`.

**A real model.** Rehearsed jobs on SmolLM2-135M as Q4_0, with one seed, on ten held-out chats in windows of 256 tokens:

| Job | Gain | Q4_0: error; kept; without `--data` | Q8_0: the same |
|---|---|---|---|
| 2,000 clients at epsilon 8, 60 rounds | 0.486 | 37%; 94.4%; accepted | 19%; 99.9%; accepted |
| 100 clients at epsilon 8, 30 rounds | 0.348 | 24%; 96.0%; accepted | 9%; 99.5%; accepted |
| 4 clients without noise, 30 rounds | 0.452 | 285%; 86.3%; refused | 50%; 100.3%; refused |

The loss per squared error ranges from 0 to 0.6, so no constant makes the weights alone decide correctly: the first Q4_0 file is wrongly accepted, and the last Q8_0 file wrongly refused. With `--data` both are decided by their shares.

**Rejected.** Requiring `--data`: an operator may have no chats like the fleet's. So an export without it can still keep less than 95%, and its output says that rounding can lose gain.

**Tests.** `tests/training/test_export_estimate.py` compares the stated and the refused shares with `fedlap eval`. `test_kept_share_of_an_export_holds_for_the_lower_bound_of_the_gain` tested the deleted cost, and is gone.
`test_continuation_is_not_charged_the_rounding_error_of_the_previous_export` compares the two measured terms instead of the estimate.

**Original scripts.** `export_still_overstates_kept_gain`, `continuation_export_refused_wrongly` and `user/continuation_export_overstates_kept_gain` pass. A copy of the first with `--data` is refused at a measured 88.1%.

**Cost.** `kept_share` is null without `--data`, and more exports without noise need it or a larger type. A measurement needs PyTorch, a temporary F32 file, and three evaluations, or five for a continuation.
