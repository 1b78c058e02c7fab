# New: a rehearsal omitted the clients without chats of the job's periods

**Found by** a model tester. With chats of the month on one of six clients, the rehearsal predicted a gain of 2.005 nats, and the job gained 0.358 (`rehearsal_omits_clients_without_period_chats`).

**Cause.** The rehearsal selected the periods before it grouped chats by `client_id`, so every modelled phone had such chats. A real client without them sends zeros, which dilute the mean under the same noise.

**Fix.** The sum of the trained sample is scaled by the share of the clients that have such chats. Training empty clients instead would make a small sample noisy.
Chats without a `client_id` do not show that share, so their clients all count as having chats of the periods.

**Test.** `test_clients_without_chats_of_the_periods_dilute_the_mean`.

**Original script.** It passes: 0.377 predicted, and 0.337 real.

**Cost.** None.
