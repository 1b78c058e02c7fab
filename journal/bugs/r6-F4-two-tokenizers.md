# F4: `eval` and Jinja tokenised unlike the compiled template, and no small client could train a Qwen2 GGUF file

**Found by** a model tester of outside formats: `outside/eval_tokenises_unlike_clients` (clients reported a gain of 2.15 nats, `eval --held-out` 0.74) and
`outside/small_client_refuses_qwen2_gguf`.

**Cause.** `AutoTokenizer` chooses a class that keeps only the vocabulary of tokenizer.json. SmolLM2 lost its `Digits` step, and every `qwen2` model gained NFC.

**Fix.** `load_tokenizer` runs the steps of tokenizer.json, and takes only the template and the added tokens from the class. Loading the file alone, as the report
suggested, would lose the class's defaults, such as GPT-2's `eos_token`. If the settings' added tokens change a test chat's ids, no table is compiled, so all paths still agree.
Early Llama 2 files mark special tokens as `normalized`, which the class had masked: with the file's normaliser, `</s>` after a word would be text. The escaper, which every path
uses, now clears that flag.

**Tests.** `tests/training/test_token_definition.py`. `test_a_tokenizer_class_that_loses_text_of_its_file_is_refused` tested a deleted refusal. Its replacement has the same three
classes and requires the file's ids; another test keeps the refusal of a file that loses spaces.

**Scripts.** Both pass unchanged. The real SmolLM2 gives `1116, 33` for `"\n\n1"` on both paths, and still compiles.

**Cost.** Jinja's path parses the file twice: 0.5 s of CPU time in place of 0.2 s for SmolLM2. Losses of `eval` and rehearsals change for text that the class split differently.
Exports kept the class, a regression with [its own fix](r6-new-export-tokenises-unlike-its-job.md).
