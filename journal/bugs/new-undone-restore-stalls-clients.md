# Clients stayed out after a restore was undone, or after a start on old disks

**Found by** a model tester of the fix of lineages, who followed the documented remedies.

**An undone restore.** The restored cluster had reported the job as ended, and a client never takes part again in a job that it has completed. It now forgets the completion
when a current reply says that the job runs. `tests/client/test_check_in.py`: `job_that_a_restore_ended_is_trained_again_once_the_restore_is_undone` fails without that, and the
tester's script passes.

**Old copies of all disks,** which is beyond the fault model. They continue the same lineage, and their elections raise its epoch above that of the current disks. After the
runbook's remedy, a start on the current disks, aggregators and clients refused the lower epoch. The remedy is now to back up a current disk and restore it, which begins a lineage.
The tester's script finishes a job with those steps; it has no test in the suite.

A leader that campaigns above an aggregator's epoch would not reach clients once the aggregators have restarted. A client that accepts a lower epoch after some time would
make the order of replies depend on a clock.

**Cost.** None for the undone restore. The remedy for old copies cancels unended jobs.
