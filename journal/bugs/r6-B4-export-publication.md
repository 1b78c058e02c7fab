# B4: an export replaced another, and a killed `apply` could not be repeated

**Found by** model testers, with `leads/concurrent_exports_overwrite_output` and `training/interrupted_apply_cannot_be_repeated`.

**Cause.** The output was checked only at the start, minutes before its rename. The provenance file was published before the model was synced, and then counted as an existing output.

**Fix.** Both files are synced first. Under a lock of the output's directory, the name is checked again, and the provenance file and the model are renamed in that order.
A provenance file without its model is replaced. An export into an existing directory had the same early check, and repeats it under the same lock.

A hard link would refuse an existing name atomically, but a phone's shared storage and FAT have no hard links. So a file that another program creates between the last check and the rename is still replaced.

**Tests.** `tests/operations/test_export_publication.py`, and `test_file_that_appears_during_an_export_is_not_overwritten` in `tests/model/test_export.py`. Both scripts pass.

**Cost.** One more sync of the directory.
