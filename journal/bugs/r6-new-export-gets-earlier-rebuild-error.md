# new: a GGUF export failed with the error of an earlier export's rebuild

**Found by** a model tester of the download fixes, with `export_gets_earlier_rebuild_error`. An export was interrupted and its rebuild killed. The next export reported that status -9.

**Cause.** The leader kept a failed rebuild until a request read it.

**Fix.** The error expires after 5 s. Deleting it at once was rejected: a caller that is between two requests would start the failing rebuild again and again.

**Test.** `test_unread_error_of_a_rebuild_expires`. The script passes.

**Cost.** A request within those 5 s still gets the error. A caller that pauses longer causes another rebuild.
