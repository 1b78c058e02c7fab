# new: the documented export of a delta was refused after that of the same GGUF file

**Found by** a model tester, with `documented_delta_export_is_refused`.

**Cause.** In `docs/gguf.md` only the first export had `--data`, so the rounding error decided on the delta, which is the file that ships. `docs/first-model.md` advised `--type Q8_0`, which can be refused too.

**Fix.** Both commands have `--data`, and the walkthrough refers to the type that the refusal names. The walkthrough's operator has no chats, so its exports stay unmeasured.

**Test.** `tests/docs/test_gguf_page.py`. The script contains the old command and still fails. Its `--control` runs the new one, and passes. No cost.
