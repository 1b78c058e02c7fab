# new: an evaluation of fewer periods than the job's used trained chats (partly fixed)

**Found by** a model tester, with `shorter_period_evaluates_trained_chats`. A job trained three months of chats with one opening.
`eval --held-out --period` of one month stated a gain of 5.05 nats, entirely on trained chats.

**Cause.** Only the evaluated periods decided whether an opening is frequent. One month had three chats with it, so they counted as held out.

**Fix.** `eval --held-out` classifies the chats of the evaluated periods together with those of every named model's job, and then selects the periods.
Further chats never make a reply held out, so this excludes what those jobs trained. I rejected classifying the whole file: the result for a job's own periods would differ from its clients'.

**Tests.** `test_eval_of_other_periods_than_the_jobs_uses_no_trained_reply` in `tests/training/test_gain_definition.py`. The script passes. No cost.

## What stays open

Clients make the same mistake in `eval --federated --period`, if the evaluated periods have under four continuations of an opening that the trained periods had more of.
So does `eval --held-out` for an earlier job of a continuation that is not among its models.
A client cannot count other periods' chats: one of them could then change a result for which its period pays no budget, which `test_chats_of_other_periods_change_no_selected_row` forbids.
Classifying each period alone would hold out chats that running and earlier jobs have trained. These are arguments, and neither was built.
`test_client_evaluates_no_trained_chat_in_a_subset_of_the_trained_periods` is expected to fail.
