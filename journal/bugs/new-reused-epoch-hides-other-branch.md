# A follower of another branch looked healthy and stored nothing

**Found by** a model tester of recovery. All coordinators ran on old copies of their disks, and one current disk returned. Status had no problem, but commands timed out once the other follower stopped.

**Cause.** The copies used an epoch again. The returning record had the higher index, so its replica recovered from itself and ignored the leader's records as older.

**Fix.** A replica halts with `other_branch` if a majority holds another term of its record's epoch.

**Test.** `disk_of_another_branch_halts_if_the_majority_reuses_its_epoch` fails without the fix.

**Cost.** None. Without outdated disks, an epoch has one term.
