# The README's job with paired evaluation

**Question.** Does the gain that a job reports under the production policy agree with `fedlap eval` on the same chats, and do
rounds of fixed work keep their pace with a whole cohort of shipped clients?

One machine cannot answer it. The policy needs 100 clients in every sum. [On 32 cores](real-input.md#on-one-machine-with-release-040) they needed swap,
their speed varied sixfold, and a version took 165 s, so 60 rounds would take almost three hours. The smallest set-up in which each client has
its own core is 112 clients on 14 machines of 8 cores, and one machine for the servers.
