# new: a seeded GGUF file on a disconnected file system ended the client

**Found by** a model tester of the clients, with `unreachable_seed_never_falls_back`. After a FUSE daemon's death the client exited with ENOTCONN, and after a restart it refused the job and downloaded nothing.

**Cause.** Only a list of errors counted as the loss of a link's target, and only if the error named the path, which that of a read does not.

**Fix.** Behind a link, every error but EMFILE, ENFILE and ENOMEM is an `IntegrityError`. The readers record whether they have opened a link. The resync then deletes the link and downloads a copy.

**Tests.** `test_seeded_file_on_a_lost_file_system_counts_as_corrupt`. The script passes with both back ends.

**Cost.** A short outage of that file system costs a download. The next job links the file again and deletes the copy.
