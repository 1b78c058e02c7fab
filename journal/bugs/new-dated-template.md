# A template with the current date ended the held-out loss

**Found by** a model tester of clients. Two clients whose template calls `strftime_now` restarted after midnight. None of the next 27 versions had a held-out loss,
and the memorisation guard took every chat for a new one.

**Cause.** An example's key is the hash of its tokens, which included the date.

**Fix.** A template that names `strftime_now` is rendered after a Jinja macro of that name, which formats one constant date. A directive that the macro lacks, such as `%s`, stays as text. This also makes the losses of `eval` independent of the day. Keys from the chat's text were rejected:
the held-out example's tokens, and so its loss, would still change within a job.

**Failed attempt.** A function as a template variable: Transformers passes only JSON values, so the template could not call it.

**Tests.** `restart_on_another_date` and `constant_date_like_strftime` in `tests/training/test_held_out_changes.py` fail without the fix. The tester's script passes.

**Cost.** The model is trained with 26 July 2024 in such a prompt. The earlier date was that of the training, not of the chat. A client that is upgraded during a job with such a template loses its guard's entries once,
and reports no held-out loss for the rest of that job.
