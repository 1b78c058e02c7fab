# A large block could exhaust the key holders' memory

**Found by** a model reviewer, by reading. A block may have 2^31 values, and the leader kept the masks' sum and the noise of up to four rounds:
up to 64 GiB, which each successor would build again.

**Fix.** A round keeps at most an eighth of the machine's memory, and computes its other segments at each read. The cache never decides a
result, so no job needs a refusal. A container's own limit is not read.

**Test.** `tests/key_holder/test_descriptors.py`: `sums_of_a_block_that_exceeds_the_memory`. With 16 MiB of stated memory, 4d3e2e4 holds 54 MB. No key holder
was run out of memory.

**Cost.** None below that share. Above it, the release waits for the uncached sums.
