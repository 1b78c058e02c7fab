# The README's job on real input

**Problem.** Large cohorts had run only with synthetic updates, and real models only with a few clients. Release 0.2.0 never
committed a round of the README's job under the production policy. Somebody who wrote none of the code followed the manual.

## The run

One run, on commit b889694: SmolLM2-135M-Instruct, `rounds = 60`, `clients_per_round = 100` and no other key.

- 125 `fedlap client` processes with one thread each, on six virtual machines with 8 AMD EPYC cores and 32 GB. Each client
  downloaded version 0. One machine with 20 clients used 19.5 GB. The links were not shaped.
- Three coordinators and two aggregators shared 4 cores. Three key holders had their own directory, authority and machine,
  and were connected by `key-holder grant` and `key-holder enrol`, with the default policy.
- The clients held 125 of 200 shares of the [Schema-Guided Dialogue](https://github.com/google-research-datasets/dstc8-schema-guided-dialogue)
  data (Google Research, CC BY-SA 4.0). A share has 8 to 200 chats about one service, with a median of 13. 208 other chats were held out.

`job validate`, `job submit`, `job status`, `verify` and the provenance all gave this statement:

> Masked updates, in sums of at least 100 clients. Differential privacy per client: epsilon 8, delta 1e-06. Noise multiplier 5.06.
> It trains 1.6% of each block's values, at a server rate of 2.4. With 125 clients, 100 a round, expect about 36% of the learning without noise.

| Figure | Value |
|---|---|
| Submission to version 1, with 125 downloads and model loads | 100 s |
| Submission to version 60 | 24 min |
| Round period | Median 23.1 s, 7.9 to 34.2 s. Their sum is 1.13 times that of the median clients' training times |
| Commit | Median 0.21 s, at most 0.43 s |
| Updates | 7,468 of 7,492 assigned were counted, at least 120 a round. Every stripe was released, and no budget ran out early |
| Steps per update | 12.8 of 20, limited by the chats and by 21 clients sharing 8 cores |
| Patch | Median 43 kB of a 7.1 MB block |
| Export | `verify --authority` replayed all 60 patches and trusted the signer |
| **Held-out loss by `fedlap eval`, on 15,014 tokens** | **2.802 at version 0, 2.478 in the export** |
| Drift | 0.33 nats. Replies became short, and "17 times 6" went from 96 to 94 |

No noise-free twin was run, so the estimate of 36% is unchecked.

| Mean of the losses that the job showed | Rounds 1-20 | 21-40 | 41-60 | Range |
|---|---|---|---|---|
| Training | 2.51 | 2.69 | 2.45 | 1.67 to 3.31 |
| Held-out | 2.69 | 2.51 | 2.56 | 1.80 to 3.49 |

## On one machine, with release 0.4.0

One run on b6a6190, with the same job and policy and 103 clients, on 32 cores and 128 GB. By default a client holds 1.4 GB and its tokenizer 0.26 GB, so the clients ran with
`MALLOC_MMAP_THRESHOLD_=1048576` and `MALLOC_ARENA_MAX=2`, which gave about 1 GB, beside 48 GB of compressed swap. The job was cancelled at version 10, after 28 minutes.
`verify --authority` replayed the export's ten patches, and its held-out loss was 2.652, against 2.802.

The planned period was 43 to 76 s when sampled, with 13 real steps an update, but a version took 165 s on average. A round needs 100 of the 103 clients. Those that would miss its deadline train the next round first,
so most rounds waited for an extension. With three clients per core, their speed changed up to sixfold; from round 3 on each was limited to 0.28 cores.
Of 1,185 trained rounds, 144 were discarded without a step, and 13 gave zeros. One version released only 75% of its values.

## Findings

**The shown losses cannot show the gain at 100 clients.** Successive differences give them a deviation of 0.35 and 0.39, as
`estimate_loss_error` predicts (0.37), and the whole gain is 0.32. Version 0's held-out loss appeared as 3.42. The job did not pause falsely, but
three decimals without an error misled the reader. The table now starts with the deviation and points to `fedlap eval`. More budget for the losses
was no option: they already had the largest share, 30%.

**Up to 27 of 125 clients "made no progress", although their updates were counted in every round.** The leader sampled deliveries when it
refreshed its plan, and the last deliveries of a round close it before the next refresh. Such a client does not count as ready when
the leader plans a cohort or decides whether a round is viable. A delivery for the oldest open round now records progress itself. The equal clients of the scheduler's tests had always been
refreshed between delivery and commit. The large run was not repeated, so the effect on its 24 lost updates is unknown.

**A client that spent its budget in the last round warned that it was "not taking part" in the finished job.** It no longer does.

**On a busy machine the trial step took minutes.** `job validate`, `job submit` and the demo run thousands of small operations, and each waits for
its slowest thread while the others spin. Times of the trial for SmolLM2 on 32 cores, one run each:

| Threads | Load 30 to 75 | Load 90 to 100 | A client's step on 4 idle virtual cores |
|---|---|---|---|
| PyTorch's default | Stopped after 6 min and 89 CPU minutes | | 0.21 and 0.45 s |
| At most 8 | 16 s | 252 s | |
| 8, `GOMP_SPINCOUNT=2000` | | 40 s | |
| `OMP_WAIT_POLICY=PASSIVE` | 21 s with 4 | 23 s with 8 | 0.96 and 0.81 s |
| 1 | 19 s | 19 s | |

The first guess, a limit of 8, passed at moderate load only. The second, passive waiting in the whole package, was committed and then withdrawn: on an
idle virtual machine it made a client's step two to four times as slow. The trial and `eval` now take as many threads as
there are idle cores, up to 8, and so one on a saturated machine. `job validate` then took 17 s at a load of 26; no higher load was available. Clients keep PyTorch's default,
because one busy moment must not fix the thread count of a whole job. Several clients on one machine still need `OMP_NUM_THREADS`.

**`fedlap eval` was the slowest command for a small model:** 223 s for two versions on the 208 chats and 4 cores. It computes in float32, where MKL reaches
55 GFLOP/s on one AMD core and oneDNN 151. The streamed trainer already chose oneDNN, and `eval` now shares that function. Two models on 20
chats and 3 threads took 54 s instead of 91 s, in one simultaneous pair of runs, with equal losses and drift to four decimals.

## Other commands

One run each, on loopback, while other work kept the machine's load at 20 to 50. The 3B model has random weights and had 4 threads.

| Seconds | SmolLM2, 272 MB | 3B, 6.4 GB |
|---|---|---|
| `job validate` | 17 | |
| `job submit` | 30 | 147 |
| `job submit --from` | 2.5 | 2.6 |
| `job export` of version 0 | 3.4 | 31 |
| `verify` | 4.1, with 60 patches, on an idle machine | 5.6 |

`fedlap --help` takes 0.16 s. In a fresh clone `make install` took 133 s, and `make demo` then 201 s at a load of about 20. The first `cluster up` from
a wheel is healthy after 24 s.

## Upgrades

Commits 8de3919 and 364cd10 each wrote a cluster of three coordinators with a finished and a running SmolLM2 job, two clients'
directories, a backup and an export. By the changelog alone, the running job of 0.1.0 finished, and that of 0.2.0 was cancelled and continued with `--from`,
with epsilon 8 and without noise. Old exports verified and equalled new ones byte for byte. Both backups were restored and their jobs continued. The
old custom trainers and the Python example of `fedlap.operations` ran unchanged, and every old scenario file loads. Only `cluster rotate ticket` and
`cluster init --key-holders HOSTS` were refused, as the changelog says. It lacked the path from 0.1.0 straight to 0.3.0.
