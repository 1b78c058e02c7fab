# The JavaScript client crashed, exited or looped

**Found by** two model testers of clients, mostly behind the shipped nginx files. The last two rows are the Python client's bugs, which I looked for here.

| How it showed | Cause | Fix |
|---|---|---|
| `EPIPE` ended the process after an early answer to an upload | It kept writing, on a socket without a listener | It closes the socket once the answer is read |
| A proxy's 403 ended it | It decided by the status | Only a fedlap body is a refusal, and it stops once no server answers and two refuse |
| It downloaded a cache's damaged file for ever | The digest was checked outside the loop over servers | Inside it, and a server that failed goes last |
| It forgot the order of replies at a restart | Only the ledger was stored | The position is stored too |
| It uploaded nothing while the only live aggregator was draining | protocol.md said "not draining" | Draining ones come last, in the client and in protocol.md |
| One aggregator's false 403 made it drop an update, and the round stayed open | protocol.md permitted that | It tries the others while the round is assigned |
| It went on under an outdated policy or token | It read its profile once | Every second |
| A changed digit restored its budget | The ledger had no checksum | Format 2 has one, and format 1 still opens |

**Tests.** `tests/javascript/faults.test.mjs`, and `running_client_follows_a_stricter_policy` in `test_example_client.py`. Each fails with the earlier client. The 403 and the
resending after an `envelope` refusal have no test of their own; the tester's script for the 403 passes, like the three original ones and that for the drain.

A client whose expired credential was refused also reports that refusal at its check-ins, so that the job's status shows it (`client_reports_an_expired_credential_until_it_is_renewed`).

**Cost.** One synced write for each new position, and a new format of the ledger.
