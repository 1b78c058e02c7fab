# A checkpoint's directory and settings reached too far

**Found by** a model tester of training, and the last row by an earlier model review of privacy.

| How it showed | Cause | Fix |
|---|---|---|
| `train.py`, `wandb_config.json` and `tokenizer_corpus.jsonl` arrived on a client | Wildcards chose the assets, and any `auto_map` added all Python files | `model/assets.py` has exact names, and follows `auto_map` and its relative imports. `job validate` lists the files |
| `job validate` asked a hub for a kernel | Only the top level was searched for `quantization_config` | Every level is, and `use_kernels` is false |
| Jinja releases with a known sandbox escape were permitted | `jinja2>=3.1` | `>=3.1.6` |
| The operator could test whether a path exists on a client | The guard against tokenizer settings that name a file called `os.path.exists`, and its refusal was reported | Clients load the tokenizer without any text setting outside a fixed list, whatever exists |

The earlier review had rejected a list of forbidden settings, because it depends on every tokenizer class. A list of permitted ones fails safely, but could
change a tokenizer silently. So a submission loads it both ways, and refuses it if the vocabulary or the tokens of a test text differ. Refusing unknown
settings outright would have refused published checkpoints, which carry stale paths such as `special_tokens_map_file`.

**Two leads in the same code** were real. Shards not named `model*.safetensors` were not downloaded; the index now names them. With `transformers_weights` in
config.json a job trained other weights than Transformers loads, which a model tester of clients also showed; it is refused.

**Tests.** `tests/model/test_assets.py` and `tests/training/test_untrusted_assets.py`. The new ones fail on 4d3e2e4, except that of Jinja, which reads `pyproject.toml`.
`tokenizer_settings_cannot_name_a_file_of_the_client` required the old refusal; it now requires that no secret is quoted and that the error is the same without the file.
The original scripts pass.

**Cost.** A custom trainer no longer gets files such as `model_config.json`. A submission loads a tokenizer twice if it has such settings.

A model tester of the fix noticed that the keys of an object are texts too. `the_key_of_an_object_cannot_name_a_file` failed with the first fix.
