# new: an evaluation without noise omitted clients whose chats are all held out

**Found by** a model tester, with `evaluation_omits_clients_without_trained_chats`. `eval --federated` timed out with "3 clients cannot take part".

**Cause.** `ChatTrainer.count_examples` counted training examples in an evaluation too, and a client with a count of 0 starts no round.

**Fix.** An evaluation counts the chats with a reply, as a private job already does.

**Test.** `test_evaluation_without_noise_counts_held_out_chats` in `tests/training/test_held_out.py`. The script passes.

**Cost.** None in speed or format. A private job's count is unchanged.
