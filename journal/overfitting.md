# Few chats and a long tenure

**Problem.** A client trains `local_steps` examples in each of tens of consecutive rounds. One with a few
chats repeats them every round. With 4 clients of 4 chats each, 24 rounds left distilgpt2 *worse* than it
started: held-out loss 4.098 before, 4.447 after. Stopping a round after one pass over the data, and
weighting by distinct examples, was already in place and is not enough.

**Method.** `benchmarks/quality.py`, one seed per cell, so differences below about 0.1 in the small-data
columns mean little: two runs without a guard that differed in which chat was held out gave 3.369 and 3.222.

    model="distilbert/distilgpt2" rounds=24 clients_per_round=4 population=4 evaluation_stride=3
    learning_rate=5.5e-4 max_chats=4

The rejected guards run through `experiments/training/losing_guards.py`. The first table was measured when
clients held out every tenth chat from the eighth, so a client of 4 chats trained on all of them.

| Step size factor | 4 chats | 16 chats | All chats (8 clients) |
|---|---|---|---|
| None | 4.447 | 3.369 | 2.804 |
| 4 / epoch, after 4 epochs | 5.014 | | |
| 1 / epoch | 3.570 | | |
| (loss / (0.5 x first loss))^4 | 4.537 | | |
| (loss / (0.7 x first loss))^6 | 3.842 | 3.323 | |
| (loss / (0.8 x first loss))^8 | 3.494 | | |
| (loss / (0.8 x first loss))^20 | 3.271 | | |
| (loss / (0.9 x first loss))^12 | 3.273 | 3.101 | 2.803 |

**Wrong guess.** I expected about four epochs to be harmless and a decay after them to be enough. It was
worse than nothing. Adam's step does not shrink with the gradient, and a decaying rate is the textbook way
to converge on the training set. A rule by epoch also cannot tell 4 clients from 2,000, where one client's
examples hardly move the model and repeating them does no harm.

**Flaw of the best row.** An example's loss also falls when the model learns in general. On a task where
the loss can halve, the factor would be 0.001 on every repeated example and the job would stall. This is an
argument, not a measurement: these data sets improve by only 20 to 30%.

**Choice.** The same factor, but the first loss is scaled by how far the client's held-out loss has moved
since. That needs a held-out example on small clients too, so the fourth chat is held out, and always the
same window of it is evaluated.

| Step size factor | 4 chats (3 trained) | 16 chats |
|---|---|---|
| None | 4.839 | 3.222 |
| Relative to the held-out loss (shipped) | 3.363 | 3.204 |

It removes the damage, and gains little at 16 chats. The likely cause is that the held-out loss is measured
about every fifth round: examples first seen during the fast early fall are recorded against a stale, high
value, which makes the guard lenient.

Under a guarantee the update is [scaled to the clipping norm](update-rule.md), so the factors only weight a round's examples against each other. A model tester of the clients measured the same norm
with and without the guard when all chats were memorised. That is kept: the noise does not shrink with the update, and already bounds what the model learns of one client.

## Without stored losses

**Problem.** The first loss of an example could come from a diverged version, and the recovery then looked like memorisation. Four checks caught
most such losses, in 230 lines with the history that rollbacks and changes of the held-out chat needed. A moderate divergence on a new client remained.

**Method.** `experiments/training/stateless_guards.py`: distilgpt2, 24 rounds of 8 steps of 128 tokens, plain averaging, one seed. Each client has one further
chat that it holds out. n is the number of an example's draws, and N half the cohort.

| Step size factor | 4 clients, 4 chats | 4 clients, 16 chats | 16 clients, 4 chats |
|---|---|---|---|
| None | 5.137 | 3.330 | |
| First losses, as above | 3.359 | 3.215 | 3.116 |
| The losses of version 0 in their place | 3.246 | 3.096 | |
| That, without a held-out chat | 3.263 | 3.037 | |
| 1 / n | 3.498 | | |
| (N / n)^2 | 3.273 | | |
| (2 N / n)^4 | 3.406 | | |
| **(N / n)^4,** shipped for a client without a held-out chat | 3.213 | 3.020 | 2.946 |
| **The larger of that and (loss / (0.9 x held-out loss))^12,** shipped | 3.262 | 3.109 | 3.100 |

**Wrong guess.** The first table had ruled out counting epochs, but only with a decay of 1 / n, whose sum is unbounded. A steep decay is the best row in every column.

**Choice.** Counting alone would stall a task on which repeated chats still teach something, so a held-out loss that is as low as the example's lifts the limit.
That costs 0.05 to 0.15 nats here, and still beats the first losses. Both losses are of the current version, and only the counts are stored. The held-out pass runs
only in rounds that exceed N. A learning rate below the default raises N in proportion, which was not measured; nor was another model.

Version 0's losses would cost a forward pass per example, on weights that a client of a dense job may not hold. Under a guarantee there is now no guard, since it hardly affected the update.

**Concurrent jobs** reset the counts whenever a client changed jobs, even for one evaluation. The file now keeps those of the 16 latest other jobs too, and a continuation copies its origin's.
