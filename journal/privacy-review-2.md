# Model review of the private scheme

The reviewer is a model that wrote none of the code. This is neither a proof nor a cryptographer's audit. It follows the
[first review](privacy-review.md), and covers [correlated noise](correlated-noise.md), the [budget](privacy-budget.md) and
[private losses](private-losses.md).

The assumed operator writes the descriptor and the model's files by hand, controls every coordinator and aggregator, and runs
any number of jobs. It does not collude with the key holders. The reviewer read `aggregation/`, `key_holder/`, the client's state
machine and store, the trainer's loading path, the JavaScript client, and each statement of a job's privacy. Experiments called
those functions directly, with the key holders' leader on a record in memory. No cluster ran, and replication, TLS and the
coordinators' seal were not read.

## Findings

| | Severity | Fault | State |
|---|---|---|---|
| 1 | Critical | A job's tokenizer settings made a client quote its chat file in a load error, which the operator gets | Fixed |
| 2 | High | The JavaScript client accepted a ring wider than its mask, so the operator alone could read its update | Fixed |
| 3 | Medium | `attn_implementation` in `config.json` made a client request a kernel, which is code, from a hub repository | Fixed |
| 4 | Medium | A job whose `model` was an export of a job without noise stated "epsilon 8" | Fixed for a directory with its provenance file |
| 5 | Medium | The dashboard's headline showed epsilon as good although the operator held the keys | Fixed |
| 6 | Low | The JavaScript client charged a fractional round no overlap, and the header truncated it. Found by reading | Fixed, without a test |
| 7 | High | Timing and the range check's verdict are outside epsilon, and no budget bounds how often they are used | Open, stated |
| 8 | Medium | One client can weigh 30 times its share in a loss, and so pause a small job without noise | Open, stated |

**1. A path as a tokenizer argument.** Transformers passes the keys of `tokenizer_config.json` and `special_tokens_map.json` to the
tokenizer's class. It overrides the `*_file` keys, which the reviewer tried first, but not `vocab`, `merges` or `init_inputs`, and
the `tokenizers` library opens a string there as a path. With `"merges": "chats.jsonl"` the load error was

    Token `{"messages":[{"role":"user","content":"code=369042` out of vocabulary

The trainer passed it on because "no chat has been read". That needs a guessable path, and a file whose lines parse as merges, which
is one space per line. `BertTokenizer` with `vocab` loads any text file as its vocabulary, but the reviewer found no error that
quotes it. The channel needs no round and no budget.

A list of forbidden keys would depend on each of the library's tokenizer classes. So the client refuses any string in those two
files that names an existing file, and the operator gets only the step and the type of a library's error. The operator can still learn
whether a path exists on a client. Only a separate process without access to other files would close the whole class.

**2. No types in JavaScript.** The Python client gets its ranges from the decoder, and `JSON.parse` has none. The key holders would refuse
such a descriptor, but this attack needs only their certificate of a key. `statistics_share = 1e30` made the noise look small,
which allowed `clip_level = 2e9`, and `ring_bits = 40` kept the carry of a 32-bit mask. The upload gave the sign of 15,806 of 16,384 values.
`docs/protocol.md` did not ask for the ranges either, so any port could have had this fault.

**3. Kernels.** With `"attn_implementation": "example/kernel"` a mock of `get_kernel` was called with that name, despite
`trust_remote_code=False`. The installed release passes `allow_all_kernels=False`, which restricts the publishers; older ones were not
tried. The client now keeps only `eager`, in nested configurations too.

**4. An export as the model.** `--from` carried the origin, but exporting and importing did not. The importer now records the provenance
file's version in `ModelLayout.origin`. A copy without that file, such as a hub download, looks like any pretrained model. In general
the operator writes `origin`, `account` and `operator_holds_keys`, so a statement about *earlier* training is its word. Clients and key
holders enforce the epsilon of one account, and only `max_total_epsilon` limits the number of accounts.

**7. Channels without a budget.** Both were known, but not their capacity.

- The operator picks the range check's seed, and so its signs, before it crafts the model. An update along those signs fails, and a
  zero update passes. The verdicts gave 9 of 9 chosen bits in three rounds of one client, under the default policy. The updates were set
  directly, without a crafted model. At a noise multiplier of 1,000 all 10,000 rounds of a job cost 0.01 of the budget of 2.35.
- A chat template is a program. One that loops in proportion to a code's first digit gave a `pace` of 0.10 and 0.08 s for 0, and 2.2, 2.4
  and 4.6 s for 3, 6 and 9, on a loaded machine. That needs no crafted weights. A round that the operator closes first is never charged.

Removing `pace` would not help, because the upload's arrival shows the same time. A real fix sends at a time that is fixed before the
chats are read, and either randomises the verdict or charges for it. The first conflicts with deadlines that follow measured speeds.

**8. A loss beyond its share.** The range check bounds the norm of all sampled words together, at 452 clipping levels. An honest loss has a
norm of 16. A client with no values and no blinding puts 30 x `max_level` into 9 of a coordinate's 16 copies, which moves their median.
Of 80 such updates 79 passed. The other clients report 2.5, and no noise is drawn here:

| Clients a round | Epsilon | Decoded loss | A held-out loss of that size pauses the job |
|---|---|---|---|
| 20 | inf | 8.92 | Yes |
| 100 | inf | 3.37 | Yes |
| 200 | inf | 2.90 | No |
| 100 | 8 | 2.97 | No: the margin includes the noise |
| 2,000 | 8 | 2.52 | No |

A weight of 4 on the statistics words in the check would cut the 30 to about 8, but the key holders would see each loss 4 times as
clearly through the blinding. By calculation they now get its angle to about 3 radians per update. The reviewer left it so.

## What held

| Tried | Result |
|---|---|
| 300 random jobs of 1 to 24 rounds, correlations up to 0.99, with rounds charged in random order | The cost equals the squared norm of Cx to 3e-15, where C is the inverse of the weights that `generate_noise` uses, with partial last passes. C is lower triangular and non-negative, so the bound holds for vectors and for adaptive participation |
| 600 accepted descriptors and updates: 1 to 40,000 parameters, `clip_level` from 0.125 to 1e4, `scale` from 1e-300 to 1e12, values from 1e-44 to 1e37, partial widths, losses that are NaN, infinite or negative | The unmasked values never exceeded the norm for which the noise is sized, nor did the statistics (at most 0.99998 of it) |
| A restored key-holder record, and a second selection | The difference correlates 0.99997 with one update, because the noise repeats. This is the stated reason never to restore one |

These held by reading, and most have a test:

- Rounding the noise and wrapping in the ring are post-processing. An unreleased stripe is the mechanism's output for a zero input.
- The statistics and the values use different positions of a round's keystream. The noise depends on the job's key and descriptor, and a
  deleted key never returns, even for the same id.
- An envelope opens with one descriptor, round and header. HPKE binds the encapsulated key's bytes, so no second digest of it exists.
- A verdict is durable before it is sent. A refusal for the budget, a fourth envelope and a released round give none.
- The client's charge is durable before the update is saved or sent, also after a full disk or a change of job. A damaged record leaves no budget.
- A key holder that fails to write a blob resigns, so spending that is ahead of the record does not survive in memory.
- Under a guarantee no loss, divergence flag, step count or example count is in a check-in or header, except through time (finding 7).
