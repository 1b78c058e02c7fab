# F3: `eval --held-out` did not compute a job's gain, and an export overstated what it keeps (with K11)

**Found by** model testers. With uneven replies, `job status` stated +2.21 ±0.75 and `eval` +0.58 (`training/status_gain_differs_from_held_out_eval`). A common opening was both trained and evaluated
(`losses/common_opening_is_trained_and_evaluated`). `eval` read every month (`leads/held_out_eval_ignores_periods`). A continuation's export claimed 99% of a gain of which it kept half (`user/continuation_export_overstates_kept_gain`).

**Cause.** The gain had no definition. A client divided a sample's loss by its targets, which weighs chats equally in a sample of one chat, and tokens equally in a large one. So a training job, an evaluation job and `eval` had three quantities.
The export measured the change from the base file, which includes all earlier jobs, and divided by the stated gain instead of its lower bound (K11).

**Fix.** A client's loss is the mean over its held-out chats of each chat's loss per reply token, in windows of at most 256 tokens. A chat of over 16 replies weighs its segments by their replies. `eval --held-out` computes that, on the periods of the last model's job.
A client draws chats uniformly and one window of each in proportion to its targets, and omits the first window that exceeds its budget. The kept ones are exchangeable, so their mean is unbiased at any budget.
The sample's seed includes a chat's hash, because all clients had the same one. Where the second exchange decides, the evaluation starts there.
A continuation's export also compares its file's values with those of version 0's export, and states the smaller share.

**First attempt.** With that alone, `training/status_gain_differs_from_held_out_eval` still failed: +3.73 ±0.09 against +2.97. Each client's 128 tokens were one chat, and all 16 drew a short one, as they do in 1% of rounds.
I kept the seed and measured the coverage on those chats, over 400 rounds with fixed gains per kind of chat. A 95% t interval held the truth in 58%, 85% and 91% for 4, 8 and 16 clients. With 384 tokens it does in 91%, 93% and 96%.
[A later fix](r6-new-interval-of-uneven-chats.md) enlarges a small cohort's sample and interval. A private job's interval already allows for the largest spread.

**Rejected.** Weighing tokens equally needs the token counts of all held-out chats, so a client would have to tokenise them all within a round's public time.

**Remaining differences.** A job clips each client's difference at `gain_clip`, and `eval` does not. Clients of 0.5.0 send their former estimate. A client with too few chats to see that an opening is common still evaluates it, while others train it.

**Tests.** `tests/training/test_gain_definition.py` and `test_continuation_export.py`. The latter first used Q8_0, which did keep an estimated 95.4% of that change, so it now uses the base's type.
`test_evaluation_has_a_fixed_budget_whatever_max_length` required 128 tokens of every sample, which forces the biased stopping rule. It now requires that of every sample whose next window fits, and keeps the limit of 256.

**Original scripts.** All four pass.

**Cost.** Without a guarantee or `round_seconds`, a client's evaluation takes about three times the tokens. A short reply weighs as much as a long one, also in `eval --held-out` and `eval --federated`, and no evaluation by clients sees more than 256 tokens of context. `eval --data` alone still weighs tokens equally, at `max_length`.
A continuation's export also downloads version 0, and quantises the trained matrices three times instead of once.
