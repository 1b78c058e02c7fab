# The client deleted a user's files in its directory

**Found by** a model tester of the clients. With `--directory app`, the client deleted `app/assets/` and `app/download/` recursively, including its own chat file.

**Cause.** The store took every file under those names for its own.

**Fix.** It deletes only its two download files, and its links to blobs or copies of them. Another entry of `assets/` is refused, because a job's assets could read it.
So is a foreign `job.json`, `record.json` or `training.json` in a directory that no client has used.

**Test.** `tests/client/test_foreign_files.py`. Five of its six cases fail on 47fad43; the last checks that a copied directory still opens.

**Cost.** A client does not start in such a directory. No format changes.
