# `make test` failed with Debian 12's Python

**Found by** a model developer, in a fresh clone with only the system's programs on `PATH`. 15 tests of upgrades failed.

**Cause.** They passed `filter` to `TarFile.extractall`, which needs Python 3.11.4. Debian 12 has 3.11.2.

**Fix.** They set `extraction_filter`, which earlier versions ignore. The product extracts no archive.

**Test.** `tests/upgrade`, under Python 3.11.2.

**Cost.** None.
