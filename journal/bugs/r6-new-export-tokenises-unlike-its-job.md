# New: an export, loaded with `from_pretrained`, tokenised every prompt unlike its job

**Found by** a model tester of the fix for F4: `export_tokenises_unlike_its_job`. With a legacy Llama tokenizer, `eval` gave a loss of 8.319 and Transformers 7.080.

**Cause.** Since F4, a job runs the steps of tokenizer.json, but its export kept `tokenizer_class`, whose class replaces them.

**Fix.** The import of a checkpoint compares the two on test texts: ids, the pre-tokenizer's pieces, and `ignore_merges`. If they differ, the job's tokenizer_config.json selects
`PreTrainedTokenizerFast` and states the old class's defaults. Transformers ignores that setting for some model types, such as `qwen2`. If a difference remains, the class's steps
become the job's tokenizer.json, with a warning; 0.5.0 trained those tokens too. Exporting and verifying are unchanged, so earlier exports verify as before.

The test found a second bug: `convert_ids_to_tokens` gives `▁</s>` for a stop token with the flag `normalized`. The import then failed, or added `<unk>` to the stop tokens.
`ChatTemplate` now reads the added token's text.

**Rejected.** Always storing the class's steps would train SmolLM2 without its `Digits` step, unlike its pre-training and llama.cpp.

**Tests.** `tests/training/test_export_tokenizer.py`. **Script.** It passes unchanged.

**Cost.** An import loads the tokenizer up to five more times. A client that is seeded for a job of 0.5.0 downloads an asset that the import now changes.
Where the class's steps are stored, `eval` of the original checkpoint still uses those of its file; evaluate an export of version 0.

**Open,** each with an expected failure. The assets of a job of 0.5.0 are fixed by its descriptor, so its exports keep the class. A directory export of a Qwen2 GGUF job
gets `Qwen2Tokenizer`, which adds NFC, while the job follows llama.cpp.
