# Checks changed for the back-end interface and the small client

| Test | Change | Reason |
|---|---|---|
| `training/test_templates.py`: a reply with `<end>` is refused | Uses a stop token that is not special | A special one is now text, which `test_special_token_in_a_message_stays_text` checks |
| `training/test_untrusted_assets.py` | The fixture deletes the compiled template | Only then does Transformers load the tokenizer. The assertions are the same |
| `training/test_crafted_templates.py`, `test_encoder_restart.py` | Reach the child through `_jinja_encoder` | Their templates do not compile. The assertions are the same |
| `training/test_streaming.py`, `test_memorisation.py`, `test_trainer.py`, `test_fixed_work.py`, `test_checkpoints.py` | NumPy examples, `trainer.backend`, and a loss per example | The new interface |
| `codec/test_kernel_cache.py` | Reads Numba's bound from the extra `server` | It moved |
