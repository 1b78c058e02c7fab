# `job status` omitted clients that could not train

**Found by** a model tester of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| After a failover, or a pause, the clients without examples were never shown again | An aggregator forwarded an uninvited client's refusal, but not its lack of examples | It forwards both |
| 11,000 refusals were shown as 10,000, and hid a load error | One limit covered the clients and the messages of all reasons | Every client counts. Only the messages are limited, for each reason |

**Tests.** `uninvited_client_without_examples_is_reported` in `tests/aggregator/test_check_ins.py` and `every_refusing_client_is_counted` in `tests/coordinator/test_feedback.py` fail on fae4206.
The tester's scripts pass.

**Cost.** The leader keeps the id of every refusing client. The reports of clients without examples count towards an exchange's 5,000 candidates, like refusals.
