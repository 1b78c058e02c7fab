# A synthetic phone's `corrupt_disk` could miss every block

**Found by** a failure of `test_phones_recover_from_every_client_fault`: the phone downloaded no full block.

**Cause.** Inferred, because the failed run kept no log of it. The fault took half of the blobs in the order of their random digests. In four traced runs those were three of six, and a version has three blocks, so it missed them once in 20 runs.

**Fix.** It also corrupts a block of the installed version if it has hit none. The test is unchanged.

**Cost.** None.
