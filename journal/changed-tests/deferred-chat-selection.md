# Changed check: the selection of a job's chats is deferred

`test_a_client_logs_that_it_has_no_chat_of_the_periods` expected its warning from `select_periods`. The warning depends on the selection, which
[now waits for the first use of the index](../bugs/r6-new-load-selects-chats.md). The test asserts the size of the index, and then the same warning.

A model tester that did not write the change found it as strict as before.
