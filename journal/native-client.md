# The native client's protocol side

**Problem.** No phone can run the Python client. The C++ core had to do all that it does for a masked job, in far fewer lines: the Python modules for that have about 16,000.
All times below are processor time on one core of a shared EPYC host, at a load of about 20 on 32 cores.

## Written from the documents

The patch decoder, the encoder and the prover were written from the format documents and, for the proof's circuit, its prototype. Each matched every golden vector at its first run.
The documents did not suffice for the budget: how costs count under periods, the account's cluster, and when a spent budget is reported came from the Python client.

## Libraries

| Need | Choice | Why not another |
|---|---|---|
| HPKE, AES, SHA-256, Ed25519 | BoringSSL | Debian 12 has OpenSSL 3.0, which lacks HPKE, and assembling it from parts would be our own cryptography |
| BLAKE3 | Its authors' C sources | Debian has no C package, but its package of the Rust crate contains them |

## The encoder

The goal was 50 ms for an update of 7.8 MB. `sdk/benchmarks/encoder.cpp` gives medians of five:

| Update | GCC 12 | clang 19, first version | clang 19 |
|---|---|---|---|
| 7.8 MB at 20 bits | 39 ms | 46 ms | 36 ms |
| The same with 3% of the norm | 45 ms | 55 ms | 40 ms |
| The same with heavy tails, as after Adam's steps | 56 ms | 51 ms | 50 ms |
| 7.8 MB at 16 bits | 35 to 50 ms | 46 ms | 43 ms |
| 0.2 MB, which is nearly all proof | 7 to 9 ms | 24 ms | 9 ms |

clang turned the masks of the field arithmetic into branches on random bits. An empty `asm` statement keeps them masks, which saves 15 ms and removes a branch on a secret.
A second guess, a better first factor for small norms, gained nothing that exceeded the noise.

The format asks for the largest factor that keeps the norm. With fixed uniforms the norm never falls as the factor rises, so a secant search finds it. The search is limited to 12 passes, so that the encoding's time, which depends on the delta, stays within its fixed allowance.

## Other sizes

| | |
|---|---|
| From loading the library to the first request, with a new directory | 4 to 11 ms in five runs; the goal was 50 |
| The stripped library, with the engine | 1.9 MB, and 1.7 MB for BoringSSL; the goal was 5 |
| Applying a patch of 8 stripes to 100M values | 55 ms, as in the Python client (43 to 68 ms). The block's SHA-256 takes 123 ms, so the decoder was not tuned |

ThreadSanitizer found no race in three jobs on a real cluster.

## The store

A revision is a file named by its block's checksum, written only after that matched. There is then no record of the installed version that could disagree with the files.

The first design had no resync mark either: a stale answer deleted the block's files. That fails for a block that equals the base, which has no file, and it races with a running install.
The second design marked the block. A power loss at operation 49 of the simulation then showed that a stale answer can precede its round's manifest, so the resync fetched the old revision, or none. The mark now names the version.

The tests kill the store at each write, rename, removal and `fsync`. A SIGKILL would leave the page cache intact, so the test directory also drops unsynced bytes and any subset of unsynced renames.

## The state machine

Its parts poll instead of exchanging events: each `advance` starts what can start and looks at what runs, and a destructor cancels. That needs no types for operations and their ends, and is most of why it has under 3,000 lines.

Private and other jobs share one round. They differ in whether a result waits for its time.

| Python client | Native client |
|---|---|
| Measures again before each round, and keeps the first times in a private job | Measures at the load. The trainer sizes each step from the previous one |
| A heartbeat thread detects suspensions, because the interpreter's lock can delay any timer | A late wake on `CLOCK_BOOTTIME` suffices |
| A hanging trainer blocks the next job's load | Each load has a new thread |
| Counts the chats before it reports as ready | Reads no chat before that in a private job, so a hanging source cannot show |

On a real cluster, the first version sent only 70 to 90% of the stripes over loopback: it took an upload's latency for a low rate. A stripe is now given up only to save more than 3% of a round.
It also spent whole rounds on 8 tokens when its thread started late. The first step may now use the grace.
Measuring one step of 128 tokens made private rounds 1.6 times too long, because real passes pack three. On a 4-bit SmolLM2, a budget of 2,560 tokens got 3,870 to 5,034. With a packed measurement it gets 2,210 to 3,354, in 16 rounds of two clients.
Those clients peaked at 155 MB, with the Python host.

One of four runs of the cluster tests stalled at a load of 55: a client never sent its second round. The logs did not show why, and reading found two causes, which both have a test now.
A round without noise returned no result if its thread started late, yet counted as trained. And the rule that starts a round after three skipped ones could not fire while the job waited for the first of them. It now counts the time of three rounds.

## Idle check-ins

OkHttp refuses the ALPN name `fedlap-idle` in its list of protocols, so the plan was another marker. The server sees only the ClientHello: a server name would need DNS and certificates, and a second port would need firewall rules.
Neither is needed. With `supportsTlsExtensions(false)`, OkHttp leaves the names alone that a socket factory has set with `SSLParameters.setApplicationProtocols`. OkHttp 3.13 on Java 17 sent the marker that way. Android and URLSession are untested. Without the marker a check-in still works, and costs the server more.
