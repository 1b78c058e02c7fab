# New: three messages omitted a cause or a step

**Found by** a model tester, as leads without scripts. I reproduced each with a running cluster of 0.5.0.

| Message | Cause | Fix |
|---|---|---|
| `fedlap upgrade` called a directory of 0.5.0 "up to date" | It converts only credentials, which are unchanged. The data, the issuer's steps and the ban on mixed releases remained | It says that the directory is ready, and points to the changelog's steps |
| A new issuer beside nodes of 0.5.0 served nobody, with "this node has no endpoint" | It needs their lists of revoked devices | It names the party that runs an earlier release |
| `key-holder renew` printed no step for the grant, whose tokens expire like the nodes' | It reused the text of `cluster renew` | It prints the step that a rotation prints |

**Tests.** `tests/upgrade/test_printed_steps.py`. My first test of the issuer patched the path for the nodes too, so it failed for that reason with and without the fix.

The tester had not restored a GGUF job. That works, as `tests/training/test_gguf_restore.py` shows.

**Cost.** None. The exit status and the JSON of `upgrade` are unchanged.
