# A job of 0.2.0 stated an epsilon as if another party had held the keys

**Found by** a model tester of the operator's tools. After an upgrade, status and `verify` gave such a job "epsilon 8" without the warning, although `cluster init` had created the keys.

**Cause.** Descriptors of 0.2.0 lack `operator_holds_keys`, and its default is false.

**Fix.** Their statement says that this was not recorded, and the dashboard shows it as a warning. Exports that 0.3.0 wrote of such jobs still verify.

That missed a cluster that had passed through 0.3.0, as another model tester found: the correction ran only before the cluster had an id. Each leader now corrects such statements.

**Test.** `tests/upgrade/test_release_0_2_0.py`: `export_verifies` and `tests/upgrade/test_stored_statements.py`, which fail without the fixes. The testers' scripts pass.

**Cost.** None.
