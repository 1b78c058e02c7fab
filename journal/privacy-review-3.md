# Model review of format 5's privacy code, and of exclusion

A model reviewer that wrote none of this code read it from 41b05ef to 81648a19, against P1, P5, P6 and docs/privacy.md.
Each fault had a failing test before its fix. The verdicts under "No fault found" come from reading alone.

## Faults

The operator sees a resync, and a crafted template lets a chat decide whether a round is late, fails or evaluates. So every resync that follows only
from one of those leaks a bit outside epsilon. The schedule's tests compared times and paces, used no real reference, and ignored corrupt blocks.

| Fault | How the operator uses it | Fix |
|---|---|---|
| The trainer's thread opened a reference after the first loss, when its pin could have ended | It commits the round early. The store deletes the reference, and only a late evaluation gets `NotFoundError` | The references are opened before the round |
| In float32 a NaN lost its payload, so the block failed its checksum | It puts such a NaN into a version that a newcomer reads only as a reference, and only if the template yields a held-out example | A resident tensor keeps the bits of its NaNs |
| A failed round reset its block, but kept the provisional block's fingerprint | In a job of one block, a template that hangs during the evaluation makes the next round look corrupt | The reset restores the fingerprint too |
| Two queued writes of a block were merged, although a round between them can now start in its grace | No leak. The round's provisional block replaced the correction, against P3 | The second write cancels rounds that have not started |

Their tests are the last three of `tests/client/test_public_times.py`, and `block_of_nan_is_read_back_exactly`. They use the learner and the trainer, not a cluster.
The last fix first ended the client, because the collection read the result of a cancelled future; `test_schedule.py` showed that.

A fifth, that `has_examples` showed whether a client's only chat is held out, had just been fixed in 28d83571.

## No fault found

| Subject | Reason |
|---|---|
| Statistics' sensitivity | The amplitudes are integers, so rounding cannot exceed them. The squared norm is at most 112, or 76 after a divergence. NaN is clipped, and no permitted descriptor makes the encoding raise |
| Evaluation sets | The own set's digest comes from the envelope, and the others from the mask. An honest aggregator always passes and any other query fails, whatever the set. The salt has at least 96 bits and is never released |
| Repeated differences | Under a guarantee each round pays for them. Without one they are sent once |
| Token counts | They are only in the noisy words. The header's `time_share` counts scheduled steps |
| Commitment, tags, norm | The leaves depend only on the size, which the header fixes. The envelope binds the whole header, and only the full norm is accepted |
| Ledger | One record write holds a release and its costs, or a key's deletion and its open costs. A compaction replaces exactly the runs that it read. A merge deletes a key that the other history ran further |
| Statement of epsilon | The last release's digest implies all earlier ones through `previous_id`, and the key holders check it again at the registration |
| References' downloads, retrained rounds, attributes | They follow from manifests, synthetic measurements and the app's constants |
| Exclusion | Traced for three and five replicas: delayed Accepts and Prepares, a candidate that its own record excludes, a wipe between two acknowledgements, and an old disk at stage 2. A recovery query changes the token that would otherwise skip the confirmation |

Not read: the CDN's signed URLs, GGUF deltas, the revocation list.

## Remarks

- With noise and three sets, a set's words sum all updates, of which about a third are not zero. P5's minimum sum size then holds only formally for the statistics,
  and epsilon is what protects them. docs/privacy.md says so.
- A probe beside a hanging trainer measures that trainer's load. That is the documented channel of the device's load.
