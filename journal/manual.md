# A manual for a newcomer

**Problem.** `docs/` had 38,943 words. Each bug and feature had added a clause to the page that a newcomer reads first, and no page led from empty machines to a model.
"Release" meant four things, and "under a guarantee" meant "with differential privacy".

| Option | Verdict |
|---|---|
| Shorten every sentence | That is how the pages became unreadable: the facts stayed, and the words between them went |
| Delete the rare cases | Most are limits that an operator meets once and must then find |
| **Divide by reader** | `docs/` has what a user does and decides. A component's complete rules are in a README beside its code, the proxies' set-up beside their files, and methods beside the benchmarks |

The division **moved** about 10,500 words and deleted few, so the project's total did not fall. The protocol's field tables repeated the message types' docstrings, and those now generate the descriptions in `openapi.yaml`.
The protocol and a masked update's formats stay in `docs/`, because a port needs every line of them.

The key holders' answer is now an *unmasking*, and a job with noise a *private job*. The code still has `Release` and `guarantee`, which are stored and sent under those names.

A [model tester](newcomer-tester.md) then followed the pages as a newcomer, and moved about 4,700 more words, among them the patch coder and the servers' arithmetic.
The figures of earlier releases [moved to the journal](figures-of-earlier-releases.md). The README and `docs/` then had about 21,100 words.

## What running the walkthroughs found

`tests/docs/test_walkthroughs.py` runs every `sh` block of both pages in one shell, with separate key holders, two issuers, three sites and six attested clients.
It replaces only the block of variables. Its first runs showed three bugs that the features' own tests had missed:

| Bug | Cause |
|---|---|
| An evaluation at epsilon 70 was refused as an invalid descriptor | The statistics' share was planned at exactly the format's limit of 0.99, and rounding exceeded it. Epsilons below 8 were affected too |
| Clients paid for an evaluation and sent zeros | With a tiny model its round had 0.2 s, which a busy processor missed. It now has at least 3 s |
| "Improves on 100% ±5% of about 6 clients" | The sample variance is zero if all agree. With 20 clients and a true share of 95%, the interval covered it in 62.5% of 400 runs. Two prior clients of each sign restore the coverage |

The first guess for the second was too much noise, and a larger epsilon changed nothing.
