# new: an evaluation job's sample ignored `round_seconds`

**Found by** a model tester, with `evaluation_ignores_round_seconds`. With `local_steps = 200` and `round_seconds = 2`, no client finished, and the job had no result.

**Cause.** `count_sample_tokens` returned an evaluation job's size before it applied the limit by the measured speed. The tester also read that `load_model` reset a limited size.
The client library measures again after a repair's reload, so I showed that only on the trainer.

**Fix.** Every sample is limited to a quarter of `round_seconds`, or 128 tokens if that is more. A reload of the same job keeps the size. The speed is measured on random tokens, and the schedule's times are unchanged.

**Tests.** `test_sample_of_an_evaluation_job_fits_round_seconds` and `test_reload_of_the_model_keeps_the_sample_within_round_seconds` in `tests/training/test_gain_definition.py`. The script passes.

**Cost.** With a short `round_seconds`, a slow device evaluates fewer chats. Its estimate stays unbiased.
