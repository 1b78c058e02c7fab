# G3: a download that moved was taken for a stall

**Found by** model testers of the clients and of the aggregators' data path. A client lost its invitation 15 s into one large file, at its link's full rate
(`clients/large_file_download_loses_invitation`). An aggregator ended bodies that a client read at 6 kB/s (`stress/slow_download_is_cut_as_stalled`).

**Cause.** Both measured progress in large units: the client in whole files, and the server in thirds of a send buffer of megabytes. The JavaScript client sent no `loading_bytes` at all.
The leader counted only a new minimum of the missing bytes, so the download that replaces a lost or corrupt base was no progress either.

**Fix.** Both clients subtract the bytes that they hold of the running download. The Python client scales them if the body exceeds its estimate, and keeps them while it verifies the body.
The leader starts a new minimum after a rise of more than two blocks, at most twice between two deliveries. A sender counts a change of its unacknowledged bytes as progress.

A counter of transferred bytes in the check-in was rejected: a client that is slower than the rounds, or repeats one file for ever, would keep its invitation.

**Tests.** The first three of `tests/client/test_long_downloads.py`, `tests/coordinator/test_download_progress.py`, `test_draining_send_buffer_is_progress` and
`tests/javascript/faults.test.mjs`. Both scripts pass.

**Cost.** One system call per 2 s of a download. A reader that stops is disconnected up to 2 s later.
