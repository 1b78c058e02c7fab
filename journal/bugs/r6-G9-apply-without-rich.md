# G9: `apply` and `verify` crashed on the small installation

**Found by** a model tester of the documented workflow, with `user/apply_crashes_on_small_client`. Both commands did their work, and then failed with `No module named 'rich'`.

**Cause.** The summary needs `escape_text`, whose module imported Rich. docs/device.md lets a device omit Rich.

**Fix.** Only `open_progress_display` imports Rich, so every command that prints only text or tables runs without it.

**Test.** `test_small_installation_applies_and_verifies_a_delta`. The script passes. There is no cost.
