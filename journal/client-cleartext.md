# What a client still says in cleartext, and what it stores

A job brings its own chat template, so a dishonest operator can make the number of examples any function of a client's text. In 0.2.0
the header's `step_count` then spelled out a secret code. Removing that field is not enough: everything that follows from the count
had to be listed.

| Channel | How it showed the data | Now |
|---|---|---|
| `step_count` | Directly | `time_share`: the steps that the deadline allowed |
| `pace`, `finished_pace` | The first was projected to `local_steps` and the second was not, so their ratio was the count | Both are projected in every masked job |
| The upload's time and width | Time over the projected step time is the count. Projecting the pace alone would have made this worse | Under a guarantee the missing steps are spent idle |
| No update | After no step, or after a divergence | Under a guarantee, an update of zeros |
| `is_diverged` | One bit a round, which a learning rate can tune | An infinite loss in the sum |
| `is_available` | No usable example: one bit per job, at no cost in budget | The shipped trainer counts at least 1 if it has any chat |
| `load_error` | The exception's type | A fixed text in masked jobs |
| `budget` | | It follows from participation alone |

**Idle steps.** The options were to report nothing (the planner needs the pace), to repeat examples (the `Trainer` decides that, and it costs battery), to
hold the upload until the deadline (every update would be at risk of lateness), or to pad. Padding is four lines in the executor: it
keeps calling the pacer as if steps ended, so the pace, the stop time, the width and `time_share` need no second code path. It costs
nothing while some clients have enough examples to set the period. If none has, rounds last as long as `local_steps` says.

The zeros are encoded by the library and not by the `Learner`, so a custom one cannot forget them.

**What is left,** outside epsilon as timing and participation: a step's duration depends on its tokens, which the template also
controls. A client that has never run a step has no duration to imitate, and uploads at once. A custom trainer can crash on some text.
Closing these needs steps of constant time, which [0.4.0 added](bugs/E1-template-timing.md).

## The provisional block

At a rate of 4e5 clients ruined their own provisional block, and their next updates vanished beside the target's. The factor is now at most 1,
and the change is clipped but never scaled up, so the block moves at most as far as the client's own training did. Using the update as it is sent
would not do: under noise that is scaled up to a norm which the descriptor chooses.

## The ledger

It holds, per descriptor digest, the account, the cost and the ranges of rounds, and one total that continues that of 0.2.0. A round is charged
once, because only one update of a client joins its sum. Accounts are compared by name alone: a job of another cluster with the same id
shares the budget, which errs on the safe side. An unreadable ledger leaves no budget.

## Three faults of the stored state

- **A resync on a full disk.** `stale` could not be recorded, so a kill forgot it. Asking again about every stored update after a restart would
  cost a full block whenever a client returns late. A reserve file fails under a quota that others fill. Deleting the block's revisions needs no space, and a
  missing block of the installed version now means a resync.
- **Another cluster.** A `cluster_id` in the position is not enough: the same plain job in two clusters has the same descriptor, and the client
  refused the lower version for ever. A change of cluster now drops the stored job and keeps its blobs.
- **An ended job in the directory.** The client refused it although nobody had offered it. A refusal now counts only once the service has announced the job
  to this process, which costs one invitation after a restart.

The simulator's late uploads used a second delivery path in the client. The emulated platform now sends them, and only the answer enters the machine.
Suspending the whole client would have needed no input at all, but it would have changed the scenarios' workload.
