# A key lives for 30 days without a renewal

**Problem.** A job's key must not outlive its job, but a restored cluster cannot tell whether the original still runs. Release 0.4.0 inferred that from claims, a cluster id
and lineages, and suspended the key under a recovery key in case it had guessed wrong. A backup from before 0.3.0 has no cluster id, so the keys of the jobs that its restore
dropped stayed for ever. So did those of a cluster that was lost without a backup.

| Option | Outcome |
|---|---|
| Derive the cluster id in more cases | A backup without a job has nothing to derive it from |
| An expiry time on the wall clock | One wrong clock, or a month's outage of the key holders, deletes the keys of paused jobs |
| Count the idle time in the leader's memory | Every failover starts it again, so a weekly restart keeps a key for ever |
| **Add 600 s to each key's idle time in the record, after every 600 s of a term** | Chosen. A failover loses at most one interval, and a suspended machine adds at most one |

A leader renews its unended jobs every 15 s, which costs a write only after an interval has been added. It deletes a key only if its own lineage requested it and has ended the job.
Nothing else is inferred, so suspension, claims, recovery keys and the derived cluster id are gone.

Keys used to be unique by job id, so a submission had to decide whether an existing key was abandoned or another cluster's. Each registration now gets its own key, and
an abandoned one is deleted with the job of its id, or expires.

**Cost.** After a restore, a dropped job's key stays readable for 30 days instead of 60 s, unless the key holders run `end-job`. It opens nothing without the masked updates, which do not
outlive their round. Key holders whose terms all last under 600 s delete no key by age.
