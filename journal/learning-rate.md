# Default learning rate, update limits and weighting

**Problem.** A fixed Adam step size does not carry over between models, and a job file should need none.
The reference for quality must be tuned as well as the default. The tables are in `docs/quality.md`.

**Learning rate.** The first guess was 0.008 x weight RMS. Short runs put SmolLM2's optimum on a plateau
from 7.5e-4 to 1.5e-3 (0.004 to 0.008 x RMS) for the overlapped and the sequential schedule alike, and
distilgpt2's near 5e-4 (0.0035 x RMS); at 0.008 distilgpt2 lost 7% of its improvement. 0.005 lies between
them, and makes SmolLM2's patches 0.6 bits per parameter smaller than 0.008 does. The sweeps predate the
memorisation guard, except the 9.6e-4 column; the guard moved a comparable distilgpt2 run by 0.001.

I expected distilgpt2 to test weights of ordinary size, but its RMS is 0.136 against SmolLM2's 0.193. So
proportionality to the RMS is an assumption for models near 0.02. A full-length run takes 33 core-minutes,
which left no room for a full-length sweep.

**Short runs hide the cost of overlap.** They put the default at 100.4% of the reference; the full runs, on
all three seeds, at 98.2% to 99.0%. The full runs do not separate overlap from quantisation. The short runs'
verdicts on 2 bits and on rotation are subject to the same doubt.

**Limits.** Honest updates reach an RMS of 0.47 x learning_rate x steps, and single values of 1.01 x that
product. The limits of 2 and 8 times the product stay: identical gradients reach an RMS of 1, and 2-bit
rounding adds to it. A floor of 0.04 x weight RMS keeps one small step from making the limit tiny.

**Weighting of updates with fewer steps.** With 1 to 8 steps per client: by examples 2.428, equal 2.392,
scaled up to 8 steps and weighted by examples 2.431. Scaling up gains nothing and costs 0.6 bits per
parameter of patch. Equal weights did best, perhaps because 4 clients with different services gain more from
diversity than from step count. That is one seed, in which the slow clients happened to come first. Weighting
by examples stays; a cohort of realistic size should decide.
