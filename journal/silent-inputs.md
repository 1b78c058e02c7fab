# Four inputs that silently gave a wrong model

A model tester found each of them at 5ec8c67f. All four ended without an error, so a warning was not enough.

## Ratings

Replies with `rating: -1` were trained as good ones, and tool accuracy fell from 74% to 71%. Numbers and flags were "ignored with a warning",
which only the phone's log showed. The error for a text `feedback` advised moving it to `metadata`, which had the same effect.

The hard case is `rating: 1`. It is a like on the scales -1/1 and 0/1, and the worst rating on 1 to 5.

| Option | Result |
|---|---|
| Refuse every number | Safe, but refuses the tester's own logs and most thumbs data |
| Refuse each record with a number above 1 | Worse than before. A client skips invalid records, so it would train only the one-star replies |
| **Refuse the whole file once it has a number above 1** | Chosen. An app with five stars fails in its first test. A file whose only ratings are 1 is still misread |

0 is a dislike on one scale and "unrated" on another. Skipping an unrated reply loses little, so it counts as a dislike.
`score` and `reward` come from curators on any scale, so only values up to 0 count there, and others stay ignored.

## RoPE settings

The config.json of a GGUF job had only `rope_parameters`, which Transformers 4 ignores: a loss of 2.638 against 2.560 on SmolLM2-135M.
Comparing the default configurations of 4.57.6 and 5.27.1 showed which keys moved for `llama`, `qwen2` and `qwen3`: `rope_theta` and `rope_scaling`.
`torch_dtype` had been renamed in 4.56. Both releases read the old RoPE keys, so the file now has only those. With Llama 3's frequency factors, the logits of both are equal to the last digit.

A stored GGUF job's config.json is under its signature and cannot be changed, so `job export` warns for it. A safetensors checkpoint keeps its own config.json, so its export loads wherever it did.

## `model` beside `--from`

Refusing the key would break the documented `job submit job.toml --from JOB` after a restore. Comparing names would miss the usual case, a new `assistant.gguf` under the old name.
So the command hashes the model's blocks in the origin's layout, and compares them and the chat template. It compares names only if the path no longer exists or is a hub name.
It does not compare the embeddings or the tokenizer, because the import may change those assets.

## An old weights file beside shards

Transformers loads `model.safetensors`, other loaders follow the index, and a copy resets modification times. Nothing says which is newer, so the two are compared by content and refused if they differ.
