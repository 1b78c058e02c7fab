# G10: permitted releases of msgspec corrupted memory

**Found by** a model tester, whose test workers crashed with msgspec 0.19.0. It has no script.

**Cause.** Releases up to 0.22 free a decoder of `eligibility.Condition` wrongly. With `PYTHONMALLOC=debug`, a loop that creates such decoders ends with a segmentation fault on 0.19.0 and 0.22.0, and passes on 0.23.0.

**Fix.** The lower bound is 0.23.

**Tests.** The last two of `tests/protocol/test_eligibility.py`: that loop, which fails with 0.22.0 installed, and the bound. **Cost:** none.
