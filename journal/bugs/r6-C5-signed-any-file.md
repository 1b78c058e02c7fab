# C5: a submitter had any file signed, and `verify` called it trusted (K18)

**Found by** a model tester, with `leads/submitter_signs_any_file`.

**Cause.** The leader signed a digest whose file it never saw.

**Fix.** The leader rebuilds the GGUF file, and for a delta its content, from its own blobs, and signs only those digests, with the claim `is_file_rebuilt`. One rebuild runs at a time
and outlasts the request, which the command repeats. A file with a signature of 0.5.0 still verifies and applies, but `verify` says that nobody has checked it, and `is_origin_trusted` is false.

**Rejected.** Signatures for operators only would still be unchecked. A verifier cannot rebuild the file, because it lacks the exact values.

**Tests.** `tests/operations/test_signatures.py`. `test_gguf_jobs.py` expected "tensors are NOT checked" for a new export, and now expects the opposite. The script passes.

**Cost.** A GGUF export is computed twice, and needs space for the file and the delta in the leader's `TMPDIR`. [A later fix](r6-new-rebuild-in-the-leader.md) removed that need, and measured the load.
The command's machine must compute the same bytes, for a delta also with its zlib, or the export is refused. Two platforms were not compared. A command of 0.5.0 can no longer export with `--type` or `--delta`.
