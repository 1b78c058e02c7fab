# `FedlapCorruptFiles` missed corruption that was found at a start

**Found by** a model tester, by reading, and confirmed with `promtool`.

**Cause.** A node reads its state before the first scrape, so the counter began at 1, and `increase()` saw no change.

**Fix.** The rule also fires for any count above 0 in a process's first hour.

**Test.** The last case of `tests/operations/alerts_test.yml`, which fails with the former rule. It needs `promtool`. **Cost.** None.
