# Are the documents enough to write a client?

**Problem.** Whoever writes a protocol page knows the code, and cannot see what the page omits.

**Method.** `examples/javascript` was written by a model that had read `docs/protocol.md`, `docs/openapi.yaml`,
`docs/formats.md` and `docs/vectors/`, and nothing of `fedlap.client`, `fedlap.codec` or `fedlap.protocol`. It had
read the simulation's audit, which gave no format details. The first run passed all 32 format checks, the fold
included, bit for bit. The first run against real servers was counted in every round and passed the audit. The
coordinator's check-in handler was read after that.

## What the documents lacked

No statement about bytes or messages was wrong. These were contradictory, missing or had to be guessed:

| Gap | Consequence | Fix |
|---|---|---|
| `openapi.yaml` had `additionalProperties: false` on `JobSpec`, while the page says to ignore unknown fields | A generated client would refuse the descriptor of a later release | Removed; a test adds unknown fields |
| The page pointed to "the rules" for a manifest, and `formats.md` had only a table of fields | The checks had to be inferred from the table and the invalid vectors | A list of the rules |
| The page pointed to the largest size of a patch, and `formats.md` had none | Had to be derived from the frame layout | The formula |
| The minimal loop sent a check-in without fields | As written it is never assigned (`pending_bytes` is null) and polls without a pause | The loop names the fields |
| That a base can be older than the client's model appeared only under "Deadlines" | A client that keeps only the latest revisions downloads a full block | Said under "Downloads" |
| `learning_rate` and `max_update_rms` exist twice in the descriptor | The one in `spec` is usually null | The page says which to use |
| The shape of the profile's TOML | Node, Android and iOS have no TOML parser built in | The page bounds the syntax |
| The leader shortens the hold of a client without a model (found in the handler) | The client had its own 0.25 s poll, which was needless | Documented; the poll is gone |
| An uninvited reply normally has no `job` (found in the handler) | The client did not finish its pending upload after such a reply | Documented; the client is fixed |

The Python client decodes `spec` with the job file's type, which refuses unknown keys. A release that adds a
job setting therefore needs newer Python clients.

## Options for the example

| Option | Outcome |
|---|---|
| One loop, as in the page's minimal client | Not built: it has no check-in open while it trains, so it misses deadlines and is absent when a round is assigned |
| Two loops: check-in, and download-train-upload | Chosen: 770 lines with the codecs |
| Full overlap with a provisional block and a disk store | Not built: it would repeat the Python client and test no further byte or message |

So the "Overlap" section and the broadcast to all coordinators are the parts of the page that this client does
not prove.
