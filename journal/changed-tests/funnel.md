# Tests changed for the funnel

| Test | Change |
|---|---|
| `test_feedback.py`: four tests of the status's refusals | Moved to `coordinator/test_funnel.py` with the same reports and assertions. The count of 11,000 clients is now marked as an estimate |
| `deterministic/test_status.py`: a job whose clients were killed has one notice | It has a second one, which says that they dropped out |
| `client/test_credentials.py`: after a receipt or a restart, a renewal drops an update that is not held | The update is sent again, and the refusal drops it. The round is still trained again at no cost |
| `client/test_privacy.py`: a client without a `[privacy]` table refuses with `policy` | Its reason is now `no_credential`, with the same message |
| `deterministic/test_funnel.py`: a client whose trainer raises has the code `dropped_out` | It now reports `trainer_error`, which has its own tests. The `dropped_out` client ends without a last check-in, with the same assertions |
