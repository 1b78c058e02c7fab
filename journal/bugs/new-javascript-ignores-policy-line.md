# The JavaScript client ignored a policy line that it could not parse

**Found by** a model tester of clients. With `max_epsilon = 2  # comment` in its profile, it delivered six updates to a job with epsilon 8, which the Python client refused.

**Cause.** Node has no TOML parser. The example collected the entries that its pattern matched and ignored all other text, so the limit fell back to its default.

**Fix.** Any other text, apart from whole comment lines, is an error that names the file and line. A second tester showed that this missed a misspelt key, and a limit above `[privacy]`. A third sent plain updates with `allow_plain_updates = "false"`. Unknown keys, repeated keys and wrong types are now refused too, as in Python.

**Test.** `a policy line that the profile's parser cannot read is refused` in `tests/javascript/faults.test.mjs` fails without the fix, and so do the two tests after it. The tester's script now delivers no update.

**Cost.** An edited profile must keep the generated form.
