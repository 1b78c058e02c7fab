# The client deleted a user's files in its directory

**Found by** a model tester of the clients. With `--directory app`, the client deleted `app/assets/` and `app/download/` recursively, including its own chat file.

**Cause.** The store took every file under those names for its own.

**Fix.** It deletes only its two download files, and its links to blobs or copies of them. If `assets/` has another entry, which a job's assets could read, the links go to `.fedlap/assets/`.
A foreign `job.json`, `record.json` or `training.json` in a directory that no client has used is refused.

**Test.** `tests/client/test_foreign_files.py`. It fails on 47fad43, except for the case which checks that a copied directory still opens.

**Cost.** A client does not start in a directory with such a record. No format changes.
