# A server rate per matrix, from its sensitivity to noise

## The problem

At epsilon 8 the first version of the scheme learned 54% of the reference's gain, at a noise multiplier of 5.06. The planner then
raised the multiplier to 7.48. Raising the server rate made the loss worse (2.588 against 2.453 at round 150, for 1.4 times the rate), so
the noise's harm, not the step, was the limit.

Noise of variance v on a value raises the loss by about v F / 2, where F is the value's Fisher information. I logged, per layer and matrix of
SmolLM2-135M, the squared gradient per token (F), and the product of each client's gradient with the other clients' updates (the signal).

| Values | F per value, x 1e-5 | Share of the values | Of the harm | Of the signal |
|---|---|---|---|---|
| `v_proj`, layers 0 to 19 | 12 to 109 | 2% | 33% | 7% |
| `down_proj` of layer 11, which writes the massive activations | 24 | 0.8% | 10% | 0.6% |
| The last layer's MLP | 2 to 15 | 2.5% | 11% | 8% |
| A typical MLP matrix | 0.6 | | | |
| Norm weights | 600 to 1,800 | 0.03% | | |

## Options

The figure of merit is the signal over the square root of the harm, on those logs. One common rate gives 1.

| Rate of a matrix | Merit |
|---|---|
| Proportional to its weights' RMS | Not run. It was my first guess, but the RMS does not predict F: `v_proj` of layer 12 has 0.17 against the MLP's 0.19, at 60 times the F |
| (F / median) ^ -0.35, -0.5, -0.7, -1, at most 1 | 1.34, 1.39, **1.41**, 1.41 |
| The same, at most 2 | 1.35, 1.39, 1.38, 1.34 |

F needs no client data. General text predicts it nearly as well as the dialogues' own gradients:

| Text | Tokens | Merit | Harm on the dialogues / predicted |
|---|---|---|---|
| The model's own replies, with sampled labels: the true Fisher information | 631 | 1.41 | 1.01 |
| **The drift prompts as plain text** | 270 | 1.43 | 0.63 |
| Three paragraphs of prose | 153 | 1.41 | 0.74 |
| The prompts as replies in a chat | 173 | 1.42 | 0.43 |

The prompts need no generation and no template, and go through the trainer's ordinary step, in its memory bound. The import already
ran a trial step on a sample of all layers, so it now runs four more, of at most 64 tokens: about 5 seconds for SmolLM2.
A sample of 1/32 of the values gives 1.41.

In full runs ([update-rule.md](update-rule.md) has the method), the factors alone, at the best rate, gain 0.059 nats with Adam and 0.070
with the shipped rule: 5 to 6 points of the reference's gain.

## The same measurement sets the rate

With F known, the planner can choose the rate at which the last version's noise costs a fixed loss:

| Predicted loss from noise, by the true Fisher information | 0.07 | 0.11 | 0.16 |
|---|---|---|---|
| Final loss | 2.129 | 2.115 | 2.114 |

That agrees with theory: the gain grows by about 0.25 nats per factor e of the rate and the harm with its square, so the best harm is 0.125.
The constant in `tuning.py` is 0.23, because plain text overstates F by 1.6 and the planner counts the earlier versions' noise too.
This matters more than the 6 points. A rate that is fitted to SmolLM2 says nothing about a model of 3B parameters, whose harm has 28 times
as many terms. A model of a custom trainer has no measurement, and gets SmolLM2's rate without factors.

Only one other model was tried. For distilgpt2 the rule gave three times SmolLM2's rate, and noise was then not the limit:
the steps [overshot](cohort-quality.md#overshoot). The sensitivity predicts the noise's harm, but not the largest stable step.

## Lost: a factor per value

A row's F times a column's should gain another 1.57 if the signal grew with the root of F. It does not, within a matrix: the final loss was
2.096 against 2.115, with the plain gradient as the update, and two variants with its root were behind at round 150. The 1.7 points
would need 1.7M factors for a 3B model, in a file of their own that coordinators, clients and the audit read. It is
`granularity='value'` in `experiments/update_rules/screen.py`.

## Limits

Vectors keep their own lower rate, since a sample rarely holds them. A job that continues another inherits its factors. An expert
that no token reaches gets the factor 1 and adds nothing to the predicted harm. Drift is measured on replies to the same prompts.
