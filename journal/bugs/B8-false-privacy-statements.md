# Privacy statements that could not be backed

**Found by** model testers of privacy, training and the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| Epsilon 8 for a model that was trained without noise and published on a hub | The download's patterns lacked the provenance file | It is downloaded |
| A continuation under another organisation's key holders lost the warning that the operator had held the keys | The flag came from the present key holders alone | Such a job claims no epsilon for the model |
| `verify` accepted an edited statement | The signature covers the descriptor, and nothing compared the text with it | The text must be the one that a release writes for that descriptor |
| `verify` accepted added weight files | It looked for added files only among the names of assets | It refuses every file that is not the job's, except Markdown, images and licences |
| `fedlap.operations` raised `OSError` | Only the command line caught it | The package converts it, to errors that are still `OSError` too |

**Options that lost.** Inheriting `operator_holds_keys` would have stated something false about the new key holders, and a second flag would have
changed the descriptor. Comparing the statement only for a new version of the provenance format would let an editor lower that version, so
the wording of 0.2.0 is kept for its exports. The wording of `describe_privacy` is therefore part of the export format.

**A wrong guess.** The first conversion of errors worked once for each function: `lazy_loader` stores the unwrapped one in the package.

**What is left.** A checkpoint that has lost `fedlap_provenance.json`, for example through `save_pretrained`, cannot be told from a pretrained one.

**Tests.** `tests/model/test_assets.py`: `an_export_keeps_its_origin_on_a_hub`; `tests/aggregation/test_planning.py`:
`continuation_claims_no_epsilon_for_rounds_whose_keys_the_operator_held`; `tests/model/test_export.py`: `verification_detects_an_edited_privacy_statement`,
`verification_detects_any_added_file_but_documents`; `tests/operations/test_public_api.py`: `a_missing_or_unusable_path_is_a_fedlap_error`. All fail on 4d3e2e4.

**Cost.** An export to which its user has added data files no longer verifies until they are moved.
