# Auditing noise and budgets without the noise's seed

## Problem

The simulator hid two stalls of the default job. It lowered the minimum sum size to a twentieth of the cohort, and every
client had enough examples. Its audit took each round's noise seed from the key holders and repeated their formula. That shows
that a version has *that* noise, not that the noise is what the guarantee needs. With correlated noise there is more to get wrong:
a sign, the weight of the last pass, or a draw that two blocks share.

## Options

| Option | For | Against |
|---|---|---|
| Record the job's noise secret and repeat the formula | Tiny records, exact | A wrong formula is copied into the audit. Weights that are derived independently differ in the last bit, and then `rint` of one value in about 1e10 differs, which fails a run |
| Wrap `generate_noise` in the key holder's process | Simple | Sees what a function returned, not what was served |
| **Record the served words, and subtract them from the audit's own sum of masks** | Needs no secret and no formula | One more keystream per update, and 0.8 MB of records per round of the main job |

The third gives the noise as an observation. The version must then be exactly the levels plus that noise, and the noise must pass
statistical tests against a specification that is one line: over a block's passes its covariance is deviation² G⁻¹, with
G[i, j] = correlation^|i − j|. The audit inverts G with `numpy.linalg.inv`, and knows nothing of the bidiagonal factor that the
key holders use. Budgets are xᵀGx over the rounds that a client sent or that counted, and the Gaussian privacy loss.

The same subtraction replaces the old test for withheld stripes, "the served row is zero", which noise on withheld stripes
made useless: there, either the served words alone or their difference from the masks looks small, and it must be the former.

## Power

Limits are eight standard errors, so that a run of 300 rounds practically never fails by chance.

| Test | Values | Finds an error of |
|---|---|---|
| Deviation of a round | 200,000 in the main job | 1.3% |
| Deviation of each segment | 4,096 | 9% |
| Correlation with the previous pass | 65,536 | 0.03 |
| Correlation with every other round | 1,024 | 0.25 |
| Deviation of the losses' noise | 64 a round, pooled | 9% from 64 rounds on, and a factor of 1.3 at 6 |

Planted faults: no noise, 10% too little, the right deviation without correlation, another block's noise, half of the losses'
noise, a norm 1% too large, and a budget 1% too small with both enforcers disabled. Each gives its finding.

## Wrong guesses

- That a small test job has correlated noise. If every client takes every round, the planner chooses correlation 0, so the
  planted "no correlation" changed nothing. The tests now fix it at 0.8.
- That unwritten bytes of a spool file are only at its end. The 64 check words of an *unmasked* update are zeros and cut the
  sample short, so I stripped trailing zeros instead. Then 2 of 2,558 samples failed: a read that overlaps a write sees zeros
  before written bytes. All long runs of zeros are now dropped.
- That the learner makes every update. The client itself encodes a zero update for a diverged or empty round, so the fleet
  observes the scheme's encoders, and the audit takes such an update as a recipe times 0.
- `counted_work` cannot come from contributor lists any more: they hold the steps that the deadline allowed, in sixteenths. It now uses the
  steps that the client recorded, so a client with few examples is not credited with idle steps.

## The promise check

It now runs 100 clients a round under the production policy. Jobs that continue one another share a budget, so its operators start most jobs
anew at epsilon 4, and continue each at most once, at 8. Its own process class and disk faults gave way to the simulator's `Server`
and `FaultEffects`. The random choice of overlapping faults stays its own: a scenario fixes each fault's round in advance.

Its first full run found a stall. A job was cancelled at version 0 and continued. The plan counted no inherited cost, but the clients had
paid for the two open rounds, so only 31 of 125 could afford the continuation's last round. The plan now counts open rounds. Two jobs that continue the
*same* origin would overdraw in the same way, and the check does not submit them.

## Cost

Rounds are summed on all cores. One masked update costs 1.1 ms at 1M parameters and 2.7 ms at 100M
(`journal/experiments/audit_speed.py`, one core of a busy AMD EPYC).
