# A former leader's address notice outlasted its machine

**Found by** a model tester of [address notices](C13-leader-with-new-address.md), by reading. An aggregator with its new directory never joined the restored cluster.

**Cause.** A notice replaced the configured address until a restart. A restored leader knows no aggregator, so it sent no notice of its own.

**Fix.** After a failed registration at a notice's address, the aggregator tries the configured one, and returns to it if it answers.

**Test.** `aggregator_returns_to_its_settings_after_the_notices_of_former_machines`: `no_aggregator` without the fix. **Cost.** One more request for each such failure.
