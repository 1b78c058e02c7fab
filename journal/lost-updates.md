# Which updates are lost, and which refusals are final

## Updates that never arrive

In the main job 118 of 2,600 updates a round were created and never delivered. The guess was a fault in resumption. A small run
(150 clients a round, T = 12 s, the main job's fleet, rounds 3 to 14) lost 75 of 2,159, classified from the clients' records:

| Cause | Updates |
|---|---|
| The client dropped out, or its charging window ended, during the upload | 60 |
| The emulator held the update back on purpose | 9 |
| The emulator cut the upload twice, and the restart at another aggregator was late | 5 |
| Late on an intact link | 1 |

A client uploads during the first half of its next round, so a dropout in that half loses two rounds. Only shorter uploads help.
The default upload now takes a tenth of a round instead of half of one.

## An aggregator is killed

200 clients a round, T = 50 s, two aggregators, one run each. A killed process resets its connections, and the leader drops it at the second refused connection.

| | Kill | Clients that moved | Updates that the dead aggregator took with it |
|---|---|---|---|
| Before | 9 s before the commit | 46, within 0.5 s | 44 |
| After | 39 s before the commit | 31, within 0.1 s | 0; the round was 0.01 periods late |

The 44 clients had spent their privacy budget on that round. They refused the job as soon as the update was `received`, lost their invitation,
and never heard of the failure. A client now refuses only after the commit. The second run had few such clients, so the fix itself is shown by a test.
A host that loses power resets nothing: its clients move after a stall timeout, which was not measured.

## Refusals

A client ended at the first 401 or 403, whoever sent it.

| Option | Outcome |
|---|---|
| Never end | Rejected: a revoked device and a mistyped profile would retry for ever without a message |
| End after some time of refusals | Rejected: a wrong clock can last for days |
| End once a majority of servers refuses | Rejected on paper: a new client knows only the coordinators, and some may be down |
| **End once no server answers and two refuse** | One wrong clock is tolerated. A refusal without the service's JSON body is a proxy's, and counts as an outage |

After `envelope` the client could train again, as after other refusals, but that costs privacy budget. The key holders record nothing about an
envelope that they cannot open, so the client sends the same update again, every two to eight stall timeouts.

## One token

Closing a token's surplus connections at once would turn 200 open check-ins into a flood of handshakes, and a 503 is repeated as fast as it is
answered. So surplus connections only lose their exemption from eviction, and requests above 200 a second wait.

## A failed task

A round's fold or check task that raised was never noticed. Restarting it would hide a fault that repeats, while the status looks healthy.
The aggregator now exits, and its clients move as above.
