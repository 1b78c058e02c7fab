# Repeated submissions, late commands and unfinished exports

**Problem.** The Python example followed `watch_job` to its end and exported whatever version existed: 12 of 30 after a pause, without an error. Running it again queued a
second job, and spent the clients' budget twice. Over HTTP, a late copy of a command without an id undid a later one.

## The idempotency key is the job's id

| Option | Flaw |
|---|---|
| Store the key in the job's record | It is lost when the job expires or a restore drops it |
| Treat equal job files as one job | Next month's job has the same file |
| The caller hashes the key into `job_id` | Two clusters with the same key holders would share one account |
| **The leader hashes the cluster's id and the key into the job's id** | |

The last needs no new state: the cluster already remembers every ended id, and the key holders keep an account under it. A repetition is compared with the
job by its settings, origin and blob digests. It used to be compared by the whole layout, which holds the directory's name and measured sensitivities.

At first the hash was the whole id. A model tester repeated a submission after a restore that had dropped its job, and clients were told other digests for the same
`JOB@VERSION`. The hash is now the account and the id's prefix, and the lineage that creates the job supplies the rest.

## Commands

Requiring `command_id` closes the known case. Reading the code for others found three:

- The leader searched only the latest 4,096 outcomes. It now searches all, which it stored anyway.
- A refusal with 404 was not recorded, so a late cancellation could end a job that was submitted afterwards. Ids from keys make that more likely.
- An id recognises only a *second* copy. If the first is delayed until the caller gives up, and the operator then sends the opposite command, the first still applies.
  The library therefore sends the number of recorded commands, and the leader refuses another number. While the call lasts it reads the number again and
  retries, which is safe because a command may take effect at any time during its call. One global count needs no target in the outcome. It costs one read per command.

## Exports

A version is finished if it is that of the job's last round. That follows from the signed descriptor, so `verify` can say it for exports of every release, and can check
the provenance file's field. The job's phase would have needed a second signature.
