# `eval` gave equal weights different losses, crashed, or was not greedy

**Found by** a model tester of training.

**Cause.** Three times, `eval` had its own version of a step that a job does otherwise. It ignored `chat_template.json`. It generated under the checkpoint's settings,
of which `stop_strings` crashed and `repetition_penalty` changed the replies. Its samples skipped the check of token ids.

**Fix.** `read_fallback_template` and `ExampleEncoder.encode_last_reply` serve both, and a model loads with default generation settings.
A hub name, which the documents' `fedlap eval MODEL` suggests, was taken for a job id; it is now downloaded.
A name without an owner can be either. While the cluster was down, a model tester of the clients got only "no leader" for one. The refusal now names the ambiguity, and `OWNER/NAME` as the remedy.
Falling back to the hub was rejected, because it could evaluate a stranger's model under a job's id. `an_ambiguous_name_is_refused` fails on fae4206.

**Test.** `tests/training/test_evaluation.py`. Every case fails on 4d3e2e4. The original scripts pass.

**Cost.** Drift figures change for checkpoints with a repetition penalty or beams.
