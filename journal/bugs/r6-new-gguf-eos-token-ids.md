# New: a GGUF file with `tokenizer.ggml.eos_token_ids` was refused

**Found by** a model tester of the fix for F5, as a lead without a script.

**Cause.** The list of permitted keys lacked it. It lists stop tokens for Ollama, and changes no prompt's tokens. The library of llama.cpp does not contain the key's name.

**Fix.** The key is permitted and ignored, as in 0.5.0. **Test.** `test_eos_token_ids_of_ollama_change_no_asset`. **Cost.** None.
