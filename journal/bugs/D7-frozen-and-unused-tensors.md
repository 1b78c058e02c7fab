# Attention weights stayed frozen, unused tensors passed, and licences were dropped

**Found by** a model tester of training.

| How it showed | Cause | Fix |
|---|---|---|
| A custom model's `in_proj_weight` was in no block | Only names that end in `.weight` or `.bias` counted | Any name with that word counts, except masks and scales, and the import names every tensor that stays frozen |
| Surplus layers and biases passed validation | The check covered only `.weight` tensors of the layers in use | It refuses what Transformers reports as unexpected, except obsolete buffers |
| `LICENCE` and `license.txt` were not exported | A case-sensitive prefix | Any spelling, unless the name suggests a licence key |

Training every floating-point tensor that is not a known buffer lost: a safetensors file does not mark buffers, and an unknown one would get noise and break the example
trainer's `get_parameter`. A frozen parameter is named, and renaming it trains it. Clients and `eval` still accept unused tensors, so that accepted jobs go on.

**Tests.** `tests/model/test_assets.py`: `a_custom_model_trains_its_layers_parameters_and_names_every_other_tensor`, `licence_files_are_assets_in_any_spelling_also_from_a_hub`;
`tests/training/test_checkpoints.py`: three new cases of `other_checkpoints_are_refused_with_the_cause_except_for_a_custom_trainer`. All fail on 4d3e2e4.
The original scripts pass, and SmolLM2 and DistilGPT2 still validate.

**Cost.** A new job on such a custom model has larger blocks.

**The first fix reopened a leak.** It took any name with a licence word, and a model tester of the fix got `drivers_license.pdf` and `breach_notice_draft.md` to a client. Now every
other word of the name must be a known qualifier, or the name is `LICENSE_NAME`. A file that only resembles a licence is named in a warning.
`a_private_file_with_a_licence_word_in_its_name_is_named_and_not_sent` fails with the first fix.

The same tester had old buffers of XGLM, GPTBigCode and Llama refused as unused. They are now accepted, and the refusal names a remedy.
