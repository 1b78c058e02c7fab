# Concurrent jobs at the aggregators and on the client

## Problem

An aggregator had one catalog, one seal fence and one spool limit, and two special caches for ended jobs. A client that heard of another job took
its own for ended, and deleted its model and its updates.

## Aggregator

`JobSession` holds everything of one job. An ended job is a session without open rounds, whether the view lists it or a client has named it.
Jobs were coupled in five places:

| Coupling | Now |
|---|---|
| The exchange waited for the view's load | Each session loads by itself. The exchange waits 0.2 s, and reports the entries that it could not adopt. It fails only if no unended job is loaded, so that a useless aggregator is still dropped |
| One fence ordered all seals | One fence per job |
| An announcement woke every poll | It wakes those of the jobs whose entry changed |
| One spool limit, and upload slots by round number | Quotas; a slot goes to the job with the fewest |
| Dropping an update renewed the aggregator's incarnation | It renews the job's |

I missed the last one at first. Quotas alone isolated nothing: a job that freed its own quota made the leader drop the aggregator as restarted, which aborted every seal.

The quota options were compared by reasoning, not measured:

| Option | Verdict |
|---|---|
| Equal parts | A canary of 20 clients would halve the space of a job of 6,500 |
| In proportion to demand | One oversized job would shrink all others |
| No quotas, but eviction of the largest user | The leader needs a stable limit to choose a round's stripes |
| **Max-min fair by demand, and the surplus in proportion** | A lone job keeps the whole spool |

A job above its lowered quota keeps its uploads until another job is refused within its own. It then loses its newest ones, because a paused job would never free them.

## Client

A reply lists which of the client's jobs have not ended (`open_job_ids`). The client cannot infer that, since an idle client hears of no end.
For a job that it leaves, it keeps the manifests, the uncommitted updates and one version. Only the two latest such jobs keep a version, and a full disk evicts those.
Fetching the manifests again would have needed no change to the store, but the client would then install version 0 after version 8.

An update in flight is delivered before the move, for at most eight stall timeouts, so that a full spool of one job cannot hold another's clients.
An update that its aggregator loses after the move is sent again only when the client returns to that job.
The ledger already summed all jobs' costs, and one job is open at a time, so the total budget needed only a test.
