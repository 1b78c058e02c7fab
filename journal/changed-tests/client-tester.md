# Checks that the client's model tester changed

| Test | Change | Why |
|---|---|---|
| `test_seeded_clients_train_on_the_file_and_one_survives_its_replacement` | The file is replaced when round 4 starts, and no longer after round 3's upload while round 2 is held. No update of round 4 or later may be encoded before the resync ends | A client skips a round in which no step fits, and round 3 was not extended while round 2 was held. So 2 of 44 runs waited until their timeout, with seven at once on three cores. Now 0 of 49 do |
| `load_private_trainer` in `test_crafted_templates.py` | The count includes held-out chats | The former count [leaked](../client-tester.md#bugs) |
| `test_quality.py` | A limitation's text | It contradicted the gain beside it |
