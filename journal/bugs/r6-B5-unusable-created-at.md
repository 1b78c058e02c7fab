# B5: `eval` passed chats whose `created_at` made every client skip them

**Found by** a model tester of input files, with `reports/eval_silent_on_unusable_created_at`, which now passes. Times in milliseconds spent a month's budget on zeros.

**Cause.** Only the selection of a job's periods warned, and `eval` makes none.

**Fix.** `eval --data` prints the range of its chats' days, and the counts of the undated and the invalid ones. That also shows a misnamed field, and a time from another epoch.
The lowercase `t` and `z` of RFC 3339 are now valid. Such chats were in no period, so none gets a second budget.

**Tests.** `tests/training/test_chat_periods.py`.

**Cost.** One line on standard error.
