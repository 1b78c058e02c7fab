# The range check of a masked update

A mask hides a harmful update as well as an honest one, and one client that sends random bytes would make its
stripes' sums random. Zero-knowledge range proofs over 25M values (Prio, Bulletproofs) cost a phone minutes
and multiply the upload. The check here is statistical: 32 sums of 1,024 sampled values with coefficients from
{-1, 0, 1}, which the aggregator computes on the masked words and the key holders on the mask.

## Blinding against tightness

The key holders see the unmasked sums, so the client adds Gaussian noise of b times their honest deviation.
A harmful client adds none, and uses the allowance for its values. These figures are computed, not measured:

| Sums | b | Information in the sums, as a noise multiplier | Largest RMS that passes, over the clipping level |
|---|---|---|---|
| 128 | 1.5 | 0.16 | 2.5 |
| 128 | 2 | 0.20 | 3.1 |
| 64 | 2.5 | 0.34 | 4.0 |
| 64 | 3 | 0.40 | 4.7 |
| **32** | **1.5** | **0.32** | **3.1** |
| 16 | 1 | 0.35 | 2.8 |

The first estimate forgot that the attacker drops the blinding, and put the second row at 2.35. The first choice
was 64 sums with b = 2.5, and a clipping limit of 1.5 typical RMS in jobs without noise. It lost in
`benchmarks/privacy/harmful_updates.py` (99 clients, 40 rounds, three seeds; the honest final loss is 0.0054). For
each attack, the table has the worst of the sizes tried:

| Final loss with | Plain updates at their limit | 64 sums, limit 1.5 | 32 sums, limit 1.25 |
|---|---|---|---|
| 5 sign-flipped clients | 0.0114 | 0.0125 | 0.0096 |
| 5 constant clients | 0.0098 | 0.0110 | 0.0069 |
| 1 sign-flipped client | 0.0064 | 0.0068 | 0.0062 |
| 1 client with every value at the limit | 0.0055 | About 0.0057; never refused | 0.0054; 95% refused |

For equal information the limit grows with the square root of the number of sums, so fewer sums are tighter.
16 are too few: an update with every word at half the ring passes each sum with probability 1/2, and with three
tries a round one client would get such an update into 1.4% of 300-round jobs.

## Stratified samples

The samples were first uniform, with a third of the coefficients zero. The aggregator then had to map the whole
spool file at the deadline. Now sample i lies in the i-th equal stratum, so a receive buffer holds a consecutive run of
them. Each has the coefficient -1 or 1 and joins a random sum, which drops the unused third and keeps the variance.
Giving sample i to sum i mod 32 would be simpler, but a client could then confine random values to the strata of one
sum, whose square the ring bounds. The random number of samples per sum also catches the update at half the ring.

## Who chooses the positions

With noise, the aggregator now only selects among the client's candidates: [E2](bugs/E2-range-verdict.md).

| Option | Verdict |
|---|---|
| The update's own digest | A client can try 2^40 digests, which raises the share of random values that passes 28-fold |
| A fresh seed at each aggregator | Chosen first. Two queries about one update cancel its blinding: [privacy-review.md](privacy-review.md) |
| An HMAC of the envelope, under a secret that all aggregators share | Chosen; the secret follows from their grant. The key holders record the first verdict with the update's digest. The same update through another aggregator gets that verdict, unexamined; other bytes under the same envelope are refused |

Since a second query gets the first verdict, it is no decryption oracle. A credential gets three refusals a round, or [one with noise](bugs/E3-harmful-clients.md),
which bounds a harmful client's tries.

The check row is verified exactly, by digest. Otherwise one client could put a single wrong value there, which
no sample would find, and every seal that selects it would fail after the round's only release.
