# new: the rebuild of a GGUF export filled the leader's disk and memory

**Found by** a model tester who reviewed [the fix of C5](r6-C5-signed-any-file.md), with `export_fills_leader_disk`. The leader wrote until its disk was full, and resigned at a running job's next commit.
A model of 600M parameters also raised its memory from 0.26 to 2.05 GB, and a stopping leader first finished the rebuild. The command repeats its request, so each successor would have done the same.

**Cause.** The leader wrote the file and the delta to `TMPDIR`, in four threads of its own process.

**Fix.** A child process hashes the file as a stream, with one block in memory, and stores nothing (`coordinator/api/export_digests.py`). It has a low priority, is the kernel's first choice when memory runs out, and exits with its parent.
Its death fails the export with an error that the command does not retry. The systemd unit has `OOMPolicy=continue`, because by default systemd stops a service whose child was killed.

**Measured** with `--type Q8_0`, version 0 of a Q4_0 model with blocks of 100M parameters, one coordinator and busy cores. Resident memory was sampled every 50 ms.

| Parameters | Leader before, at its peak | Child's peak | Rebuild |
|---|---|---|---|
| 600M | 259, 259 MB | 545 MB | 23 s |
| 3B | 253, 257 MB | 549 MB | 92 s |

**Rejected.** A check of the free space would have refused the exports that precede the deletion of jobs from a full disk.

**Tests.** `test_rebuild_writes_no_file_and_runs_outside_the_leader_s_process` and `test_killed_rebuild_fails_only_its_request` in `tests/operations/test_signatures.py`. The script passes.

**Cost.** The rebuild uses one core in place of four. A delta takes two passes, because it starts with the model's signature.
