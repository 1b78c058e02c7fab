# New: a learning private job was told that its updates held no measurable work

**Found by** a model tester, as a regression of [H4's fix](r6-H4-updates-without-work.md). Twelve clients with six chats each lowered the loss from 12.7 to 5.1, and `cluster status` advised a pause (`learning_job_warns_of_no_work`).

**Cause.** Under a guarantee the share of real steps is that of the token budget. With few chats it is too small to stand out from the noise.

**Fix.** The warning also needs the share of updates with a training loss to be within three standard errors of 0, and as many below 1. A client that trained any example counts fully there, and one that failed does not.
The text names the token budget, and the advice to pause applies only to failing trainers.

**Not taken.** Suppressing the warning after a measured gain. The first clear gain comes later than the false warning, and an earlier gain would hide trainers that fail later.

**Tests.** `test_a_private_job_of_clients_with_few_chats_has_no_warning`. H4's job still warns from round 10. The script passes.

**Cost.** A custom trainer that reports no training loss can still get the warning with few chats. Its bound is true.
