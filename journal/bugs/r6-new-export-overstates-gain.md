# New: an accepted GGUF export can keep less of the gain than it states (open)

**Found by** a model tester. A Q4_0 export of a job without noise stated 99% and kept 83 to 88% (`export_still_overstates_kept_gain`). With `--type Q8_0` it stated and kept 100%. Only tiny random models were measured.

**Cause.** With a significant gain, the estimate takes the smaller of two costs of the rounding error. One uses `noise_sensitivity`, which describes the base model under random noise, and not the tuned model on the job's chats.
In the test that cost is under 1% of the gain, the other is 24%, and the file loses 19%.

**No fix was tried.** Using the larger cost alone would refuse more exports, so it first needs a calibration on real models.

**Test.** `tests/training/test_export_estimate.py`, which is expected to fail. The script was not run again.
