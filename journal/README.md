# Journal

One file per design decision, with the options, the numbers and the wrong guesses. Designs that lost are
runnable in [experiments/](experiments/). Current figures are in [docs/performance.md](../docs/performance.md).
The [bugs found since release 0.3.0](bugs/README.md) have one file each, and one page lists the [unconfirmed leads](unconfirmed-leads.md).

Commit 453799e is the reference for later measurements. It has the whole main job, the
demo and the simulation; the README and the performance page were written after it.

| Area | Entry |
|---|---|
| Rounds | [One planner, tuned on a fleet model](planner.md) |
|  | [Cohorts from a forecast of each client's time](availability.md) |
|  | [Why the small scenarios missed their goals](scenario-goals.md) |
|  | [A round as one state machine](round-machine.md) |
|  | [Check-ins on the aggregators](check-in-tier.md) |
|  | [The service sets the check-in rate](check-in-rate.md) |
|  | [Idle check-ins in worker processes](check-in-workers.md) |
|  | [Concurrent jobs at the aggregators and on the client](job-sessions.md), and [the tests that changed](changed-tests/job-sessions.md) |
|  | [One long poll at the leader carries announcements, tickets and deadlines](check-in.md) |
|  | [Deadlines from measured times](pacing.md) |
|  | [Rotation by a steady stream of invitations](selection.md) |
|  | [A job that diverges in its first round](divergence.md) |
|  | [Paired evaluation replaces the detectors](paired-evaluation.md) |
|  | [Concurrent jobs on the leader](concurrent-jobs.md) |
|  | [Jobs release clients, and none takes them](allocator.md), and [the tests that changed](changed-tests/allocator.md) |
|  | [The leader's work follows the changes](leader-load.md), and [the tests that changed](changed-tests/leader-load.md) |
|  | [Planning for the eligible clients](eligibility.md) |
|  | [Evaluation jobs](evaluation-jobs.md) |
| Learning | [Default learning rate, update limits and weighting](learning-rate.md) |
|  | [Few chats and a long tenure](overfitting.md) |
|  | [Which chats are held out](held-out-choice.md) |
|  | [A private round is a fixed amount of work](fixed-work.md) |
|  | [A prediction that can be negative](gain-prediction.md) |
|  | [Forgetting: the drift figure and the default server rate](forgetting.md) |
|  | [Cost of a training step](training-step.md) |
|  | [Training a 3B model in 4 GB](training-memory.md) |
|  | [Training only the stripes, in 2 GB, on any architecture](trained-values-memory.md) |
|  | [Targets under any chat template](training-targets.md) |
|  | [No field of a chat record vanishes](chat-fields.md) |
|  | [Four inputs that silently gave a wrong model](silent-inputs.md) |
|  | [Where the time of real training goes](real-training-time.md) |
| Privacy | [Secure aggregation: two parties, one upload](secure-aggregation.md) |
|  | [One aggregation scheme](one-scheme.md), and [the servers' tests that changed](changed-tests/plain-jobs-servers.md) |
|  | [Ring, stripes, noise and server rate](masking-parameters.md) |
|  | [Which values a job trains](trained-values.md) |
|  | [Correlated noise with one parameter](correlated-noise.md) |
|  | [A budget per client, and how the planner spends it](privacy-budget.md) |
|  | [A norm per update](update-norms.md) |
|  | [Rounds per client in a large fleet](rounds-per-client.md) |
|  | [Rehearsing a job](rehearsal.md) |
|  | [Hours and phone-hours to quality](hours-to-quality.md) |
|  | [Harmful clients at the target's size](harmful-clients.md) |
|  | [The key holders' records, and where their time goes](key-holder-records.md) |
|  | [Workers and one queue for the key holders](key-holder-workers.md), and [the tests that changed](changed-tests/key-holder-workers.md) |
|  | [Budgets per period](budget-periods.md)
|  | [The cost ledger: a set of releases, on disk](cost-ledger.md) |
|  | [A key lives for 30 days without a renewal](key-lifetime.md) |
|  | [A sample of the fleet replaces the census](fleet-sample.md) |
|  | [The funnel: one reason code per client](funnel.md) |
|  | [Who holds the keys, and who counts the clients](key-custody.md) |
|  | [Losses inside the masked sum](private-losses.md) |
|  | [Quality under noise](noisy-quality.md) |
|  | [What a real cohort learns, and the rules for share and rate](cohort-quality.md) |
|  | [The client's update under noise](update-rule.md) |
|  | [A server rate per matrix, from its sensitivity to noise](noise-sensitivity.md) |
|  | [A zero-knowledge proof of each update's norm](norm-proof.md), [its review](norm-proof-review.md), and [the tests that it replaced](changed-tests/norm-proof.md) |
|  | [The range check of a masked update](range-check.md), which it replaced |
|  | [Measuring what a planted secret leaks](planted-secret.md) |
|  | [Model review of the privacy protocol](privacy-review.md) |
|  | [Model review of the private scheme](privacy-review-2.md) |
|  | [Model review of format 5's privacy code, and of exclusion](privacy-review-3.md) |
| Codec | [Patch coder](patch-coder.md) |
|  | [Revisions on a grid](revision-grid.md) |
|  | [Coding steps on a grid](grid-coder.md) |
|  | [Snapshots, and who waits for a build](snapshots.md) |
|  | [Upload quantiser](upload-quantiser.md) |
|  | [Codec kernels](codec-kernels.md) |
| Client | [Checking the trainer's tensors every round](client-model-check.md) |
|  | [A base plus trained values](client-store.md) |
|  | [Keeping a job's gain in a 4-bit file](gguf-export.md) |
|  | [The native training engine](engine.md) |
|  | [The native client's trainer, clang and unequal cores](native-trainer.md) |
|  | [Private rounds with the engine](packed-steps.md) |
|  | [Testing the client on real processes](client-tester.md) |
|  | [Measuring a client's upload rate](client-upload-rate.md) |
|  | [The client as one state machine](client-state-machine.md) |
|  | [What a client still says in cleartext, and what it stores](client-cleartext.md) |
|  | [Clients that idle and still lose steps](idle-clients.md) |
|  | [Why slow links lost their share, and what their stripes are worth](slow-links.md) |
|  | [Filling a lossy link](parallel-ranges.md) |
|  | [The client library's own time](client-costs.md) |
|  | [What iOS and Android allow a client](mobile-platforms.md) |
|  | [The native client's protocol side](native-client.md) |
|  | [Android key attestation](android-key-attestation.md) |
|  | [Are the documents enough to write a client?](javascript-client.md) |
| Aggregator | [Moving update bytes through an aggregator](aggregator-ingest.md) |
|  | [Format 5: one hash, one header, and a job id in every message](format-5.md), and [the tests that it changed](changed-tests/format.md) |
|  | [Restarts and crashes without lost updates](planned-restart.md) |
|  | [The aggregator grants connections](connection-grants.md) |
|  | [The aggregator's CPU time per update](aggregator-cpu.md) |
|  | [Which updates are lost, and which refusals are final](lost-updates.md) |
|  | [TLS records without the interpreter](tls-records.md) |
|  | [One pass over an update, and why the spool stays](single-pass-ingest.md) |
|  | [When to fold, and how to reduce](aggregator-fold.md) |
|  | [Finding the aggregator that blocks a round](aggregator-eviction.md) |
|  | [One channel, and one verdict on links](link-verdict.md) |
|  | [Keeping single plain updates out of partial sums](partial-sum-privacy.md) |
|  | [The roofline of a masked update](masked-roofline.md) |
|  | [Sites: the reduce, patches, the phones' choice and TCP](sites.md) |
| Replication | [The commit and recovery rules, and their simulation](replication-protocol.md) |
|  | [Election, with and without etcd](replication-election.md) |
|  | [Restarting beside a dead replica](replica-exclusion.md) |
|  | [A write between distant replicas](distant-replicas.md) |
|  | [Which blobs a directory may delete, and one repair path](blob-ownership.md) |
|  | [Timings of commits and failovers](replication-timings.md) |
|  | [Restarting all servers](cold-start.md) |
|  | [Moving large blobs between replicas](replication-transfer.md) |
|  | [A commit whose cost does not depend on history](bounded-record.md) |
|  | [Deposed leaders, backups and restores](restore.md) |
|  | [Judging a leader by its progress](leader-progress.md) |
|  | [A deterministic simulation of the whole service](deterministic-service.md) |
|  | [A repeatable simulation, and a suite on all cores](repeatable-suite.md) |
| Transport and operations | [The cost of a connection and of a request](connection-cost.md) |
|  | [What one peer can cost the TLS server](peer-limits.md) |
|  | [Separate roles for nodes, and what a bearer token gives away](node-roles.md) |
|  | [A node's latest machine, ordered without a counter](machine-ids.md) |
|  | [An issuer for each party](issuer.md) |
|  | [One revocation list with one owner](revocation-list.md) |
|  | [Addresses, PEM files and output paths](addresses-and-pem-files.md) |
|  | [The audit log, and signing exports instead of versions](accountability.md) |
|  | [A load balancer that follows DNS](load-balancer.md) |
|  | [Signed URLs for a CDN](signed-downloads.md) |
|  | [How the deployment files were checked](deployment-checks.md) |
|  | [A dashboard that is right during failures](dashboard.md) |
|  | [Restore and key rotation must not break a promise](backup-and-rotation.md) |
| Scale | [The full-size runs](full-size.md) |
|  | [What the leader does when aggregators are saturated](saturation.md) |
|  | [Ten times the fleet: a queue for uploads](tenfold-real-scale.md) |
|  | [The cost of committing a 200 MB block](commit-cost.md) |
|  | [The steps of a commit](commit-steps.md) |
|  | [The commit at three sites and with 200 MB blocks: shared writes, masks, noise and bytes](commit-pipeline.md) |
|  | [Submissions, and the bulk data of a commit](submission-and-bulk-data.md) |
|  | [Small transfers belong on the event loop](small-transfers.md) |
|  | [What delays a round of 2,200 phones](wide-critical-path.md) |
|  | [Scaling out the aggregators, and what breaks at ten times the phones](scaling.md) |
|  | [The first masked run of the main job](main-job.md) |
|  | [The four runs on separate machines, with noise](release-runs.md) |
|  | [The figures of releases 0.3.0 and 0.4.0](figures-of-earlier-releases.md) |
|  | [The README's job on real input](real-input.md) |
|  | [The README's job with paired evaluation](readme-job.md) |
|  | [Three collapses under 20,000 clients](overload.md) |
|  | [20,000 phones on one machine](fleet-scale.md) |
|  | [Shaping thousands of links](link-shaping.md) |
|  | [What an emulated client costs](fleet-cost.md) |
|  | [A million emulated phones on one machine](million-phones.md) |
|  | [The target at its real size](million-real-scale.md) |
|  | [The target's runs](target-runs.md) |
|  | [The target on default settings](target-on-defaults.md) |
|  | [Where the main job's time goes](where-the-time-goes.md) |
|  | [A timeline of each round, for operators and for simulations](round-timeline.md) |
|  | [Release 0.5.0 beside 0.4.0, the baseline and Flower](comparison-with-earlier-releases.md) |
|  | [Comparing with Flower](flower-baseline.md) |
|  | [Release 0.3.0 beside 0.2.0 and Flower, on idle machines](release-benchmarks.md) |
| Checks | [An audit that fits on disk](audit.md) |
|  | [The promise check](promise-check.md) |
|  | [The known faults of release 0.1.0, and the test of each](known-faults.md) |
|  | [Auditing masked jobs](masked-audit.md) |
|  | [A manual for a newcomer](manual.md) |
|  | [Auditing noise and budgets without the noise's seed](noise-audit.md) |
|  | [Partial failures, and records from many hosts](simulated-faults.md) |
|  | [Review of dependencies and design](review.md) |
|  | [The tests that the fixes of 0.4.0 changed](changed-tests.md) |
|  | [Model review of the checks that 0.5.0 deleted or changed](changed-tests/review.md) |
|  | [Model review of the checks that changed after 0.5.0](changed-tests/after-0.5.0.md) |
|  | [Model review of the checks that changed with job format 7](changed-tests/review-of-format-7.md) |
|  | [A model tester checks the servers](server-tester.md), and [the tests that it changed](changed-tests/server-tester.md) |
|  | [A model tester runs sites, the small client, the CDN and rehearsals](site-and-client-tests.md) |
|  | [A model tester ships three monthly models](fleet-tester.md) |
|  | [A model tester follows the manual as a newcomer](newcomer-tester.md) |
|  | [A model tester upgrades old clusters and uses the operator's tools](operator-tester.md) |
|  | [Why each limit of the guarantees has no fix](limits-without-a-fix.md) |
|  | [The promises that 0.4.0 states more weakly](changed-promises.md) |
|  | [What the fixes of 0.4.0 cost together](cost-of-fixes.md) |
|  | [What the fixes after 0.5.0 cost together](cost-of-fixes-after-0.5.0.md) |
| Operator's tools | [Repeated submissions, late commands and unfinished exports](operator-requests.md) |
|  | [The environment's conventions, and interrupted commands](environment.md) |
|  | [Kernels that are compiled at installation](precompiled-kernels.md) |
|  | [Chat templates compiled at submission](compiled-templates.md) |
|  | [A client without PyTorch, Transformers or Numba](small-client.md) |
