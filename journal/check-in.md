# One long poll at the leader carries announcements, tickets and deadlines

## Problem

A training client needs three things at the moment that version r commits: the manifest, its ticket
for round r+2, and that round's deadline. The starting design sent announcements through the
aggregators and check-ins to the leader.

## Options

| Option | Requests per client and round | Failure handling |
|---|---|---|
| Announcement from an aggregator, then a check-in for the ticket | 2, one after the other | a paused aggregator and a paused leader each need detection |
| Tickets pushed to the aggregators with the announcement | 1 | the view grows with the cohort; measurements still have to reach the leader |
| One long poll at the leader | 1 | only the leader needs detection |

These were compared on paper, not built. The second request of the first option is on the critical
path (commit, download, train), and the leader answers one request per client and round in all three.
At 3,400 invited clients and a 160 s round that is 21 requests per second.

## Choice

The long poll. Update and patch bytes still never pass through a coordinator.

- The cohort of round r+2 is in the same record as version r, so opening a round costs no second
  replication step.
- A follower that gets `await_leadership` holds the request and answers at once if it is elected. After
  a failure, clients ask all coordinators at the same time, so no polling interval adds to a failover.
- Aggregators register with every coordinator instead of with etcd. A new leader knows them at once, and
  a single coordinator needs no second mechanism.

## Cost

The leader holds one TLS connection per invited client, so its memory grows with the cohort (not with
the population). docs/performance.md has the figure.
