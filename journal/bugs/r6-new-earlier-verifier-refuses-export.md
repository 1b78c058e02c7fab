# New: `verify` and `apply` of 0.5.0 refuse an intact export of this release

**Found by** a model tester of the operator's tools, with `previous_release_calls_new_export_changed`.

**Cause.** A verifier derives the privacy statement from the descriptor, and compares it exactly. [The fix of the false statements](r6-D1-false-statements-of-epsilon.md) changed three of its sentences.

**Not changed.** No release promised to read later exports. Signing 0.5.0's wording would sign the statements that were false, and 0.5.0 would print them as verified. It also cannot read a job of format 6.
The changelog lacked the upgrade step, and now has it. The script still exits with 1, because it runs 0.5.0's verifier.

**Cost.** A device needs this release before it applies a new export of a private job.
