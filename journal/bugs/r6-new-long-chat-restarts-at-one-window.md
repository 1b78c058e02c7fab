# new: after every load, a long chat started at the same window

**Found by** a model tester, as a lead without a script. In the test, 100 loads with different seeds all trained the same window of a long reply. So a client that trains little per load never reached the others, nor did a rehearsal, which creates a dataset per round.

**Cause.** The window followed from the chat's key and its `draw_count`, which every load resets.

**Fix.** The seed of the first round after a load gives an offset. Within a load, the windows still follow in order.

**Test.** `test_each_load_starts_a_long_reply_at_a_window_that_the_seed_selects` in `tests/training/test_dataset.py`.

**Cost.** A seeded run with long chats draws other windows than before. Loads are independent, so they can repeat a window before all have been drawn.
