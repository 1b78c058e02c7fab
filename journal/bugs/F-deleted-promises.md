# F: shortening the manual deleted promises

**Found by** a model reviewer of the history. Commit 916c83c dropped five from `docs/guarantees.md`: a round waits for a slow client that it needs, a client
survives a full disk, etcd recovers by itself, no text reaches a server's file or log, and clients cannot read master copies or contributor lists.

**Fix.** They are back, and so are smaller clauses of the same commit: manifests without gaps, each counted update's base, the resync before the next training,
the limits of a plain update, and that `job status` says why a job waits.

**Tests.** Those of the five had stayed, and [their index](../../tests/README.md#privacy-access-and-progress) names them. No code changed.

**Cost.** None: only documents changed.
