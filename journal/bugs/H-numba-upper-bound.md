# H: private Numba interfaces had no upper bound

**Found** by reading the journal; no failure was seen. `codec/` uses Numba's `FunctionCache`, `rtsys`, `cgutils` and `cpython.unsafe`, so a new minor
release could stop every node of a fresh installation. The requirement is now `numba>=0.61,<0.69`. The tests ran with 0.68.1.

**Test.** `requirement_excludes_untested_minor_releases_of_numba`. The old requirement admits 0.69.0.

**Cost.** A Python that needs a later Numba needs a release that raises the bound, after `tests/codec` has passed.
